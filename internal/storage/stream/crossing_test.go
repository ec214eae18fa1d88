package stream_test

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// places returns what an application may have stored after a stream's events: its cursor, one position,
// that among many producers, and a named consumer after a restart.
func places(t *testing.T, f *stream.Follower) map[string]stream.Cursor {
	t.Helper()
	cursor, disk := f.Cursor(), memfs.New()
	at := cursor.At(st.Alice)
	position := stream.Cursor{store.Mark{}.Pass(at, cursor[0].Lineage())}
	many := position
	for i := range 40 {
		many = many.Advance(store.Position{Producer: ident.Key{0, byte(i + 1)}, Seq: 1})
	}
	s := st.Open(t, disk)
	st.Must(t, s.CreateConsumer("app", nil))
	st.Must(t, s.Ack("app", cursor))
	acked, _ := st.Open(t, disk.Clone()).Consumer("app")

	all := map[string]stream.Cursor{"cursor": cursor, "position": position, "many": many, "consumer": acked}
	for how, place := range all {
		parsed, err := stream.Parse(place.String())
		st.Must(t, err)
		all[how] = parsed
	}
	return all
}

// crossedEarly returns a stream that took 40 blocks of one branch and then another up to block 80,
// of which its node lacks the first 39.
func crossedEarly(t *testing.T, other []store.Item) (*store.Store, *stream.Follower) {
	t.Helper()
	s := storeWith(t, signed(40)...)
	f := stream.Follow(s, nil)
	drain(f)
	st.Save(t, s, 0, other[39:80]...)
	drain(f)
	return s, f
}

func TestABranchsEarlierBlocksAreNamedOnceWhereverItsReaderResumes(t *testing.T) {
	other := signed(82, otherBytes(10, 40))
	_, first := crossedEarly(t, other)
	for how, place := range places(t, first) {
		t.Run(how, func(t *testing.T) {
			s := storeWith(t, other[:81]...)
			f := stream.Follow(s, place)
			expect(t, f, each("conflict(a%d)?", 1, 39)+" a81")
			st.Save(t, s, 0, other[81])
			expect(t, stream.Follow(s, f.Cursor()), "a82")
		})
	}
}

func TestALineageIsShortAgainOnceTheFirstNodeHasNamedTheBranch(t *testing.T) {
	other := signed(82, otherBytes(20, 40))
	s, f := crossedEarly(t, other)
	st.Save(t, s, 0, slices.Concat(other[19:39], other[80:81])...)
	drain(f)
	for _, place := range places(t, f) {
		expect(t, stream.Follow(storeWith(t, other...), place), "a82")
	}
}

func TestOnlyTheBlocksThatNoNodeHasNamedAreLeftToName(t *testing.T) {
	other := signed(83, otherBytes(10, 40))
	_, f := crossedEarly(t, other)
	younger := storeWith(t, other[30:81]...)
	st.Must(t, younger.BeginAfter(st.After(other[29])))
	f = stream.Follow(younger, places(t, f)["position"])
	expect(t, f, each("conflict(a%d)?", 31, 39)+" a81")
	st.Save(t, younger, 0, other[81])
	f = stream.Follow(younger, places(t, f)["position"])
	expect(t, f, "a82")
	expect(t, stream.Follow(storeWith(t, other...), places(t, f)["position"]), each("conflict(a%d)?", 1, 30)+" a83")
}

func TestACursorDoesNotVouchForABranchThatItOnlyPassedThrough(t *testing.T) {
	second, third := signed(81, otherBytes(10, 40)), signed(81, otherBytes(39, 81))
	s, f := crossedEarly(t, second)
	st.Save(t, s, 0, third[38:]...)
	drain(f)
	if named := drain(stream.Follow(storeWith(t, second...), f.Cursor())); !named[10] {
		t.Errorf("the conflicts are %v", named)
	}
}

func TestAStoredHeaderThatNamesItsParentByRefIsNoCrossing(t *testing.T) {
	items := signed(43)
	for i := 1; i < len(items); i++ {
		items[i].Header.Parent = items[i-1].Header.Ref()
	}
	younger := storeWith(t, items[40:42]...)
	st.Must(t, younger.BeginAfter(st.After(items[39])))
	f := stream.Follow(younger, asPosition(items[:40]))
	expect(t, f, "a41 a42")
	expect(t, stream.Follow(storeWith(t, items...), f.Cursor()), "a43")
}

func TestAHeldBlockDoesNotCountAsNamedWhileAHoleHidesItsFork(t *testing.T) {
	taken, other := signed(48), signed(50, otherBytes(19, 19), otherBytes(48, 48))
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, taken[47])
	f := stream.Follow(s, reached(t, taken[:47]))
	expect(t, f, "a48")
	loseBlocks(t, s, disk)
	st.Save(t, s, 0, other[17:49]...) // block 19 lies between a hole and the trail
	expect(t, f, "conflict(a48) a49")
	if named := drain(stream.Follow(storeWith(t, other...), places(t, f)["position"])); !named[19] {
		t.Errorf("the conflicts are %v", named)
	}
}
