package store_test

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// numberedKeys returns so many keys, sorted.
func numberedKeys(count int) []ident.Key {
	keys := make([]ident.Key, count)
	for i := range keys {
		binary.BigEndian.PutUint64(keys[i][:], uint64(i+1))
	}
	return keys
}

// allocatedBy measures work in a way that does not depend on the machine.
func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestFormerKeysThatStayCostAChangeNothing(t *testing.T) {
	s, former := st.Open(t, memfs.New()), numberedKeys(50_000)
	remove(s, 0, former[1:]...)
	if bytes := allocatedBy(func() { remove(s, 0, former[:len(former)-1]...) }); bytes > 1<<20 {
		t.Errorf("a change of two keys has allocated %d bytes", bytes)
	}
	for i, want := range map[int]store.KeyPhase{0: store.KeyOpen, 1: store.KeyOpen, len(former) - 1: store.KeyListed} {
		if got := s.KeyState(former[i]).Phase; got != want {
			t.Errorf("key %d is in phase %d, want %d", i, got, want)
		}
	}
}

// The event loop makes this call. One that fills over 64 MiB of maps takes more than a quarter of a second on a slow machine.
func TestReplacingAllMembersTakesNoLongTurn(t *testing.T) {
	knownbug.Expect(t, "in one turn")
	s, former := st.Open(t, memfs.New()), numberedKeys(network.MaxMembers)
	if bytes := allocatedBy(func() { remove(s, 0, former...) }); bytes > 64<<20 {
		t.Errorf("the departures have taken %d MiB in one turn", bytes>>20)
	}
}
