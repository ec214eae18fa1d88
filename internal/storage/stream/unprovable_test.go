package stream_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestManyLongAbsencesOfANodeGiveNoConflictOfAKeyThatNeverForked(t *testing.T) {
	wantNoConflictAfterManyAbsences(t, 80)
}

func TestAReaderFromAmongANodesOldestAbsencesGetsNoConflict(t *testing.T) {
	knownbug.Expect(t, "conflicts, and the key never forked")
	wantNoConflictAfterManyAbsences(t, 10)
}

// wantNoConflictAfterManyAbsences has a node see every second of 80 blocks, and a reader that has taken some resume there.
func wantNoConflictAfterManyAbsences(t *testing.T, taken int) {
	chain, disk := st.Chain(st.Alice, 80), memfs.New()
	s, now := st.Open(t, disk), st.Retention
	st.Must(t, s.BeginAfter())
	for i := 1; i < len(chain); i += 2 {
		st.Save(t, s, now, chain[i])
		now += st.Retention
		st.Must(t, s.Prune(now))
	}
	if got := conflictsOnResume(t, st.Open(t, disk), chain[:taken]); len(got) > 0 {
		t.Errorf("%d conflicts, and the key never forked", len(got))
	}
}

// withExpiredSiblings returns a store in which a chain, and a sibling of each block but its first, have expired.
func withExpiredSiblings(t *testing.T, chain []store.Item) (s *store.Store, siblings []store.Item) {
	for _, parent := range chain[:len(chain)-1] {
		siblings = append(siblings, st.Extend(st.After(parent), "fork", 1)...)
	}
	s = storeWith(t, slices.Concat(chain, siblings)...)
	st.Must(t, s.Prune(2*st.Retention))
	return s, siblings
}

func TestASiblingThatExpiresUnreadIsAGap(t *testing.T) {
	for name, accept := range map[string]func(stream.Event) stream.Cursor{
		"by its position": func(e stream.Event) stream.Cursor { return parsed(t, e.Position(), e.Lineage()) },
		"by a cut cursor": func(e stream.Event) stream.Cursor { return position.Thin(stream.Cursor{e.Mark}, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := withExpiredSiblings(t, alice[:3])
			before := reached(t, alice[:3])
			f := stream.Follow(s, before)
			expect(t, f, "conflict(a3) conflict(a2)")
			setGone(s, st.Alice, 4)
			expect(t, f, "gap(a2-2)")
			gap := expect(t, stream.Follow(s, f.Cursor()), "gap(a2-2)")[0]
			if !gap.Mark.After(before[0]) {
				t.Error("a consumer cannot acknowledge the gap")
			}
			if gap = lastEvent(stream.Follow(s, accept(gap))); gap.Kind != stream.Gap || gap.Last != 3 {
				t.Fatalf("with one gap accepted, the stream ends in %+v", gap)
			}
			st.Save(t, s, 2*st.Retention, alice[3])
			if e := lastEvent(stream.Follow(s, accept(gap))); e.Kind != stream.Block {
				t.Errorf("with both accepted, it ends in %+v", e)
			}
		})
	}
}

func TestAnExpiredSiblingIsNoGapIfAPeerKeepsItOrTheReaderMayHaveHadIt(t *testing.T) {
	s, siblings := withExpiredSiblings(t, alice[:2])
	f := stream.Follow(s, reached(t, alice[:2]))
	expect(t, f, "conflict(a2)")
	siblings[0].Old, siblings[0].Age = true, 2*st.Retention
	st.Save(t, s, 2*st.Retention, siblings...)
	expect(t, f, "+a2'")
	st.Must(t, s.Prune(4*st.Retention))
	setGone(s, st.Alice, 3)
	expect(t, f, "")
	expect(t, stream.Follow(s, f.Cursor()), "")
	wentOn := slices.Concat(alice[:1], st.Extend(st.After(alice[0]), "fork", 30))
	expect(t, stream.Follow(s, reached(t, wentOn)), "conflict(a2)")
}

// It may never have left its producer, and a peer's word must not stop every reader.
func TestAnExpiredSiblingThatTheNodeNeverSavedIsNoGap(t *testing.T) {
	_, f := afterAPeersRecord(t, memfs.New())
	expect(t, f, "conflict(a2)")
}

func TestAConfirmedSiblingThatExpiredOnOtherNodesIsAGap(t *testing.T) {
	s, f := afterAPeersRecord(t, memfs.New())
	s.AttestExpiredEnd(st.After(fork[0]), position.Link{})
	expect(t, f, "conflict(a2) gap(a2-2)")
}

func TestASiblingThatIsAttestedAfterItsConflictIsAGapAfterARestartToo(t *testing.T) {
	disk := memfs.New()
	s, f := afterAPeersRecord(t, disk)
	st.Save(t, s, 2*st.Retention, st.Chain(st.Alice, 60)[2:]...)
	lastEvent(f)
	s.AttestExpiredEnd(st.After(fork[0]), position.Link{})
	expect(t, f, "gap(a2-2)")
	st.Must(t, s.Prune(2*st.Retention))
	s = st.Open(t, disk)
	setGone(s, st.Alice, 3)
	gap := expect(t, stream.Follow(s, f.Cursor()), "gap(a2-2)")[0]
	expect(t, stream.Follow(s, parsed(t, gap.Position(), gap.Lineage())), "")
}

func afterAPeersRecord(t *testing.T, disk *memfs.FS) (*store.Store, *stream.Follower) {
	s := st.Open(t, disk)
	st.Save(t, s, 0, alice[:2]...)
	st.Must(t, s.Prune(2*st.Retention))
	s.LearnExpiredEnd(store.ExpiredEnd{Header: fork[0].Header, Rival: alice[1].Header, Top: 2, Until: 2}, false)
	setGone(s, st.Alice, 3)
	return s, stream.Follow(s, reached(t, alice[:2]))
}

func TestALineageIsRefusedBesideAnotherHash(t *testing.T) {
	taken := st.Taken("", st.Chain(st.Alice, 3)...)[0]
	edited := taken.Position
	edited.Hash[0] ^= 1
	if _, err := position.Parse(edited, taken.Lineage()); err == nil {
		t.Error("it is accepted")
	}
}

func lastEvent(f *stream.Follower) (last stream.Event) {
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		last = e
	}
	return last
}

func TestASiblingsGapComesAtAnyDepthAndOnEachResumeUntilItIsAccepted(t *testing.T) {
	items := signed(60)
	for _, seq := range []uint64{30, 29, 5} {
		t.Run(fmt.Sprint(seq), func(t *testing.T) {
			disk := memfs.New()
			s := st.Open(t, disk)
			st.Save(t, s, 0, items[:30]...)
			st.Save(t, s, 0, signed(int(seq), otherBytes(seq, seq), withHeader(seq, relabelled))[seq-1])
			st.Must(t, s.Prune(st.Retention))
			s = st.Open(t, disk)
			f := stream.Follow(s, reached(t, items[:30]))
			lastEvent(f)
			st.Save(t, s, 0, items[30:]...)
			lastEvent(f)
			setGone(s, st.Alice, 31)
			for _, f := range []*stream.Follower{f, stream.Follow(s, f.Cursor())} {
				gap := expect(t, f, fmt.Sprintf("gap(a%d-%d)", seq, seq))[0]
				expect(t, stream.Follow(s, parsed(t, gap.Position(), gap.Lineage())), "")
			}
		})
	}
}

func TestATakenSiblingHidesNoGapOfADeeperOne(t *testing.T) {
	sibling := func(seq uint64) store.Item {
		return signed(int(seq), otherBytes(seq, seq), withHeader(seq, relabelled))[seq-1]
	}
	taken := append(signed(30), sibling(29))
	place, s := readerOf(t, taken).place(), storeWith(t, append(taken, sibling(13))...)
	st.Must(t, s.Prune(st.Retention))
	f := stream.Follow(s, place)
	lastEvent(f)
	setGone(s, st.Alice, 31)
	expect(t, f, "gap(a13-13)")
}

func TestNoTakenSiblingHidesTheGapOfAnother(t *testing.T) {
	sibling := func(seq uint64) store.Item {
		return signed(int(seq), otherBytes(seq, seq), withHeader(seq, relabelled))[seq-1]
	}
	for took := uint64(1); took <= 30; took++ {
		taken := append(signed(30), sibling(took))
		place := readerOf(t, taken).place()
		for missed := uint64(1); missed <= 30; missed++ {
			disk := memfs.New()
			s := st.Open(t, disk)
			if st.Save(t, s, 0, taken...); missed != took {
				st.Save(t, s, 0, sibling(missed))
			}
			st.Must(t, s.Prune(st.Retention))
			s = st.Open(t, disk)
			f := stream.Follow(s, place)
			lastEvent(f)
			setGone(s, st.Alice, 31)
			if e := lastEvent(f); (e.Kind == stream.Gap && e.Seq == missed) != (missed != took) {
				t.Errorf("with the sibling of %d taken and that of %d expired, the stream ends in %v %d", took, missed, e.Kind, e.Seq)
			}
		}
	}
}

func TestACheckpointMeetsNoGapOfASiblingThatHadExpiredBeforeIt(t *testing.T) {
	s := storeWith(t, alice[:3]...)
	earlier := stream.End(s)
	s.LearnExpiredEnd(store.ExpiredEnd{Header: fork[0].Header, Rival: alice[1].Header, Top: 3, Until: 3}, false)
	later := stream.End(s)
	s.AttestExpiredEnd(st.After(fork[0]), position.Link{})
	for want, place := range map[string]stream.Cursor{"gap(a2-2)": earlier, "": later} {
		f := stream.Follow(s, place)
		expect(t, f, "conflict(a2)")
		s.Leases.SetVersionGone(st.After(fork[0]))
		expect(t, f, want)
	}
}
