package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// filledEvenly returns a store that is full of the blocks of some producers, which take turns, and the first of which is then removed.
func filledEvenly(t *testing.T, disk store.FS, producers int) *store.Store {
	s := st.Open(t, disk)
	s.SetProducers(producers, everyKey)
	for i := 0; save(s, next(s, keyOf(i%producers), 20_000)) == nil; i++ {
	}
	s.SetProducers(producers-1, func(key ident.Key) bool { return key != keyOf(0) })
	return s
}

// expireFirstKey prunes the blocks of the first of some producers, and keeps the others'.
func expireFirstKey(s *store.Store, producers, second int) {
	var keep []store.Position
	for i := 1; i < producers; i++ {
		keep = append(keep, store.Position{Producer: keyOf(i)})
	}
	_ = s.Prune(st.Retention+time.Duration(second)*time.Second, keep...) // its compaction may not fit
}

func TestTheExpiryOfOneOfSeveralEqualKeysMakesRoomOnAFullDisk(t *testing.T) {
	for _, producers := range []int{3, 5, 12} {
		disk := memfs.New()
		disk.SetCapacity(16 << 20)
		s := filledEvenly(t, disk, producers)
		removed, kept := s.Count(keyOf(0)), s.Count(keyOf(1))
		var saved uint64
		for i := range removed {
			expireFirstKey(s, producers, int(i))
			if save(s, next(s, keyOf(1+int(i)%(producers-1)), 20_000)) == nil {
				saved++
			}
		}
		if saved < removed*3/4 || s.Count(keyOf(1)) < kept {
			t.Errorf("one of %d keys had %d blocks, and %d were saved in their place", producers, removed, saved)
		}
	}
}

func TestACompactionThatCannotFinishTakesNoRoom(t *testing.T) {
	disk := memfs.New()
	disk.SetCapacity(16 << 20)
	s := filledEvenly(t, disk, 3)
	disk.SetCapacity(disk.Used() + 100_000) // as if something else had taken the rest
	before := s.Stats().Bytes
	for i := range 5 {
		expireFirstKey(s, 3, i)
	}
	if after := s.Stats().Bytes; after > before {
		t.Errorf("the segments have grown from %d to %d bytes", before, after)
	}
}
