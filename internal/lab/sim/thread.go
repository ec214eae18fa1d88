package sim

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// normalWeight and lowWeight are Linux's shares of a core at nice 0 and at nice 10.
	normalWeight = 1024
	lowWeight    = 110
	// kernelSlice is how long Linux lets a thread keep a core that others want.
	kernelSlice = 3 * time.Millisecond
	// lowSlice is that of a thread at low priority. It is short because any other that wakes would preempt it.
	lowSlice = 250 * time.Microsecond
	// goSlice is how long Go lets one goroutine keep a thread that others want.
	goSlice = 10 * time.Millisecond
)

// thread is what a machine schedules. A process has a main one, on which its core and its jobs take
// turns as in a Go program with one processor, and another for the background jobs.
//
// Work is measured in the time that it takes at the speed of cost.go's table.
type thread struct {
	process  *process
	weight   int
	runnable bool
	free     time.Duration // when its last slice ends, or when it woke
	served   time.Duration // its time on a core, scaled by its weight

	// The core's code runs in an instant, at the start of a turn. The thread then owes the work that
	// the turn was charged, and each datagram leaves once the work before it is done.
	work, done time.Duration
	unsent     line[outgoing] // by the work before each
}

// task is a job that waits for a thread, with the work that it still needs.
type task struct {
	env.Job
	left time.Duration
}

// scheduled reports whether the process has to wait for its machine's cores.
func (p *process) scheduled() bool {
	return p.host.machine != nil && p.host.now >= p.host.world.scarceFrom()
}

// spend charges work to the owner.
func (p *process) spend(work time.Duration) {
	if p.sharing() {
		work = scale(work, sharedOwnerFactor)
	}
	p.busy += work
}

// sharing reports whether the costs of a shared machine apply.
func (p *process) sharing() bool { return p.host.world.shared() && p.scheduled() }

func scale(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }

func (t *thread) hasWork() bool {
	if t == &t.process.main {
		return t.done < t.work
	}
	return len(t.process.queued[env.VerifyBackground]) > 0
}

// run uses a core for one slice at most, and returns for how long. Work takes stretch times as long on it.
func (t *thread) run(stretch float64) (took time.Duration) {
	p := t.process
	defer p.host.survivePanic()
	if t == &p.main {
		return p.runMain(stretch)
	}
	return p.runLow(stretch)
}

// runMain goes on with the turn that is under way, or begins one.
func (p *process) runMain(stretch float64) (took time.Duration) {
	h, t := p.host, &p.main
	if !t.hasWork() {
		p.turn()
		t.done = 0
		t.work = p.busy - h.now
		t.work += p.runLanes(t.work)
	} else {
		p.env.NoteRunning(h.now-p.started, h.wall())
	}
	if p.low.hasWork() {
		h.machine.wake(&p.low, h.now)
	}
	part := min(t.work-t.done, scale(kernelSlice, 1/stretch))
	for t.unsent.next() <= t.done+part {
		next := t.unsent.pop()
		h.transmit(h.now+scale(next.at-t.done, stretch), &next.value)
	}
	took = scale(part, stretch)
	t.done += part
	p.busy = h.now + took
	h.cpu += took
	return took
}

// runLanes ends a turn. Before the owner runs again, each kind of job has a slice, and begins further jobs for as long
// as the turn took. It returns their work.
func (p *process) runLanes(turn time.Duration) (work time.Duration) {
	most := scale(goSlice, 1/p.host.machine.stretch())
	for kind := range p.queued {
		lane, worked := &p.queued[kind], time.Duration(0)
		for len(*lane) > 0 && env.Work(kind) != env.VerifyBackground {
			part, job := advance(lane, most)
			p.finish(p.host.now, job) // an empty one only brings the next turn
			if worked += part; job.Run == nil || worked >= turn {
				break
			}
		}
		work += worked
	}
	return work
}

func (p *process) runLow(stretch float64) (took time.Duration) {
	part, job := advance(&p.queued[env.VerifyBackground], scale(lowSlice, 1/stretch))
	took = scale(part, stretch)
	if job.Run != nil {
		p.finish(p.host.now+took, job)
	}
	p.host.cpu += took
	return took
}

// advance does some of the work of a lane's first job. It returns how much, and the job if that ended it.
func advance(lane *[]task, most time.Duration) (part time.Duration, ended env.Job) {
	first := &(*lane)[0]
	part = min(first.left, most)
	first.left -= part
	if first.left == 0 {
		ended = first.Job
		*lane = slices.Delete(*lane, 0, 1)
	}
	return part, ended
}
