package stream_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// forkedAndRotten returns a store with Alice's first three blocks and another block 2, in which one block's body has rotted.
func forkedAndRotten(t *testing.T, victim store.Item) *store.Store {
	return rotten(t, victim, alice[0], alice[1], alice[2], fork[0])
}

// rotten returns a store with some blocks, in which one block's body has rotted.
func rotten(t *testing.T, victim store.Item, blocks ...store.Item) *store.Store {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, blocks...)
	rot(t, s, disk, victim)
	return s
}

// rot damages a block's body, and has the store find that.
func rot(t *testing.T, s *store.Store, disk *memfs.FS, victim store.Item) {
	files, err := disk.List()
	st.Must(t, err)
	for name := range files {
		if content, _ := vfs.ReadFile(disk, files, name); strings.HasSuffix(name, ".seg") && bytes.Contains(content, victim.Body) {
			disk.Flip(name, int64(bytes.LastIndex(content, victim.Body)))
		}
	}
	_, err = s.Read(victim.Header)
	if err == nil {
		t.Fatal("the block reads back")
	}
}

func TestADamagedVersionIsWaitedFor(t *testing.T) {
	s := forkedAndRotten(t, fork[0])
	f := stream.Follow(s, nil)
	expect(t, f, "a1 a2")
	if wanted := s.Leases.WantedVersions(); len(wanted) != 1 || wanted[0] != st.After(fork[0]) {
		t.Fatalf("the store wants %v", wanted)
	}
	st.Save(t, s, 0, fork[0])
	expect(t, f, "conflict(a2) +a2' a3")
}

func TestADamagedVersionThatNobodyHasIsAGap(t *testing.T) {
	s := forkedAndRotten(t, fork[0])
	f := stream.Follow(s, reached(t, alice[:2]))
	expect(t, f, "")
	s.Leases.SetVersionGone(st.After(fork[0]))
	gap := expect(t, f, "gap(a2-2)")[0]
	f = stream.Follow(s, parsed(t, gap.Position(), gap.Lineage()))
	expect(t, f, "a3")
	st.Save(t, s, 0, fork[0])
	expect(t, f, "conflict(a2) +a2'?")
}

func TestAVersionWhoseFileHasGoneIsNotOwedToAReaderThatHadIt(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, alice[0], fork[0])
	st.Must(t, s.Close())
	st.Must(t, disk.Remove("0000000000000001.seg"))
	s = st.Open(t, disk)
	st.Save(t, s, 0, alice[:3]...)
	expect(t, stream.Follow(s, reached(t, []store.Item{alice[0], alice[1], alice[2], fork[0]})), "")
	if wanted := s.Leases.WantedVersions(); len(wanted) > 0 {
		t.Errorf("the store wants %v", wanted)
	}
}

func TestAReplacementGetsAStreamPastALostBlock(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, alice[:2]...)
	loseBlocks(t, s, disk)
	replacement := store.Item{Header: new(*fork[0].Header), Body: fork[0].Body}
	replacement.Header.Replaces = true
	st.Save(t, s, 0, alice[0], replacement, st.Extend(st.After(replacement), "fork", 1)[0])
	f, blocks := stream.Follow(s, nil), 0
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		if e.Kind == stream.Block {
			blocks++
		}
	}
	if blocks != 3 {
		t.Errorf("the stream stands after %d blocks", blocks)
	}
}

func TestAConsumerKeepsADamagedVersionThatItLacks(t *testing.T) {
	s := forkedAndRotten(t, fork[0])
	at := reached(t, alice[:3])
	st.Must(t, s.Consumers.Create("app", at))
	st.Must(t, s.Prune(2*st.Retention))
	f := stream.Follow(s, at)
	expect(t, f, "")
	s.Leases.SetVersionGone(st.After(fork[0]))
	expect(t, f, "gap(a2-2)")
}

func TestADamagedReplacementIsWaitedForBesideAnEarlierOne(t *testing.T) {
	replacement := func(name string, revision uint32) store.Item {
		item := st.Extend(st.After(alice[0]), name, 1)[0]
		item.Header.Version, item.Header.Replaces, item.Header.Revision = block.V3, true, revision
		return item
	}
	earlier, later := replacement("earlier", 1), replacement("later", 2)
	s := rotten(t, later, alice[0], earlier, later)
	f := stream.Follow(s, reached(t, []store.Item{alice[0], earlier}))
	for _, ok := f.Next(); ok; _, ok = f.Next() {
	}
	if wanted := s.Leases.WantedVersions(); len(wanted) != 1 {
		t.Errorf("the stream waits for %v", wanted)
	}
}

func TestDamagedVersion_IsAGapThoughThePositionIsVague(t *testing.T) {
	s := forkedAndRotten(t, fork[0])
	f := stream.Follow(s, stream.Cursor{reached(t, alice[:3])[0].Forgo(3)})
	expect(t, f, "")
	s.Leases.SetVersionGone(st.After(fork[0]))
	expect(t, f, "gap(a2-2)")
}

func TestDamagedVersion_ThatTheReaderHasHadIsNoGap(t *testing.T) { resumeAboveADamagedFork(t, 0) }

func TestDamagedVersion_ThatAFullPositionHasHadIsNoGap(t *testing.T) {
	knownbug.Expect(t, "a gap for block 9")
	resumeAboveADamagedFork(t, 7)
}

// resumeAboveADamagedFork has a reader take some forks, and both versions of one more. One of those is damaged on an old disk,
// where no headers link it to the reader's position.
func resumeAboveADamagedFork(t *testing.T, earlier int) {
	own := signed(60)
	var siblings []store.Item
	for i := range earlier + 1 {
		siblings = append(siblings, st.Extend(st.After(own[i]), "sibling", 1)...)
	}
	victim := own[earlier+1]
	s := rotten(t, victim, slices.Concat(own[:earlier+3], siblings, own[58:])...)
	f := stream.Follow(s, reached(t, slices.Concat(own, siblings)))
	for range 2 {
		for e, ok := f.Next(); ok; e, ok = f.Next() {
			if e.Kind == stream.Gap {
				t.Fatalf("the reader has had both versions, and gets a gap for block %d", e.Seq)
			}
		}
		s.Leases.SetVersionGone(st.After(victim))
	}
}

// A position has room for 16 names.
func TestDamagedVersion_EachOfManyIsAGap(t *testing.T) {
	knownbug.Expect(t, "gives the gaps []")
	for name, order := range map[string]func(int) int{
		"falling":   func(i int) int { return 37 - i },
		"rising":    func(i int) int { return i },
		"scattered": func(i int) int { return i * 15 % 38 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRotting(t)
			for i := range r.siblings {
				lost := r.siblings[order(i)]
				if gaps := r.lose(lost); !slices.Equal(gaps, []uint64{lost.Header.Seq}) {
					t.Fatalf("loss %d, of block %d, gives the gaps %v", i, lost.Header.Seq, gaps)
				}
			}
		})
	}
}

func TestDamagedVersion_ManyGapsEndToo(t *testing.T) {
	knownbug.Expect(t, "the gaps are []")
	r := newRotting(t)
	for _, batch := range [][]store.Item{r.siblings[18:], r.siblings[:18]} {
		gaps := r.lose(batch...)
		if slices.ContainsFunc(batch, func(lost store.Item) bool { return !slices.Contains(gaps, lost.Header.Seq) }) {
			t.Fatalf("the gaps are %v", gaps)
		}
	}
}

// rotting is a store with 40 blocks, a reader that has had those, and 38 siblings that are still to come.
type rotting struct {
	t        *testing.T
	disk     *memfs.FS
	store    *store.Store
	at       stream.Cursor
	siblings []store.Item
}

func newRotting(t *testing.T) *rotting {
	own, disk := signed(40), memfs.New()
	r := &rotting{t: t, disk: disk, store: st.Open(t, disk), at: reached(t, own)}
	st.Save(t, r.store, 0, own...)
	for seq := 2; seq < 40; seq++ {
		r.siblings = append(r.siblings, st.Extend(st.After(own[seq-2]), fmt.Sprintf("sibling %02d", seq), 1)...)
	}
	return r
}

// lose saves and damages some siblings, and returns the gaps that the reader then accepts.
func (r *rotting) lose(siblings ...store.Item) (gaps []uint64) {
	for _, lost := range siblings {
		st.Save(r.t, r.store, 0, lost)
		rot(r.t, r.store, r.disk, lost)
	}
	for {
		f := stream.Follow(r.store, r.at)
		expect(r.t, f, "")
		for _, p := range r.store.Leases.WantedVersions() {
			r.store.Leases.SetVersionGone(p)
		}
		e, ok := f.Next()
		if !ok {
			return gaps
		} else if e.Kind != stream.Gap || len(gaps) == len(r.siblings) {
			r.t.Fatalf("after the gaps %v comes %+v", gaps, e)
		}
		gaps, r.at = append(gaps, e.Seq), r.at.After(&e)
	}
}
