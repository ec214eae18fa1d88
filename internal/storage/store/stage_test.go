package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/durable"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

func wideBlock(producer ident.Key, seq uint64, size int) store.Item {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{producer[0], byte(seq)}).Read(body)
	item := st.Block(producer, seq, ident.Hash{}, body)
	item.Own = producer == st.Alice
	return item
}

func staged(s *store.Store, item store.Item) store.Item {
	item.Stage = s.NewStage(item.Header, item.Body)
	return item
}

// writeAhead writes what lies between two places of a body.
func writeAhead(item store.Item, from, to int) {
	if job, _ := item.Stage.Plan(len(item.Body), func(a, b int) bool { return from <= a && b <= to }); job != nil {
		job()
	}
}

// overlapped is a workload in which stages overlap each other and plain saves, and what its caller was told.
type overlapped struct{ saved, refused, unknown, neverSaved []store.Item }

func (o *overlapped) run(disk store.FS) {
	const size = 150_000
	s, err := store.Open(disk, st.Options())
	if err != nil {
		return
	}
	save := func(items ...store.Item) {
		for i, err := range s.SaveAll(items, 0) {
			switch {
			case err == nil:
				o.saved = append(o.saved, items[i])
			case errors.Is(err, durable.ErrUnknown):
				o.unknown = append(o.unknown, items[i])
			default:
				o.refused = append(o.refused, items[i])
			}
		}
	}
	begin := func(producer ident.Key, seq uint64, from, to int) store.Item {
		item := staged(s, wideBlock(producer, seq, size))
		writeAhead(item, from, to)
		return item
	}
	save(wideBlock(st.Bob, 1, 100))
	own, received := begin(st.Alice, 1, 0, size), begin(st.Bob, 2, size/2, size)
	save(wideBlock(st.Bob, 3, 100))
	writeAhead(received, 0, size/4)
	save(own, wideBlock(st.Bob, 4, 100))
	save(wideBlock(st.Bob, 5, 100), received)

	given, overtaken, first := begin(st.Bob, 6, 0, size), begin(st.Bob, 7, 0, size/2), begin(st.Bob, 8, size/4, size/2)
	given.Stage.Close()
	save(first)
	writeAhead(overtaken, 0, size)
	save(overtaken)
	o.neverSaved = []store.Item{given, begin(st.Bob, 9, 0, size)}
}

func (o *overlapped) check(t *testing.T, disk *memfs.FS) {
	t.Helper()
	s := st.Open(t, disk)
	wantHeld(t, s, o.saved...)
	for _, item := range slices.Concat(o.refused, o.neverSaved) {
		wantEqual(t, fmt.Sprint("the return of unsaved block ", item.Header.Seq), s.Has(item.Header), false)
	}
	needed := 0
	for _, item := range slices.Concat(o.saved, o.unknown) {
		if needed += len(item.Body) + 4096; s.Has(item.Header) {
			wantHeld(t, s, item)
		}
	}
	wantEqual(t, "damaged blocks", s.Stats().DamagedBlocks, 0)
	st.Must(t, s.Prune(0))
	if used := segmentBytes(t, disk); len(o.refused) == 0 && used > int64(needed) {
		t.Errorf("segments take %d bytes, and the blocks need %d", used, needed)
	}
}

func segmentBytes(t *testing.T, disk store.FS) (used int64) {
	files, err := disk.List()
	st.Must(t, err)
	for name, size := range files {
		if strings.HasSuffix(name, ".seg") {
			used += size
		}
	}
	return used
}

func TestACutAtAnyPointOfOverlappedWritesLosesNothingSavedAndShowsNothingElse(t *testing.T) {
	t.Parallel()
	for cut, whole := 0, false; !whole; cut++ {
		disk, o := memfs.New(), new(overlapped)
		disk.CutPowerAfter(cut)
		o.run(disk)
		_, off := disk.List()
		whole = off == nil
		for seed := range 20 {
			o.check(t, disk.AfterPowerLoss(seeded(seed)))
		}
		disk.Revive() // only the process died, and the power fails after the next start
		o.check(t, disk)
		o.check(t, disk.AfterPowerLoss(seeded(cut)))
		if t.Failed() {
			t.Fatalf("the cut came after %d changes", cut)
		}
		if whole {
			wantEqual(t, "the blocks saved without a cut", len(o.saved), 8)
		}
	}
}

func TestEachFileOperationOfOverlappedWritesFailsInTurn(t *testing.T) {
	t.Parallel()
	sound := &failing{disk: memfs.New()}
	new(overlapped).run(sound)
	for _, more := range []int{0, 1, 3, 1 << 30} {
		for _, fault := range []failing{{err: syscall.EIO}, {err: syscall.ENOSPC, lands: true}} {
			for first := 1; first <= sound.ops; first++ {
				fault.disk, fault.ops, fault.first, fault.last = memfs.New(), 0, first, first+more
				o := new(overlapped)
				o.run(&fault)
				o.check(t, fault.disk.Clone())
				if o.check(t, fault.disk.AfterPowerLoss(seeded(first))); t.Failed() {
					t.Fatalf("operations %d to %d failed with %v", first, first+more, fault.err)
				}
			}
		}
	}
}

func TestAStagedSaveSyncsAsOftenAsAnAppendedOneAndWritesNothingTwice(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	for producer, syncs := range map[ident.Key]int{st.Bob: 1, st.Alice: 2} {
		item := staged(s, wideBlock(producer, 1, 1<<20))
		writeAhead(item, 1<<18, 1<<20)
		if left := item.Unwritten(); left < 1<<18 || left > 1<<18+1<<16 {
			t.Errorf("%d bytes are left for the save", left)
		}
		before, used := disk.Syncs(), segmentBytes(t, disk)
		st.Save(t, s, 0, item)
		wantEqual(t, "the syncs", disk.Syncs()-before, syncs)
		wantEqual(t, "the segments' bytes", segmentBytes(t, disk), used)
		wantHeld(t, s, item)
	}
}

// The first rebuild may have been another assembly's, and the header may have got another version than was expected.
func TestAStageOfOtherMemoryOrAnotherLabelIsNotUsed(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	first, second := wideBlock(st.Bob, 1, 1<<18), wideBlock(st.Bob, 2, 1<<18)
	other := staged(s, store.Item{Header: first.Header, Body: bytes.Repeat([]byte{1}, 1<<18)})
	writeAhead(other, 0, 1<<18)
	first.Stage, second = other.Stage, staged(s, second)
	st.Save(t, s, 0, first)
	writeAhead(second, 0, 1<<18)
	second.Header.Label = "longer"
	st.Save(t, s, 0, second)
	wantHeld(t, st.Open(t, disk.AfterPowerLoss(seeded(1))), first, second)
}

func TestUnfinishedBlocksTakeABoundedPartOfTheDiskAndNoRoomThatASaveNeeds(t *testing.T) {
	disk, body := memfs.New(), make([]byte, block.MaxSize)
	s := st.Open(t, disk)
	for seq := range uint64(10) {
		writeAhead(staged(s, store.Item{Header: &block.Header{Seq: seq, Size: block.MaxSize}, Body: body}), 0, len(body))
	}
	if used := segmentBytes(t, disk); used > store.MaxStaged || used < store.MaxStaged/2 {
		t.Errorf("the stages take %d bytes", used)
	}
	st.Must(t, s.Close())
	wantEqual(t, "what is left after a clean stop", segmentBytes(t, disk), 0)

	// A store takes as many blocks with a stage as without.
	fill := func(withStage bool) (saved uint64) {
		disk := memfs.New()
		disk.SetCapacity(8 << 20)
		s := st.Open(t, disk)
		if withStage {
			writeAhead(staged(s, wideBlock(st.Alice, 1, 4<<20)), 0, 4<<20)
			wantEqual(t, "a stage on the disk", segmentBytes(t, disk) > 4<<20, true)
		}
		for s.SaveAll([]store.Item{wideBlock(st.Bob, saved+1, 1<<18)}, 0)[0] == nil {
			saved++
		}
		return saved
	}
	wantEqual(t, "the blocks that fit", fill(true), fill(false))
}

func TestAStageThatIsCutShortOrRemovedOnARealDiskIsNeverTakenForSaved(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"whole":   func(string) error { return nil },
		"cut":     func(path string) error { return os.Truncate(path, 1000) },
		"removed": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			disk, err := vfs.Dir(path)
			st.Must(t, err)
			s := st.Open(t, disk)
			item, next := staged(s, wideBlock(st.Bob, 1, 1<<20)), wideBlock(st.Bob, 2, 100)
			writeAhead(item, 1<<18, 1<<19)
			segments, _ := filepath.Glob(filepath.Join(path, "*.seg"))
			st.Must(t, harm(segments[0]))
			if err := s.SaveAll([]store.Item{item}, 0)[0]; (err == nil) != (name == "whole") {
				t.Errorf("the save returned %v", err)
			}
			st.Save(t, s, 0, item, next)
			st.Must(t, s.Close())
			wantHeld(t, st.Open(t, disk), item, next)
		})
	}
}

// A backup reads a segment from its start, so it can have a stage's holes beside the table of the finished save.
func TestABackupOfAStageWithHolesIsNotTakenForSaved(t *testing.T) {
	const size = 1 << 18
	for _, sealed := range []bool{false, true} {
		disk := memfs.New()
		s := st.Open(t, disk)
		item := staged(s, wideBlock(st.Bob, 1, size))
		writeAhead(item, size/2, size)
		if st.Save(t, s, 0, item); sealed {
			st.Save(t, s, 0, staged(s, wideBlock(st.Bob, 2, size)))
			st.Must(t, s.Close())
		}
		backup := disk.Clone()
		files, err := backup.List()
		st.Must(t, err)
		segments := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return files[name] < size })
		whole, err := vfs.ReadFile(backup, files, segments[0])
		st.Must(t, errors.Join(err, vfs.Replace(backup, segments[0], append(make([]byte, size/4), whole[size/4:]...))))
		wantEqual(t, "that the restored store has the block", st.Open(t, backup).Has(item.Header), false)
	}
}

func TestAStageTakesNothingFromItsProducersShare(t *testing.T) {
	disk := memfs.New()
	disk.SetCapacity(64 << 20)
	s := st.Open(t, disk)
	item := wideBlock(st.Bob, 2, 16<<20)
	room := func() int64 {
		st.Must(t, s.Prune(0))
		return int64(sort.Search(64<<20, func(waiting int) bool { return s.Room(item.Header, 0, int64(waiting)) != nil }))
	}
	before := room()
	writeAhead(staged(s, item), 0, 8<<20)
	if after := room(); segmentBytes(t, disk) < 7<<20 || after < before-(64<<10) {
		t.Errorf("with %d bytes staged, the room has fallen from %d to %d", segmentBytes(t, disk), before, after)
	}
}

// The random schedules' rot passes over a stage, since their checker knows only of rot in saved blocks.
func TestRotInAStageIsFoundOnReadAndMendedByAnotherSave(t *testing.T) {
	const size = 1 << 18
	disk := memfs.New()
	s := st.Open(t, disk)
	item := staged(s, wideBlock(st.Bob, 1, size))
	writeAhead(item, 0, size)
	files, err := disk.List()
	st.Must(t, err)
	for name, length := range files {
		if strings.HasSuffix(name, ".seg") && length >= size {
			disk.Flip(name, size/2)
		}
	}
	st.Save(t, s, 0, item)
	if _, err = st.Open(t, disk.AfterPowerLoss(seeded(1))).Read(item.Header); err == nil {
		t.Error("the damaged block is read after a restart")
	}
	_, err = s.Read(item.Header)
	wantErr(t, err, store.ErrDamaged)
	wantEqual(t, "that the damaged block is held", s.Has(item.Header), false)
	again := wideBlock(st.Bob, 1, size)
	st.Save(t, s, 0, again)
	wantHeld(t, s, again)
}
