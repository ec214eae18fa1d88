package ask

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Turns is a question that any of several peers can answer. Each try goes to a peer that is drawn for it.
type Turns[A wire.Message] struct {
	// Next returns the peer for the next try, or false to end the series. Nothing else ends it.
	// If it has no peer, or one that is gone or has no room, the turn passes: a busy peer must not hold up the others.
	Next func() (to *peer.Peer, more bool)
	// Send puts one try on the uplink.
	Send func(to *peer.Peer)
	// Answers reports whether a message is the answer to a try.
	Answers func(A) bool
	// Delay is how long a peer may take to answer, beyond its round trip. It is also how long a turn lasts
	// that is answered or passes, and must not be zero.
	Delay time.Duration
}

// Series is the tries of one Turns. At most one is open at a time.
type Series struct {
	next  *env.Timer
	try   *Pending
	ended bool
}

// InTurn asks one peer after another, beginning after a wait.
func InTurn[A wire.Message](a *Asker, wait time.Duration, q Turns[A]) *Series {
	s := new(Series)
	s.next = a.env.After(wait, func() {
		s.try.Cancel()
		to, more := q.Next()
		if s.ended = !more; s.ended {
			return
		}
		if to == nil || to.Gone || !a.HasRoom(to) {
			s.next.Reset(q.Delay)
			return
		}
		end := a.env.Now() + q.Delay
		s.try = Ask(a, to, Question[A]{
			Tries: 1, Delay: q.Delay, Send: func() { q.Send(to) }, Unanswered: s.Advance,
			Answer: func(m A) Outcome {
				if !q.Answers(m) {
					return Unrelated
				}
				s.next.Within(end - a.env.Now())
				return Complete
			},
		})
	})
	return s
}

// Advance ends the present wait, so that Next is called at once, though not from within this call.
func (s *Series) Advance() {
	if !s.ended {
		s.next.Reset(0)
	}
}
