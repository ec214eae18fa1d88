package stream_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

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
	drain(f)
	c, err := stream.Parse(f.Cursor().String())
	st.Must(t, err)
	return c
}

func drain(f *stream.Follower) (named map[uint64]bool) {
	named = map[uint64]bool{}
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		if e.Kind == stream.Conflict {
			named[e.Seq] = true
		}
	}
	return named
}

// each writes the events from first to last as expect does.
func each(format string, first, last int) string {
	var events []string
	for seq := first; seq <= last; seq++ {
		events = append(events, fmt.Sprintf(format, seq))
	}
	return strings.Join(events, " ")
}

func TestAForkBeyondTheTrailIsNamedThoughTheBodiesAfterItAreTheSame(t *testing.T) {
	cursor, earlier := reached(t, signed(40)), each("conflict(a%d)?", 1, 15)
	expect(t, stream.Follow(storeWith(t, signed(41, otherBytes(12, 13))...), cursor), earlier+" a41")
	expect(t, stream.Follow(storeWith(t, signed(41, otherBytes(12, 13), otherBytes(29, 41))...), cursor),
		earlier+" "+each("conflict(a%d)", 29, 40)+" a41'")
}

func TestEveryForkIsNamedAndAShallowOneExactly(t *testing.T) {
	for taken := uint64(40); taken < 48; taken++ {
		cursor := reached(t, signed(int(taken)))
		for at := uint64(1); at <= taken; at++ {
			named := drain(stream.Follow(storeWith(t, signed(90, otherBytes(at, at))...), cursor))
			if depth := taken - at; !named[at] || depth <= 17 && len(named) > 1 || depth < store.TrailBlocks && len(named) > 8 {
				t.Errorf("after block %d, another block %d gives conflicts for %v", taken, at, named)
			}
		}
	}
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

func TestARecentBlockThatIsSignedAgainWithoutItsParentRaisesNothing(t *testing.T) {
	old, again := signed(41), signed(41, withHeader(32, func(h *block.Header) { h.Parent = 0 }))
	for _, held := range [][]store.Item{again, slices.Concat(again[:32], old[32:])} {
		expect(t, stream.Follow(storeWith(t, held...), reached(t, old[:40])), "a41")
	}
}

func TestABlockThatIsSignedAgainWithItsOwnBytesRaisesNothingForOthers(t *testing.T) {
	old := signed(61)
	cursor := reached(t, old[:60])
	for _, change := range []func(*block.Header){
		func(h *block.Header) { h.Label = "again" }, func(h *block.Header) { h.Beta++ }, func(h *block.Header) { h.Replaces = true },
	} {
		for at := uint64(1); at <= 60; at++ {
			again := signed(61, withHeader(at, change))
			for _, held := range [][]store.Item{again, slices.Concat(again[:at], old[at:])} {
				named := drain(stream.Follow(storeWith(t, held...), cursor))
				if again[at-1].Header.Replaces {
					delete(named, at) // the node cannot know what it replaces
				}
				if len(named) > 0 {
					t.Errorf("another header for block %d gives conflicts for %v", at, named)
				}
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
	if named := drain(stream.Follow(beforeAFork, reached(t, items[:60]))); len(named) > 0 {
		t.Errorf("the conflicts are %v", named)
	}
}

func TestAForkIsNamedThoughTheNodeHoldsTheReadersLaterHeaders(t *testing.T) {
	old, again := signed(60), signed(60, otherBytes(12, 13))
	for joint := 14; joint < 60; joint++ {
		s := storeWith(t, slices.Concat(again[:joint], old[joint:])...)
		if named := drain(stream.Follow(s, reached(t, old))); !named[12] || !named[13] {
			t.Errorf("with the reader's headers after %d, the conflicts are %v", joint, named)
		}
	}
}

func TestABlockThatASharedHeaderNamesIsNoPossibleConflict(t *testing.T) {
	old := signed(36)
	s := storeWith(t, slices.Concat(signed(10, otherBytes(1, 10)), old[10:])...)
	if named := drain(stream.Follow(s, reached(t, old))); len(named) != 10 || named[11] {
		t.Errorf("the conflicts are %v, want 1 to 10", named)
	}
}

func TestAStreamWaitsForTheBlocksBehindAHeaderOfAnotherHistory(t *testing.T) {
	again := signed(41, otherBytes(12, 13))
	s := storeWith(t, again[40])
	f := stream.Follow(s, reached(t, signed(40)))
	expect(t, f, "")
	st.Save(t, s, 0, again[14:40]...)
	expect(t, f, "conflict(a15)?")
	st.Save(t, s, 0, again[:14]...)
	expect(t, f, each("conflict(a%d)?", 1, 14)+" a41")
	expect(t, stream.Follow(s, f.Cursor()), "")
}

func TestACheckpointIsTheCursorThatAStreamReaches(t *testing.T) {
	for _, n := range []int{1, 8, 31, 32, 47} {
		if end, want := stream.End(storeWith(t, signed(n)...)), reached(t, signed(n)); !slices.Equal(end, want) {
			t.Errorf("after %d blocks the checkpoint is %s, want %s", n, end, want)
		}
	}
}

func TestAnAcknowledgedPositionGetsTheRefsOfTheNodesBlocks(t *testing.T) {
	old := signed(40)
	acked := after(old[16:]...).WithRefs(storeWith(t, old...))
	expect(t, stream.Follow(storeWith(t, signed(40, otherBytes(12, 13))...), acked), each("conflict(a%d)?", 1, 16))
	expect(t, stream.Follow(storeWith(t, signed(40, otherBytes(38, 38))...), acked), "conflict(a38)")
}

func TestAConsumerKeepsItsRefsAcrossARestart(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Must(t, s.CreateConsumer("app", nil))
	for _, n := range []int{1, 40} {
		cursor := reached(t, signed(n))
		st.Must(t, s.Ack("app", cursor))
		if marks, _ := st.Open(t, disk.Clone()).Consumer("app"); !slices.Equal(marks, cursor) {
			t.Errorf("the consumer is at %v, want %v", marks, cursor)
		}
	}
}

func TestACursorWithTrailsIsNoLongerThanOneOf84Positions(t *testing.T) {
	full := reached(t, signed(40))[0]
	var c stream.Cursor
	for i := range 84 {
		full.Producer[0] = byte(i + 1)
		if c = append(c, full); len(c.String()) > 8100 {
			t.Errorf("a cursor of %d producers has %d characters", len(c), len(c.String()))
		}
	}
}

// asPosition returns what an application with one row for Alice knows after these blocks.
func asPosition(items []store.Item) stream.Cursor {
	return stream.Cursor{store.Mark{}.Take(items[len(items)-1].Header)}
}

func TestOnePositionIsToldOfAForkAtAnyDepth(t *testing.T) {
	at := asPosition(signed(40))
	expect(t, stream.Follow(storeWith(t, signed(41)...), at), "a41")
	for fork := uint64(1); fork <= 40; fork++ {
		for _, held := range []int{40, 41} {
			named := drain(stream.Follow(storeWith(t, signed(held, otherBytes(fork, fork))...), at))
			if !named[fork] {
				t.Errorf("with %d blocks held, another block %d gives conflicts for %v", held, fork, named)
			}
		}
	}
}

func TestAnAcknowledgementOfAnotherLineageReleasesNothing(t *testing.T) {
	own := signed(4, otherBytes(1, 3))
	s := storeWith(t, own...)
	st.Must(t, s.CreateConsumer("app", nil))
	for _, step := range []struct {
		taken []store.Item
		kept  int
	}{{signed(4), 4}, {own, 0}} {
		st.Must(t, s.Ack("app", asPosition(step.taken).WithRefs(s)))
		st.Must(t, s.Prune(2*st.Retention))
		if kept := len(s.Between(st.Alice, 1, 4)); kept != step.kept {
			t.Errorf("%d blocks are kept, want %d", kept, step.kept)
		}
	}
}

func TestACursorOfManyProducersKeepsEachLineage(t *testing.T) {
	var c stream.Cursor
	for i := range 84 {
		at := store.Position{Producer: ident.Key{byte(i + 1)}, Seq: 1<<28 - 1 - uint64(i), Hash: ident.Hash{1}}
		c = append(c, store.Mark{}.Pass(at, store.Lineage(i)))
	}
	text := c.String()
	got, err := stream.Parse(text)
	if err != nil || !slices.Equal(got, c) || len(text) > 8100 {
		t.Errorf("a cursor of %d characters comes back as %v, %v", len(text), got, err)
	}
	for i := range len(text) {
		_, err := stream.Parse(text[:i])
		if err == nil {
			t.Fatalf("its first %d characters are accepted", i)
		}
	}
}
