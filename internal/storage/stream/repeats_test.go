package stream_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestRepeatsPushNoRealBranchOutOfAPosition(t *testing.T) {
	knownbug.Expect(t, "1 blocks came again")
	replaced := func(item store.Item) bool {
		return item.Header.Seq%4 == 1 && item.Header.Seq > 4 && item.Header.Seq < 40
	}
	items := signed(100, func(item *store.Item) { item.Header.Replaces = replaced(*item) })
	all := append(slices.Clone(items), signed(2, otherBytes(2, 2))[1])
	holed := storeWith(t, slices.DeleteFunc(items, func(item store.Item) bool { return !replaced(item) })...)
	r := readerOf(t, all).resume(holed)
	r.repeats = 0
	r.resume(storeWith(t, all...)).want(all, 0)
}

// The node holds the same if it is merely behind, and blocks 33 and 34 are the reader's own.
func TestAForkBetweenAReadersAnchorsComesInTime(t *testing.T) {
	knownbug.Expect(t, "never came")
	var now time.Duration
	other, r := signed(34, otherBytes(33, 34)), readerOf(t, signed(80))
	f := stream.Follow(storeWith(t, other...), r.place())
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	r.drain(f)
	now += stream.Patience
	r.drain(f)
	r.want(other, 0)
}

// The node saw the side branch only up to block 4, and the reader took it up to block 6.
func TestAnExpiredBlockInsideAReadersSideBranchDoesNotComeAgain(t *testing.T) {
	wantExpiredEndOnce(t, signed(6, otherBytes(3, 6))[2:], 4)
}

func TestAnExpiredBlockInsideALongSideBranchDoesNotComeAgain(t *testing.T) {
	knownbug.Expect(t, "1 blocks came again")
	wantExpiredEndOnce(t, signed(30, otherBytes(3, 30))[2:], 25)
}

func TestAnExpiredBlockBesideAReadersSideBranchIsFetched(t *testing.T) {
	wantExpiredEndOnce(t, signed(6, otherBytes(5, 6))[4:], 4)
}

// wantExpiredEndOnce has a reader that took some siblings resume on a node with the record of another version of a number, which a peer keeps.
func wantExpiredEndOnce(t *testing.T, siblings []store.Item, seq uint64) {
	items, side := signed(100), signed(int(seq), otherBytes(3, seq))
	side[seq-1].Header.Replaces = true
	r, s := readerOf(t, slices.Concat(items, siblings)), storeWith(t, items[90:]...)
	st.Must(t, s.BeginAfter(st.After(items[89])))
	s.LearnExpiredEnd(store.ExpiredEnd{Header: side[seq-1].Header, Rival: items[seq-1].Header, Top: seq, Until: seq}, false)
	f := stream.Follow(s, r.place())
	r.drain(f)
	for _, hole := range s.Leases.Wanted() {
		fetched := side[hole.First-1]
		fetched.Old, fetched.Age = true, st.Retention
		st.Save(t, s, 0, fetched)
	}
	r.drain(f)
	r.want(side[seq-1:], 0)
}

// The node holds the same if the key never forked, and another stream reads slowly from below the checkpoint. Only its peers differ.
func TestAForkBelowANodesCheckpointComesToAReaderWhoseBranchIsLost(t *testing.T) {
	wantOnceFromBelowACheckpoint(t, signed(34, otherBytes(33, 34))[32:], func(s *store.Store, hole store.Hole) { s.Leases.SetGone(hole) })
}

// The node holds the same if the key never forked, and blocks 33 and 34 are history that the reader chose to do without.
func TestAForkBeforeAReadersStartComesThoughALostBlockLiesBetween(t *testing.T) {
	knownbug.Expect(t, "never came")
	var now time.Duration
	items, other, r := signed(80), signed(34, otherBytes(33, 34)), readerOf(t, nil)
	r.drain(stream.Follow(storeWith(t, items...), stream.Cursor{position.Begin(st.After(items[39]), 0)}))
	f := stream.Follow(storeWith(t, slices.Concat(other, items[63:])...), r.place())
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	r.drain(f)
	now += store.DefaultGrace
	r.drain(f)
	r.want(other[32:], 0)
}

func TestWhatASlowStreamReadsBelowACheckpointIsNotRepeatedToTheOthers(t *testing.T) {
	items := signed(80)
	wantOnceFromBelowACheckpoint(t, items[32:34], func(*store.Store, store.Hole) {})
	wantOnceFromBelowACheckpoint(t, items[32:34], func(s *store.Store, hole store.Hole) {
		items[hole.First-1].Old = true
		st.Save(t, s, 0, items[hole.First-1])
		st.Save(t, s, 0, items[60:]...)
	})
}

// wantOnceFromBelowACheckpoint has the peers answer each search for a while.
func wantOnceFromBelowACheckpoint(t *testing.T, fetched []store.Item, answer func(*store.Store, store.Hole)) {
	var now time.Duration
	items, s := signed(80), storeWith(t)
	st.Must(t, s.BeginAfter(store.Position{Producer: st.Alice, Seq: 60}))
	expect(t, stream.Follow(s, reached(t, items[:32])), "")
	for _, item := range fetched {
		item.Old = true
		st.Save(t, s, 0, item)
	}
	r := readerOf(t, items)
	f := stream.Follow(s, r.place())
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	r.drain(f)
	for range len(items) {
		for _, hole := range s.Leases.Wanted() {
			answer(s, hole)
		}
		r.drain(f)
	}
	now += store.DefaultGrace
	r.drain(f)
	r.want(fetched, 0)
}

// The sibling's number had expired already, so no header proves the fork.
func TestAReaderIsToldOfAnUncontestedSiblingThatExpiredWhileItWasAway(t *testing.T) {
	items, disk := signed(101), memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, items[:100]...)
	st.Must(t, s.Prune(st.Retention))
	st.Save(t, s, st.Retention, signed(51, otherBytes(51, 51))[50])
	present := readerOf(t, items[:100]).resume(s)
	st.Must(t, s.Prune(2*st.Retention))
	for _, s := range []*store.Store{st.Open(t, disk.Clone()), s} {
		expect(t, stream.Follow(s, present.place()), "")
		f := stream.Follow(s, reached(t, items[:100]))
		expect(t, f, "conflict(a51)?")
		st.Save(t, s, 2*st.Retention, items[100])
		expect(t, f, "a101")
		expect(t, stream.Follow(s, f.Cursor()), "")
	}
}

// The node has fetched some blocks again. It has a sibling of the reader's anchor at 16, and the child of that anchor.
func TestASiblingOfAnAnchorRepeatsNoBlockThatDescendsFromTheAnchor(t *testing.T) {
	items, sibling := signed(28), signed(16, otherBytes(16, 16))[15]
	r := readerOf(t, append(slices.Clone(items), sibling))
	r.resume(storeWith(t, sibling, items[16], items[17])).want(items, 0)
}

func TestAStreamNamesTheBlocksThatAreHeldBackForGood(t *testing.T) {
	var now time.Duration
	items, s := signed(80), storeWith(t)
	st.Must(t, s.BeginAfter(store.Position{Producer: st.Alice, Seq: 60}))
	fetch := func(items []store.Item) {
		for _, item := range items {
			item.Old = true
			st.Save(t, s, 0, item)
		}
	}
	expect(t, stream.Follow(s, reached(t, items[:32])), "")
	fetch(items[32:34])
	f, waits := stream.Follow(s, reached(t, items)), stream.NewWaits(func() time.Duration { return now }, func() bool { return true })
	f.ShareWaits(waits)
	expect(t, f, "")
	held, _ := f.HeldBack()
	early := waits.Overdue(held)
	if now += stream.Patience; held.Range != (store.Range{First: 33, Last: 34}) || early || !waits.Overdue(held) {
		t.Errorf("it names %v, at once: %v", held, early)
	}
	fetch(items[34:])
	expect(t, f, "")
	if held, found := f.HeldBack(); found {
		t.Errorf("with every header it names %v", held)
	}
}
