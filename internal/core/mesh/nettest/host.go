package nettest

import (
	"log/slog"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

// Host is a machine that runs one process at a time. The zero value is down.
type Host struct {
	// Paused stops the process: it takes no turns, so what is sent to it is lost.
	Paused bool
	// Skew is how far its wall clock is ahead, and Slept how far its monotonic clock has fallen behind.
	Skew, Slept time.Duration

	network *Network
	process Process
	env     *env.Env // nil while it is down
	uplinks []*uplink.Scheduler
	wake    *env.Timer
}

// Process is what a host runs. Every field is optional.
type Process struct {
	Seed [32]byte
	// Start is that of the Env. By default a job takes a millisecond.
	Start func(env.Job)
	// Flush ends each turn, and returns when the next is due. By default it fires the timers and pumps the uplinks.
	Flush func() env.Time
	// Late returns how long the process waits for a turn that is due after d. Each turn begins that wait anew.
	Late func(d time.Duration) time.Duration
}

// Boot replaces the host's process, and returns the new one's Env. Its timers fire from its first Turn or Wake on.
func (h *Host) Boot(w *Network, p Process) *env.Env {
	h.Crash()
	if p.Start == nil {
		p.Start = h.runJob
	}
	if p.Flush == nil {
		p.Flush = h.flush
	}
	h.network, h.process, h.uplinks = w, p, nil
	h.wake = w.Clock.NewTimer(func() { h.Turn(func() {}) })
	h.env = env.New(p.Seed, h.now(), h.WallClock(w), slog.New(slog.DiscardHandler), p.Start)
	return h.env
}

// Crash ends the process.
func (h *Host) Crash() {
	if h.env != nil {
		h.env = nil
		h.wake.Stop()
	}
}

// Running reports whether the host has a process that is not paused.
func (h *Host) Running() bool { return h.env != nil && !h.Paused }

// Wake gives the process a turn as soon as the network runs.
func (h *Host) Wake() { h.wake.Reset(0) }

// WallClock reads the host's wall clock, which runs before its first Boot too.
func (h *Host) WallClock(w *Network) time.Time {
	if w.Epoch.IsZero() {
		return time.Time{}
	}
	return w.Epoch.Add(w.Clock.Now() + h.Skew)
}

// Turn calls event in one pass of the event loop, if the host is running.
func (h *Host) Turn(event func()) {
	if !h.Running() {
		return
	}
	h.setClock()
	e, began := h.env, h.now() // the host may crash meanwhile
	event()
	wait := max(0, h.process.Flush()-h.now())
	if h.now()-began >= env.LongTurn {
		e.NoteLongTurn(began, h.now())
	}
	if h.process.Late != nil {
		h.wake.Reset(h.process.Late(wait))
	} else {
		h.wake.Within(wait)
	}
}

// Stall lets d pass with no event anywhere, as if no host got a processor.
func (h *Host) Stall(d time.Duration) {
	h.network.Clock.SetClock(h.network.Clock.Now()+d, time.Time{})
	h.setClock()
}

// Drive runs the network until done or for d, and reports whether done came first. It is for a test
// that calls into this host between runs, without a Turn.
func (h *Host) Drive(d time.Duration, done func() bool) bool {
	h.Wake()
	h.network.Clock.RunUntil(d, done)
	h.setClock()
	return done()
}

func (h *Host) now() env.Time { return h.network.Clock.Now() - h.Slept }

func (h *Host) setClock() { h.env.SetClock(h.now(), h.WallClock(h.network)) }

func (h *Host) runJob(job env.Job) {
	h.env.After(time.Millisecond, func() {
		job.Run()
		job.Done()
	})
}

func (h *Host) flush() env.Time {
	e, next := h.env, env.Never // the host may crash meanwhile
	e.FireTimers()
	for _, u := range h.uplinks {
		next = min(next, u.Pump())
	}
	return min(next, e.Deadline())
}
