package votes

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// onlyRelay makes one node the only one that the others know to be reachable.
func (w *world) onlyRelay(relay *node) {
	for _, n := range w.nodes {
		for other, p := range n.view {
			p.Reachable = other == relay
		}
		n.relay.router = route.New(n.id, n) // it has seen them all as relays
	}
}

// votePatiently has each voter cast votes of 128 bytes at a rate, in calls that wait for credit. It returns the
// votes that were accepted, and how many were refused.
func (w *world) votePatiently(voters []*node, rate int, d time.Duration) (taken []string, refused int) {
	const pause = 20 * time.Millisecond
	for end := w.clock.Now() + d; w.clock.Now() < end; w.run(pause) {
		for _, voter := range voters {
			for range int(float64(rate) * pause.Seconds()) {
				data := w.ballot(128)
				voter.castPatiently(data, MaxWait, func(err error) {
					if err != nil {
						refused++
						return
					}
					taken = append(taken, data)
				})
			}
		}
	}
	w.run(MaxWait)
	return taken, refused
}

func TestVotesGoToTheLiveMembersWhenTheOnlyFirstHopDies(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		w := newWorld(t, nodes, 0)
		firstHop := w.nodes[nodes-1]
		w.onlyRelay(firstHop)
		w.clock.After(2*time.Second, func() { firstHop.Paused = true })
		taken, refused := w.votePatiently(w.nodes[:1], 2000, 8*time.Second)
		w.run(Window)
		w.expect(w.nodes[:nodes-1], taken, 1)
		if unspread := w.givenUp(); refused+unspread > 0 {
			t.Errorf("of %d nodes: %d casts were refused, and %d counted as not spread", nodes, refused, unspread)
		}
	}
}

// Timeouts grow like this after a mass restart.
func TestFirstHopsWithInflatedTimeoutsDoNotUseUpTheWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0, func(w *world) { w.nodes[3].up = mbit })
	voter := w.nodes[0]
	voter.Hidden = true // so that its votes go to first hops
	for _, deaf := range w.nodes[1:3] {
		voter.view[deaf].ObserveRTT(4 * time.Second)
	}
	voter.reaches = func(other *node) bool { return other == w.nodes[3] }
	voter.recovery.timer.Stop()
	w.nodes[3].recovery.timer.Stop()
	cast := w.vote(w.nodes[:1], 100, 50*time.Millisecond)
	w.run(2 * Window)
	w.expect(w.nodes, cast, 1)
}

// In a network of three, the slow node is the only one that could tell whether the other has spread a vote.
func TestASlowBystanderIsNoWitnessAgainstAHealthyFirstHop(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 3, 0)
	w.clock.After(2*time.Second, func() { w.nodes[2].choked = mbit })
	taken, refused := w.votePatiently(w.nodes[:2], 1000, 12*time.Second)
	w.run(Window)
	w.expect(w.nodes[:2], taken, 1)
	if resent := w.counted("votes_resent"); refused > 0 || resent > len(taken)/3 {
		t.Errorf("%d casts were refused, and %d votes took %d further tries", refused, len(taken), resent)
	}
}

func TestASlowBystanderCostsTheOthersNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		nodes, slow, rate int
		mbit              float64
		onlyRelay, known  bool // known: the others know of its rate
	}{
		{nodes: 3, slow: 1, rate: 1000, mbit: 1},
		{nodes: 3, slow: 1, rate: 1000, mbit: 1, onlyRelay: true},
		{nodes: 3, slow: 1, rate: 1000, mbit: 1, known: true},
		{nodes: 6, slow: 1, rate: 1000, mbit: 1},
		{nodes: 6, slow: 1, rate: 200, mbit: 0.2},
		{nodes: 6, slow: 1, rate: 1000, mbit: 1, onlyRelay: true},
		{nodes: 6, slow: 2, rate: 1000, mbit: 1},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, c.nodes, 0, func(w *world) {
				if c.known {
					w.nodes[c.nodes-1].down = c.mbit * mbit
				}
			})
			healthy, slow := w.nodes[:c.nodes-c.slow], w.nodes[c.nodes-c.slow:]
			if c.onlyRelay {
				w.onlyRelay(slow[0])
			}
			for _, n := range slow {
				w.clock.After(2*time.Second, func() { n.choked = c.mbit * mbit })
			}
			taken, refused := w.votePatiently(w.nodes[:2], c.rate, 20*time.Second)
			w.run(Window)
			if unspread := w.givenUp(); refused+unspread > 0 {
				t.Errorf("%d casts were refused, and %d counted as not spread", refused, unspread)
			}
			w.expect(healthy, taken, 1)
		})
	}
}

func TestAQuietVoterThatIsCutOffCountsItsVotesAndRefusesMore(t *testing.T) {
	t.Parallel()
	cuts := map[string]func(voter *node) (heal func()){
		"its uplink is dead": func(voter *node) func() {
			voter.filter = func(wire.Message) wire.Message { return nil }
			return func() { voter.filter = nil }
		},
		"its table is empty too": func(voter *node) func() {
			contacts := voter.Contacts
			voter.filter, voter.Contacts = func(wire.Message) wire.Message { return nil }, nil
			voter.relay.router = route.New(voter.id, voter)
			return func() {
				voter.filter, voter.Contacts = nil, contacts
				voter.relay.router = route.New(voter.id, voter)
			}
		},
	}
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			const rate = 50
			w := newWorld(t, 6, 0)
			voter := w.nodes[0]
			before := w.vote(w.nodes[:1], rate, time.Second)
			w.run(time.Second)
			heal := cut(voter)
			lost, refused := w.votePatiently(w.nodes[:1], rate, retention+Window)
			heal()
			w.run(2 * time.Second)
			after := w.vote(w.nodes[:1], rate, time.Second)
			w.run(2 * Window)
			w.expect(w.nodes, append(before, after...), 1)
			if counted := voter.givenUp(); counted != len(lost) || len(lost) > 2*rate {
				t.Errorf("%d votes were accepted and %d refused, and %d are counted", len(lost), refused, counted)
			}
			w.expect(w.nodes[1:], lost, 0)
			w.run(tellingTime)
			w.nodes[1].expectTold(lost)
		})
	}
}

// The voter hears its peers' tallies, and neither their acks nor its own votes.
func TestVotesThatEveryNodeHasAreNotCountedAsUnspread(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	for _, n := range w.nodes[1:] {
		n.filter = func(m wire.Message) wire.Message {
			if _, isAck := m.(*wire.VoteAck); isAck {
				return nil
			}
			return mute(m)
		}
	}
	cast := w.vote(w.nodes[:1], 20, time.Second)
	w.run(2 * Window)
	w.expect(w.nodes, cast, 1)
	if counted := w.givenUp(); counted > 0 {
		t.Errorf("%d votes are counted as not spread", counted)
	}
}

func TestANodeThatHasAlwaysBeenAloneOwesItsVotesToNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	cast := w.vote(w.nodes, 500, 3*time.Second)
	w.run(2 * Window)
	w.expect(w.nodes, cast, 1)
	if counted := w.givenUp(); counted > 0 {
		t.Errorf("%d votes are counted as not spread", counted)
	}
}
