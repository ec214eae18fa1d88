package env

import (
	"testing"
	"time"
)

func TestWait_OnlyNewProgressRenewsIt(t *testing.T) {
	w := WaitFrom(time.Second)
	for i, step := range []struct {
		progress int64
		since    Time
	}{{9, 1}, {10, 3}, {10, 3}, {0, 3}, {19, 3}, {25, 7}} {
		if w.Advance(Time(i+2)*time.Second, step.progress, 10); w.Since() != step.since*time.Second {
			t.Errorf("after a count of %d at %d s, the wait counts from %v", step.progress, i+2, w.Since())
		}
	}
}
