package votes

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// tieredWorld has six fast nodes, ten slow ones that read nothing, and some members that read all.
// It leaves out the slow nodes that hold by lot.
func tieredWorld(t *testing.T, members int, slowDown float64) (w *world, fast, slow, apart []*node) {
	w = newWorld(t, 16+members, 0, func(w *world) {
		for _, n := range w.nodes {
			switch {
			case n.id.Top()%holdersByLot == 0:
				fast = append(fast, n)
			case len(apart) < members:
				apart, n.up = append(apart, n), 100*mbit
			case len(fast) < 6:
				fast = append(fast, n)
			default:
				slow, n.up, n.down = append(slow, n), 20*mbit, slowDown
			}
		}
	})
	for _, n := range slow {
		n.read()
	}
	w.run(retention + Window)
	if holding := countHolders(slow); holding > 0 {
		t.Fatalf("%d slow nodes hold every vote", holding)
	}
	return w, fast, slow, apart
}

func countHolders(nodes []*node) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.window.narrow() }))
}

// estrange takes two sets of nodes out of each other's tables, as if they had no address family in common.
func estrange(some, others []*node) {
	for _, sides := range [][2][]*node{{some, others}, {others, some}} {
		for _, n := range sides[0] {
			n.reaches = func(other *node) bool { return !slices.Contains(sides[1], other) }
			n.Contacts = slices.DeleteFunc(n.Contacts, func(p *peer.Peer) bool { return !n.reaches(p.Session.(*node)) })
		}
	}
}

// anchorAt has narrow nodes name one holder, as if the others had joined later. Only those that miss it ask for a bridge.
func anchorAt(holder *node, narrow []*node) {
	for _, n := range narrow {
		n.relay.interest.bridge.anchor = n.view[holder]
		n.do(n.relay.interest.tellNeighbours)
	}
	holder.w.run(time.Second)
}

// Several such members are each other's holders, so none of them lacks one.
func TestBridge_JoinsMembersThatReachOnlyNarrowPeers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, members := range []int{1, 2, 6} {
		w, fast, slow, apart := tieredWorld(t, members, 100*mbit)
		estrange(apart, fast)
		cast := w.voteInGroups(2*retention, fast[0], apart[0])
		w.run(tellingTime)
		if all := slices.Concat(cast[:]...); len(all) != 2*80*40 {
			t.Errorf("%d members: only %d votes were accepted", members, len(all))
		} else {
			w.expect(slices.Concat(fast, apart), all, 1)
		}
		if holding := countHolders(slow); holding > holdersEach {
			t.Errorf("%d members: %d narrow nodes have become holders", members, holding)
		}
	}
}

func TestBridge_CanBeBehindNAT(t *testing.T) {
	t.Parallel()
	for _, members := range []int{1, 2} {
		w, fast, slow, apart := tieredWorld(t, members, 100*mbit)
		for _, n := range slow {
			n.BehindNAT = true
			for _, other := range w.nodes {
				if other != n {
					other.view[n].Reachable = false
				}
			}
		}
		anchorAt(fast[0], slow)
		estrange(apart, fast)
		w.run(2 * Window)
		cast := w.vote([]*node{fast[0], apart[0]}, 50, 2*retention)
		w.run(tellingTime)
		if w.expect(slices.Concat(fast, apart), cast, 1); countHolders(slow) > holdersEach {
			t.Errorf("%d members: %d narrow nodes have become holders", members, countHolders(slow))
		}
	}
}

func TestBridge_CastsAreRefusedIfNoPeerHasRoom(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, fast, _, apart := tieredWorld(t, 1, mbit/4)
	w.vote(fast, 400, Window)
	estrange(apart, fast)
	var theirs, own []string
	for range 20 {
		theirs = append(theirs, w.vote(fast, 400, time.Second)...)
		if data := w.ballot(128); apart[0].cast(data) == nil {
			own = append(own, data)
		}
	}
	w.vote(fast, 400, tellingTime)
	w.expect(fast, own, 1)
	if apart[0].expectTold(theirs); len(own) > 5 {
		t.Errorf("it accepted %d of 20 votes", len(own))
	}
}

func TestBridge_UnreadyMembersGetOne(t *testing.T) {
	t.Parallel()
	w, fast, slow, apart := tieredWorld(t, 2, 100*mbit)
	anchorAt(fast[0], slow)
	for _, n := range apart {
		n.unready = true
	}
	estrange(apart, fast)
	cast := w.vote(fast, 20, retention)
	w.run(Window)
	w.expect(apart, cast, 1)
}

// A bridge gives a member 3 Mbit/s, and the votes take 9. Two peers answer the first call for one.
func TestBridge_AMemberThatFallsBehindGetsMore(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, fast, slow, apart := tieredWorld(t, 1, 100*mbit)
	anchorAt(fast[0], slow)
	estrange(apart, fast)
	w.run(Window)
	var cast []string
	for i := range 30_000 {
		cast = append(cast, w.ballot(1000))
		if err := fast[i%len(fast)].cast(cast[i]); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second / 1000)
	}
	w.run(retention)
	w.expect(apart, cast, 1)
}

func TestBridge_MembersWithoutOneLoseNothingUntold(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	loseWithoutABridge(t, 2, false)
}

// Each side has enough holders, and half of the narrow nodes name one of each.
func TestBridge_EqualSidesWithoutOneLoseNothingUntold(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	loseWithoutABridge(t, 6, true)
}

// The holders of both sides are short of CPU throughout, so neither side asks for one.
func TestBridge_StarvedSidesLoseNothingUntold(t *testing.T) {
	knownbug.Expect(t, "no report covers")
	w, fast, slow, apart := tieredWorld(t, 6, 100*mbit)
	anchorAt(fast[0], slow)
	anchorAt(apart[0], slow[:len(slow)/2])
	for _, n := range slices.Concat(fast, apart) {
		n.late = 40 * time.Millisecond
		n.env.Every(50*time.Millisecond, func() {
			n.load.busy = 10 * stormRate
			n.BlockArrived(2 * slowBlock)
		})
	}
	w.run(Window)
	estrange(apart, fast)
	cast := w.trickle(fast[:1], 10, Window)
	w.run(tellingTime)
	if apart[0].lacks(cast) > 0 {
		apart[0].expectTold(cast)
	}
}

func loseWithoutABridge(t *testing.T, members int, split bool) {
	w, fast, slow, apart := tieredWorld(t, members, mbit/4)
	w.vote(fast, 400, Window)
	if anchorAt(fast[0], slow); split {
		anchorAt(apart[0], slow[:len(slow)/2])
	}
	estrange(apart, fast)
	var theirs []string
	own := w.vote(apart[:1], 1000, time.Millisecond) // before the member can have noticed
	for range 20 {
		theirs = append(theirs, w.vote(fast, 400, time.Second)...)
		if data := w.ballot(128); apart[0].cast(data) == nil {
			own = append(own, data)
		}
	}
	w.vote(fast, 400, tellingTime)
	apart[0].expectTold(theirs)
	if slices.ContainsFunc(own, func(data string) bool { return fast[0].got[data] == 0 }) {
		fast[0].expectTold(own)
	}
}

func TestHolders_ASlowDownlinkStaysNarrow(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, harm := range map[string]func(w *world, fast []*node){
		"lost packets": func(w *world, _ []*node) { w.Loss = 0.2 },
		"dead holders": func(w *world, fast []*node) {
			for _, dead := range fast[3:] {
				dead.Paused = true
				for _, n := range w.nodes {
					n.Contacts = slices.DeleteFunc(n.Contacts, func(p *peer.Peer) bool { return p.Session == dead })
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, fast, slow, _ := tieredWorld(t, 0, mbit/2)
			for _, n := range slow {
				n.read(1)
			}
			vote := func(d time.Duration) (own []string) {
				for range d / (50 * time.Millisecond) {
					for range 5 {
						_ = fast[0].cast(w.ballot(1000))
					}
					if data := "\x01" + w.ballot(64); fast[1].cast(data) == nil {
						own = append(own, data)
					}
					w.run(50 * time.Millisecond)
				}
				return own
			}
			vote(2 * Window)
			harm(w, fast)
			own := vote(retention)
			if holding := countHolders(slow); holding > 0 {
				t.Errorf("%d readers take all groups", holding)
			}
			w.Loss = 0
			vote(retention)
			w.expect(slow, own, 1)
		})
	}
}

func TestHolders_SomeRemainIfNoDownlinkFits(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 12, 0, func(w *world) {
		for _, n := range w.nodes {
			n.down = mbit / 4
		}
	})
	for _, n := range w.nodes {
		n.read(1)
	}
	for range 30 {
		w.votePatiently(w.nodes[:3], 400, time.Second)
		if holding := countHolders(w.nodes); holding < holdersEach {
			t.Fatalf("%d nodes hold every vote", holding)
		}
	}
}

func TestBridge_AStrangerMakesFewPeersHold(t *testing.T) {
	t.Parallel()
	w, _, slow, strangers := tieredWorld(t, 1, 100*mbit)
	for range 10 {
		for _, n := range slow {
			n.hear(strangers[0], &wire.VoteInterest{Unreached: n.relay.interest.bridge.anchor.ID.Top()})
		}
		w.run(time.Second)
	}
	if holding := countHolders(slow); holding == 0 || holding > holdersEach {
		t.Errorf("%d of %d narrow nodes have become holders", holding, len(slow))
	}
	if w.run(2 * relaySetTerm); countHolders(slow) > 0 {
		t.Error("they stay holders")
	}
}
