package driver

import (
	"runtime"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/processors"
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

var garbage []byte

func TestACollectionThatIsDueMeetsNoJobAtLowPriority(t *testing.T) {
	const live = 64 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer runtime.KeepAlive(make([]byte, live))
	processors.Limit(2)
	defer processors.Limit(0)
	runtime.GC()
	usual, _ := niceOf(env.VerifyVotes)
	if ran, _ := niceOf(env.VerifyBackground); ran != min(usual+backgroundNice, 19) {
		t.Errorf("just after a collection the job ran at nice %d", ran)
	}
	for !collectionDue() {
		garbage = make([]byte, live/100)
	}
	if ran, _ := niceOf(env.VerifyBackground); ran != usual {
		t.Errorf("with a collection due the job ran at nice %d", ran)
	}
	for collectionDue() { // nothing else would start one
		runtime.Gosched()
	}
}
