package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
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

func TestTheTimesOfManyKeysOutliveAPowerCut(t *testing.T) {
	keys, r := make([]ident.Key, 50_000), rand.New(rand.NewPCG(1, 0))
	for i := range keys {
		copy(keys[i][:], fmt.Sprintf("%08d", i))
	}
	disk := memfs.New()
	s := openAt(t, disk, 0)
	s.NoteDeparted(keys[1:], onlyBob, 0)
	st.Must(t, s.SyncDepartures(0))
	s.PutOffSeals(time.Minute, 10*time.Minute)
	s.NoteDeparted(keys[:len(keys)-1], onlyBob, 10*time.Minute)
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
	s.NoteDeparted([]ident.Key{st.Alice}, onlyBob, 0)
	st.Must(t, s.SyncDepartures(0))
	files, err := disk.List()
	st.Must(t, err)
	journal, err := vfs.ReadFile(disk, files, "heads.log")
	st.Must(t, err)
	change := fmt.Appendf(nil, `C{"clock_ns":%d,"begun":true,"removals":[{"producer":"%s","deadline_ns":%d,"ceiling":900,"end":3,`+
		`"unnoticed_ns":%d,"jury":[1,2,3,0,0,0,0,0],"hearing_ns":5}]}`, 3*time.Hour, st.Alice, 3*time.Hour+time.Minute, 2*time.Minute)
	st.Must(t, vfs.Replace(disk, "heads.log", fmt.Appendf(nil, "%s\n%s %08x\n", journal, change, vfs.Sum(change))))
	for range 2 {
		s = openAt(t, disk, 0)
		s.NoteDeparted([]ident.Key{st.Alice}, onlyBob, 0)
		wantEqual(t, "its time", s.SealTime(st.Alice), 3*time.Minute+store.DefaultGrace)
		wantEqual(t, "damaged files", s.Stats().DamagedFiles, 0)
		st.Must(t, s.SyncDepartures(0))
	}
}
