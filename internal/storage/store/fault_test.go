package store_test

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAFailedSyncIsReportedAndTheStoreGoesOn(t *testing.T) {
	for seed := range 60 {
		disk, chain := memfs.New(), st.Chain(st.Alice, 3)
		s := st.Open(t, disk)
		st.Save(t, s, 0, chain[0])
		disk.FailSyncs(1 + seed%4)
		refused := st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("refused"))
		wantErr(t, save(s, refused), syscall.EIO)
		wantErr(t, s.Stats().Err, syscall.EIO)
		wantEqual(t, "the latest number", s.Latest(st.Alice).Seq, 1)

		for save(s, chain[1]) != nil {
			wantRanges(t, s, st.Alice, "[{1 1}]")
		}
		st.Save(t, s, 0, chain[2])
		st.Must(t, s.Stats().Err)
		s = afterPowerLoss(t, disk, seed)
		wantHeld(t, s, chain...)
		wantEqual(t, "the refused block's return", s.Has(refused.Header), false)
	}
}

func TestAFailedSaveThatCannotBeCutOffDoesNotComeBack(t *testing.T) {
	for seed := range 60 {
		disk, chain := memfs.New(), st.Chain(st.Alice, 2)
		s := st.Open(t, disk)
		st.Save(t, s, 0, chain[0])
		disk.CutPowerAfter(2) // the record and the body are written, and all else fails
		refused := st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("refused"))
		wantErr(t, save(s, refused), memfs.ErrOff)
		disk.Revive()
		st.Save(t, s, 0, chain[1])
		wantEqual(t, "the refused block's return", afterPowerLoss(t, disk, seed).Has(refused.Header), false)
	}
}

func TestWhatAKilledProcessLeftIsSyncedBeforeItShows(t *testing.T) {
	for seed := range 30 {
		disk, item := memfs.New(), st.Chain(st.Alice, 1)[0]
		s := st.Open(t, disk)
		disk.CutPowerAfter(5)
		wantErr(t, save(s, item), memfs.ErrOff)
		disk.Revive()
		wantHeld(t, st.Open(t, disk), item)
		wantHeld(t, afterPowerLoss(t, disk, seed), item)
	}
}

func TestAHeaderThatAKilledProcessLeftIsSyncedBeforeItShows(t *testing.T) {
	for steps := range 7 {
		disk := memfs.New()
		s := st.Open(t, disk)
		disk.CutPowerAfter(steps)
		err := s.SaveHeaders(st.Chain(st.Alice, 1)[0].Header)
		disk.Revive()
		shown := st.Open(t, disk).Latest(st.Alice) != nil
		for seed := range 10 {
			kept := st.Open(t, disk.AfterPowerLoss(seeded(seed))).Latest(st.Alice) != nil
			wantEqual(t, "the header's survival", kept, shown || err == nil)
		}
	}
}

func TestAFullDiskRefusesOpensAndRecovers(t *testing.T) {
	for room := int64(0); room < recordSize+20; room += 31 {
		disk, chain := memfs.New(), st.Chain(st.Alice, 3)
		s := st.Open(t, disk)
		st.Save(t, s, 0, chain[0])
		disk.SetCapacity(disk.Used() + room)
		wantErr(t, save(s, chain[1]), store.ErrFull)
		wantErr(t, save(s, chain[1]), store.ErrFull)

		s = afterPowerLoss(t, disk, int(room))
		wantRanges(t, s, st.Alice, "[{1 1}]")
		disk.SetCapacity(-1)
		st.Save(t, s, 0, chain[1:]...)
		wantHeld(t, afterPowerLoss(t, disk, 0), chain...)
	}
}

func TestADamagedBodyIsFoundOnReadAndHealedBySavingIt(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 3)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	disk.Flip(firstSegment, int64(2*recordSize+len(chain[0].Body)))
	disk.SetCapacity(disk.Used()) // the finding is recorded all the same

	_, err := s.Read(chain[1].Header)
	wantErr(t, err, store.ErrDamaged)
	wantRanges(t, s, st.Alice, "[{1 1} {3 3}]")
	if damaged := s.TakeDamaged(); len(damaged) != 1 || damaged[0] != chain[1].Header || s.TakeDamaged() != nil {
		t.Fatalf("the damaged blocks are %v", damaged)
	}
	for seed := range 3 {
		s = afterPowerLoss(t, disk, seed)
		wantRanges(t, s, st.Alice, "[{1 1} {3 3}]")
		st.Must(t, s.BeginAfter(store.Position{Producer: st.Bob, Seq: uint64(seed + 1)}))
	}
	disk.SetCapacity(-1)
	st.Save(t, s, 0, chain[1])
	s = afterPowerLoss(t, disk, 1)
	wantEqual(t, "the count of damaged blocks", len(s.TakeDamaged()), 0)
	wantHeld(t, s, chain...)
}

// Each byte of a closed store is damaged in turn. That costs at most the one body that it is in.
func TestNoDamagedByteGivesAWrongAnswer(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 3)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	idle := st.Chain(st.Bob, 5)[4]
	st.Must(t, errors.Join(s.SaveHeaders(idle.Header), s.BeginAfter(st.After(idle)),
		s.Consumers.Create("app", st.Marks(chain[0])), s.Close(), disk.Remove("reserve")))
	files, err := disk.List()
	st.Must(t, err)
	for name, size := range files {
		for offset := range size {
			rotten := disk.Clone()
			rotten.Flip(name, offset)
			s := st.Open(t, rotten)
			lost := 0
			for _, item := range chain {
				if _, err := s.Read(item.Header); errors.Is(err, store.ErrDamaged) && lost == 0 && name == firstSegment {
					lost++
					continue
				}
				wantHeld(t, s, item)
			}
			c, _ := s.Consumers.Marks("app")
			wantEqual(t, "the consumer's position", c[0].Position, st.After(chain[0]))
			wantEqual(t, "the idle producer's header", *s.Latest(st.Bob), *idle.Header)
			wantEqual(t, "its base", s.BeginsAfter(st.Bob), st.After(idle))
		}
	}
}

func TestABodyCannotPoseAsARecord(t *testing.T) {
	// The forged record stands at the very offset that it names.
	forgery, filler := memfs.New(), st.Block(st.Alice, 1, ident.Hash{}, []byte{0})
	forged := st.Chain(st.Bob, 1)[0]
	guess := st.Options()
	guess.Secret++
	forger, err := store.Open(forgery, guess)
	st.Must(t, err)
	st.Save(t, forger, 0, filler, forged)
	body, err := forgery.Read(firstSegment, recordSize, 1+recordSize+len(forged.Body))
	st.Must(t, err)

	disk := memfs.New()
	st.Save(t, st.Open(t, disk), 0, st.Block(st.Alice, 1, ident.Hash{}, body))
	disk.Flip(firstSegment, 10)
	disk.Flip(firstSegment, copySize+10)
	cut(t, disk, firstTable, 0)
	stats := afterPowerLoss(t, disk, 1).Stats()
	wantEqual(t, "the count of blocks", stats.Blocks, 0)
	wantEqual(t, "the dropped bytes", stats.DroppedBytes, int64(recordSize+len(body)))
}

func TestTheLatestHeaderOutlivesADamagedByteAndTheLossOfTheTable(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 2)
	st.Save(t, st.Open(t, disk), 0, chain...)
	cut(t, disk, firstTable, 0)
	for offset := range recordSize {
		rotten := disk.Clone()
		rotten.Flip(firstSegment, int64(recordSize+len(chain[0].Body)+offset))
		wantHeld(t, st.Open(t, rotten), chain...)
	}
	disk.Flip(firstSegment, int64(2*recordSize+len(chain[0].Body)))
	s := st.Open(t, disk)
	wantRanges(t, s, st.Alice, "[{1 1}]")
	if torn := s.TakeTorn(); len(torn) != 1 || *torn[0] != *chain[1].Header {
		t.Errorf("with the last body damaged, the torn blocks are %v", torn)
	}
}

func TestADamagedRecordCostsOnlyItsOwnBlockWhenTheTableIsLostToo(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 4)
	chain[1] = st.Block(st.Alice, 2, chain[0].Header.Hash, bytes.Repeat([]byte("LKC"), 50_000))
	st.Save(t, st.Open(t, disk), 0, chain...)
	cut(t, disk, firstTable, 0)
	for offset := range copySize {
		rotten := disk.Clone()
		rotten.Flip(firstSegment, int64(recordSize+len(chain[0].Body)+offset))
		rotten.Flip(firstSegment, int64(recordSize+len(chain[0].Body)+copySize+offset))
		opts := st.Options()
		opts.Secret = 7 // each start draws one, and the store keeps its first
		s, err := store.Open(rotten, opts)
		st.Must(t, err)
		wantRanges(t, s, st.Alice, "[{1 1} {3 4}]")
		wantHeld(t, s, chain[2:]...)
	}
}

func TestASecondStartAfterAFailedSyncShowsOnlyWhatIsDurable(t *testing.T) {
	chain := st.Chain(st.Alice, 2)
	for steps := range 6 {
		for passed := range 4 {
			disk := memfs.New()
			s := st.Open(t, disk)
			st.Save(t, s, 0, chain[0])
			st.Must(t, s.BeginAfter())
			disk.CutPowerAfter(steps) // the process is killed
			if passed%2 == 0 {
				_ = save(s, chain[1])
			} else {
				_ = s.SaveHeaders(chain[1].Header)
			}
			disk.Revive()
			if _, err := store.Open(failingFileSyncs{disk}, st.Options()); err != nil {
				wantErr(t, err, syscall.EIO)
			}
			shown := st.Open(t, disk)
			after := afterPowerLoss(t, disk, steps+passed)
			wantEqual(t, "the latest number", after.Latest(st.Alice).Seq, shown.Latest(st.Alice).Seq)
			wantHeld(t, after, chain[:shown.Head(st.Alice)]...)
		}
	}
}

// failingFileSyncs fails the sync of every file, and not that of the directory.
type failingFileSyncs struct{ *memfs.FS }

func (d failingFileSyncs) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	return failingSync{f, d.FS}, err
}

type failingSync struct {
	store.File
	disk *memfs.FS
}

func (f failingSync) Sync() error {
	f.disk.FailSyncs(1)
	return f.File.Sync()
}

func cut(t *testing.T, disk store.FS, name string, size int64) {
	t.Helper()
	f, err := disk.Append(name)
	st.Must(t, err)
	st.Must(t, errors.Join(f.Truncate(size), f.Close()))
}

func TestBlocksCutOffASegmentAreReportedAtOpen(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 3)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	st.Must(t, s.Close())
	cut(t, disk, firstSegment, recordSize+100)

	s = st.Open(t, disk)
	wantRanges(t, s, st.Alice, "[{1 1}]")
	wantEqual(t, "the count of damaged blocks", len(s.TakeDamaged()), 2)
	wantEqual(t, "the latest number", s.Latest(st.Alice).Seq, 3)
}

func TestLostHeadsAreSurvivedButLostConsumersAreNotIgnored(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 2)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	st.Must(t, errors.Join(s.BeginAfter(), s.Consumers.Create("app", nil)))

	cut(t, disk, "heads.log", 5)
	s = st.Open(t, disk)
	wantHeld(t, s, chain...)
	wantEqual(t, "the count of damaged files", s.Stats().DamagedFiles, 1)

	cut(t, disk, "consumers.log", 5)
	_, err := store.Open(disk, st.Options())
	wantErr(t, err, store.ErrDamaged)
	st.Must(t, errors.Join(disk.Remove("consumers.log"), disk.Remove("consumers.expected")))
	wantHeld(t, st.Open(t, disk), chain...)
}

func TestAnAcknowledgementThatIsCutOffAfterACrashIsNoticed(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 2)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	st.Must(t, s.Consumers.Create("app", st.Marks(chain[0])))
	before, err := disk.List()
	st.Must(t, errors.Join(err, s.Consumers.Ack("app", st.Marks(chain[1]))))
	cut(t, disk, "consumers.log", before["consumers.log"])

	s = st.Open(t, disk)
	if marks, _ := s.Consumers.Marks("app"); marks[0].Seq != 2 && s.Stats().DamagedFiles == 0 {
		t.Error("nothing tells that the acknowledgement is gone")
	}
}

func TestTheErrorOfASaveEndsOnceTheDiskWouldTakeItsBlock(t *testing.T) {
	disk := memfs.New()
	s, large := st.Open(t, disk), st.Block(st.Alice, 1, ident.Hash{}, make([]byte, 100_000))
	st.Save(t, s, 0, st.Block(st.Bob, 1, ident.Hash{}, make([]byte, 200_000)))
	disk.SetCapacity(disk.Used() + 50_000)
	wantErr(t, save(s, large), store.ErrFull)
	st.Must(t, s.Prune(time.Minute))
	wantErr(t, s.Stats().Err, store.ErrFull)
	disk.SetCapacity(-1)
	st.Must(t, s.Prune(2*time.Minute))
	st.Must(t, s.Stats().Err)
}
