package driver

import (
	"runtime"

	"github.com/larkcast/larkcast/internal/host/processors"
)

// background is a thread of low priority. A process may not raise a priority again, so the thread does nothing else.
//
// The kernel may keep it waiting at any point, and with it whoever needs something that it holds. So it
// only runs a job's arithmetic, and another goroutine takes the driver's locks and wakes the owner.
type background struct {
	jobs      chan func()
	done      chan struct{}
	collector collector
}

// run runs f and waits for it. Only one goroutine may call run and close.
func (b *background) run(f func()) {
	// A waiting thread keeps its Go processor. If that is the only one, the whole process would wait.
	// The collections of an application's process are its own business.
	if runtime.GOMAXPROCS(0) == 1 || processors.Limited() && b.collector.atWork() {
		f()
		return
	}
	if b.jobs == nil {
		b.jobs, b.done = make(chan func()), make(chan struct{})
		go b.serve()
	}
	b.jobs <- f
	<-b.done
}

func (b *background) serve() {
	runtime.LockOSThread() // never unlocked, so that the thread ends with the goroutine
	lowerPriority()
	for f := range b.jobs {
		f()
		b.done <- struct{}{}
	}
}

func (b *background) close() {
	if b.jobs != nil {
		close(b.jobs)
	}
}
