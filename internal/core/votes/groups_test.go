package votes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func (n *node) read(groups ...byte) { n.do(func() { n.Read(false, wire.GroupsOf(groups...)) }) }

// narrowWorld has 16 nodes that read group 1, and returns them by their kind.
func narrowWorld(t *testing.T) (w *world, narrow, holders []*node) {
	w = newWorld(t, 16, 0)
	for _, n := range w.nodes {
		n.read(1)
	}
	w.run(retention + Window)
	for _, n := range w.nodes {
		if n.window.narrow() {
			narrow = append(narrow, n)
		} else {
			holders = append(holders, n)
		}
	}
	if len(holders) < holdersEach || len(holders) > 2*holdersEach {
		t.Fatalf("%d of %d nodes hold every vote", len(holders), len(w.nodes))
	}
	return w, narrow, holders
}

// voteInGroups has some nodes cast 80 votes a second each in the groups 0 to 3, and returns the accepted ones by group.
func (w *world) voteInGroups(d time.Duration, voters ...*node) (cast [4][]string) {
	for i := range int(80 * d.Seconds()) {
		for _, voter := range voters {
			if data := string([]byte{byte(i % 4)}) + w.ballot(127); voter.cast(data) == nil {
				cast[i%4] = append(cast[i%4], data)
			}
		}
		w.run(time.Second / 80)
	}
	return cast
}

// toldOf has the node's record keep only what a reader of some groups is told.
func (n *node) toldOf(groups ...byte) *node {
	all := n.reports
	n.reports, n.missed, n.missedEarly = nil, 0, 0
	for _, loss := range all {
		if told, concerns := loss.For(len(groups) == 0, wire.GroupsOf(groups...)); concerns {
			n.reports, n.missed = append(n.reports, told), n.missed+told.Votes
		}
	}
	return n
}

func expectNoReports(t *testing.T, nodes []*node) {
	t.Helper()
	for _, n := range nodes {
		if len(n.reports)+n.givenUp() > 0 {
			t.Fatalf("no vote is lost, and a node gave up %d and reported %+v", n.givenUp(), n.reports)
		}
	}
}

func TestANarrowNodeGetsItsGroupsAndVerifiesFewOthers(t *testing.T) {
	t.Parallel()
	w, narrow, _ := narrowWorld(t)
	w.Loss = 0.02
	cast := w.voteInGroups(2*Window, narrow[:5]...)
	w.run(tellingTime)
	w.expect(w.nodes, cast[1], 1)
	checked := 0
	for _, n := range narrow[5:] {
		checked += n.checked
	}
	if due := len(cast[1]) * len(narrow[5:]); checked > due*3/2 { // they also verify what they are handed
		t.Errorf("narrow nodes verified %d votes, and read %d", checked, due)
	}
	expectNoReports(t, w.nodes)
}

func TestAReaderThatComesLateGetsTheWindowWithinASecond(t *testing.T) {
	t.Parallel()
	for _, all := range []bool{false, true} {
		w, narrow, _ := narrowWorld(t)
		n := narrow[1]
		w.voteInGroups(retention, narrow[0])
		before := w.voteInGroups(Window, narrow[0])
		n.do(func() { n.Read(all, wire.GroupsOf(1, 2)) })
		after := w.voteInGroups(time.Second, narrow[0])
		for _, data := range before[2] {
			if n.got[data]+n.early[data] != 1 {
				t.Fatal("a vote of the window did not come once")
			}
		}
		w.expect([]*node{n}, before[2][:len(before[2])/2], 0) // a plain stream gets no old votes
		w.run(tellingTime)
		w.expect([]*node{n}, slices.Concat(before[1], after[1], after[2]), 1)
		expectNoReports(t, w.nodes)
	}
}

func TestAReaderThatRotatesThroughGroupsLosesNothingAndLetsThemGo(t *testing.T) {
	t.Parallel()
	w, narrow, _ := narrowWorld(t)
	n := narrow[1]
	var due []string
	for turn := range byte(12) {
		n.read(turn % 4)
		due = append(due, w.voteInGroups(3*time.Second, narrow[0])[turn%4]...)
	}
	w.voteInGroups(readerLinger+Window, narrow[0])
	w.expect([]*node{n}, due, 1)
	expectNoReports(t, w.nodes)
	if got := n.Status().Groups; got != wire.GroupsOf(3) {
		t.Errorf("it takes %v", slices.Collect(got.All()))
	}
}

func TestAGroupsReaderIsToldHowManyOfItsVotesItMissedWhileAway(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, leave := range absences {
		for _, span := range []time.Duration{12 * time.Second, 2 * retention} {
			t.Run(fmt.Sprint(name, span), func(t *testing.T) {
				t.Parallel()
				w, narrow, holders := narrowWorld(t)
				away := []*node{narrow[1], holders[0]}
				for _, n := range away {
					leave(n, true)
				}
				cast := w.voteInGroups(span, narrow[0])
				for _, n := range away {
					leave(n, false)
					n.do(func() {})
				}
				w.run(tellingTime)
				for _, n := range away {
					if n.toldOf(1); span > retention {
						n.expectTold(cast[1])
					}
					if lost := n.lacks(cast[1]); n.missed != lost || (lost > 0) != (span > retention) {
						t.Errorf("readers were told of %d of %d lost votes", n.missed, lost)
					}
				}
				expectNoReports(t, narrow[2:])
			})
		}
	}
}

// Both sides cast as many votes in the group, so no total shows a loss. Each has enough holders to vouch for the time.
func TestNoLossAcrossAPartitionIsSilentForAGroupsReader(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, after := range map[string]func(side []*node){
		"holders stay": func([]*node) {},
		"one side's holders restart": func(side []*node) {
			for _, n := range side {
				if !n.window.narrow() {
					n.start()
				}
			}
		},
		"a third of the holders deny it": func(side []*node) {
			for _, n := range side[:3] {
				n.filter = denyLosses
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 24, 0)
			for i, n := range w.nodes {
				n.do(func() { n.Read(i%12 < 5, wire.GroupsOf(1)) })
			}
			w.run(retention + Window)
			near, far := w.nodes[:12], w.nodes[12:]
			w.part(near)
			cast := w.voteInGroups(retention, near[11], far[11])
			w.run(tellingTime)
			readers := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.window.narrow() })
			after(near)
			w.part(nil)
			w.run(tellingTime)
			if len(readers) < 6 {
				t.Fatalf("only %d nodes are narrow", len(readers))
			}
			for _, n := range append(readers, far[0]) {
				if lost := n.toldOf(1).expectTold(cast[1]); lost < len(cast[1])/2 || n.missed > lost {
					t.Errorf("readers were told of %d of %d lost votes", n.missed, lost)
				}
			}
		})
	}
}

func TestAReaderOfAllThatNamesGroupsDuringAPartitionIsToldOfItsEarlierLosses(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 0)
	n, near := w.nodes[0], w.nodes[:6]
	n.up = 100 * mbit // so that others are the holders
	n.do(func() { n.Read(true, wire.NoGroups) })
	w.run(retention + Window)
	w.part(near)
	cast := w.voteInGroups(Window, w.nodes[1], w.nodes[11])
	w.run(retention)
	n.read(1)
	if w.run(2 * readerLinger); !n.window.narrow() || len(n.reports) > 0 {
		t.Fatalf("it takes %q, and has reported %+v", n.window.groups, n.reports)
	}
	w.part(nil)
	w.run(tellingTime)
	n.toldOf(1).expectTold(slices.Concat(cast[:]...))
}

// denyLosses claims to lack no vote.
func denyLosses(m wire.Message) wire.Message {
	if account, ok := m.(*wire.VoteAccount); ok {
		for i := range account.Periods {
			if account.Periods[i].Standing == wire.Short {
				account.Periods[i].Standing = wire.Whole
			}
		}
	}
	return m
}

func TestVotesThatOnlyTheirNarrowVoterHadAreReportedToAllReaders(t *testing.T) {
	t.Parallel()
	w, narrow, holders := narrowWorld(t)
	voter, all := narrow[0], holders[0]
	all.do(func() { all.Read(true, wire.NoGroups) })
	voter.read()
	w.part([]*node{voter})
	cast := w.voteInGroups(time.Second, voter)
	w.run(2 * retention)
	w.part(nil)
	w.run(tellingTime)
	if lost := all.toldOf().expectTold(slices.Concat(cast[:]...)); lost == 0 || all.missed != lost {
		t.Errorf("a reader of all was told of %d of %d lost votes", all.missed, lost)
	}
	for _, n := range narrow[1:] {
		n.toldOf(1).expectTold(cast[1])
	}
}

func TestANarrowVotersVotesSpreadAfterAShortCut(t *testing.T) {
	t.Parallel()
	w, narrow, _ := narrowWorld(t)
	w.part(narrow[:1])
	cast := w.voteInGroups(time.Second, narrow[0])
	w.run(2 * Window)
	w.part(nil)
	w.run(tellingTime)
	w.expect(w.nodes, cast[1], 1)
}

// Its contacts answer its polls and take no handoff, so it has no cause to become a holder.
func TestHoldersCollectTheVotesThatANarrowVoterCouldNotPush(t *testing.T) {
	t.Parallel()
	for _, unasked := range []time.Duration{0, 2 * Window} {
		w, narrow, _ := narrowWorld(t)
		voter, served := narrow[0], w.clock.Now()+unasked
		voter.filter = func(m wire.Message) wire.Message {
			if batch, ok := m.(*wire.VoteBatch); ok && batch.Answer && w.clock.Now() > served {
				return m
			}
			return mute(m)
		}
		cast := w.voteInGroups(time.Second, voter)
		w.run(tellingTime)
		if unasked == 0 {
			w.expect(w.nodes, cast[1], 1)
		} else if n := narrow[1].toldOf(1); n.lacks(cast[1]) > 0 {
			n.expectTold(cast[1])
		}
		if voter.givenUp() == 0 {
			t.Error("no vote was given up")
		}
	}
}

func TestHoldersThatServeNothingCostNoVote(t *testing.T) {
	t.Parallel()
	w, narrow, holders := narrowWorld(t)
	for _, n := range holders {
		n.filter = mute
	}
	cast := w.voteInGroups(retention, narrow[0], narrow[1])
	w.run(tellingTime)
	w.expect(narrow, cast[1], 1)
}

func TestOneHoldersOwnLossesAreNotReportedToOthers(t *testing.T) {
	t.Parallel()
	w, narrow, holders := narrowWorld(t)
	w.part(holders[:1])
	w.voteInGroups(2*retention, narrow[0])
	w.part(nil)
	w.run(2 * tellingTime)
	told := 0
	for _, n := range narrow {
		if n.missed > 0 {
			t.Errorf("a reader was told of %d lost votes", n.missed)
		}
		told += min(len(n.reports), 1)
	}
	if told > 0 {
		t.Errorf("%d of %d readers were told of an unknown loss", told, len(narrow))
	}
}

func TestAValidatorBehindSentriesReadsItsGroupAmongNarrowNodes(t *testing.T) {
	t.Parallel()
	w, narrow, _ := narrowWorld(t)
	validator, sentries := narrow[0], narrow[1:3]
	validator.hideBehind(sentries)
	w.run(2 * reviewPause)
	w.Loss = 0.02
	cast := w.voteInGroups(2*Window, validator, narrow[3])
	w.run(tellingTime)
	w.expect(w.nodes, cast[1], 1)
	validator.reports = slices.DeleteFunc(validator.reports, func(l Loss) bool { return l.From < validator.window.heldStart() }) // its sentries were narrow then
	expectNoReports(t, w.nodes)
}

func TestAPeerThatRestartsIsAHolderUntilItSaysOtherwise(t *testing.T) {
	t.Parallel()
	w, narrow, _ := narrowWorld(t)
	n := narrow[0]
	n.start()
	for _, other := range w.nodes {
		if i := slices.IndexFunc(other.Contacts, func(p *peer.Peer) bool { return p.Session == n }); i >= 0 {
			other.do(func() { other.Renewed(other.Contacts[i]) })
		}
	}
	n.filter = func(wire.Message) wire.Message { return nil } // so that it has only what it is pushed
	cast := w.voteInGroups(Window, narrow[1])
	w.run(time.Second)
	w.expect([]*node{n}, slices.Concat(cast[:]...), 1)
}

// Peers believe no claim above a gigabit, so each node would take itself for the fastest.
func TestMostNodesAreNarrowOnLinksOfTenGigabits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 0)
	for _, n := range w.nodes {
		n.up = 10_000 * mbit
	}
	for _, n := range w.nodes {
		n.start()
		n.read(1)
	}
	w.run(retention + Window)
	if holders := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.window.narrow() }); len(holders) > 2*holdersEach {
		t.Errorf("%d of %d nodes hold every vote", len(holders), len(w.nodes))
	}
}

// A starved push may bring a vote back only after its window. Here every other vote does not come back at all, unless it is asked for then.
func TestAStarvedVoterCountsOnlyTheVotesThatNoWitnessHas(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, witnessed := range []bool{true, false} {
		w, narrow, holders := narrowWorld(t)
		voter := narrow[0]
		w.starve(3 * time.Second)
		w.vote(narrow[:1], 400, 2*time.Second) // so that it goes through first hops, and sees them at work
		before := voter.givenUp()
		for _, n := range w.nodes {
			n.filter = func(m wire.Message) wire.Message {
				b, isBatch := m.(*wire.VoteBatch)
				if !isBatch || n == voter {
					return m
				}
				return &wire.VoteBatch{More: b.More, Answer: b.Answer, Votes: slices.DeleteFunc(slices.Clone(b.Votes), func(v *wire.Vote) bool {
					return v.ShortID()%2 == 0 && (!witnessed || timely(v, n.window.now(), time.Second))
				})}
			}
		}
		cast := w.vote(narrow[:1], 400, 2*time.Second)
		w.run(retention)
		if witnessed {
			w.expect(holders, cast, 1)
		}
		if given := voter.givenUp() - before; witnessed && given > 0 || !witnessed && given < len(cast)/4 || voter.Owed() > 0 {
			t.Errorf("witnessed is %v, and it counted %d of %d votes and owes %d", witnessed, given, len(cast), voter.Owed())
		}
	}
}

func TestGroups_HoldersThatDenyALossCannotHideIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "is told nothing")
	w, narrow, holders := narrowWorld(t)
	voter, reader := narrow[0], narrow[1]
	for _, n := range holders {
		n.filter = denyLosses
	}
	w.part([]*node{voter})
	cast := w.voteInGroups(time.Second, voter)
	w.run(2 * retention)
	w.part(nil)
	if w.run(2 * tellingTime); reader.lacks(cast[1]) > 0 && len(reader.toldOf(1).reports) == 0 {
		t.Errorf("a reader lacks %d votes, and is told nothing", reader.lacks(cast[1]))
	}
}
