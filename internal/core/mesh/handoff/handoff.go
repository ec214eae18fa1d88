// Package handoff gives a piece of a broadcast to one delegate, and to another if that one does not
// take it. Blocks and votes share it, and bring their own messages.
package handoff

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// maxTries is how many delegates are tried. More helps where most of a cell is dead, and costs a
// node that is cut off more of its uplink.
const maxTries = 6

// State is where a handoff stands.
type State uint8

// The states. The timer runs only in Sent, and there is a delegate in all but Ended.
const (
	// Ended: not started, cancelled, or out of delegates. Nothing more is sent.
	Ended State = iota
	// Queued: the work waits for the uplink. The delegate owes nothing yet.
	Queued
	// Sent: the work has left, and the delegate owes an ack or a decline.
	Sent
	// Acked: the delegate has taken the work. Only Fail moves it again.
	Acked
)

// Work is what is handed off.
type Work interface {
	// Choose returns the next delegate, usually by way of Pick. Nil ends the handoff.
	Choose(tried []*peer.Peer) *peer.Peer
	// Send queues the work for a delegate. It calls left once, at once if need be: with true when the
	// work has left, or with false if it never will.
	Send(to *peer.Peer, left func(sent bool))
	// AckDelay is how much later than its timeout a delegate may answer, by the work's own protocol.
	AckDelay(to *peer.Peer) time.Duration
	// Abandoned is called when no delegate is left to try.
	Abandoned()
}

// attempt is one delegate's turn.
type attempt struct {
	left env.Time
	owed bool // the work has left, and no answer has come
	// prolonged says that the answer's delay is no round trip.
	prolonged bool
}

// Handoff follows one piece of work. The zero value is Ended. It must not be copied after Start.
type Handoff struct {
	env   *env.Env
	work  Work
	state State
	to    *peer.Peer
	// tried and attempts run in step, oldest first.
	tried    []*peer.Peer
	attempts []attempt
	timer    *env.Timer
	due      env.Time
}

// Start hands the work to its first delegate.
func (h *Handoff) Start(e *env.Env, w Work) {
	h.env, h.work = e, w
	h.next()
}

// State returns where the handoff stands.
func (h *Handoff) State() State { return h.state }

// To returns the delegate, or nil if the handoff has ended.
func (h *Handoff) To() *peer.Peer { return h.to }

// Tried returns every delegate so far, oldest first.
func (h *Handoff) Tried() []*peer.Peer { return h.tried }

// LeftAt returns when the work left for the delegate, in the states Sent and Acked.
func (h *Handoff) LeftAt() env.Time { return h.attempts[h.latest(h.to)].left }

func (h *Handoff) next() {
	h.enter(Ended, nil)
	var to *peer.Peer
	if len(h.tried) < maxTries {
		to = h.work.Choose(h.tried)
	}
	if to == nil {
		h.work.Abandoned()
		return
	}
	to.Handed++
	try := len(h.tried)
	h.tried, h.attempts = append(h.tried, to), append(h.attempts, attempt{})
	h.enter(Queued, to)
	h.work.Send(to, func(sent bool) { h.left(try, sent) })
}

func (h *Handoff) enter(s State, to *peer.Peer) {
	if h.state, h.to = s, to; h.timer != nil {
		h.timer.Stop()
	}
}

// left starts the wait only now, so that a node with a long queue does not blame its peers.
func (h *Handoff) left(try int, sent bool) {
	switch {
	case h.state != Queued || try != len(h.tried)-1:
	case !sent:
		h.next()
	default:
		if h.timer == nil {
			h.timer = h.env.NewTimer(h.overdue)
		}
		h.state, h.attempts[try] = Sent, attempt{left: h.env.Now(), owed: true}
		h.await()
	}
}

func (h *Handoff) wait() time.Duration {
	return h.to.Timeout() + h.work.AckDelay(h.to)
}

func (h *Handoff) await() {
	wait := h.wait()
	h.due = h.env.Now() + wait
	h.timer.Reset(wait)
}

func (h *Handoff) overdue() {
	now := h.env.Now()
	if now-h.due > h.wait() {
		h.await() // this node was held up itself, so the answer may be waiting to be read
		return
	}
	// Where processors are short, the wait follows the lags and round trips that have been seen meanwhile.
	// Elsewhere a round trip that grows may be this node's own failing link, which waiting does not mend.
	if due := h.LeftAt() + h.wait(); due > now && h.to.SchedDelay()+h.to.NeighbourLag.QueueDelay() > 0 {
		h.due = due
		h.timer.Reset(due - now)
		return
	}
	h.to.TimedOut(now, h.LeftAt())
	h.next()
}

func (h *Handoff) latest(p *peer.Peer) int {
	for i, q := range slices.Backward(h.tried) {
		if q == p {
			return i
		}
	}
	return -1
}

// answered settles what a peer owes, and reports whether it owed anything.
func (h *Handoff) answered(from *peer.Peer) bool {
	try := h.latest(from)
	if try < 0 || !h.attempts[try].owed {
		return false
	}
	h.attempts[try].owed = false
	if slices.Index(h.tried, from) == try && !h.attempts[try].prolonged {
		from.ObserveRTT(h.env.Now() - h.attempts[try].left)
	}
	return true
}

// Ack takes an ack, and reports whether it made its sender the delegate that has the work. A late ack
// from an earlier delegate counts, so a reroute that is still queued need not leave.
func (h *Handoff) Ack(from *peer.Peer) bool {
	if !h.answered(from) || h.state == Acked || h.state == Ended {
		return false
	}
	h.enter(Acked, from)
	return true
}

// Decline takes a refusal, and reroutes at once and without blame.
func (h *Handoff) Decline(from *peer.Peer) {
	if h.answered(from) && from == h.to && h.state == Sent {
		h.next()
	}
}

// Fail reroutes work that was acked and then found not to be done. Blame is up to the caller, who
// knows how good the evidence is.
func (h *Handoff) Fail() {
	if h.state == Acked {
		h.next()
	}
}

// Prolong begins the wait for an ack anew, in the state Sent. It is for a delegate that has asked for a lost piece of the work.
func (h *Handoff) Prolong() {
	if h.state == Sent {
		h.attempts[len(h.attempts)-1].prolonged = true
		h.await()
	}
}

// Cancel ends the handoff.
func (h *Handoff) Cancel() { h.enter(Ended, nil) }
