package daemon

import (
	"runtime"
	"testing"
	"time"
)

func TestProcessorsFollowTheLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	g := newGovernor(3)
	for _, step := range []struct {
		used time.Duration // in a second
		want int
	}{{90 * time.Millisecond, 3}, {70 * time.Millisecond, 1}, {90 * time.Millisecond, 1}, {time.Second, 3}} {
		if g.adjust(g.at.Add(time.Second), g.used+step.used, false); runtime.GOMAXPROCS(0) != step.want {
			t.Errorf("%d processors after a second that took %v, want %d", runtime.GOMAXPROCS(0), step.used, step.want)
		}
	}
	g.adjust(g.at.Add(time.Second), g.used, false)
	if g.adjust(g.at.Add(time.Second), g.used, true); runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("a starved node has %d processors", runtime.GOMAXPROCS(0))
	}
	g = newGovernor(0)
	if g.adjust(g.at.Add(time.Second), g.used, false); runtime.GOMAXPROCS(0) != 3 {
		t.Error("a node with no number of processors changed it")
	}
}
