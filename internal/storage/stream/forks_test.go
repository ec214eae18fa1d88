package stream_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// patience is how long a ready node holds back the blocks below a position that it has not reached.
const patience = store.DefaultGrace / 2

// signed returns Alice's first n blocks, each header naming its parent. A change is made before the next is signed.
func signed(n int, changes ...func(*store.Item)) (items []store.Item) {
	var before block.Header
	for _, item := range st.Chain(st.Alice, n) {
		item.Header.Prev = before.Hash
		if before.Seq > 0 {
			item.Header.Parent = before.Lineage()
		}
		for _, change := range changes {
			change(&item)
		}
		items, before = append(items, item), *item.Header
	}
	return items
}

// otherBytes gives the blocks from first to last another body.
func otherBytes(first, last uint64) func(*store.Item) {
	return func(item *store.Item) {
		if h := item.Header; first <= h.Seq && h.Seq <= last {
			*item = st.Block(h.Producer, h.Seq, h.Prev, fmt.Appendf(nil, "%d on a fork", h.Seq))
			item.Header.Parent = h.Parent
		}
	}
}

func withHeader(seq uint64, change func(*block.Header)) func(*store.Item) {
	return func(item *store.Item) {
		if item.Header.Seq == seq {
			change(item.Header)
		}
	}
}

// reached returns the cursor that a stream of these blocks ends with, by way of its text.
func reached(t *testing.T, items []store.Item) stream.Cursor {
	t.Helper()
	f := stream.Follow(storeWith(t, items...), nil)
	readerOf(t, nil).drain(f)
	c, err := stream.Parse(f.Cursor().String())
	st.Must(t, err)
	return c
}

// loseBlocks removes a store's files, and lets it find that out.
func loseBlocks(t st.T, s *store.Store, disk *memfs.FS) {
	t.Helper()
	files, err := disk.List()
	st.Must(t, err)
	for name := range files {
		if filepath.Ext(name) == ".seg" {
			st.Must(t, disk.Remove(name))
		}
	}
	_ = s.Prune(0) // it reports the loss
}

// reader counts the times that it is handed each block, and fails on a repeat that is not marked.
type reader struct {
	t       *testing.T
	got     map[store.Position]bool
	last    stream.Event // with a block
	repeats int
}

// readerOf returns a reader that has taken some blocks from a node that had only those.
func readerOf(t *testing.T, items []store.Item) *reader {
	r := &reader{t: t, got: map[store.Position]bool{}}
	r.drain(stream.Follow(storeWith(t, items...), nil))
	return r
}

func (r *reader) drain(f *stream.Follower) {
	r.t.Helper()
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		if e.Kind.HasBlock() {
			r.take(e)
		}
	}
}

func (r *reader) take(e stream.Event) {
	r.t.Helper()
	if r.got[e.Position()] {
		if r.repeats++; !e.Possible {
			r.t.Fatalf("block %d comes again, unmarked", e.Seq)
		}
	}
	r.got[e.Position()], r.last = true, e
}

// place returns the reader's position, by way of its text.
func (r *reader) place() stream.Cursor { return parsed(r.t, r.last.Position(), r.last.Lineage()) }

func (r *reader) resume(s *store.Store) *reader {
	r.t.Helper()
	r.drain(stream.Follow(s, r.place()))
	return r
}

// want fails unless the reader has had some blocks, and at most so many repeats.
func (r *reader) want(items []store.Item, repeats int) {
	r.t.Helper()
	for _, item := range items {
		if !r.got[st.After(item)] {
			r.t.Fatalf("%q never came", item.Body)
		}
	}
	if r.repeats > repeats {
		r.t.Fatalf("%d blocks came again, want at most %d", r.repeats, repeats)
	}
}

func TestAReaderWhoseBranchIsLostGetsRepeatsOfUnderTwiceItsDepth(t *testing.T) {
	for _, taken := range []int{40, 41, 47, 64, 65, 127} {
		own := signed(taken)
		for depth := 1; depth <= taken; depth++ {
			at := uint64(taken - depth + 1)
			other := signed(taken+3, otherBytes(at, store.MaxSeq))
			s := storeWith(t, other...)
			r, allowed := readerOf(t, own).resume(s), 2*depth
			if depth <= 8 {
				allowed = 0
			}
			r.want(other, allowed)
			r.repeats = 0
			r.resume(s).want(other, 0)
		}
	}
}

func TestAForkOfAsManyBlocksAsCanBePendingRepeatsNoLongHistory(t *testing.T) {
	const length, depth = 20_000, 4096
	other := signed(length+1, otherBytes(length-depth+1, store.MaxSeq))
	readerOf(t, signed(length)).resume(storeWith(t, other...)).want(other, depth)
}

func TestAForkAtAnyDepthIsHandedOverThoughTheBodiesAfterItAreTheSame(t *testing.T) {
	for at := uint64(1); at <= 40; at++ {
		for _, held := range []int{40, 41, 90} {
			other := signed(held, otherBytes(at, at))
			readerOf(t, signed(40)).resume(storeWith(t, other...)).want(other, 3*(40-int(at)))
		}
	}
}

func TestAForkIsHandedOverThoughTheNodeHoldsTheReadersLaterHeaders(t *testing.T) {
	old, other := signed(60), signed(60, otherBytes(12, 13))
	for joint := 12; joint < 60; joint++ {
		readerOf(t, old).resume(storeWith(t, slices.Concat(other[:joint], old[joint:])...)).want(other[:joint], joint)
	}
}

func TestASiblingComesHoweverLongAgoItsNumberWasDelivered(t *testing.T) {
	taken, rivals, disk := signed(96), signed(49, otherBytes(39, 49)), memfs.New()
	s, r := st.Open(t, disk), readerOf(t, nil)
	st.Save(t, s, 0, taken[:52]...)
	f := stream.Follow(s, nil)
	r.drain(f)
	loseBlocks(t, s, disk)
	st.Save(t, s, 0, slices.Concat(taken[:38], rivals[38:47], rivals[48:], taken[49:])...)
	r.drain(f)
	st.Save(t, s, 0, rivals[47]) // it fits both its neighbours
	r.drain(f)
	r.want(slices.Concat(taken, rivals), 38)
}

func TestTheSiblingsOfPrunedBlocksCome(t *testing.T) {
	taken, rivals := signed(80), signed(40, otherBytes(39, 40))[38:]
	s, r := storeWith(t, taken[:40]...), readerOf(t, nil)
	st.Save(t, s, st.Retention, taken[40:]...)
	f := stream.Follow(s, nil)
	r.drain(f)
	st.Must(t, s.Prune(st.Retention))
	expect(t, f, "")
	st.Save(t, s, st.Retention, rivals...) // fetched for another stream
	r.drain(f)
	r.want(rivals, 0)
}

func TestABranchsEarlierBlocksComeWhereverItsReaderResumes(t *testing.T) {
	other := signed(82, otherBytes(10, 82))
	r := readerOf(t, signed(40)).resume(storeWith(t, other[39:80]...))
	r.resume(storeWith(t, other[30:81]...)).want(other[30:81], 0)
	r.resume(storeWith(t, other...)).want(other, 9)
	r.resume(storeWith(t, other...)).want(other, 9)
}

func TestABranchThatAReaderOnlyPassedThroughStillComes(t *testing.T) {
	second, third := signed(80, otherBytes(10, 40)), signed(81, otherBytes(39, 81))
	r := readerOf(t, signed(40)).resume(storeWith(t, second[39:]...)).resume(storeWith(t, third...))
	r.repeats = 0
	r.resume(storeWith(t, second...)).want(second, 9+1)
}

func TestAPositionWithoutAHashHearsOfAnEarlierFork(t *testing.T) {
	s := storeWith(t, slices.Concat(alice[:6], fork[:1])...)
	f := stream.Follow(s, stream.Cursor{}.Advance(store.Position{Producer: st.Alice, Seq: 5}))
	expect(t, f, "conflict(a2) +a2? +a2'? a6")
	expect(t, stream.Follow(s, f.Cursor()), "conflict(a2)")
}

func TestAConflictNamesASiblingsMissingParent(t *testing.T) {
	s := storeWith(t, alice[:5]...)
	f := stream.Follow(s, nil)
	expect(t, f, "a1 a2 a3 a4 a5")
	st.Save(t, s, 0, fork[1])
	if e := expect(t, f, "conflict(a2) conflict(a3) +a3'")[0]; !slices.Contains(e.Hashes, fork[0].Header.Hash) {
		t.Errorf("the conflict is %+v", e)
	}
}

func TestARejectedBlockTakesItsNumberOnlyIfNoOtherVersionIsHeld(t *testing.T) {
	rejected := func(item store.Item) store.Item {
		item.Rejected = true
		return item
	}
	s := storeWith(t, alice[0], rejected(alice[1]), fork[0], rejected(alice[2]), alice[3])
	expect(t, stream.Follow(s, nil), "a1 conflict(a2) a2' -a2 -a3 a4")
}

func TestANodeThatStaysBelowAPositionHandsOverItsLastBlocksOnceItIsReady(t *testing.T) {
	var (
		now   time.Duration
		ready bool
	)
	s, at := storeWith(t, signed(34, otherBytes(34, 34))...), reached(t, signed(80))
	waits := stream.NewWaits(func() time.Duration { return now }, func() bool { return ready })
	follow := func() *stream.Follower {
		f := stream.Follow(s, at)
		f.ShareWaits(waits)
		return f
	}
	f := follow()
	expect(t, f, "")
	now, ready = patience-1, true
	expect(t, f, "")
	now, ready = patience, false
	if expect(t, f, ""); !f.Waiting() {
		t.Error("the stream does not ask to be woken")
	}
	ready = true
	for _, f := range []*stream.Follower{f, follow()} { // a new stream goes on with the wait of the first
		if expect(t, f, "conflict(a33)? +a33? conflict(a34)? +a34'?"); f.Waiting() {
			t.Error("the stream still asks to be woken")
		}
	}
}

func TestASlowProducerDoesNotKeepItsBlocksHeldBackUntilTheyExpire(t *testing.T) {
	var now time.Duration
	other, r := signed(47, otherBytes(34, 47)), readerOf(t, signed(80))
	s, waits := storeWith(t, other[:33]...), stream.NewWaits(func() time.Duration { return now }, func() bool { return true })
	for i := 33; i < len(other); i++ {
		st.Save(t, s, now, other[i])
		f := stream.Follow(s, r.place())
		f.ShareWaits(waits)
		r.drain(f)
		r.want(other[:i-2], 1)
		now += patience / 2
	}
}

func TestOnlyABlockThatIsPublishedDuringTheWaitShowsThatTheReadersBranchIsLost(t *testing.T) {
	for age, want := range map[time.Duration]string{time.Second: "conflict(a33)? +a33? conflict(a34)? +a34'?", 2 * time.Minute: ""} {
		var now time.Duration
		other := signed(34, otherBytes(34, 34))
		s := storeWith(t, other[:33]...)
		f := stream.Follow(s, reached(t, signed(80)))
		f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
		expect(t, f, "")
		now, other[33].Age = time.Minute, age
		st.Save(t, s, now, other[33])
		expect(t, f, "")
		now += stream.Patience
		expect(t, f, want)
	}
}

func TestEachBlockThatAKeyPublishesBelowALostBranchComesInTime(t *testing.T) {
	var now time.Duration
	other, r, s := signed(30, otherBytes(3, 30)), readerOf(t, signed(258)), storeWith(t, signed(2)...)
	f := stream.Follow(s, r.place())
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	r.drain(f)
	for i := 2; i < len(other)+2; i++ {
		now += stream.Patience / 2
		r.drain(f)
		if i >= 4 {
			r.want(other[:i-1], 2)
		}
		st.Save(t, s, now, other[min(i, len(other)-1)])
		r.drain(f)
	}
}

func TestANodeThatCatchesUpFromBothEndsRepeatsNothingFarBelowALostBlock(t *testing.T) {
	other := signed(200, otherBytes(150, store.MaxSeq))
	r := readerOf(t, signed(150)).resume(storeWith(t, other...))
	r.want(other, 0)
	s := storeWith(t, slices.Concat(other[:100], other[140:])...)
	r.resume(s).want(other, 10)
}

func TestAForkBelowAnAnchorThatTheNodeLacksComesOnceItHasThat(t *testing.T) {
	other := signed(150, otherBytes(90, store.MaxSeq))
	s := storeWith(t, slices.Concat(other[:100], other[140:])...)
	r := readerOf(t, signed(150)).resume(s)
	r.want(other[140:], 89)
	st.Save(t, s, 0, other[100:140]...)
	r.resume(s).want(other, 89)
}

func TestANodeThatKeepsCatchingUpRepeatsNothing(t *testing.T) {
	var now time.Duration
	s, items := storeWith(t), signed(81)
	f := stream.Follow(s, reached(t, items[:80]))
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	for _, item := range items[:80] {
		st.Save(t, s, 0, item)
		expect(t, f, "")
		now += stream.Patience - 1
		expect(t, f, "")
	}
	st.Save(t, s, 0, items[80])
	expect(t, f, "a81")
}

func TestAReplacementComesUnlessThePositionProvesItTaken(t *testing.T) {
	replaced := signed(40, otherBytes(6, 6), withHeader(6, func(h *block.Header) { h.Replaces = true }))
	expect(t, stream.Follow(storeWith(t, replaced[:6]...), reached(t, signed(40))), "conflict(a6)? +a6'?")
	expect(t, stream.Follow(storeWith(t, replaced[:20]...), reached(t, replaced)), "")
}

func TestAnOldPositionGetsEveryVersionOfAContestedNumberOnce(t *testing.T) {
	items := signed(9)
	s := storeWith(t, append(items, signed(3, otherBytes(3, 3))[2])...)
	ref := fmt.Sprintf("%08x", uint64(items[7].Header.Lineage())>>32)
	const all = "conflict(a3) conflict(a1)? +a1? conflict(a2)? +a2? +a3'? +a3? " +
		"conflict(a4)? +a4? conflict(a5)? +a5? conflict(a6)? +a6? conflict(a7)? +a7? a9"
	for lineage, want := range map[string]string{
		"unknown":        all,
		"skip":           "conflict(a3) +a3'? +a3? a9",
		ref:              all, // it may have crossed from a lost branch anywhere
		"00000006" + ref: all,
	} {
		f := stream.Follow(s, parsed(t, st.After(items[7]), position.Lineage(lineage)))
		expect(t, f, want)
		expect(t, stream.Follow(s, f.Cursor()), "conflict(a3)")
	}
}

func TestACheckpointFollowsEverySibling(t *testing.T) {
	for _, siblings := range []uint64{1, 30} {
		s := storeWith(t, signed(40)...)
		for at := 41 - siblings; at <= 40; at++ {
			st.Save(t, s, 0, signed(40, otherBytes(at, at))[at-1])
		}
		r := readerOf(t, nil)
		if r.drain(stream.Follow(s, stream.End(s))); len(r.got) > 0 || stream.End(s).At(st.Alice) != stream.Head(s, st.Alice) {
			t.Errorf("with %d siblings, %d blocks follow the checkpoint", siblings, len(r.got))
		}
	}
}

func TestABlockStandsForTheSiblingsThatItsNodeHadSavedBeforeIt(t *testing.T) {
	s := storeWith(t, alice[0], fork[0], alice[1], alice[2], alice[3], fork[1], alice[4])
	m := stream.Cursor{}.Mark(st.Alice).Through(st.After(alice[3]), s.History(st.Alice), s.Network())
	expect(t, stream.Follow(s, stream.Cursor{m}), "conflict(a2) conflict(a3) +a3'? a5")
	m = m.Through(st.After(fork[1]), s.History(st.Alice), s.Network())
	expect(t, stream.Follow(s, stream.Cursor{m}), "conflict(a2) conflict(a3) a5")
}

func TestAShortCursorOf84ProducersFitsAProxyAndKeepsEachLineage(t *testing.T) {
	full, other := reached(t, signed(5000))[0], signed(5000, otherBytes(4990, 4990))
	var c stream.Cursor
	for i := range 84 {
		full.Producer[1] = byte(i)
		c = append(c, full)
		if text := c.Short(); len(text) > 8100 || len(c) <= 40 && text != c.String() {
			t.Errorf("a cursor of %d producers has %d characters", len(c), len(text))
		}
	}
	short, err := stream.Parse(c.Short())
	st.Must(t, err)
	r := readerOf(t, nil)
	r.drain(stream.Follow(storeWith(t, other...), short))
	r.want(other[4989:4990], 0)
}

func TestAnIdenticalRepublishRaisesNothing(t *testing.T) {
	version1 := func(item *store.Item) {
		if item.Header.Seq <= 30 {
			item.Header.Version, item.Header.Parent = block.V1, 0
		}
	}
	for _, change := range []func(*store.Item){otherBytes(0, 0), version1, withHeader(33, func(h *block.Header) { h.Parent = 0 })} {
		s := storeWith(t)
		f := stream.Follow(s, reached(t, signed(40, change)))
		for _, item := range signed(40, change) {
			st.Save(t, s, 0, item)
			expect(t, f, "")
		}
		st.Save(t, s, 0, signed(41, change)[40])
		expect(t, f, "a41")
	}
}

func TestABlockThatIsSignedAgainWithItsOwnBytesRaisesNothing(t *testing.T) {
	old := signed(61)
	cursor := reached(t, old[:60])
	for _, change := range []func(*block.Header){
		func(h *block.Header) { h.Label = "again" }, func(h *block.Header) { h.Beta++ }, func(h *block.Header) { h.Replaces = true },
	} {
		for at := uint64(1); at <= 60; at++ {
			again := signed(61, withHeader(at, change))
			for _, held := range [][]store.Item{again, slices.Concat(again[:at], old[at:])} {
				expect(t, stream.Follow(storeWith(t, held...), cursor), "a61")
			}
		}
	}
}

func TestStoredHeadersThatNameTheirParentsByRefRaiseNothing(t *testing.T) {
	items := signed(61)
	for i := 1; i < len(items); i++ {
		items[i].Header.Parent = items[i-1].Header.Ref()
	}
	expect(t, stream.Follow(storeWith(t, items...), reached(t, items[:60])), "a61")
	beforeAFork := storeWith(t, append(items, signed(63)[61:]...)...) // a broken link makes the stream walk back
	expect(t, stream.Follow(beforeAFork, reached(t, items[:60])), "a61 a62 a63")
}

func TestAStoredHeaderThatNamesItsParentByRefIsNoCrossing(t *testing.T) {
	items := signed(43)
	for i := 1; i < len(items); i++ {
		items[i].Header.Parent = items[i-1].Header.Ref()
	}
	younger := storeWith(t, items[40:42]...)
	st.Must(t, younger.BeginAfter(st.After(items[39])))
	f := stream.Follow(younger, reached(t, items[:40]))
	expect(t, f, "a41 a42")
	expect(t, stream.Follow(storeWith(t, items...), f.Cursor()), "a43")
}

func TestACheckpointIsTheCursorThatAStreamReaches(t *testing.T) {
	for _, n := range []int{1, 8, 31, 32, 47} {
		if end, want := stream.End(storeWith(t, signed(n)...)), reached(t, signed(n)); !slices.Equal(end, want) {
			t.Errorf("after %d blocks the checkpoint is %s, want %s", n, end, want)
		}
	}
}

func TestAConsumerKeepsItsRefsAcrossARestart(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Must(t, s.Consumers.Create("app", nil))
	for _, n := range []int{1, 40} {
		cursor := reached(t, signed(n))
		st.Must(t, s.Consumers.Ack("app", cursor))
		if marks, _ := st.Open(t, disk.Clone()).Consumers.Marks("app"); !slices.Equal(marks, cursor) {
			t.Errorf("the consumer is at %v, want %v", marks, cursor)
		}
	}
}

func TestAnAcknowledgementOfAnotherLineageReleasesNothing(t *testing.T) {
	own := signed(4, otherBytes(1, 3))
	s := storeWith(t, own...)
	st.Must(t, s.Consumers.Create("app", nil))
	for _, step := range []struct {
		taken []store.Item
		kept  int
	}{{signed(4), 4}, {own, 0}} {
		st.Must(t, s.Consumers.Ack("app", reached(t, step.taken)))
		st.Must(t, s.Prune(2*st.Retention))
		if kept := len(s.Between(st.Alice, 1, 4)); kept != step.kept {
			t.Errorf("%d blocks are kept, want %d", kept, step.kept)
		}
	}
}
