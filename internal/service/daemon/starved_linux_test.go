package daemon

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestEveryThreadSleepsLongerOnlyWhileTheNodeIsStarved(t *testing.T) {
	runtime.LockOSThread() // so that the governor runs on another thread
	defer runtime.UnlockOSThread()
	g := newGovernor(0)
	for _, want := range []time.Duration{starvedSlack, usualSlack} {
		adjusted := make(chan struct{})
		go func() {
			g.adjust(time.Now(), CPUTime(), want == starvedSlack)
			close(adjusted)
		}()
		<-adjusted
		unix.Getpid() // a signal that is pending is handled when a system call returns
		got, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		if err != nil || time.Duration(got) != want {
			t.Errorf("the timer slack is %v (%v), want %v", time.Duration(got), err, want)
		}
	}
}
