package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/wire"
)

func TestLateNodesMakeNoMoreWork(t *testing.T) {
	w := newWorld(t, 40, 2, func(w *world) {
		for _, n := range w.nodes {
			n.late = 250 * time.Millisecond
		}
	})
	cast := w.vote(w.nodes, 200, 6*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	checked, pairs := 0, len(cast)*len(w.nodes)
	for _, n := range w.nodes {
		checked += n.checked
	}
	rerouted, served, benched := w.counted("votes_rerouted"), w.counted("votes_served"), w.counted("vote_relays_benched")
	t.Logf("of %d pairs: %d checked, %d served, %d rerouted, %d benched", pairs, checked, served, rerouted, benched)
	if checked > pairs*102/100 || served > pairs/20 || rerouted > len(cast)/8 || benched > 0 {
		t.Error("nothing was lost, so next to nothing should have been done twice")
	}
}

func TestVotesWaitForABlockOnlyOnALateNode(t *testing.T) {
	for late, want := range map[time.Duration]int{0: 1, 100 * time.Millisecond: 0} {
		w := newWorld(t, 2, 0, func(w *world) { w.nodes[0].late, w.nodes[0].busy = late, true })
		n, voter := w.nodes[0], w.nodes[1]
		n.hear(voter, batch(voter.sign("x", voter.wall())))
		w.run(500 * time.Millisecond)
		w.expect(w.nodes[:1], []string{"x"}, want)
		n.busy = false
		w.run(time.Second)
		w.expect(w.nodes[:1], []string{"x"}, 1)
	}
}

func TestVotesAreShedAndCountedWhileBlocksTakeAllTheTime(t *testing.T) {
	w := newWorld(t, 8, 0, pushOnly)
	// The crew is the fastest nodes, so this one relays nothing.
	n := w.nodes[0]
	n.up = mbit
	for _, o := range w.nodes[1:] {
		o.view[n].UpKbit = 1000
	}
	n.late, n.busy = 400*time.Millisecond, true
	cast := w.vote(w.nodes[1:], 200, 8*time.Second)
	n.late, n.busy = 0, false
	w.run(Window)
	shed := n.counted("drop_vote_no_time")
	if shed == 0 || len(n.got)+shed != len(cast) {
		t.Errorf("of %d votes, %d were delivered and %d shed", len(cast), len(n.got), shed)
	}
	cast = w.vote(w.nodes[1:], 200, time.Second)
	w.run(300 * time.Millisecond)
	w.expect(w.nodes, cast, 1)
}

func TestWaitingCopiesShareACheckButAForgeryShadowsNothing(t *testing.T) {
	w := newWorld(t, 3, 0, pushOnly, func(w *world) { w.nodes[0].late = 200 * time.Millisecond })
	n, voter, forger := w.nodes[0], w.nodes[1], w.nodes[2]
	vote := voter.sign("genuine", voter.wall())
	forged := *vote
	forged.Data, forged.StandIn = []byte("forged"), nil
	n.hear(forger, batch(&forged))
	for range 5 {
		n.hear(voter, batch(vote))
	}
	w.run(Window)
	if n.got["genuine"] != 1 || len(n.got) != 1 || n.checked != 2 {
		t.Errorf("%d checks delivered %v", n.checked, n.got)
	}
}

func TestPeersThatAnswerLateCannotStopRecovery(t *testing.T) {
	w := newWorld(t, 40, 2, func(w *world) {
		for _, n := range w.nodes[30:] {
			n.late, n.filter = 1500*time.Millisecond, mute
		}
	})
	cast := w.vote(w.nodes[:30], 200, 6*time.Second)
	w.run(Window)
	w.expect(w.nodes[:30], cast, 1)
}

func TestOneLatePeerDoesNotSetThePace(t *testing.T) {
	w := newWorld(t, 3, 0)
	n, longAgo := w.nodes[0], w.clock.Now()-time.Second
	for range 3 {
		n.lag.answered(n.contacts[0], longAgo)
	}
	if lag := n.lag.value(); lag != 0 {
		t.Errorf("after one late peer the lag is %v", lag)
	}
	if n.lag.answered(n.contacts[1], longAgo); n.lag.value() != maxLag {
		t.Errorf("after two it is %v", n.lag.value())
	}
}

func TestAFullQueueStillNoticesVotesThatComeBack(t *testing.T) {
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	known, fresh := voter.sign("known", voter.wall()), voter.sign("fresh", voter.wall())
	n.hear(voter, batch(known))
	w.run(100 * time.Millisecond)
	for !n.patient.full() {
		n.Handle(n.view[voter], batch(fresh))
	}
	n.Handle(n.view[voter], batch(fresh, known))
	if full, seen := n.counted("drop_vote_check_queue_full"), n.counted("votes_duplicate"); full != 1 || seen != 1 {
		t.Errorf("%d votes were dropped and %d recognised", full, seen)
	}
}

func TestALaggingRelaySendsItsLastHopInFewerRuns(t *testing.T) {
	runs := func(lag time.Duration) int {
		w := newWorld(t, 2, 0, pushOnly)
		n, times := w.nodes[0], map[time.Duration]bool{}
		n.lag.note(lag)
		n.filter = func(m wire.Message) wire.Message {
			if _, ok := m.(*wire.VoteBatch); ok {
				times[w.clock.Now()] = true
			}
			return m
		}
		cast := w.vote(w.nodes[:1], 40, 2*time.Second)
		w.run(time.Second)
		w.expect(w.nodes, cast, 1)
		return len(times)
	}
	if calm, lagging := runs(0), runs(maxLag); lagging > calm*3/4 {
		t.Errorf("%d runs, and %d with no lag", lagging, calm)
	}
}
