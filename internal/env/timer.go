package env

import (
	"container/heap"
	"reflect"
	"runtime"
	"time"
)

// Timers that keep setting each other for now, which is a bug, must not keep the node from its socket and its callers.
// Each round of an instant fires the timers that were set during the one before. A wide block can put any number into
// a few rounds. Once maxFirings have fired in later ones, none can be set for less than loopPause until the clock moves.
const (
	fewRounds  = 8
	maxFirings = 4096
	loopPause  = time.Millisecond
)

// Timer calls a function on the core's owner. Timers that are due together fire in the order in
// which they were set.
type Timer struct {
	env   *Env
	fire  func()
	at    Time
	order uint64
	index int // in the heap, or -1
}

// NewTimer returns a stopped timer.
func (e *Env) NewTimer(fire func()) *Timer { return &Timer{env: e, fire: fire, index: -1} }

// After calls fire once, d from now.
func (e *Env) After(d time.Duration, fire func()) *Timer {
	t := e.NewTimer(fire)
	t.Reset(d)
	return t
}

// Every calls fire once a period, starting at a random phase so that nodes do not act in step.
// A node's timers of one period share their phase, so that it wakes once for all of them.
func (e *Env) Every(period time.Duration, fire func()) *Timer {
	delay := time.Duration(e.Rand.Int64N(int64(period)))
	if other := e.periodic[period]; other != nil && other.Active() {
		delay = other.at - e.now
	}
	var t *Timer
	t = e.After(delay, func() {
		t.Reset(period)
		fire()
	})
	e.periodic[period] = t
	return t
}

// Reset makes the timer fire d from now, whatever it was set to. A time in the past means now: the
// wait that lies before this call was not for a processor, and must not show in Lag.
func (t *Timer) Reset(d time.Duration) {
	if t.env.fired >= maxFirings {
		d = max(d, loopPause)
	}
	t.env.armed++
	t.at, t.order = t.env.now+min(max(d, 0), Never-t.env.now), t.env.armed
	if t.Active() {
		heap.Fix(&t.env.timers, t.index)
	} else {
		heap.Push(&t.env.timers, t)
	}
}

// Within makes the timer fire d from now, unless it is set to fire sooner.
func (t *Timer) Within(d time.Duration) {
	if !t.Active() || d < t.at-t.env.now {
		t.Reset(d)
	}
}

// Stop cancels the timer if it is set.
func (t *Timer) Stop() {
	if t.Active() {
		heap.Remove(&t.env.timers, t.index)
	}
}

// Active reports whether the timer is set.
func (t *Timer) Active() bool { return t.index >= 0 }

// FireTimers runs every timer that is due.
func (e *Env) FireTimers() {
	e.lag.note(e.now, e.Deadline())
	for e.Deadline() <= e.now {
		t := heap.Pop(&e.timers).(*Timer)
		if t.order > e.roundEnd {
			e.rounds, e.roundEnd = e.rounds+1, e.armed
		}
		if e.rounds > fewRounds {
			if e.fired++; e.fired == maxFirings {
				e.reportLoop(t)
			}
		}
		t.fire()
	}
}

// reportLoop counts an instant at which too many timers fired. The first time, it logs one of them.
func (e *Env) reportLoop(t *Timer) {
	const loops Counter = "timer_loops"
	if e.Count(loops); e.counts[loops] == 1 {
		e.Log.Error("timers keep firing at one instant", "function", runtime.FuncForPC(reflect.ValueOf(t.fire).Pointer()).Name())
	}
}

// Deadline returns when the next timer is due, or Never.
func (e *Env) Deadline() Time {
	if len(e.timers) == 0 {
		return Never
	}
	return e.timers[0].at
}

type timerHeap []*Timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(x any) {
	t := x.(*Timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.index = nil, (*h)[:last], -1
	return t
}
