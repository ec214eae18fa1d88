package stream_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// crossing returns a store that has kept blocks 1 to 7 for a consumer, and has just got block 8 of a branch that left them at 5.
func crossing(t *testing.T) (s *store.Store, at stream.Cursor, other []store.Item) {
	own, other := signed(7), signed(8, otherBytes(5, 8))
	s = storeWith(t, own...)
	st.Must(t, s.Consumers.Create("app", nil))
	st.Must(t, s.Prune(st.Retention))
	st.Save(t, s, st.Retention, other[7])
	return s, reached(t, own), other
}

func TestLostParent_IsAGap(t *testing.T) {
	for _, resumes := range []bool{false, true} {
		s, at, other := crossing(t)
		f := stream.Follow(s, at)
		got := expect(t, f, "conflict(a7) a8'")
		if resumes {
			f = stream.Follow(s, parsed(t, got[1].Position(), got[1].Lineage()))
			expect(t, f, "conflict(a7)")
		}
		s.Leases.SetVersionGone(st.After(other[6]))
		gap := expect(t, f, "gap(a7-7)")[0]
		f = stream.Follow(s, stream.Cursor{gap.Mark})
		s.Leases.SetVersionGone(st.After(other[6]))
		expect(t, f, "conflict(a7)")
	}
}

func TestLostParent_OfAFetchedParentIsAGap(t *testing.T) {
	s, at, other := crossing(t)
	f := stream.Follow(s, at)
	expect(t, f, "conflict(a7) a8'")
	other[6].Old, other[6].Age = true, st.Retention
	st.Save(t, s, st.Retention, other[6])
	expect(t, f, "conflict(a6) +a7'")
	if wanted := s.Leases.WantedVersions(); !slices.Equal(wanted, []store.Position{st.After(other[5])}) {
		t.Fatalf("the store wants %v", wanted)
	}
	s.Leases.SetVersionGone(st.After(other[5]))
	expect(t, f, "gap(a6-6)")
}

// resumeAfterReplacement returns a stream whose reader has a replacement of block 7, once it has sought the original that block 8 names.
func resumeAfterReplacement(t *testing.T, pruned, childFirst bool) *stream.Follower {
	own, other := signed(7, func(item *store.Item) { item.Header.Replaces = item.Header.Seq == 7 }), signed(8, otherBytes(7, 8))
	s := storeWith(t, own[:6]...)
	if childFirst {
		st.Save(t, s, 0, other[7])
		st.Save(t, s, time.Second, own[6])
	} else {
		st.Save(t, s, time.Second, own[6])
		st.Save(t, s, st.Retention/2, other[7])
	}
	at := reached(t, own)
	if pruned {
		st.Must(t, s.Consumers.Create("app", at))
	} else {
		st.Must(t, s.Consumers.Create("app", nil))
	}
	if st.Must(t, s.Prune(2*st.Retention)); pruned != (s.Replacement(own[6].Header.Producer, 7) == nil) {
		t.Fatalf("the store holds %v", s.Ranges(own[6].Header.Producer))
	}
	f := stream.Follow(s, at)
	expect(t, f, "conflict(a7) a8'")
	s.Leases.SetVersionGone(st.After(other[6]))
	return f
}

// The node has no record that the original never spread. So it may be confirmed, and the replacement a standby's, whichever was saved first.
func TestLostParent_ThatWasReplacedIsAGap(t *testing.T) {
	for _, pruned := range []bool{false, true} {
		for _, childFirst := range []bool{false, true} {
			expect(t, resumeAfterReplacement(t, pruned, childFirst), "gap(a7-7)")
		}
	}
}

// A standby that was cut off has replaced block 7 long after block 8, which the node gets only past the window.
func TestLostParent_ThatAStandbyReplacedLaterIsAGap(t *testing.T) {
	for _, since := range []time.Duration{st.Retention, time.Minute} {
		own, other := signed(7, func(item *store.Item) { item.Header.Replaces = item.Header.Seq == 7 }), signed(8, otherBytes(7, 8))
		s := storeWith(t, own[:6]...)
		st.Must(t, s.Consumers.Create("app", nil))
		st.Save(t, s, 2*st.Retention-since, own[6])
		other[7].Age = 3 * st.Retention / 2
		st.Save(t, s, 2*st.Retention, other[7])
		f := stream.Follow(s, reached(t, own))
		expect(t, f, "conflict(a7) a8'")
		s.Leases.SetVersionGone(st.After(other[6]))
		expect(t, f, "gap(a7-7)")
	}
}

func TestLostParent_WhoseReplacementHasNoRecordIsNoGap(t *testing.T) {
	own, other := signed(8, func(item *store.Item) { item.Header.Replaces = item.Header.Seq == 7 }), signed(8, otherBytes(7, 8))
	s := storeWith(t, slices.Concat(own[:6], other[7:], own[6:])...)
	at := reached(t, own)
	st.Must(t, s.Consumers.Create("app", at))
	st.Must(t, s.Prune(2*st.Retention))
	f := stream.Follow(s, at)
	expect(t, f, "conflict(a8) conflict(a7) +a8'")
	s.Leases.SetVersionGone(st.After(other[6]))
	expect(t, f, "")
}

func TestLostParent_ThatWasSavedBesideAPrunedReplacementIsAGap(t *testing.T) {
	own, other := signed(7, func(item *store.Item) { item.Header.Replaces = item.Header.Seq == 7 }), signed(8, otherBytes(7, 8))
	s := storeWith(t, append(own, other[6])...)
	st.Save(t, s, st.Retention/2, other[7])
	st.Must(t, s.Prune(st.Retention))
	f := stream.Follow(s, reached(t, own))
	expect(t, f, "conflict(a7) a8'")
	s.Leases.SetVersionGone(st.After(other[6]))
	expect(t, f, "gap(a7-7)")
}
