package votes

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// offer casts votes of 128 bytes at 5,000 a second, and returns those that were accepted.
func offer(t *testing.T, n *node, d time.Duration) (taken []string) {
	for end := n.w.clock.Now() + d; n.w.clock.Now() < end; n.w.run(20 * time.Millisecond) {
		for range 100 {
			data := n.w.ballot(128)
			err := n.cast(data)
			if err == nil {
				taken = append(taken, data)
			} else if !errors.Is(err, ErrBusy) {
				t.Fatal(err)
			}
		}
	}
	return taken
}

// police has the network drop what a node sends beyond some bytes a second. The node is not told.
func police(n *node, rate float64) {
	var room env.Bucket
	n.filter = func(m wire.Message) wire.Message {
		if !room.Take(n.w.clock.Now(), float64(uplink.WireSize(m)), rate, 64<<10) {
			return nil
		}
		return m
	}
}

func TestAVoterThatGetsNoAcksSoonRefuses(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 0)
	voter := w.nodes[0]
	voter.filter = func(wire.Message) wire.Message { return nil }
	offer(t, voter, 500*time.Millisecond)
	taken := offer(t, voter, time.Second)
	if len(taken) > 0 {
		t.Errorf("%d votes were accepted after half a second without an ack", len(taken))
	}
	voter.filter = nil
	w.run(2 * Window)
	w.vote(w.nodes[:1], 1000, time.Second)
}

func TestAStallingVoterWhoseUplinkFellWhileIdleLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 0, func(w *world) { w.nodes[0].up = 10 * mbit })
	voter := w.nodes[0]
	voter.late = 400 * time.Millisecond
	w.run(6 * time.Second)
	// From here on it sends in time, and still reads its acks late.
	var turn func()
	turn = func() {
		voter.do(func() {})
		w.clock.After(20*time.Millisecond, turn)
	}
	turn()
	police(voter, 2*mbit)
	taken := offer(t, voter, 4*time.Second)
	w.run(Window + grace)
	if len(taken) < 1000 {
		t.Errorf("only %d votes were accepted", len(taken))
	}
	w.expect(w.nodes, taken, 1)
}

// castPatiently casts as a caller of the node does, and calls answer with the result.
func (n *node) castPatiently(data string, patience time.Duration, answer func(error)) {
	n.do(func() {
		n.AwaitCredit(patience, Terms{}, func() {
			vote, err := n.Draft(n.self, []byte(data), Terms{})
			if err == nil {
				vote.Sig = n.w.suite.Sign(n.key, vote.AppendSigned(nil, n.voterSet.domain))
				err = n.Cast(vote, Terms{})
			}
			answer(err)
		})
	})
}

func TestARoundOfVotesIsAcceptedWholeAfterIdleness(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 0, func(w *world) { w.nodes[0].up = 10 * mbit })
	var cast []string
	for range 2 {
		w.run(6 * time.Second)
		for range 500 {
			data := w.ballot(MaxSize)
			w.nodes[0].castPatiently(data, MaxWait, func(err error) {
				if err != nil {
					t.Fatal(err)
				}
			})
			cast = append(cast, data)
		}
	}
	w.run(2 * time.Second)
	w.expect(w.nodes, cast, 1)
}

func TestAQuietVoterNeverWaits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 1, slowVoter)
	voter := w.nodes[0]
	for _, n := range w.nodes[1:6] {
		n.filter = mute
	}
	for range 200 {
		answered := false
		voter.castPatiently(w.ballot(300), MaxWait, func(err error) { answered = err == nil })
		if !answered {
			t.Fatal("a vote was not accepted at once")
		}
		w.run(50 * time.Millisecond)
	}
}

func TestACastWaitsForCreditNoLongerThanItsPatience(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 0)
	voter := w.nodes[0]
	voter.filter = func(wire.Message) wire.Message { return nil }
	offer(t, voter, 200*time.Millisecond)
	began, waited := w.clock.Now(), map[time.Duration]time.Duration{}
	for _, patience := range []time.Duration{time.Hour, MaxWait / 4} {
		voter.castPatiently(w.ballot(128), patience, func(err error) {
			waited[min(patience, MaxWait)] = w.clock.Now() - began
			if !errors.Is(err, ErrBusy) {
				t.Errorf("a voter that is cut off answered %v", err)
			}
		})
	}
	w.run(2 * MaxWait)
	for _, want := range []time.Duration{MaxWait, MaxWait / 4} {
		if waited[want] < want || waited[want] > want+linePoll {
			t.Errorf("a cast waited for %v, want %v", waited[want], want)
		}
	}
}

func TestDraftsThatASlowSignerReturnsTogetherCannotOverdrawTheCredit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 0)
	voter := w.nodes[0]
	var drafts []*wire.Vote
	for range 10 {
		voter.do(func() {
			for voter.HasCredit(Terms{}) {
				draft, _ := voter.Draft(voter.self, make([]byte, MaxSize), Terms{})
				drafts = append(drafts, draft)
			}
		})
		w.run(2 * signingTime)
	}
	drafted, accepted := 0, 0
	voter.do(func() {
		for _, draft := range drafts {
			drafted += MaxSize
			if voter.Cast(draft, Terms{}) == nil {
				accepted += MaxSize
			}
		}
	})
	const most = ackAllowance + overdraft
	if drafted < 2*most || accepted < ackAllowance || accepted > most {
		t.Errorf("%d bytes were drafted and %d accepted", drafted, accepted)
	}
}

func TestTheOnlyRelayLosesNothingWhenItsUplinkFalls(t *testing.T) {
	t.Parallel()
	for _, dead := range []int{0, 1} {
		w := newWorld(t, 4, 0, func(w *world) { w.nodes[0].up = 10 * mbit })
		voter := w.nodes[0]
		for _, n := range w.nodes {
			for other, p := range n.view {
				p.Reachable = other == voter
			}
		}
		voter.relay.router = route.New(voter.id, voter) // it has seen them as relays
		w.nodes[3].Paused = dead > 0
		taken := offer(t, voter, time.Second)
		police(voter, 2*mbit)
		after := offer(t, voter, 4*time.Second)
		w.run(Window)
		if len(after) < 500 {
			t.Errorf("only %d votes were accepted after the fall", len(after))
		}
		w.expect(w.nodes[:len(w.nodes)-dead], append(taken, after...), 1)
	}
}

// A gatherer in a storm has thousands of handoffs that await their acks.
func TestARelayWithManyHandoffsInFlightStillCasts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	voter := w.nodes[0]
	handoffs := voter.relay.handoffs
	var refused []error
	cast := func() {
		voter.AwaitCredit(MaxWait, Terms{}, func() {
			_, err := voter.Draft(voter.self, []byte("vote"), Terms{})
			refused = append(refused, err)
		})
	}
	for len(handoffs.pending) < maxRelayed {
		handoffs.pending[uint16(len(handoffs.pending))] = new(job)
	}
	cast()
	handoffs.own = maxOwn
	cast()
	if len(refused) != 1 || refused[0] != nil {
		t.Fatalf("the first cast should have been taken, and the second should wait: %v", refused)
	}
	handoffs.own = 0
	voter.caster.line.advance()
	if len(refused) != 2 || refused[1] != nil {
		t.Errorf("once there was room: %v", refused)
	}
}

func TestNoVoteIsAcceptedBehindSecondsOfOtherTraffic(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 0)
	voter := w.nodes[0]
	filler := &wire.VoteBatch{Votes: []*wire.Vote{voter.sign(w.ballot(MaxSize), voter.wall())}}
	out := voter.relay.out
	voter.do(func() {
		for range int(2*out.up()) / uplink.WireSize(filler) {
			out.send(voter.Within(ident.Subtree{})[0], rankHandoff, filler)
		}
	})
	err := voter.cast("behind a full uplink")
	if !errors.Is(err, ErrBusy) {
		t.Errorf("a cast behind 2 s of traffic returned %v", err)
	}
	w.run(3 * time.Second)
	err = voter.cast("after it has drained")
	if err != nil {
		t.Error(err)
	}
}

func TestAVoterAtSpeedMayOweARoundTripAndItsMarginAndNoMore(t *testing.T) {
	t.Parallel()
	const rate, roundTrip = 1 << 20, 150 * time.Millisecond
	n := newWorld(t, 2, 0).nodes[0]
	c := n.relay.outbox.credit
	c.roundTrip = roundTrip
	for float64(c.acks.bytes) < rate*c.ackTime().Seconds() {
		c.acks.add(n.env.Now(), &wire.Vote{Data: make([]byte, MaxSize)})
	}
	room, most := c.room(rate), rate*(roundTrip+ackMargin).Seconds()+wire.MaxDatagram
	if room > most {
		t.Errorf("the voter may owe %.0f bytes, which is over %.0f", room, most)
	}
}

// The acks so far would allow more than a twentieth of the uplink carries, and so would a slow signer's overdraft.
func TestAVoterNeverOwesMoreThanATwentiethOfItsUplinkCarries(t *testing.T) {
	t.Parallel()
	const up = 10 * mbit
	w := newWorld(t, 16, 0, func(w *world) { w.nodes[0].up = up })
	voter := w.nodes[0]
	c := voter.relay.outbox.credit
	var slow []*wire.Vote
	voter.do(func() {
		for voter.HasCredit(Terms{}) {
			draft, _ := voter.Draft(voter.self, make([]byte, MaxSize), Terms{})
			slow = append(slow, draft)
		}
	})
	w.run(2 * signingTime)
	voter.filter = func(wire.Message) wire.Message { return nil }
	for range 30 {
		for float64(c.acks.bytes) < up {
			c.acks.add(voter.env.Now(), &wire.Vote{Data: make([]byte, MaxSize)})
		}
		for voter.cast(w.ballot(MaxSize)) == nil {
		}
		w.run(10 * time.Millisecond)
	}
	voter.do(func() {
		for _, draft := range slow {
			_ = voter.Cast(draft, Terms{}) // what is accepted shows below
		}
	})
	most := up / 20 * (3.6 - (2 * oneWay).Seconds())
	if owed := float64(c.unacked.bytes); owed < most || owed > most+wire.MaxDatagram {
		t.Errorf("the voter owes %.0f bytes, want %.0f", owed, most)
	}
}
