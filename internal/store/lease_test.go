package store_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/store/memfs"
	st "github.com/larkcast/larkcast/internal/store/storetest"
)

func until(t uint64) []store.VoteSpan {
	return []store.VoteSpan{{From: 1, Until: 2}, {From: 5, Until: t}}
}

func wantLease(t *testing.T, s *store.Store, oneOf ...[]store.VoteSpan) {
	t.Helper()
	got := s.Lease().Spans()
	if !slices.ContainsFunc(oneOf, func(want []store.VoteSpan) bool { return slices.Equal(got, want) }) {
		t.Fatalf("the lease is %v, want one of %v", got, oneOf)
	}
}

// leased returns a disk whose lease has been saved twice, last as until(20).
func leased(t *testing.T) (*memfs.FS, *store.Lease) {
	disk := memfs.New()
	l := st.Open(t, disk).Lease()
	st.Must(t, l.Save(until(10)))
	st.Must(t, l.Save(until(20)))
	return disk, l
}

func TestALeaseTakesOneSyncAndNoRoom(t *testing.T) {
	disk := memfs.New()
	l := st.Open(t, disk).Lease()
	disk.SetCapacity(0)
	before := disk.Syncs()
	st.Must(t, l.Save(until(10)))
	wantEqual(t, "the syncs of a renewal", disk.Syncs()-before, 1)
	wantLease(t, st.Open(t, disk), until(10))
}

// The process is killed at any point of one renewal, and the power fails at any point of the next run.
func TestACrashLeavesTheLastLeaseThatWasSavedOrALaterOne(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		disk, l := leased(t)
		possible := [][]store.VoteSpan{until(20)}
		save := func(spans []store.VoteSpan) {
			if possible = append(possible, spans); l.Save(spans) == nil {
				possible = possible[len(possible)-1:]
			}
		}
		disk.CutPowerAfter(r.IntN(3))
		save(until(30))
		disk.Revive()
		l = st.Open(t, disk).Lease()
		disk.CutPowerAfter(r.IntN(3))
		save(until(40))
		disk.PowerLoss(r)
		wantLease(t, st.Open(t, disk), possible...)
	}
}

func TestFailedRenewalsSpareTheLastLeaseThatWasSaved(t *testing.T) {
	disk, l := leased(t)
	disk.FailSyncs(2)
	for range 2 {
		if l.Save(until(30)) == nil {
			t.Fatal("a failed sync was reported as a success")
		}
	}
	r := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		wantLease(t, st.Open(t, disk.AfterPowerLoss(r)), until(20))
	}
	st.Must(t, l.Save(until(30)))
	wantLease(t, st.Open(t, disk.AfterPowerLoss(r)), until(30))
}

func TestALeaseSurvivesAnyDamagedByte(t *testing.T) {
	disk, _ := leased(t)
	for i := range 1024 {
		damaged := disk.Clone()
		damaged.Flip(fmt.Sprint("lease.", i%2), int64(i/2))
		s := st.Open(t, damaged)
		wantLease(t, s, until(20))
		wantEqual(t, "the damaged files", s.Stats().DamagedFiles, 1)
	}
}

func TestALeaseThatIsLostIsReportedAndBegunAgain(t *testing.T) {
	disk, _ := leased(t)
	cut(t, disk, "lease.0", 100)
	cut(t, disk, "lease.1", 300)
	s := st.Open(t, disk)
	wantLease(t, s, nil)
	wantEqual(t, "the damaged files", s.Stats().DamagedFiles, 2)
	st.Must(t, s.Lease().Save(until(30)))
	s = st.Open(t, disk)
	wantLease(t, s, until(30))
	wantEqual(t, "the damaged files", s.Stats().DamagedFiles, 0)
}

func TestAFullStoreWithoutALeaseOpensAndGetsOneOnceThereIsRoom(t *testing.T) {
	disk, _ := leased(t)
	st.Must(t, disk.Remove("lease.0"))
	st.Must(t, disk.Remove("lease.1"))
	disk.SetCapacity(disk.Used())
	l := st.Open(t, disk).Lease()
	wantErr(t, l.Save(until(30)), store.ErrFull)
	disk.SetCapacity(-1)
	st.Must(t, l.Save(until(30)))
	wantLease(t, st.Open(t, disk.AfterPowerLoss(rand.New(rand.NewPCG(1, 2)))), until(30))
}

func TestAStoreOfTheFirstReleaseGetsALeaseEvenIfItsFilesAreThenDeleted(t *testing.T) {
	path := t.TempDir()
	st.Must(t, os.CopyFS(path, os.DirFS("testdata/format1")))
	s := openDir(t, path)
	wantLease(t, s, nil)
	st.Must(t, s.Lease().Save(until(10)))
	wantLease(t, openDir(t, path), until(10))

	st.Must(t, os.Remove(filepath.Join(path, "lease.0")))
	wantErr(t, s.Lease().Save(until(20)), os.ErrNotExist)
	st.Must(t, s.Lease().Save(until(20)))
	wantLease(t, openDir(t, path), until(20))
}
