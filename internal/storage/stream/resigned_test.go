package stream_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// switching returns n blocks that begin in version 2, and change their version at each of some numbers.
// The block with the number odd, if any, has other bytes.
func switching(n, odd uint64, switches ...uint64) (items []store.Item) {
	v3 := false
	for seq := uint64(1); seq <= n; seq++ {
		item := st.Block(st.Alice, 1, ident.Hash{}, fmt.Append(nil, seq, seq == odd))
		if v3 = v3 != slices.Contains(switches, seq); v3 {
			item.Header.Version = block.V3
		}
		if seq > 1 {
			linkTo(item.Header, items[seq-2].Header)
		}
		items = append(items, item)
	}
	return items
}

func saltingStore(t *testing.T, salts bool, items []store.Item) *store.Store {
	s := storeWith(t, items...)
	s.SaltPositions(salts)
	return s
}

func TestBytesThatAreSignedAgainInAnotherHeaderVersionAreNoFork(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		taken, lostFrom uint64
		before, after   []uint64
	}{
		"lost before the switch":         {70, 40, nil, []uint64{40}},
		"lost across it":                 {70, 40, []uint64{55}, []uint64{40}},
		"lost from the first":            {70, 1, []uint64{21}, []uint64{1}},
		"the switch is turned off":       {70, 40, []uint64{10}, []uint64{10, 40}},
		"it was turned on, off and on":   {70, 35, []uint64{37, 41, 44}, []uint64{35}},
		"it moves while they are signed": {70, 40, []uint64{45}, []uint64{40, 50, 60}},
		"an hour of blocks":              {1300, 100, []uint64{300}, []uint64{100}},
	} {
		for _, salts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", salts ", salts), func(t *testing.T) {
				r := readerOf(t, nil)
				r.drain(stream.Follow(saltingStore(t, salts, switching(c.taken, 0, c.before...)), nil))
				again := switching(c.taken+20, 0, c.after...)
				s := saltingStore(t, true, again[:c.lostFrom-1])
				for held, step := c.lostFrom-1, 1+c.taken*c.taken/20000; held < c.taken+20; held += step {
					st.Save(t, s, 0, again[held:min(held+step, c.taken+20)]...)
					f := stream.Follow(s, r.place())
					for e, ok := f.Next(); ok; e, ok = f.Next() {
						if e.Kind != stream.Block {
							t.Fatalf("with %d blocks held, the stream has a %v of %d", held+step, e.Kind, e.Seq)
						}
						r.take(e)
					}
				}
				r.resume(saltingStore(t, true, again[c.taken-5:])) // the first of them have expired
				if len(r.got) != len(again) || r.repeats > 0 {
					t.Errorf("the reader has %d of %d blocks, and %d repeats", len(r.got), len(again), r.repeats)
				}
			})
		}
	}
}

func TestOtherBytesAmongThoseThatAreSignedAgainInAnotherHeaderVersionCome(t *testing.T) {
	t.Parallel()
	for odd := uint64(30); odd <= 70; odd++ {
		for _, held := range []uint64{odd, 70, 75} {
			r := readerOf(t, nil)
			r.drain(stream.Follow(saltingStore(t, true, switching(70, 0, 55)), nil))
			again := switching(75, odd, 30)
			s := saltingStore(t, true, again[:held])
			r.resume(s)
			st.Save(t, s, 0, again[held:]...)
			if r.resume(s); !r.got[st.After(again[odd-1])] {
				t.Errorf("the other block %d never comes from a node that first holds %d", odd, held)
			}
		}
	}
}

// A block of version 2 has too little of its parent's lineage to give that parent's salted name.
func TestAHoleBelowASwitchBackToHeaderVersion2IsNoFork(t *testing.T) {
	t.Parallel()
	const taken, held = 54, 13
	for back := uint64(held + 2); back <= taken+1; back++ {
		items := switching(taken+1, 0, 1, back)
		r := readerOf(t, nil)
		r.drain(stream.Follow(saltingStore(t, true, items[:taken]), nil))
		s := saltingStore(t, false, append(items[:held:held], items[back-1]))
		r.resume(s)
		st.Save(t, s, 0, slices.Concat(items[held:back-1], items[back:])...)
		if r.resume(s); len(r.got) != len(items) || r.repeats > 0 {
			t.Errorf("with a switch at %d, the reader has %d of %d blocks, and %d repeats", back, len(r.got), len(items), r.repeats)
		}
	}
}

func TestAForkThatOnlyASaltedNameCouldShowComesWithItsHeaders(t *testing.T) {
	t.Parallel()
	const taken, odd = 54, 12
	for back := uint64(odd + 3); back <= taken; back++ {
		r := readerOf(t, nil)
		r.drain(stream.Follow(saltingStore(t, true, switching(taken, 0, 1, back)), nil))
		other := switching(taken, odd, 1, back)
		s := saltingStore(t, false, append(other[:odd+1:odd+1], other[back-1]))
		r.resume(s)
		st.Save(t, s, 0, slices.Concat(other[odd+1:back-1], other[back:])...)
		if r.resume(s); !r.got[st.After(other[odd-1])] {
			t.Errorf("with a switch at %d, the other block %d never comes", back, odd)
		}
	}
}

func TestAHoleAmongBytesThatAreSignedAgainInAnotherHeaderVersionIsNoFork(t *testing.T) {
	knownbug.Expect(t, "holes make blocks come again")
	wantNoRepeatsAboveHoles(t, 9, 15)
}

// The reader has an anchor at 16, which shows the node that only the versions differ.
func TestResigned_HoleAboveARetracedAnchorIsNoFork(t *testing.T) {
	t.Parallel()
	wantNoRepeatsAboveHoles(t, 16, 30)
}

func TestResigned_OtherBytesAboveAHoleCome(t *testing.T) {
	t.Parallel()
	const taken, held = 32, 17
	for odd := uint64(held + 1); odd <= taken; odd++ {
		r := readerOf(t, nil)
		r.drain(stream.Follow(saltingStore(t, true, switching(taken, 0)), nil))
		again := switching(taken+1, odd, 9)
		s := saltingStore(t, true, append(again[:held:held], again[held+1:]...))
		r.resume(s)
		st.Save(t, s, 0, again[held])
		if r.resume(s); !r.got[st.After(again[odd-1])] {
			t.Errorf("the other block %d never comes", odd)
		}
	}
}

// wantNoRepeatsAboveHoles has blocks 9 to 32 signed again. A node holds them up to a number from first to last, and one beyond a hole.
func wantNoRepeatsAboveHoles(t *testing.T, first, last uint64) {
	const taken, lostFrom = 32, 9
	needless := 0
	for held := first; held <= last; held++ {
		for beyond := held + 2; beyond <= taken+1; beyond++ {
			r := readerOf(t, nil)
			r.drain(stream.Follow(saltingStore(t, true, switching(taken, 0)), nil))
			again := switching(taken+1, 0, lostFrom)
			s := saltingStore(t, true, append(again[:held:held], again[beyond-1]))
			r.resume(s)
			st.Save(t, s, 0, slices.Concat(again[held:beyond-1], again[beyond:])...)
			if r.resume(s); len(r.got) != len(again) {
				t.Fatalf("with %d and %d held, the reader has %d of %d blocks", held, beyond, len(r.got), len(again))
			}
			if r.repeats > 0 {
				needless++
			}
		}
	}
	if needless > 0 {
		t.Errorf("%d holes make blocks come again", needless)
	}
}

// Block 12 was signed again beyond a partition, and is saved a moment before the blocks that show it to be the reader's own.
func TestResigned_BlockThatArrivesLateIsNoFork(t *testing.T) {
	var now time.Duration
	items := signed(22)
	s, r := storeWith(t, items[:11]...), readerOf(t, items)
	f := stream.Follow(s, r.place())
	fetches := func(producer ident.Key, blocks store.Range, _ time.Duration) bool {
		return s.Head(producer) < blocks.Last
	}
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }).AwaitFetches(fetches))
	r.drain(f)
	now = 3 * stream.Patience
	for _, item := range items[11:] {
		item.Age = 2 * stream.Patience
		st.Save(t, s, now, item)
		r.drain(f)
	}
	r.want(items, 0)
}

func TestResigned_AForkIsToldOnceNoLaterBlockIsComing(t *testing.T) {
	var now time.Duration
	items, fetching := signed(22), true
	s, r := storeWith(t, items[:11]...), readerOf(t, items)
	f := stream.Follow(s, r.place())
	fetches := func(ident.Key, store.Range, time.Duration) bool { return fetching }
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }).AwaitFetches(fetches))
	r.drain(f)
	now = 3 * stream.Patience
	items[11].Age = 2 * stream.Patience
	st.Save(t, s, now, items[11])
	for _, fetching = range []bool{true, false} {
		if _, told := f.Next(); told == fetching {
			t.Errorf("while fetching is %v, an event is %v", fetching, told)
		}
	}
}
