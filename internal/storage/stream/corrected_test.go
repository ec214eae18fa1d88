package stream_test

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func relabelled(h *block.Header) { h.Label, h.Replaces = "good", true }

func TestACorrectedLabelReachesAReaderOnANodeThatRejectedNothing(t *testing.T) {
	items, correction := signed(40), signed(2, withHeader(2, relabelled))[1]
	judged := slices.Clone(items[:39])
	for i := 1; i < 30; i++ {
		judged[i].Rejected = true
	}
	r, s := readerOf(t, judged), storeWith(t, append(items, correction)...)
	st.Must(t, s.Consumers.Create("app", r.place()))
	st.Must(t, s.Prune(st.Retention))
	f := stream.Follow(s, r.place())
	expect(t, f, "conflict(a2)? +a2? a40")
	expect(t, stream.Follow(s, f.Cursor()), "")
	expect(t, stream.Follow(storeWith(t, append(judged, correction)...), f.Cursor()), "")
}

func TestANewLabelDoesNotRepeatABlockThatCameAsAccepted(t *testing.T) {
	items, twin := signed(6), signed(3, withHeader(3, relabelled))[2]
	s := storeWith(t, append(items, twin)...)
	for _, rejected := range []int{2, 5} {
		judged := slices.Clone(items)
		if judged[rejected-1].Rejected = true; rejected > 3 {
			judged = append(judged, twin)
		}
		expect(t, stream.Follow(s, readerOf(t, judged).place()), "")
	}
}

func TestOfTwoReplacementsTheLaterLabelIsTheCorrection(t *testing.T) {
	replacement := func(label string) store.Item {
		return signed(2, otherBytes(2, 2), withHeader(2, func(h *block.Header) { h.Label, h.Replaces = label, true }))[1]
	}
	wantRight := func(t *testing.T, earlier, later string) {
		first, rejected := signed(1)[0], replacement("wrong")
		rejected.Rejected = true
		s := storeWith(t, first, replacement(earlier), replacement(later))
		events := expect(t, stream.Follow(s, readerOf(t, []store.Item{first, rejected}).place()), "conflict(a2)? +a2'?")
		if got := events[1].Header.Label; got != "right" {
			t.Errorf("the reader gets the label %q", got)
		}
		reversed, judged := storeWith(t, first, replacement(later), replacement(earlier)), storeWith(t, first, rejected, replacement("right"))
		for _, s := range []*store.Store{s, reversed, judged} {
			expect(t, stream.Follow(s, stream.Cursor{events[1].Mark}), "")
		}
	}
	t.Run("saved last", func(t *testing.T) { wantRight(t, "wrong", "right") })
	t.Run("saved first", func(t *testing.T) { wantRight(t, "right", "wrong") })
}

func TestAnOriginalLabelIsNoCorrectionOfItsRejectedReplacement(t *testing.T) {
	wantLastLabelAfterItsRejection(t, func(*block.Header) {}, relabelled)
}

// revised makes a replacement of version 3, or for the revision zero one of version 2.
func revised(revision uint32) func(*block.Header) {
	return func(h *block.Header) {
		if relabelled(h); revision > 0 {
			h.Version, h.Revision = block.V3, revision
		}
	}
}

func TestAnEarlierReplacementIsNoCorrectionOfARejectedOne(t *testing.T) {
	wantLastLabelAfterItsRejection(t, revised(1), revised(2))
	wantLastLabelAfterItsRejection(t, revised(0), revised(2))
}

// The node and the position are those of "saved first", where the other label is the right one.
func TestWithoutHeaderVersion3AnEarlierReplacementIsNoCorrection(t *testing.T) {
	knownbug.Expect(t, "the reader gets the label")
	wantLastLabelAfterItsRejection(t, revised(0), revised(0))
}

func TestALaterRevisionCorrectsARejectedOneWhicheverWasSavedFirst(t *testing.T) {
	bad := signed(2, withHeader(2, func(h *block.Header) { revised(1)(h); h.Label = "bad" }))
	good := signed(2, withHeader(2, revised(2)))
	s := storeWith(t, good[0], good[1], bad[1])
	if got := s.Replacement(st.Alice, 2); got != good[1].Header || s.Latest(st.Alice) != got {
		t.Errorf("the last replacement is %+v, and the latest header %+v", got, s.Latest(st.Alice))
	}
	bad[1].Rejected = true
	events := expect(t, stream.Follow(s, readerOf(t, bad).place()), "conflict(a2)? +a2?")
	if got := events[1].Header.Label; got != good[1].Header.Label {
		t.Errorf("the reader gets the label %q", got)
	}
}

func wantLastLabelAfterItsRejection(t *testing.T, makeEarlier, makeLast func(*block.Header)) {
	earlier := signed(2, withHeader(2, func(h *block.Header) { makeEarlier(h); h.Label = "earlier" }))
	last := signed(2, withHeader(2, makeLast))
	s := storeWith(t, earlier[0], earlier[1], last[1])
	last[1].Rejected = true
	events := expect(t, stream.Follow(s, readerOf(t, last).place()), "conflict(a2)? +a2?")
	if got := events[1].Header.Label; got != last[1].Header.Label {
		t.Errorf("the reader gets the label %q", got)
	}
}
