package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// endsInGapOf reports whether a reader that resumes on a node gets the gap of a sibling within a minute.
func (n *node) endsInGapOf(sibling *block.Header, left stream.Cursor) bool {
	names := func(e stream.Event) bool { return isGap(e) && e.Seq == sibling.Seq && e.Last == sibling.Seq }
	reader := stream.Follow(n.Store, left)
	for range 60 {
		if slices.ContainsFunc(events(reader), names) {
			return true
		}
		n.world.run(time.Second)
	}
	return false
}

// wantGapAfterAbsence has the last few of some nodes miss a sibling's whole life. They return on new disks, or on their own.
func wantGapAfterAbsence(t *testing.T, nodes, absent int, seq uint64, wiped bool) {
	wantGapAfterAbsenceIn(newWorld(t, nodes, 1), absent, seq, wiped)
}

func wantGapAfterAbsenceIn(w *world, absent int, seq uint64, wiped bool) {
	t, nodes := w.t, len(w.nodes)
	w.history(1, 44, 100)
	away := w.nodes[nodes-absent:]
	left := stream.End(away[0].Store)
	for _, n := range away {
		n.kill()
	}
	w.run(time.Minute)
	sibling := w.confirm(w.nodes[0].replace(seq))
	w.run(untilPruned)
	for _, n := range away {
		if wiped {
			n.restart(memfs.New())
		} else {
			n.restart(nil)
		}
	}
	if !away[0].endsInGapOf(sibling, left) {
		t.Errorf("the confirmed sibling %s is passed with no gap", describe(sibling))
	}
}

func TestASiblingThatCameAndExpiredWhileTheReadersNodeWasDownIsAGap(t *testing.T) {
	t.Parallel()
	for _, seq := range []uint64{44, 42, 13} { // the position has no anchor at the last
		wantGapAfterAbsence(t, 5, 1, seq, true)
		wantGapAfterAbsence(t, 6, 2, seq, false)
	}
}

// The node hears the same if four liars show it the header of a block that never left its producer.
func TestAConfirmedSiblingThatOnlyAMinorityHasSavedIsAGap(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is passed with no gap")
	wantGapAfterAbsence(t, 10, 6, 42, false)
}

func TestASiblingThatTwoTrustedNodesOfAMinorityHaveSavedIsAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	w.trust(w.nodes[1], w.nodes[2], w.nodes[7], w.nodes[8], w.nodes[9])
	wantGapAfterAbsenceIn(w, 6, 42, false)
}

func TestAMinorityMakesNoGapOfABlockThatNeverLeftItsProducer(t *testing.T) {
	t.Parallel()
	wantGapByLiars(newWorld(t, 8, 1), 4)
}

func TestMostContactsAndOneTrustedNodeMakeNoGapOfABlockThatNeverLeftItsProducer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 8, 1)
	w.trust(w.nodes[1], w.nodes[5], w.nodes[6])
	wantGapByLiars(w, 5)
}

// wantGapByLiars has the nodes from 1 on begin to lie, one after the other. Only the last of them makes a gap.
func wantGapByLiars(w *world, liars int) {
	t := w.t
	producer, n := w.nodes[0], w.nodes[7]
	w.history(1, 3, 100)
	w.isolate(0)
	producer.answer(w.body(100), 4)
	lost := producer.Store.Latest(producer.key)
	producer.restart(memfs.New())
	w.isolate()
	w.ready(w.nodes...)
	other := producer.publish(100)
	w.spread(other)
	left := stream.End(n.Store)
	w.run(untilPruned)
	for i, liar := range w.nodes[1 : 1+liars] {
		end := store.ExpiredEnd{Header: lost, Rival: other, Top: 4, Until: 4}
		liar.Store.LearnExpiredEnd(end, false)
		liar.Store.AttestExpiredEnd(end.Position(), position.Link{})
		w.run(20 * time.Minute)
		if gap := n.endsInGapOf(lost, left); gap != (i+1 == liars) {
			t.Errorf("%d of 7 contacts say that it was saved, and there is a gap: %v", i+1, gap)
		}
	}
}

func TestAValidatorLearnsFromANewSentryThatAnExpiredSiblingWasSaved(t *testing.T) {
	t.Parallel()
	w := sharedSentryWorld(t, 3, 4)
	w.setNetwork(w.nodes, func(n *network.Network) { n.Confirmations = 2 })
	sentry, validator := w.nodes[3], w.nodes[4]
	w.history(1, 10, 100)
	left := stream.End(validator.Store)
	sentry.kill()
	validator.kill()
	w.run(time.Minute)
	sibling := w.confirm(w.nodes[0].replace(5))
	w.run(untilPruned)
	sentry.restart(memfs.New())
	validator.restart(nil)
	if !validator.endsInGapOf(sibling, left) {
		t.Error("its reader gets no gap")
	}
}

// Its number had expired before it came, so no header proves the fork. Without trusted nodes, nobody passes a record on.
func TestAnUncontestedSiblingThatExpiredOnOtherNodesIsTold(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is passed in silence")
	w, n, left, siblings := reusedAcrossAPartition(t, false, false)
	n.kill()
	w.run(2 * untilPruned)
	n.restart(nil)
	w.run(time.Minute)
	if end := siblings[len(siblings)-1]; !slices.ContainsFunc(events(stream.Follow(n.Store, left)), isConflictOver(end)) {
		t.Errorf("the confirmed sibling %s is passed in silence", describe(end))
	}
}

// The node keeps its sessions with two trusted nodes that have no record of their own.
func TestReusedNumbers_TrustedNodesTellOfAnExpiredSibling(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, down := range map[string]time.Duration{"back after they pruned it": untilPruned, "back before that": window + grace/2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, n, left, siblings := reusedAcrossAPartition(t, false, false)
			n.kill()
			w.trust(w.nodes[1], w.nodes[2], w.nodes[3], w.nodes[7], w.nodes[8])
			w.run(down)
			n.restart(nil)
			w.run(untilPruned + time.Minute - down)
			if end := siblings[len(siblings)-1]; !slices.ContainsFunc(events(stream.Follow(n.Store, left)), isConflictOver(end)) {
				t.Errorf("the confirmed sibling %s is passed in silence", describe(end))
			}
		})
	}
}

func TestReusedNumbers_NeedTwoTrustedNodes(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	invented := store.ExpiredEnd{Header: a.history[1], Rival: a.history[1], Top: 3, Until: 3, Attested: true}
	for liars, liar := range a.trusted[:2] {
		liar.Store.LearnExpiredEnd(invented, false)
		a.run(30 * time.Second)
		for _, n := range []*node{a.plain, a.hidden, a.trusted[4]} {
			if learned := len(n.Store.ReusedEnds()) > 0; learned != (liars == 1) {
				t.Errorf("%d have the record, and node %d has taken it: %v", liars+1, n.index, learned)
			}
		}
	}
}
