package store_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// A backup lists the folder once, and copies each file at some later time.
func TestABackupAcrossACompactionHasEveryBlockThatStayed(t *testing.T) {
	for seed := range uint64(200) {
		r, disk, opts := rand.New(rand.NewPCG(seed, 0)), memfs.New(), st.Options()
		opts.Limit = 100_000
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		add := func(blocks int) (staying []store.Item) {
			for range blocks {
				item := next(s, keyOf(r.IntN(2)), 1000)
				if st.Save(t, s, 0, item); item.Header.Producer == keyOf(1) {
					staying = append(staying, item)
				}
			}
			return staying
		}
		staying := add(50 + r.IntN(8))
		before := disk.Clone()
		add(8)
		full := s.Stats().Bytes
		if expireFirstKey(s, 2, 0); s.Stats().Bytes > full*9/10 {
			t.Fatalf("seed %d: nothing was compacted", seed)
		}

		backup := memfs.New()
		listed, err := before.List()
		st.Must(t, err)
		for _, name := range slices.Sorted(maps.Keys(listed)) {
			from := []*memfs.FS{before, disk}[r.IntN(2)]
			files, err := from.List()
			st.Must(t, err)
			if _, found := files[name]; found {
				content, err := vfs.ReadFile(from, files, name)
				st.Must(t, err)
				st.Must(t, vfs.Replace(backup, name, content))
			}
		}
		for range 2 {
			restored := st.Open(t, backup)
			wantHeld(t, restored, staying...)
			st.Must(t, restored.Close())
		}
	}
}

func TestAPowerCutAtAnyStepOfACompactionLosesNothing(t *testing.T) {
	for step := range 200 {
		disk, opts := memfs.New(), st.Options()
		opts.Limit = 50_000
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		var staying []store.Item
		for i := range 15 {
			staying = append(staying, next(s, keyOf(1), 1000))
			st.Save(t, s, 0, next(s, keyOf(0), 1000), staying[i])
		}
		disk.CutPowerAfter(step)
		expireFirstKey(s, 2, 0)
		for seed := range uint64(4) {
			s = st.Open(t, disk.AfterPowerLoss(rand.New(rand.NewPCG(seed, 0))))
			wantHeld(t, s, staying...)
			wantEqual(t, "the pruned key's latest number", s.Latest(keyOf(0)).Seq, 15)
			wantEqual(t, "the count of damaged blocks", s.Stats().DamagedBlocks, 0)
		}
	}
}

// What is left of the segment then looks like the old one, cut short.
func TestAPowerCutInACompactionThatDropsOnlyTheLastBlocksIsNoDamage(t *testing.T) {
	for step := range 100 {
		disk, opts := memfs.New(), st.Options()
		opts.Limit = 50_000
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		var staying []store.Item
		for i := range 6 {
			staying = append(staying, next(s, keyOf(1), 1000))
			st.Save(t, s, 0, staying[i], next(s, keyOf(0), 6000))
		}
		disk.CutPowerAfter(step)
		expireFirstKey(s, 2, 0)
		for seed := range uint64(4) {
			s = st.Open(t, disk.AfterPowerLoss(rand.New(rand.NewPCG(seed, 0))))
			wantHeld(t, s, staying...)
			if stats := s.Stats(); stats.DamagedBlocks > 0 || stats.DamagedFiles > 0 {
				t.Fatalf("after step %d: %+v", step, stats)
			}
		}
	}
}

// restoredWithAHole returns a backup that lacks the blocks 11 to 20, which were pruned while it was made. Its consumer had acknowledged all 30.
func restoredWithAHole(t *testing.T) (*memfs.FS, []store.Item) {
	chain, disk, backup := st.Chain(st.Alice, 30), memfs.New(), memfs.New()
	s, copied := st.Open(t, disk), st.Open(t, backup)
	st.Must(t, s.Consumers.Create("app", nil))
	st.Save(t, s, 0, chain...)
	st.Must(t, s.Prune(time.Minute))
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[29])))
	st.Must(t, copied.Consumers.Create("app", nil))
	st.Save(t, copied, 0, slices.Concat(chain[:10], chain[20:])...)
	st.Must(t, copied.Close())
	copyFile(t, disk, backup, "consumers.log")
	copyFile(t, disk, backup, "consumers.expected")
	return backup, chain
}

func TestBackup_AHoleUndoesNoAcknowledgement(t *testing.T) {
	backup, _ := restoredWithAHole(t)
	for range 2 { // the second start finds the snapshot of the first
		s := st.Open(t, backup)
		st.Must(t, s.Consumers.Create("other", nil))
		st.Must(t, s.Consumers.Delete("other"))
		st.Must(t, s.Close())
	}
	s := st.Open(t, backup)
	st.Must(t, s.Prune(st.Retention))
	wantEqual(t, "the blocks that are kept", len(s.Between(st.Alice, 1, 10)), 0)
}

// The backup's clock is behind that of the acknowledgement.
func TestBackup_AnAcknowledgementReleasesNoLaterBlock(t *testing.T) {
	backup, chain := restoredWithAHole(t)
	s, other := st.Open(t, backup), st.Extend(st.After(chain[13]), "other", 1)
	st.Save(t, s, 0, other...)
	st.Must(t, s.Close())
	s = st.Open(t, backup)
	st.Must(t, s.Prune(2*st.Retention))
	wantHeld(t, s, other...)
}
