package store_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAVerdictOutlastsPowerLossDamageAndAnotherVerdict(t *testing.T) {
	for _, version := range []block.Version{block.V1, block.V2} {
		for _, rejected := range []bool{true, false} {
			disk, item := memfs.New(), st.Chain(st.Alice, 1)[0]
			item.Header.Version, item.Rejected = version, rejected
			st.Save(t, st.Open(t, disk), 0, item)
			s := afterPowerLoss(t, disk, 1)
			wantHeld(t, s, item)
			wantEqual(t, "the verdict after a power loss", s.Rejected(item.Header), rejected)

			files, err := disk.List()
			st.Must(t, err)
			disk.Flip(firstSegment, files[firstSegment]-1)
			_, err = s.Read(item.Header)
			wantErr(t, err, store.ErrDamaged)
			wantEqual(t, "the verdict on a damaged block", s.Rejected(item.Header), rejected)

			s = afterPowerLoss(t, disk, 2)
			wantEqual(t, "whether it has been judged", s.Judged(item.Header), true)
			item.Rejected = !rejected
			st.Save(t, s, 0, item)
			s = afterPowerLoss(t, disk, 3)
			wantHeld(t, s, item)
			wantEqual(t, "the verdict after a second save", s.Rejected(item.Header), rejected)
		}
	}
}

func TestAVerdictOutlastsCompaction(t *testing.T) {
	disk := memfs.New()
	disk.SetCapacity(16 << 20)
	s := st.Open(t, disk)
	s.SetProducers(3, everyKey)
	for i, full := 0, false; !full; i++ {
		item := next(s, keyOf(i%3), 20_000)
		item.Rejected = item.Header.Seq%2 == 1
		full = s.SaveAll([]store.Item{item}, 0)[0] != nil
	}
	compactFirstSegment(t, s, disk)
	s = afterPowerLoss(t, disk, 1)
	moved := s.Between(keyOf(1), 1, 100)
	wantEqual(t, "the count of blocks", len(moved), 100)
	for _, h := range moved {
		wantEqual(t, "the verdict", s.Rejected(h), h.Seq%2 == 1)
	}
}

// compactFirstSegment removes the first of three keys from a full store, and lets its blocks expire.
func compactFirstSegment(t *testing.T, s *store.Store, disk *memfs.FS) {
	t.Helper()
	s.SetProducers(2, func(key ident.Key) bool { return key != keyOf(0) })
	before, err := disk.List()
	st.Must(t, err)
	for i := range 20 {
		expireFirstKey(s, 3, i)
	}
	files, err := disk.List()
	st.Must(t, err)
	if files[firstSegment] >= before[firstSegment] {
		t.Fatal("the first segment was not compacted")
	}
}
