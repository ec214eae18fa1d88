package run

import (
	"testing"
	"time"
)

func TestAStarvedLabTakesAThreadForEachNodeAndGivesThemBack(t *testing.T) {
	threads := newThreads(8, 80)
	for _, step := range []struct {
		delay        time.Duration
		probes, want int
	}{{starvedDelay, 200, 2}, {time.Second, 1, 4}, {time.Second, 9, 80}, {0, calmProbes - 1, 80}, {0, 1, 40}, {0, 9 * calmProbes, 2}} {
		for range step.probes {
			threads.adapt(step.delay)
		}
		if threads.count != step.want {
			t.Fatalf("%d threads after %+v", threads.count, step)
		}
	}
}
