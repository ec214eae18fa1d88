// Package ask sends questions to peers, matches their answers, repeats what is not answered, and gives up.
// Every service uses the mesh's one Asker, so a peer has one timeout, one backoff and one limit.
//
// Invariants:
//   - A question ends exactly once: by a Complete answer, by Cancel, or with a call of Unanswered.
//   - Answer and Unanswered are never called from within Ask or Cancel, or after the question has ended.
//   - A peer has at most Window questions in flight. Further ones wait their turn, in order.
package ask

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Window is how many questions one peer has to answer at a time.
	Window = 64
	// MinTimeout is the least wait for an answer. A near peer's round trip says little of its queues and its disk.
	MinTimeout = 200 * time.Millisecond
	// MaxBackoff is how far apart the tries to a silent peer grow. More sends less to dead peers, and notices their return later.
	MaxBackoff = time.Second
)

// Outcome is what a message means for a question.
type Outcome uint8

const (
	// Unrelated says that the message does not answer this question. Answer must then have changed nothing.
	Unrelated Outcome = iota
	// Partial says that more is to come. The wait begins again, but the tries do not, so Answer must bound the parts.
	Partial
	// Interim says that the peer has no final answer yet. The wait goes on as it was.
	Interim
	// Complete ends the question.
	Complete
)

// CompleteIf returns the outcome for a question that one matching message answers.
func CompleteIf(matches bool) Outcome {
	if matches {
		return Complete
	}
	return Unrelated
}

// Question is one request, whose answers have the type A.
type Question[A wire.Message] struct {
	// Send puts one try on the uplink.
	Send func()
	// Tries is how often the question is sent at most. Zero repeats it until it is answered or cancelled, or the session ends.
	Tries int
	// MayRepeat, if set, is asked before each try but the first. One that it refuses is put off, and does not count.
	MayRepeat func() bool
	// Delay is how long the peer may take to answer, beyond its round trip.
	Delay time.Duration
	// Patience, unless it is zero, is the longest that one try is waited for. A pause can inflate the round trip to seconds.
	Patience time.Duration
	// Answer sees each message of type A from the peer that no older question has taken.
	Answer func(A) Outcome
	// Unanswered, if set, is called when the last try has timed out, or the session has ended.
	Unanswered func()
}

// Asker keeps a node's open questions.
type Asker struct {
	env   *env.Env
	peers peer.Slot[exchange]
}

// exchange is the questions to one peer.
type exchange struct {
	inFlight, waiting []*Pending // oldest first
	// silence is for how long tries have been awaited in vain since the peer's last answer, counted up to countedTo.
	silence   time.Duration
	countedTo env.Time
}

// Pending is a question that has been asked. Its methods are safe on nil, which stands for one that has ended.
type Pending struct {
	asker    *Asker
	to       *peer.Peer
	exchange *exchange // nil once the question has ended
	timer    *env.Timer

	send       func()
	answer     func(wire.Message) Outcome
	unanswered func()
	mayRepeat  func() bool
	delay      time.Duration
	patience   time.Duration
	maxTries   int

	tries int
	sent  env.Time
}

// New returns an Asker with no questions.
func New(e *env.Env) *Asker { return &Asker{env: e} }

// Ask sends a question to a peer, at once if the peer's window has room.
func Ask[A wire.Message](a *Asker, to *peer.Peer, q Question[A]) *Pending {
	p := &Pending{asker: a, to: to, exchange: a.peers.Of(to), send: q.Send, unanswered: q.Unanswered, delay: q.Delay, maxTries: q.Tries}
	p.mayRepeat, p.patience = q.MayRepeat, cmp.Or(q.Patience, env.Never)
	p.answer = func(m wire.Message) Outcome {
		if answer, ok := m.(A); ok {
			return q.Answer(answer)
		}
		return Unrelated
	}
	p.timer = a.env.NewTimer(p.timedOut)
	p.exchange.waiting = append(p.exchange.waiting, p)
	p.exchange.fill()
	return p
}

// HasRoom reports whether over half of a peer's window is free. A caller with many questions waits for that, so that
// the few of other callers never queue behind them.
func (a *Asker) HasRoom(p *peer.Peer) bool { return len(a.peers.Get(p).inFlight) < Window/2 }

// Deliver offers a message to the sender's questions, oldest first. It reports whether one of them took it.
func (a *Asker) Deliver(from *peer.Peer, m wire.Message) bool {
	x := a.peers.Find(from)
	if x == nil {
		return false
	}
	for _, p := range x.inFlight {
		outcome := p.answer(m)
		if outcome == Unrelated {
			continue
		}
		x.silence, x.countedTo = 0, a.env.Now()
		if outcome == Complete {
			p.Cancel()
		} else if outcome == Partial && p.Open() {
			p.timer.Reset(p.timeout())
		}
		return true
	}
	return false
}

// Open reports whether the question has yet to end.
func (p *Pending) Open() bool { return p != nil && p.exchange != nil }

// Tries returns how often the question has been sent.
func (p *Pending) Tries() int {
	if p == nil {
		return 0
	}
	return p.tries
}

// Cancel ends the question, if it is open.
func (p *Pending) Cancel() {
	if !p.Open() {
		return
	}
	x := p.exchange
	p.exchange = nil
	p.timer.Stop()
	same := func(other *Pending) bool { return other == p }
	x.inFlight, x.waiting = slices.DeleteFunc(x.inFlight, same), slices.DeleteFunc(x.waiting, same)
	x.fill()
}

// fill sends the waiting questions that the window has room for.
func (x *exchange) fill() {
	for len(x.waiting) > 0 && len(x.inFlight) < Window {
		p := x.waiting[0]
		x.waiting = slices.Delete(x.waiting, 0, 1)
		x.inFlight = append(x.inFlight, p)
		p.try()
	}
}

func (p *Pending) try() {
	if p.to.Gone {
		p.timer.Reset(0)
		return
	}
	p.tries++
	p.sent = p.asker.env.Now()
	p.timer.Reset(p.timeout())
	p.send()
}

// timeout returns how long the present try is waited for. The backoff is half the time for which the peer has
// been silent, so it grows at the same rate however many questions are open.
func (p *Pending) timeout() time.Duration {
	backoff := min(p.exchange.silence/2, MaxBackoff)
	return min(max(p.to.Timeout()+p.delay, MinTimeout, backoff), p.patience)
}

func (p *Pending) timedOut() {
	x, now := p.exchange, p.asker.env.Now()
	x.silence += now - max(x.countedTo, p.sent)
	x.countedTo = now
	switch {
	case p.to.Gone || p.tries == p.maxTries:
		p.Cancel()
		if p.unanswered != nil {
			p.unanswered()
		}
	case p.mayRepeat == nil || p.mayRepeat():
		p.try()
	default:
		p.timer.Reset(MinTimeout)
	}
}
