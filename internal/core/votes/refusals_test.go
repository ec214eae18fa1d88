package votes

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// unlist takes a voter off the node's own list.
func (n *node) unlist(voter *node) {
	var keys []ident.Key
	for _, other := range n.w.nodes {
		if other != voter {
			keys = append(keys, other.self)
		}
	}
	n.do(func() { n.SetNetwork(network.New("test", 3, nil, keys)) })
}

func TestAQuietVoterThatNoPeerHearsRefusesCastsUntilOneDoes(t *testing.T) {
	t.Parallel()
	for name, estrange := range map[string]func(voter, other *node){
		"unlisted":    func(voter, other *node) { other.unlist(voter) },
		"wrong clock": func(voter, _ *node) { voter.Skew = time.Hour },
	} {
		for _, size := range []int{2, 6, 40} {
			t.Run(fmt.Sprint(name, ",", size), func(t *testing.T) {
				w := newWorld(t, size, size/40)
				voter := w.nodes[0]
				for _, other := range w.nodes[1:] {
					estrange(voter, other)
				}
				accepted := w.trickle(w.nodes[:1], 5, 2*countingTime)
				if len(accepted) > 5*12 || !errors.Is(voter.cast("more"), ErrUnheard) {
					t.Errorf("the voter accepted %d votes that no peer would take", len(accepted))
				}
				if counted := voter.givenUp(); counted != len(accepted) {
					t.Errorf("%d of %d lost votes are counted", counted, len(accepted))
				}
				voter.Skew = 0
				for _, other := range w.nodes[1:] {
					other.do(func() { other.SetNetwork(w.network) })
				}
				w.run(idlePoll + 4*oneWay)
				cast := w.vote(w.nodes[:1], 5, time.Second)
				w.run(Window)
				w.expect(w.nodes, cast, 1)
			})
		}
	}
}

// Polls favour the fast, so many others refuse before that peer has its turn.
func TestAVoterGoesOnWhileOneSlowPeerSharesItsTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60, 0, func(w *world) { w.nodes[1].up = mbit })
	for _, other := range w.nodes[2:] {
		other.Skew = time.Hour
	}
	w.run(Window)
	w.vote(w.nodes[:1], 5, 2*Window)
}

// Only holders answer polls, so their refusals stand for all.
func TestAVoterGoesOnWhileOnlyANarrowPeerSharesItsTime(t *testing.T) {
	knownbug.Expect(t, "no peer takes this key's votes")
	w := newWorld(t, 24, 0)
	for _, n := range w.nodes[1:] {
		n.do(func() { n.Read(false, wire.GroupsOf(0)) })
	}
	w.run(3 * Window)
	narrow := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.window.narrow() })]
	for _, n := range w.nodes[1:] {
		if n != narrow {
			n.Skew = time.Hour
		}
	}
	w.vote(w.nodes[:1], 50, 2*Window)
}

// The voter's own polls would end the doubt, but are lost.
func TestPeersThatWereNotAskedCannotStopAVoter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2*enoughRefusers, 0)
	voter := w.nodes[0]
	voter.recovery.timer.Stop()
	voter.do(func() { voter.relay.outbox.refusals.declined([]*wire.Vote{voter.sign("declined", voter.wall())}) })
	w.run(Window)
	for _, liar := range w.nodes[1 : 1+enoughRefusers] {
		voter.hear(liar, &wire.VoteTally{Voters: []wire.Listing{{Voter: tagOf(&voter.self)}}})
	}
	err := voter.cast("more")
	if err != nil {
		t.Error(err)
	}
}

func TestAKeyThatNoPeerListsDoesNotStopTheNodesOtherKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0)
	n, guest := w.nodes[0], w.nodes[4]
	guest.Paused = true
	for _, other := range w.nodes[1:4] {
		other.unlist(guest)
	}
	own := *n
	var cast []string
	for range 50 {
		n.key, n.self = guest.key, guest.self
		w.trickle(w.nodes[:1], 10, time.Second/10)
		n.key, n.self = own.key, own.self
		cast = append(cast, w.vote(w.nodes[:1], 10, time.Second/10)...)
	}
	n.key, n.self = guest.key, guest.self
	err := n.cast("more")
	if !errors.Is(err, ErrUnheard) {
		t.Errorf("a cast of the unlisted key gives %v", err)
	}
	w.run(Window)
	w.expect(w.nodes[:4], cast, 1)
}

func TestAnUnlistedVotersVotesAreNotFetchedAgainAndAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	voter, blind := w.nodes[0], w.nodes[1]
	blind.unlist(voter)
	cast := w.vote(w.nodes[:1], 100, 10*time.Second)
	w.run(countingTime)
	dropped := blind.counted("drop_vote_unlisted_voter")
	if dropped > 2*len(cast) || dropped+blind.counted("drop_vote_never_came") < len(cast) {
		t.Errorf("%d votes were dropped %d times", len(cast), dropped)
	}
	// What is still in the window comes once the voter is listed.
	cast = w.vote(w.nodes[:1], 100, 2*time.Second)
	blind.do(func() { blind.SetNetwork(w.network) })
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}
