package store_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

const openFor = store.DefaultWindow + store.DefaultGrace

func openAt(t *testing.T, disk *memfs.FS, now env.Time) *store.Store {
	opts := st.Options()
	opts.Now = now
	s, err := store.Open(disk, opts)
	st.Must(t, err)
	return s
}

// remove gives a store lists in which Bob is the only producer.
func remove(s *store.Store, now env.Time, former ...ident.Key) {
	s.NoteLists(&network.Network{Producers: []ident.Key{st.Bob}, Former: former}, nil, now)
}

func TestTheTimesOfManyKeysOutliveAPowerCut(t *testing.T) {
	keys, r := make([]ident.Key, 50_000), rand.New(rand.NewPCG(1, 0))
	for i := range keys {
		copy(keys[i][:], fmt.Sprintf("%08d", i))
	}
	disk := memfs.New()
	s := openAt(t, disk, 0)
	remove(s, 0, keys[1:]...)
	st.Must(t, s.SyncDepartures(0))
	s.PutOffSeals(time.Minute, 10*time.Minute)
	remove(s, 10*time.Minute, keys[:len(keys)-1]...)
	st.Must(t, s.SyncDepartures(10*time.Minute))
	for _, clean := range []bool{false, true, false} {
		if clean {
			st.Must(t, s.Close())
		}
		disk = disk.AfterPowerLoss(r)
		s = openAt(t, disk, 0)
		wantEqual(t, "the time of the key that left last", s.SealTime(keys[0]), openFor)
		wantEqual(t, "the time of an earlier one", s.SealTime(keys[1]), openFor-9*time.Minute)
		wantEqual(t, "the time of the key that has returned", s.SealTime(keys[len(keys)-1]), env.Never)
	}
	wantEqual(t, "unwritten before a seal", s.DeparturesUnwritten(time.Hour), false)
	st.Must(t, s.SyncDepartures(openFor-5*time.Minute))
	if at := openAt(t, disk.AfterPowerLoss(r), 0).SealTime(keys[1]); at > 0 {
		t.Errorf("a crash has opened a sealed key for %v", at)
	}
}

// The line is as the seventh release writes it, whether before an upgrade or after a downgrade.
func TestAnEarlierReleasesRemovalKeepsItsDeadline(t *testing.T) {
	disk := memfs.New()
	s := openAt(t, disk, 0)
	remove(s, 0, st.Alice)
	st.Must(t, s.SyncDepartures(0))
	change := fmt.Appendf(nil, `C{"clock_ns":%d,"begun":true,"removals":[{"producer":"%s","deadline_ns":%d,"ceiling":900,"end":3,`+
		`"unnoticed_ns":%d,"jury":[1,2,3,0,0,0,0,0],"hearing_ns":5}]}`, 3*time.Hour, st.Alice, 3*time.Hour+time.Minute, 2*time.Minute)
	appendToHeads(t, disk, change)
	for range 2 {
		s = openAt(t, disk, 0)
		remove(s, 0, st.Alice)
		wantEqual(t, "its time", s.SealTime(st.Alice), 3*time.Minute+store.DefaultGrace)
		wantEqual(t, "damaged files", s.Stats().DamagedFiles, 0)
		st.Must(t, s.SyncDepartures(0))
	}
}

func TestASealKeepsItsEndsUntilItsKeyIsAProducer(t *testing.T) {
	end := func(seq uint64, sealed bool) []network.Retired {
		return []network.Retired{{Key: st.Alice, Seq: seq, Hash: ident.Hash{1}, Lineage: 1, Sealed: sealed}}
	}
	alice, disk := []ident.Key{st.Alice}, memfs.New()
	for i, step := range []struct {
		lists  network.Network
		quoted bool
		phase  store.KeyPhase
		ends   []network.Retired
	}{
		{network.Network{Retired: end(7, false)}, false, store.KeyOpen, end(7, false)},
		{network.Network{Retired: end(8, true)}, true, store.KeySealed, end(8, true)},
		{network.Network{Former: alice}, false, store.KeyOpen, nil},
		{network.Network{Retired: end(8, true)}, false, store.KeySealed, end(8, true)},
		{network.Network{Former: alice}, false, store.KeySealed, end(8, true)},
		{network.Network{}, false, store.KeySealed, end(8, true)},
		{network.Network{Retired: []network.Retired{{Key: st.Alice, Sealed: true}}}, true, store.KeySealed, end(8, true)},
		{network.Network{Retired: end(5, false)}, false, store.KeySealed, end(5, true)},
		{network.Network{Retired: []network.Retired{{Key: st.Alice, Sealed: true}}}, false, store.KeySealed, nil},
		{network.Network{Producers: alice}, false, store.KeyListed, nil},
		{network.Network{Former: alice}, false, store.KeyOpen, nil},
	} {
		s := openAt(t, disk, 0)
		s.NoteLists(&step.lists, func(ident.Key) bool { return step.quoted }, 0)
		st.Must(t, s.SyncDepartures(0))
		disk = disk.AfterPowerLoss(rand.New(rand.NewPCG(1, 0)))
		if got := openAt(t, disk, 0).KeyState(st.Alice); got.Phase != step.phase || !slices.Equal(got.Ends, step.ends) {
			t.Fatalf("after step %d the state is %+v", i, got)
		}
	}
}

func TestAKeysReturnsFromAgreedSealsAreCounted(t *testing.T) {
	alice, disk, want := []ident.Key{st.Alice}, memfs.New(), uint8(0)
	for _, agreed := range []bool{true, false, true} {
		for _, lists := range []network.Network{{Retired: []network.Retired{{Key: st.Alice, Sealed: true}}}, {Producers: alice}, {Former: alice}} {
			s := openAt(t, disk, 0)
			if s.NoteLists(&lists, func(ident.Key) bool { return false }, 0); agreed {
				s.NoteSealAgreed(st.Alice, 0)
			}
			st.Must(t, s.SyncDepartures(0))
			disk = disk.AfterPowerLoss(rand.New(rand.NewPCG(1, 0)))
		}
		if agreed {
			want++
		}
		wantEqual(t, "the returns", openAt(t, disk, 0).KeyState(st.Alice).Returns, want)
	}
}

// Earlier releases know a key that has left by its first eight bytes.
func TestDeparturesByNameGoToTheirWholeKeys(t *testing.T) {
	disk := memfs.New()
	st.Must(t, openAt(t, disk, 0).BeginAfter())
	names, _ := json.Marshal(slices.Concat(st.Alice[:8], st.Bob[:8]))
	appendToHeads(t, disk, fmt.Appendf(nil, `C{"clock_ns":0,"begun":true,"departures":{"paused_ns":0,"keys":{"%d":%s}}}`, time.Minute, names))
	st.Must(t, openAt(t, disk, 0).Close()) // before any lists
	for range 2 {
		s := openAt(t, disk, 0)
		remove(s, 0, st.Alice)
		wantEqual(t, "its time", s.SealTime(st.Alice), time.Minute)
		wantEqual(t, "inherited", s.KeyState(st.Alice).Inherited, true)
		st.Must(t, s.SyncDepartures(0))
	}
	s := openAt(t, disk, 0)
	s.NoteLists(&network.Network{Former: []ident.Key{st.Bob}}, nil, 0)
	wantEqual(t, "the time of a key that was a producer in between", s.SealTime(st.Bob), openFor)
}

func appendToHeads(t *testing.T, disk *memfs.FS, change []byte) {
	files, err := disk.List()
	st.Must(t, err)
	journal, err := vfs.ReadFile(disk, files, "heads.log")
	st.Must(t, err)
	st.Must(t, vfs.Replace(disk, "heads.log", fmt.Appendf(nil, "%s\n%s %08x\n", journal, change, vfs.Sum(change))))
}
