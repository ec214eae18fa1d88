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

// The node is on an old disk, so no headers link the reader's position to the fork.
func TestDamagedVersion_ThatTheReaderHasHadIsNoGap(t *testing.T) {
	knownbug.Expect(t, "a gap for block 2")
	own := signed(26)
	sibling := st.Extend(st.After(own[0]), "sibling", 1)[0]
	s := rotten(t, own[1], slices.Concat(own[:3], []store.Item{sibling}, own[24:])...)
	f := stream.Follow(s, reached(t, append(slices.Clone(own), sibling)))
	for range 2 {
		for e, ok := f.Next(); ok; e, ok = f.Next() {
			if e.Kind == stream.Gap {
				t.Fatalf("the reader has had both versions, and gets a gap for block %d", e.Seq)
			}
		}
		s.Leases.SetVersionGone(st.After(own[1]))
	}
}

// A position names only 16 of them.
func TestDamagedVersion_ManyGapsEndToo(t *testing.T) { acceptGaps(t, 16) }

func TestDamagedVersion_EachOfManyIsAGap(t *testing.T) {
	knownbug.Expect(t, "after 16 gaps")
	acceptGaps(t, 38)
}

// acceptGaps has a reader accept the gaps of 38 damaged siblings, and wants at least so many. They come one by one, the highest first.
func acceptGaps(t *testing.T, least int) {
	own, disk := signed(40), memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, own...)
	var lost []store.Item
	for seq := 2; seq < 40; seq++ {
		lost = append(lost, st.Extend(st.After(own[seq-2]), fmt.Sprint("sibling ", seq), 1)...)
	}
	at := reached(t, own)
	for gaps := 0; ; gaps++ {
		if gaps < len(lost) {
			st.Save(t, s, 0, lost[len(lost)-1-gaps])
			rot(t, s, disk, lost[len(lost)-1-gaps])
		}
		f := stream.Follow(s, at)
		expect(t, f, "")
		for _, p := range s.Leases.WantedVersions() {
			s.Leases.SetVersionGone(p)
		}
		e, ok := f.Next()
		if !ok && gaps >= least {
			return
		} else if !ok || e.Kind != stream.Gap || gaps == len(lost) {
			t.Fatalf("after %d gaps comes %+v", gaps, e)
		}
		at = at.After(&e)
	}
}
