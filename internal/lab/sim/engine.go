package sim

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// shardsPerWorker is how finely a window's work is dealt out. More evens out the load; fewer
	// leave less to do between windows.
	shardsPerWorker = 12
	// stepsPerWorker is the least work in a window that is worth waking another worker for.
	stepsPerWorker = 48
)

// engine advances all hosts through virtual time, one window after another. A window is no longer
// than the least delay between two hosts, so nothing sent in it arrives in it, and hosts can go
// through it in any order or at once with the same result. Between windows one goroutine has the
// whole simulation to itself.
type engine struct {
	now       time.Duration
	lookahead time.Duration
	shards    []shard
	workers   []*worker // the first is the caller of advance
	wake      chan *window
	stopped   sync.WaitGroup

	windows   uint64 // its low bit picks the outboxes that are being filled
	lastSteps int
}

// shard is the hosts that one worker takes at a time: those whose index has the same remainder.
type shard struct {
	hosts []*host
	due   []time.Duration // each host's next event
	next  time.Duration   // the least of due, and of the mail's arrivals
	mail  bool
	steps int
}

// window is the work of one window.
type window struct {
	end    time.Duration
	shards []int
	taken  atomic.Int32
	left   sync.WaitGroup
}

// worker holds what the hosts that it runs send, until the next window.
type worker struct {
	engine   *engine
	outboxes [2][][]letter   // by the window's parity, then by the receiver's shard
	earliest []time.Duration // by shard, the first arrival that was posted in this window
	posted   []int           // the shards for which earliest is set
}

// letter is a packet on its way to a host in some shard.
type letter struct {
	slot   int32
	packet entry[packet]
}

func newEngine(hosts []*host, lookahead time.Duration, workers int) *engine {
	count := min(len(hosts), workers*shardsPerWorker)
	e := &engine{lookahead: lookahead, shards: make([]shard, count), wake: make(chan *window, workers)}
	for i, h := range hosts {
		s := &e.shards[i%count]
		s.hosts, s.due, s.next = append(s.hosts, h), append(s.due, env.Never), env.Never
	}
	for i := range workers {
		w := &worker{engine: e, outboxes: [2][][]letter{make([][]letter, count), make([][]letter, count)}}
		for range count {
			w.earliest = append(w.earliest, env.Never)
		}
		e.workers = append(e.workers, w)
		if i > 0 {
			e.stopped.Go(func() {
				for win := range e.wake {
					w.join(win)
				}
			})
		}
	}
	return e
}

func (e *engine) close() {
	close(e.wake)
	e.stopped.Wait()
}

// place returns a host's shard and its slot there.
func (e *engine) place(index int) (shard, slot int) {
	return index % len(e.shards), index / len(e.shards)
}

// schedule adds an event to a host's agenda. It is for use between windows.
func (e *engine) schedule(h *host, at time.Duration, do func()) {
	h.at(max(at, e.now), do)
	index, slot := e.place(h.index)
	s := &e.shards[index]
	s.due[slot] = min(s.due[slot], h.agenda.next())
	s.next = min(s.next, s.due[slot])
}

// advance runs every event before until.
func (e *engine) advance(until time.Duration) {
	for {
		start := env.Never
		for i := range e.shards {
			start = min(start, e.shards[i].next)
		}
		if start >= until {
			e.now = max(e.now, until)
			return
		}
		e.run(min(start+e.lookahead, until))
	}
}

// run does one window. It waits only for workers that have taken a shard, and never spins, so a
// worker that gets no processor delays nobody.
func (e *engine) run(end time.Duration) {
	e.windows++
	win := &window{end: end, shards: make([]int, 0, len(e.shards))}
	for i := range e.shards {
		if s := &e.shards[i]; s.mail || s.next < end {
			win.shards = append(win.shards, i)
		}
	}
	win.left.Add(len(win.shards))
	for range min(len(e.workers), len(win.shards), e.lastSteps/stepsPerWorker) - 1 {
		select {
		case e.wake <- win:
		default:
		}
	}
	e.workers[0].join(win)
	win.left.Wait()

	e.lastSteps = 0
	for _, i := range win.shards {
		e.lastSteps += e.shards[i].steps
	}
	for _, w := range e.workers {
		for _, i := range w.posted {
			s := &e.shards[i]
			s.mail, s.next, w.earliest[i] = true, min(s.next, w.earliest[i]), env.Never
		}
		w.posted = w.posted[:0]
	}
}

// join takes shards of a window until none is left.
func (w *worker) join(win *window) {
	for {
		turn := int(win.taken.Add(1)) - 1
		if turn >= len(win.shards) {
			return
		}
		w.runShard(win.shards[turn], win.end)
		win.left.Done()
	}
}

func (w *worker) runShard(index int, end time.Duration) {
	s := &w.engine.shards[index]
	if s.mail {
		for _, sender := range w.engine.workers {
			s.collect(&sender.outboxes[(w.engine.windows-1)&1][index])
		}
	}
	steps, next := 0, env.Never
	for slot, h := range s.hosts {
		if s.due[slot] < end {
			h.worker = w
			steps += h.runUntil(end)
			s.due[slot] = h.next()
		}
		next = min(next, s.due[slot])
	}
	s.mail, s.steps, s.next = false, steps, next
}

func (s *shard) collect(outbox *[]letter) {
	if len(*outbox) == 0 {
		return
	}
	for i := range *outbox {
		l := &(*outbox)[i]
		s.hosts[l.slot].inFlight.push(l.packet)
		s.due[l.slot] = min(s.due[l.slot], l.packet.at)
	}
	clear(*outbox)
	*outbox = (*outbox)[:0]
}

// post sends a packet to a host. It must arrive at least the lookahead after the sender's clock.
func (w *worker) post(to int, p entry[packet]) {
	index, slot := w.engine.place(to)
	outbox := &w.outboxes[w.engine.windows&1][index]
	if len(*outbox) == 0 {
		w.posted = append(w.posted, index)
	}
	*outbox = append(*outbox, letter{int32(slot), p})
	w.earliest[index] = min(w.earliest[index], p.at)
}
