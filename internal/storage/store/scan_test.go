package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// metered counts the bytes of streamed reads.
type metered struct {
	*memfs.FS
	read int
}

func (d *metered) ReadInto(name string, offset int64, p []byte) error {
	d.read += len(p)
	return d.FS.ReadInto(name, offset, p)
}

func TestABlockThatRotsUnreadIsFoundByASlowScan(t *testing.T) {
	disk := &metered{FS: memfs.New()}
	s := st.Open(t, disk)
	var last store.Item
	for i := range 20 {
		last = next(s, keyOf(i%2), 1<<20)
		st.Save(t, s, 0, last)
	}
	scanner, now := s.NewScanner(0), time.Duration(0)
	scan := func(d time.Duration) {
		for end := now + d; now < end; now += store.ScanEvery {
			before := disk.read
			if scanner.Step(now); disk.read-before > 4<<20 {
				t.Fatalf("one step has read %d bytes", disk.read-before)
			}
		}
	}
	scan(15 * time.Minute)
	wantEqual(t, "the bytes of one pass", disk.read, 20<<20)
	wantEqual(t, "the count of damaged blocks", len(s.TakeDamaged()), 0)
	disk.Flip(firstSegment, s.Stats().Bytes-1)
	scan(10 * time.Minute)
	if damaged := s.TakeDamaged(); len(damaged) != 1 || !damaged[0].SameBlock(last.Header) {
		t.Errorf("these were found damaged: %v", damaged)
	}
}
