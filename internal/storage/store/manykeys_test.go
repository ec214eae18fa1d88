package store_test

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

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
	s, former := st.Open(t, memfs.New()), numberedKeys(network.MaxMembers)
	if bytes := allocatedBy(func() { remove(s, 0, former...) }); bytes > 64<<20 {
		t.Errorf("the departures have taken %d MiB in one turn", bytes>>20)
	}
}

func TestLargeChange_IsEnteredLaterAndShowsAtOnce(t *testing.T) {
	disk, keys := memfs.New(), numberedKeys(100_000)
	s, last, sealed := openAt(t, disk, 0), keys[len(keys)-1], keys[len(keys)-2]
	remove(s, 0)
	if bytes := allocatedBy(func() { remove(s, time.Minute, keys...) }); bytes > uint64(100*len(keys)) {
		t.Errorf("the change has allocated %d bytes for each key", bytes/uint64(len(keys)))
	}
	s.PutOffSeals(time.Second, 2*time.Minute)
	s.SealBy(sealed, 3*time.Minute)
	wantEqual(t, "the time of the last key", s.SealTime(last), time.Minute+time.Second+openFor)
	st.Must(t, s.SyncDepartures(2*time.Minute))
	wantEqual(t, "the time that was brought forward", s.SealTime(sealed), 3*time.Minute)

	remove(s, 2*time.Minute, keys[:len(keys)/2]...)
	wantEqual(t, "the phase of a key that no list has", s.KeyState(last).Phase, store.KeyListed)
	st.Must(t, s.SyncDepartures(2*time.Minute))
	open := 0
	openAt(t, disk.AfterPowerLoss(rand.New(rand.NewPCG(1, 0))), 0).EachKeyState(func(_ ident.Key, state store.KeyState) {
		if state.SealAt == openFor-time.Minute+time.Second {
			open++
		}
	})
	wantEqual(t, "the keys with their first time after a power cut", open, len(keys)/2)
}

// Each named end of a sealed key gets a history here, and then a log in the chain, in the turn that makes the change.
func TestLargeChange_OfSealedEndsTakesNoLongTurn(t *testing.T) {
	knownbug.Expect(t, "in one turn")
	s, lists := st.Open(t, memfs.New()), new(network.Network)
	for _, key := range numberedKeys(70_000) {
		lists.Retired = append(lists.Retired, network.Retired{Key: key, Seq: 9, Hash: ident.Hash{1}, Lineage: 1, Sealed: true})
	}
	remove(s, 0)
	if bytes := allocatedBy(func() { s.NoteLists(lists, func(ident.Key) bool { return false }, 0) }); bytes > 64<<20 {
		t.Errorf("the seals have taken %d MiB in one turn", bytes>>20)
	}
}
