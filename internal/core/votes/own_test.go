package votes

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// slowVoter gives node 0 an uplink of 2 Mbit/s, of which 700 votes a second take three quarters.
func slowVoter(w *world) { w.nodes[0].up = 2 * mbit }

func TestACongestedUplinkSendsEachVoteAboutOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20, 2, slowVoter)
	voter := w.nodes[0]
	cast := w.vote(w.nodes[:1], 700, 3*time.Second)
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
	if copies := float64(voter.sent) / float64(len(cast)*voter.sign(cast[0], epoch).Size()); copies > 1.3 {
		t.Errorf("the voter sent %.2f times its votes' bytes", copies)
	}
}

// Nothing but the voter's own second try can get the votes out, since it takes no part in recovery.
func TestVotesThatTheUplinkLostAreSentAgain(t *testing.T) {
	t.Parallel()
	for _, up := range []float64{2 * mbit, 1000 * mbit} {
		w := newWorld(t, 20, 2, func(w *world) { w.nodes[0].up = up })
		voter := w.nodes[0]
		voter.filter = func(wire.Message) wire.Message { return nil }
		cast := w.vote(w.nodes[:1], 200, time.Second)
		w.run(2 * time.Second)
		voter.filter = func(m wire.Message) wire.Message {
			if _, tally := m.(*wire.VoteTally); tally {
				return nil
			}
			return m
		}
		w.run(3 * time.Second)
		w.expect(w.nodes, cast, 1)
	}
}

func TestVotesThatNobodyTakesAreCountedAndForgotten(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1, slowVoter)
	voter := w.nodes[0]
	for _, n := range w.nodes[1:] {
		n.Paused = true
	}
	cast := w.vote(w.nodes[:1], 100, time.Second)
	w.run(2 * Window)
	if dropped := voter.givenUp(); dropped != len(cast) {
		t.Errorf("%d of %d votes were counted", dropped, len(cast))
	}
	if o := voter.relay.outbox; len(o.votes)+o.queuedBytes+o.unackedBytes+o.unsentBytes != 0 {
		t.Errorf("the outbox is not empty: %+v", o)
	}
}

func TestSigningAndTheQueueShareTheirTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1, slowVoter)
	voter := w.nodes[0]
	voter.do(func() {}) // sets its clock
	draft, err := voter.Draft(voter.self, []byte("slowly signed"), Terms{})
	if err != nil {
		t.Fatal(err)
	}
	w.run(MaxSigning - sendAhead/2)
	flood(t, voter, MaxSize, 10*time.Millisecond)
	if err := voter.Cast(draft, Terms{}); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v", err)
	}
}

func TestWitnessesAreAskedForLittleButTheSamples(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	voter, witness := w.nodes[0], w.nodes[1]
	w.vote(w.nodes[:1], 2500, 200*time.Millisecond) // earns the credit for what follows
	index := uint64(voter.wall().UnixMicro())>>slotBits + 1
	w.vote(w.nodes[:1], 5000, 300*time.Millisecond)
	w.run(time.Second)
	asked := slices.Collect(voter.window.slot(index).all())[:samples]
	answer := witness.server.wanted(witness.view[voter], voter.window.wantsFor(asked, func(v *wire.Vote) bool { return slices.Contains(asked, v) })[0].(*wire.VoteWant))
	for _, vote := range asked {
		if !slices.ContainsFunc(answer, func(v *wire.Vote) bool { return v.ID == vote.ID }) {
			t.Error("a sample is not in the answer")
		}
	}
	if len(answer) != len(asked) {
		t.Errorf("the answer has %d votes", len(answer))
	}
}

func TestAVoterOnACongestedUplinkWaitsWhenItsLastPeerHasLeft(t *testing.T) {
	t.Parallel()
	for _, hidden := range []bool{false, true} {
		for _, peers := range []int{1, 3} {
			w := newWorld(t, 1+peers, 0, func(w *world) { w.nodes[0].Hidden = hidden })
			voter := w.nodes[0]
			voter.reaches = func(*node) bool { return false }
			cast := w.vote(w.nodes[:1], 100, time.Second/10)
			voter.Contacts = nil
			voter.relay.outbox.goodput.congestedUntil = env.Never
			voter.onTable = func() {
				if voter.counted("votes_resent") > 20*len(cast) {
					t.Fatal("it tries its votes again without end")
				}
			}
			w.run(countingTime)
			if counted := voter.givenUp(); counted != len(cast) {
				t.Errorf("it counts %d of its %d votes", counted, len(cast))
			}
		}
	}
}
