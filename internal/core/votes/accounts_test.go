package votes

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// restart starts a node again, and has its peers renew their sessions with it.
func (n *node) restart() {
	n.start()
	for _, other := range n.w.nodes {
		if other != n {
			other.do(func() { other.Renewed(other.view[n]) })
		}
	}
}

// Under load a vote waits in the intake for a moment, and the pause begins then.
func TestPausedVoter_VotesSpreadOrAreReported(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{2 * Window, 2 * retention} {
		for _, holds := range []bool{false, true} {
			w, narrow, holders := narrowWorld(t)
			voter, all := narrow[0], holders[0]
			if holds {
				voter = holders[1]
			}
			all.do(func() { all.Read(true, wire.NoGroups) })
			w.vote(narrow[2:], 400, Window)
			var cast []string
			for range 5 {
				if data := "\x01" + w.ballot(64); voter.cast(data) == nil {
					cast, w.signed[data] = append(cast, data), voter.caster.stamp
				}
			}
			voter.Paused = true
			w.run(pause)
			voter.Paused = false
			voter.do(func() {})
			w.run(tellingTime)
			if pause < retention {
				w.expect(w.nodes, cast, 1)
				continue
			}
			for _, n := range []*node{all.toldOf(), narrow[1].toldOf(1), voter.toldOf(1)} {
				if lost := n.expectTold(cast); n.missed > lost {
					t.Errorf("readers were told of %d of %d lost votes", n.missed, lost)
				}
			}
		}
	}
}

// A stream that changes between all groups and some is a reader of both kinds.
func TestDeferred_AVoteIsReportedOnce(t *testing.T) {
	t.Parallel()
	verdict := judge.NotYet
	w := newWorld(t, 4, 0, judgedBy(&verdict))
	n := w.nodes[1]
	n.do(func() { n.Read(true, wire.GroupsOf(0)) })
	cast := w.vote(w.nodes[2:], 10, time.Second)
	w.run(tellingTime)
	exact := 0
	for _, loss := range n.reports {
		if told, concerns := loss.For(true, wire.GroupsOf(0)); concerns && told.Kind == Deferred {
			exact += told.Votes
		}
	}
	if exact != len(cast) {
		t.Errorf("%d votes were deferred, and the exact counts add up to %d", len(cast), exact)
	}
}

func TestAccounts_ChangingGroupsHidesNoLoss(t *testing.T) {
	t.Parallel()
	w, narrow, _ := narrowWorld(t)
	voter, readers, turn := narrow[0], narrow[1:], byte(0)
	rotate := func(d time.Duration) {
		for range d / (3 * time.Second) {
			turn++
			for _, n := range readers {
				n.read(1, 4+turn%200)
			}
			w.run(3 * time.Second)
		}
	}
	rotate(5 * time.Minute)
	expectNoReports(t, w.nodes)
	w.part([]*node{voter})
	cast := w.voteInGroups(time.Second, voter)
	rotate(time.Minute)
	w.part(nil)
	rotate(tellingTime)
	for _, n := range readers {
		n.toldOf(1).expectTold(cast[1])
	}
}

func TestAccounts_RestartedHoldersHideNoLossAndInventNone(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		w, narrow, holders := narrowWorld(t)
		voter, readers := narrow[0], narrow[1:]
		if cut {
			w.part([]*node{voter})
		}
		cast := w.voteInGroups(time.Second, voter)
		w.run(tellingTime)
		for _, n := range holders {
			n.restart()
			w.run(time.Second)
		}
		w.part(nil)
		w.run(tellingTime)
		if !cut {
			for _, n := range readers { // nobody is left to vouch for the time just before the restarts
				n.reports = slices.DeleteFunc(n.reports, func(l Loss) bool { return l.From > w.signed[cast[1][len(cast[1])-1]] })
			}
			expectNoReports(t, readers)
			continue
		}
		for _, n := range readers {
			n.toldOf(1).expectTold(cast[1])
		}
	}
}

// Each voter has seen its votes get out, and forwards counts that do not say of which group they were.
func TestAccounts_APartitionThatOutlastsAllHoldersIsReported(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24, 0)
	for i, n := range w.nodes {
		n.do(func() { n.Read(i%12 < 5, wire.GroupsOf(1)) })
	}
	w.run(retention + Window)
	near, far := w.nodes[:12], w.nodes[12:]
	w.part(near)
	w.run(2 * retention)
	readers := slices.DeleteFunc(slices.Clone(far), func(n *node) bool { return !n.window.narrow() })
	voter := near[slices.IndexFunc(near, func(n *node) bool { return n.window.narrow() })]
	cast := w.voteInGroups(time.Second, voter)
	w.run(2 * tellingTime)
	for _, n := range w.nodes {
		if n != voter && !slices.Contains(readers, n) {
			n.restart()
		}
	}
	w.part(nil)
	w.run(2 * tellingTime)
	readers[0].toldOf(1).expectTold(cast[1])
}

func TestAccounts_RejectedVotesHideNoLoss(t *testing.T) {
	t.Parallel()
	rejectAndLose(t, 1)
}

// A census has counts and no sums, so by itself it looks just like that of a peer which has no judge.
func TestCensus_RejectedVotesHideNoLossOfTheSameKey(t *testing.T) {
	t.Parallel()
	rejectAndLose(t)
}

// rejectAndLose gives all nodes the same judge. A reader of some groups, or of all, alone is sent two votes that it rejects,
// and alone goes without two sound ones.
func rejectAndLose(t *testing.T, groups ...byte) {
	w := newWorld(t, 6, 0, func(w *world) {
		for _, n := range w.nodes {
			n.judge = func(v *wire.Vote) judge.Verdict {
				if v.Data[1] == '-' {
					return judge.Reject
				}
				return judge.Accept
			}
		}
	})
	reader, voter, others := w.nodes[0], w.nodes[1], w.nodes[2:]
	reader.do(func() { reader.Read(len(groups) == 0, wire.GroupsOf(groups...)) })
	w.run(retention)
	lost := []string{"\x01+a", "\x01+b"}
	for _, n := range w.nodes {
		n.filter = mute
	}
	for _, data := range lost {
		reader.hear(voter, batch(voter.sign("\x01-"+data, voter.wall())))
		for _, n := range slices.Concat(others, []*node{voter}) {
			n.hear(reader, batch(voter.sign(data, voter.wall())))
		}
	}
	w.run(tellingTime)
	reader.toldOf(groups...).expectTold(lost)
}

func TestOverload_CatchingUpIsNone(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 5, 0, func(w *world) { w.network.VoteCapacity = 1000 })
	n := w.nodes[4]
	cast := w.vote(w.nodes[:3], 900, Window)
	w.part([]*node{n})
	cast = append(cast, w.vote(w.nodes[:3], 900, 13*time.Second)...)
	w.part(nil)
	cast = append(cast, w.vote(w.nodes[:3], 900, 2*Window)...)
	w.run(retention)
	if shed := n.counted("drop_vote_shed"); shed > 0 {
		t.Errorf("it shed %d votes", shed)
	}
	w.expect(w.nodes, cast, 1)
}

func TestBackoff_AMinorityOfFullPeersRefusesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 0)
	for _, n := range w.nodes[1:4] {
		n.filter = func(m wire.Message) wire.Message {
			if tally, ok := m.(*wire.VoteTally); ok {
				tally.Full = !tally.Poll
			}
			return m
		}
	}
	w.vote(w.nodes[:1], 200, retention)
}

// The pushes of a pause wait in the socket and come too late. The node fetches those votes afterwards, as a holder by then.
func TestAccounts_TheCensusCountsNoDropFromBeforeItBegan(t *testing.T) {
	t.Parallel()
	w, narrow, holders := narrowWorld(t)
	n := narrow[1]
	w.part([]*node{n})
	late := narrow[0].sign("\x01late", n.wall())
	holders[0].hear(narrow[0], &wire.VoteHandoff{Votes: []*wire.Vote{late}})
	w.run(3 * Window)
	w.part(nil)
	n.hear(holders[0], batch(late))
	n.do(func() { n.Read(true, wire.GroupsOf(1)) })
	w.run(tellingTime)
	if w.expect([]*node{n}, []string{"\x01late"}, 1); n.missed+n.missedEarly > 0 {
		t.Errorf("no vote is lost, and it reported %+v", n.reports)
	}
}
