package votes

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestLateNodesMakeNoMoreWork(t *testing.T) {
	t.Parallel()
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
	rerouted, served := w.counted("votes_rerouted"), w.counted("votes_served")
	t.Logf("of %d pairs: %d checked, %d served, %d rerouted", pairs, checked, served, rerouted)
	if checked > pairs*102/100 || served > pairs/20 || rerouted > len(cast)/8 {
		t.Error("nothing was lost, so next to nothing should have been done twice")
	}
	for i, n := range w.nodes {
		for _, p := range n.Contacts {
			if p.Score(w.clock.Now()) < 1 {
				t.Fatalf("node %d blamed a relay that was only late", i)
			}
		}
	}
}

func TestVotesWaitForABlockOnlyOnALateNode(t *testing.T) {
	t.Parallel()
	for late, want := range map[time.Duration]int{0: 1, 130 * time.Millisecond: 0} {
		w := newWorld(t, 2, 0, func(w *world) { w.nodes[0].late, w.nodes[0].busy = late, true })
		n, voter := w.nodes[0], w.nodes[1]
		w.run(3 * time.Second) // for its timers to show it
		n.hear(voter, batch(voter.sign("x", voter.wall())))
		w.run(500 * time.Millisecond)
		w.expect(w.nodes[:1], []string{"x"}, want)
		n.busy = false
		w.run(time.Second)
		w.expect(w.nodes[:1], []string{"x"}, 1)
	}
}

func TestVotesAreLateButNotLostWhileBlocksTakeAllTheTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 0, pushOnly)
	// The relay set is the fastest nodes, so this one relays nothing.
	n := w.nodes[0]
	n.up = mbit
	for _, o := range w.nodes[1:] {
		o.view[n].UpKbit = 1000
	}
	n.late, n.busy = 400*time.Millisecond, true
	cast := w.vote(w.nodes[1:], 200, 8*time.Second)
	n.late, n.busy = 0, false
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	cast = w.vote(w.nodes[1:], 200, time.Second)
	w.run(300 * time.Millisecond)
	w.expect(w.nodes, cast, 1)
}

func TestWaitingCopiesShareACheckButAForgeryShadowsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, pushOnly, func(w *world) { w.nodes[0].late = 200 * time.Millisecond })
	n, voter, forger := w.nodes[0], w.nodes[1], w.nodes[2]
	vote := voter.sign("genuine", voter.wall())
	n.hear(forger, batch(altered(vote, "forged")))
	for range 5 {
		n.hear(voter, batch(vote))
	}
	w.run(Window)
	if n.got["genuine"] != 1 || len(n.got) != 1 || n.checked != 2 {
		t.Errorf("%d checks delivered %v", n.checked, n.got)
	}
}

func TestPeersThatAnswerLateCannotStopRecovery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 2, func(w *world) {
		for _, n := range w.nodes[30:] {
			n.late, n.filter = 1500*time.Millisecond, mute
		}
	})
	cast := w.vote(w.nodes[:30], 200, 6*time.Second)
	w.run(Window)
	w.expect(w.nodes[:30], cast, 1)
}

func TestAFullQueueStillNoticesVotesThatComeBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	known, fresh := voter.sign("known", voter.wall()), voter.sign("fresh", voter.wall())
	n.hear(voter, batch(known))
	w.run(100 * time.Millisecond)
	for len(n.intake.queues[leaf].entries) < maxBacklogged {
		n.Handle(n.view[voter], batch(fresh))
	}
	n.Handle(n.view[voter], batch(fresh, known))
	if full, seen := n.counted("drop_vote_check_queue_full"), n.counted("votes_duplicate"); full != 1 || seen != 1 {
		t.Errorf("%d votes were dropped and %d recognised", full, seen)
	}
}

func TestRecoveryGoesOnWhileVotesWaitForBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0, func(w *world) { w.nodes[0].late, w.nodes[0].busy = 130*time.Millisecond, true })
	n, voter := w.nodes[0], w.nodes[1]
	w.run(3 * time.Second)
	// Every vote is pushed but one in twenty, so that some always wait.
	var cast []string
	for i := range 400 {
		data := w.ballot(128)
		vote := voter.sign(data, voter.wall())
		voter.hear(n, batch(vote))
		if cast = append(cast, data); i%20 != 0 {
			n.hear(voter, batch(vote))
		}
		w.run(25 * time.Millisecond)
	}
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	if served := voter.counted("votes_served"); served > 30 {
		t.Errorf("%d votes were fetched, and only 20 were missing", served)
	}
}

func TestRecoveryOutrunsATableOfMutePeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60, 0, func(w *world) {
		for _, n := range w.nodes[10:] {
			n.filter = mute
		}
	})
	var cast []string
	for range 20 {
		data := w.ballot(128)
		vote := w.nodes[0].sign(data, w.nodes[0].wall())
		for _, n := range w.nodes[5:] {
			n.hear(w.nodes[0], batch(vote))
		}
		cast = append(cast, data)
		w.run(2 * time.Second)
		w.expect(w.nodes[:5], cast, 1)
	}
}

func TestWantsThatGoUnansweredDoNotUseUpTheRateOfFetching(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	asker, holder := w.nodes[0], w.nodes[1]
	const held = maxWanted
	affords := func(votes int) bool {
		ok := asker.recovery.afford(&fetch{room: asker.down}, votes, asker.Contacts[0])
		return ok
	}
	holder.filter = func(wire.Message) wire.Message { return nil }
	tally := &wire.VoteTally{First: asker.window.now()>>slotBits - 20, Slots: slices.Repeat([]wire.SlotSum{{Count: uint32(held / 10), Sum: 1}}, 10)}
	asker.hear(holder, tally)
	if affords(fetchBurst - held/2) {
		t.Fatal("the want was not charged")
	}
	w.run(asker.recovery.wait(asker.view[holder]) + time.Millisecond)
	if !affords(fetchBurst - held/6) {
		t.Error("votes that never came are still charged")
	}
}
