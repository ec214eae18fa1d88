package driver

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/env"
)

// niceOf runs a job, and returns the nice values of the threads on which it ran and on which it was reported.
func niceOf(work env.Work) (ran, reported int) {
	nice := func() int {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		inverse, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
		return 20 - inverse
	}
	finished := make(chan int)
	w := newWorkers(func(func()) { finished <- nice() })
	defer w.close()
	w.start(env.Job{Work: work, Run: func() { ran = nice() }, Done: func() {}}, 0)
	reported = <-finished
	return ran, reported
}

func TestOnlyABackgroundJobRunsAtLowPriorityAndNeverOnTheOnlyProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	usual, _ := niceOf(env.VerifyVotes)
	ran, reported := niceOf(env.VerifyBackground)
	if ran != min(usual+backgroundNice, 19) || reported != usual {
		t.Errorf("beside threads at nice %d, the job ran at %d and was reported at %d", usual, ran, reported)
	}
	runtime.GOMAXPROCS(1)
	ran, _ = niceOf(env.VerifyBackground)
	if ran != usual {
		t.Errorf("the only processor ran at nice %d", ran)
	}
}
