package store_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func saveOwn(s *store.Store, item store.Item) error {
	item.Own = true
	return s.SaveAll([]store.Item{item}, 0)[0]
}

func TestAnOwnHeaderOutlivesItsBodyAndAPowerCut(t *testing.T) {
	firstTable := strings.Replace(firstSegment, ".seg", ".idx", 1)
	for name, meanwhile := range map[string]func(*testing.T, *memfs.FS, *store.Store){
		"at once":          func(*testing.T, *memfs.FS, *store.Store) {},
		"after a stop":     func(t *testing.T, _ *memfs.FS, s *store.Store) { st.Must(t, s.Close()) },
		"after a restart":  func(t *testing.T, disk *memfs.FS, _ *store.Store) { st.Open(t, disk) },
		"with a bad table": func(_ *testing.T, disk *memfs.FS, _ *store.Store) { disk.Flip(firstTable, 10) },
		"with only a bad table": func(t *testing.T, disk *memfs.FS, _ *store.Store) {
			st.Must(t, disk.Remove(firstSegment))
			files, _ := disk.List()
			disk.Flip(firstTable, 10)
			disk.Flip(firstTable, files[firstTable]-10)
		},
		"without a segment": func(t *testing.T, disk *memfs.FS, _ *store.Store) { st.Must(t, disk.Remove(firstSegment)) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range 20 {
				disk, chain := memfs.New(), st.Chain(st.Alice, 2)
				s := st.Open(t, disk)
				st.Must(t, saveOwn(s, chain[0]))
				st.Must(t, saveOwn(s, chain[1]))
				disk.Flip(firstSegment, int64(2*recordSize+len(chain[0].Body)))
				meanwhile(t, disk, s)
				wantEqual(t, "the latest number", afterPowerLoss(t, disk, seed).Latest(st.Alice).Seq, 2)
			}
		})
	}
}

func TestAnOwnSaveThatNeverEndedUsesNoNumber(t *testing.T) {
	for steps := range 6 {
		for seed := range 20 {
			disk, chain := memfs.New(), st.Chain(st.Alice, 2)
			s := st.Open(t, disk)
			st.Must(t, saveOwn(s, chain[0]))
			disk.CutPowerAfter(steps)
			_ = saveOwn(s, chain[1])
			s = afterPowerLoss(t, disk, seed)
			wantEqual(t, "the use of number 2", s.Latest(st.Alice).Seq == 2, s.Has(chain[1].Header))
		}
	}
}

func TestAnOwnSaveFailsWithoutItsTable(t *testing.T) {
	for seed := range 20 {
		disk, chain := memfs.New(), st.Chain(st.Alice, 2)
		s := st.Open(t, disk)
		st.Must(t, saveOwn(s, chain[0]))
		refused := st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("refused"))
		disk.CutPowerAfter(4) // the segment is written and synced, and the table only written
		if err := saveOwn(s, refused); err == nil {
			t.Fatal("the save succeeded")
		}
		disk.Revive()
		disk.FailSyncs(1)
		wantErr(t, saveOwn(s, chain[1]), syscall.EIO)
		st.Must(t, saveOwn(s, chain[1]))
		s = afterPowerLoss(t, disk, seed)
		wantHeld(t, s, chain...)
		wantEqual(t, "the latest block", s.Latest(st.Alice).Hash, chain[1].Header.Hash)
	}
}
