package stream_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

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

func TestARivalIsNamedHoweverLongAgoItsNumberWasDelivered(t *testing.T) {
	taken, rivals := signed(96), signed(49, otherBytes(39, 49))
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, taken[:52]...)
	f := stream.Follow(s, nil)
	drain(f)
	loseBlocks(t, s, disk)
	st.Save(t, s, 0, slices.Concat(taken[:38], rivals[38:47], rivals[48:], taken[49:])...)
	drain(f)
	st.Save(t, s, 0, rivals[47]) // it fits both its neighbours
	expect(t, f, "conflict(a48)")
}

func TestAVersionThatTakesThePlaceOfAPossibleConflictIsNamedToo(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, signed(5, otherBytes(4, 5))...)
	f := stream.Follow(s, asPosition(signed(5)))
	expect(t, f, each("conflict(a%d)?", 1, 4)+" conflict(a5)")
	loseBlocks(t, s, disk)
	third := signed(2, otherBytes(2, 2))[1]
	st.Save(t, s, 0, third)
	if e := expect(t, f, "conflict(a2)")[0]; !slices.Contains(e.Hashes, third.Header.Hash) {
		t.Errorf("the conflict is %+v", e)
	}
}

func TestAForkIsNamedThoughTheOldestBlockOfTheTrailIsGone(t *testing.T) {
	other := signed(41, otherBytes(10, 41))
	s := storeWith(t, slices.Concat(other[:15], other[16:])...)
	setGone(s, st.Alice, 17)
	if named := drain(stream.Follow(s, after(signed(40)...))); !named[10] || !named[15] {
		t.Errorf("the conflicts are %v", named)
	}
}

func TestAStreamForgetsPrunedBlocksAndStillNamesTheirRivals(t *testing.T) {
	taken := signed(80)
	s := storeWith(t, taken[:40]...)
	st.Save(t, s, st.Retention, taken[40:]...)
	f := stream.Follow(s, nil)
	drain(f)
	st.Must(t, s.Prune(st.Retention))
	expect(t, f, "")
	st.Save(t, s, st.Retention, signed(40, otherBytes(39, 40))[38:]...) // fetched for another stream
	expect(t, f, "conflict(a40) conflict(a39)?")
}

var replacing6 = withHeader(6, func(h *block.Header) { h.Replaces = true })

// node is what a stream knows of its node besides the store.
type node struct {
	age   time.Duration // of the stream
	ready bool
}

var caughtUp = node{age: stream.Patience, ready: true}

func (n *node) follow(s *store.Store, after stream.Cursor) *stream.Follower {
	f := stream.Follow(s, after)
	f.WaitForBlocks(func() time.Duration { return n.age }, func() bool { return n.ready })
	return f
}

func TestAReplacementIsNotNamedToItsReaderByANodeThatIsBehind(t *testing.T) {
	items := signed(21, replacing6)
	for lacking := 6; lacking < 20; lacking++ {
		for _, held := range [][]store.Item{items[:lacking], slices.Concat(items[:lacking], items[lacking+1:20])} {
			s := storeWith(t, held...)
			f := new(node).follow(s, asPosition(items[:20]))
			expect(t, f, "")
			st.Save(t, s, 0, items...)
			expect(t, f, "a21")
		}
	}
}

func TestAReplacementIsNamedOnceNoBlockCanRuleOutTheOriginal(t *testing.T) {
	items := signed(20, replacing6, otherBytes(7, 7))
	for name, settle := range map[string]func(*store.Store, *node){
		"another history arrives": func(s *store.Store, _ *node) { st.Save(t, s, 0, items...) },
		"the blocks are gone":     func(s *store.Store, _ *node) { setGone(s, st.Alice, 21) },
		"the wait is over":        func(_ *store.Store, n *node) { *n = caughtUp },
	} {
		s, n := storeWith(t, items[:10]...), new(node)
		f := n.follow(s, asPosition(signed(20)))
		expect(t, f, "")
		settle(s, n)
		if !drain(f)[6] {
			t.Errorf("%s, and the replacement is not named", name)
		}
	}
}

func TestAReplacementIsNamedThoughOnlyTheHeaderOfThePositionIsLeft(t *testing.T) {
	disk, n := memfs.New(), new(node)
	s := st.Open(t, disk)
	st.Save(t, s, 0, signed(8)...)
	loseBlocks(t, s, disk)
	st.Save(t, s, 0, signed(6, otherBytes(6, 6), replacing6)...)
	f := n.follow(s, asPosition(signed(8)))
	for _, *n = range []node{{age: stream.Patience - 1, ready: true}, {age: stream.Patience}} {
		expect(t, f, "")
		if !f.Waiting() {
			t.Errorf("on %+v the stream does not ask to be woken", *n)
		}
	}
	*n = caughtUp
	expect(t, f, "conflict(a6)?")
	if f.Waiting() {
		t.Errorf("the stream still asks to be woken")
	}
}

func TestAnOldStreamDoesNotNameItsReplacementWhileLostBlocksAreFetchedAgain(t *testing.T) {
	items, disk, n := signed(20, replacing6), memfs.New(), caughtUp
	s := st.Open(t, disk)
	st.Save(t, s, 0, items...)
	f := n.follow(s, asPosition(items))
	expect(t, f, "")
	loseBlocks(t, s, disk)
	for _, item := range items {
		st.Save(t, s, 0, item)
		expect(t, f, "")
	}
}

func TestAnOldStreamWaitsForBlocksBelowTheBaseUntilTheyAreGone(t *testing.T) {
	items, n := signed(20, replacing6), caughtUp
	s := storeWith(t, items[10:]...)
	st.Must(t, s.BeginAfter(st.After(items[9])))
	f := n.follow(s, asPosition(items))
	st.Save(t, s, 0, items[5]) // fetched for another stream
	expect(t, f, "")
	setGone(s, st.Alice, 11)
	expect(t, f, "conflict(a6)?")
}

func TestAForkIsNamedThoughTheLinkBreaksBetweenTheOldestHashAndTheOldestHeader(t *testing.T) {
	taken, other := signed(26), signed(26, otherBytes(1, 1))
	for joint := 2; joint < 8; joint++ {
		s := storeWith(t, slices.Concat(other[:joint], taken[joint:])...)
		expect(t, stream.Follow(s, reached(t, taken)), "conflict(a1)?")
	}
}

func TestAPrunedBlocksRivalIsNamedThoughTheBodiesAfterItAreTheSame(t *testing.T) {
	taken, other := signed(60), signed(60, otherBytes(1, 1))
	for _, delivered := range [][]store.Item{taken, slices.Concat(taken[:10], other[10:])} {
		s := storeWith(t, delivered...)
		f := stream.Follow(s, nil)
		drain(f)
		st.Must(t, s.Prune(st.Retention))
		drain(f)
		st.Save(t, s, st.Retention, other...)
		if named := drain(f); !named[1] {
			t.Errorf("the conflicts are %v", named)
		}
	}
}

func TestAnOpenStreamWaitsForTheBlocksBehindAHeaderOfAnotherHistory(t *testing.T) {
	other, disk := signed(41, otherBytes(3, 3)), memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, signed(40)...)
	f := stream.Follow(s, nil)
	drain(f)
	loseBlocks(t, s, disk)
	st.Save(t, s, 0, other[10:]...)
	expect(t, f, "")
	st.Save(t, s, 0, other[:10]...)
	expect(t, f, "conflict(a3) a41")
}
