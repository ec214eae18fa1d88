package ask_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// turn is a try of a series.
type turn struct {
	to *peer.Peer
	at env.Time
}

// inTurn asks some peers once each, after 50 ms. Any Heads is the answer.
func (r rig) inTurn(sent *[]turn, peers ...*peer.Peer) *ask.Series {
	return ask.InTurn(r.Asker, 50*ms, ask.Turns[*wire.Heads]{
		Next: func() (to *peer.Peer, more bool) {
			if more = len(peers) > 0; more {
				to, peers = peers[0], peers[1:]
			}
			return to, more
		},
		Send:    func(to *peer.Peer) { *sent = append(*sent, turn{to, r.Now()}) },
		Answers: func(*wire.Heads) bool { return true },
		Delay:   100 * ms,
	})
}

func TestATurnLastsForItsPeersTimeoutOrForTheDelayIfItIsAnswered(t *testing.T) {
	r, far := newRig(), &peer.Peer{RTT: 1600 * ms}
	var sent []turn
	s := r.inTurn(&sent, r.peer, far, r.peer, far)
	r.Run(2400 * ms)
	r.Deliver(r.peer, &wire.Heads{})
	r.Run(time.Minute)
	s.Advance()
	r.Run(time.Minute)
	if want := []turn{{r.peer, 50 * ms}, {far, 250 * ms}, {r.peer, 2350 * ms}, {far, 2450 * ms}}; !slices.Equal(sent, want) {
		t.Errorf("sent %v, want %v", sent, want)
	}
}

func TestAPeerThatCannotBeAskedLosesItsTurn(t *testing.T) {
	r, free := newRig(), &peer.Peer{RTT: 20 * ms}
	for r.HasRoom(r.peer) {
		r.ask(1, 0)
	}
	var sent []turn
	r.inTurn(&sent, nil, &peer.Peer{Gone: true}, r.peer, free)
	r.Run(time.Minute)
	if want := []turn{{free, 350 * ms}}; !slices.Equal(sent, want) {
		t.Errorf("sent %v, want %v", sent, want)
	}
}

func TestAdvanceEndsTheOpenTry(t *testing.T) {
	r, other := newRig(), &peer.Peer{RTT: 20 * ms}
	var sent []turn
	s := r.inTurn(&sent, r.peer, other)
	r.Run(60 * ms)
	s.Advance()
	r.Run(10 * ms)
	if r.Deliver(r.peer, &wire.Heads{}) {
		t.Error("the first try is still open")
	}
	if want := []turn{{r.peer, 50 * ms}, {other, 60 * ms}}; !slices.Equal(sent, want) {
		t.Errorf("sent %v, want %v", sent, want)
	}
}
