package store_test

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/consumer"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestBlocksOutliveTheWindowByTheGraceAndTheLatestHeaderForGood(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 3)
	s := st.Open(t, disk)
	for i, item := range chain {
		st.Save(t, s, time.Duration(i)*20*time.Minute, item)
	}
	st.Must(t, s.Prune(st.Retention-time.Second))
	wantRanges(t, s, st.Alice, "[{1 3}]")
	wantEqual(t, "a joiner's start", s.WindowStart(st.Alice, st.Retention), 3)

	st.Must(t, s.Prune(st.Retention))
	wantRanges(t, s, st.Alice, "[{2 3}]")
	st.Must(t, s.Prune(24*time.Hour))
	wantEqual(t, "the bytes in use", s.Stats().Bytes, 0)

	s = afterPowerLoss(t, disk, 1)
	wantEqual(t, "the latest header", *s.Latest(st.Alice), *chain[2].Header)
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[2]))
}

func TestAgeSurvivesCatchUpAndRestartsWhateverTheClockReads(t *testing.T) {
	disk, item := memfs.New(), st.Chain(st.Alice, 1)[0]
	s := st.Open(t, disk)
	st.Must(t, s.Save(item.Header, item.Body, 40*time.Minute, 0))
	st.Must(t, s.Save(item.Header, item.Body, 0, time.Minute))
	st.Must(t, s.Prune(10*time.Minute))

	for _, boot := range []time.Duration{1000 * time.Hour, 0} {
		disk.PowerLoss(seeded(1))
		opts := st.Options()
		opts.Now = boot
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		st.Must(t, s.Prune(boot))
		age, _ := s.Age(item.Header, boot+time.Minute)
		wantEqual(t, "the age", age, 51*time.Minute)
	}
}

func TestAFalseAgeDropsNoOtherBlock(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 5)
	chain[2].Age, chain[4].Age = 1<<62, 1<<62
	st.Save(t, s, 0, chain[2], chain[3], chain[4])
	st.Must(t, s.Prune(time.Hour))
	wantEqual(t, "the base below a hole", s.Base(st.Alice), 1)
	st.Save(t, s, time.Hour, chain[0], chain[1])
	st.Must(t, s.Prune(80*time.Minute))
	wantRanges(t, s, st.Alice, "[{1 5}]")
}

func TestABlockThatComesOldStaysLongEnoughToBeDelivered(t *testing.T) {
	item, opts := st.Chain(st.Alice, 1)[0], st.Options()
	full := int64(recordSize + len(item.Body))
	for limit, hold := range map[int64]time.Duration{10 * full: store.DefaultWindow, full: 5 * time.Minute} {
		opts.Limit = limit
		s, err := store.Open(memfs.New(), opts)
		st.Must(t, err)
		item.Age = 2 * st.Retention
		st.Save(t, s, 0, item)
		st.Must(t, s.Prune(hold-time.Second))
		wantHeld(t, s, item)
		st.Must(t, s.Prune(hold))
		wantRanges(t, s, st.Alice, "[]")
	}
}

func TestALateLowBlockDoesNotKeepHistoryAlive(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 4)
	st.Save(t, s, 0, chain[2:]...)
	chain[1].Age = st.Retention - time.Minute
	st.Save(t, s, chain[1].Age, chain[1])
	st.Must(t, s.Prune(st.Retention))
	wantRanges(t, s, st.Alice, "[]")
}

func TestANumberThatWasUsedAgainGetsItsFullRetention(t *testing.T) {
	chain := st.Chain(st.Alice, 4)
	again := st.Extend(st.After(chain[0]), "again", 1)[0]
	for name, old := range map[string][]store.Item{"in a hole": {chain[0], chain[2], chain[3]}, "beside a rival": chain} {
		t.Run(name, func(t *testing.T) {
			s := st.Open(t, memfs.New())
			st.Save(t, s, 0, old...)
			st.Save(t, s, time.Hour, again)
			st.Must(t, s.Prune(st.Retention))
			wantEqual(t, "a joiner's start", s.WindowStart(st.Alice, st.Retention), 2)
			st.Must(t, s.Prune(time.Hour+st.Retention-time.Second))
			wantHeld(t, s, again)
			wantRanges(t, s, st.Alice, "[{2 4}]")
			st.Must(t, s.Prune(time.Hour+st.Retention))
			wantRanges(t, s, st.Alice, "[]")
		})
	}
}

func TestAProducerCannotKeepItsHistoryAliveWithRivals(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 4)
	st.Save(t, s, 0, chain...)
	for i, at := range []time.Duration{time.Hour, 2 * time.Hour} {
		st.Save(t, s, at, st.Extend(st.After(chain[i]), "rival", 1)...)
		st.Must(t, s.Prune(at))
	}
	st.Must(t, s.Prune(2*st.Retention))
	wantEqual(t, "the base", s.Base(st.Alice), 5)
	for _, old := range chain {
		wantEqual(t, "an old block's survival", s.Has(old.Header), false)
	}
	st.Must(t, s.Prune(3*st.Retention))
	wantRanges(t, s, st.Alice, "[]")
}

func TestASecondNumberThatWasUsedAgainGetsItsFullRetentionToo(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 4)
	first, second := st.Extend(st.After(chain[0]), "again", 1)[0], st.Extend(st.After(chain[1]), "again", 1)[0]
	st.Save(t, s, 0, chain...)
	st.Save(t, s, 80*time.Minute, first)
	st.Save(t, s, 160*time.Minute, second)
	st.Must(t, s.Prune(160*time.Minute+st.Retention-time.Second))
	wantHeld(t, s, second)
	wantEqual(t, "the count of blocks", s.Stats().Blocks, 1)
	st.Must(t, s.Prune(160*time.Minute+st.Retention))
	wantRanges(t, s, st.Alice, "[]")
}

func TestUnacknowledgedAndKeptBlocksOutliveRetention(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 4)
	s := st.Open(t, disk)
	st.Must(t, s.Consumers.Create("app", nil))
	st.Save(t, s, 0, append(st.Chain(st.Bob, 1), chain...)...)
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[1])))
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[0])))

	s = afterPowerLoss(t, disk, 1)
	st.Must(t, s.Prune(10*st.Retention))
	wantRanges(t, s, st.Alice, "[{3 4}]")
	wantRanges(t, s, st.Bob, "[{1 1}]")

	st.Must(t, s.Consumers.Delete("app"))
	st.Must(t, s.Prune(10*st.Retention, st.After(chain[2])))
	wantRanges(t, s, st.Alice, "[{4 4}]")
	wantRanges(t, s, st.Bob, "[]")
}

func TestMistakesAboutConsumersAreRefused(t *testing.T) {
	s := st.Open(t, memfs.New())
	for _, name := range []string{"", "..", "a/b", "a b", "a\n", strings.Repeat("a", 65)} {
		wantErr(t, s.Consumers.Create(name, nil), consumer.ErrName)
	}
	wantErr(t, s.Consumers.Ack("nobody", nil), consumer.ErrUnknown)
	wantErr(t, s.Consumers.Delete("nobody"), consumer.ErrUnknown)
	for i := range consumer.Max {
		st.Must(t, s.Consumers.Create(fmt.Sprint("app-", i), nil))
	}
	wantErr(t, s.Consumers.Create("app-0", nil), consumer.ErrExists)
	wantErr(t, s.Consumers.Create("more", nil), consumer.ErrTooMany)
}

func TestAtTheLimitTheStoreRefusesAndNamesTheConsumer(t *testing.T) {
	opts, chain := st.Options(), st.Chain(st.Alice, 9)
	opts.Limit = 8 * int64(recordSize+len(chain[0].Body))
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	st.Must(t, s.Consumers.Create("sleepy", nil))
	st.Save(t, s, 0, chain[:8]...)
	st.Must(t, s.Prune(st.Retention))

	err = save(s, chain[8])
	wantErr(t, err, store.ErrFull)
	wantErr(t, s.Stats().Err, store.ErrFull)
	if !strings.Contains(err.Error(), "sleepy") {
		t.Fatalf("the error does not name the consumer: %v", err)
	}
	wantHeld(t, s, chain[:8]...)

	st.Must(t, s.Consumers.Ack("sleepy", st.Marks(chain[1])))
	st.Must(t, s.Prune(st.Retention))
	st.Save(t, s, st.Retention, chain[8])
}

func TestAcknowledgingAndPruningFreeAFullDisk(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 21)
	s := st.Open(t, disk)
	st.Must(t, s.Consumers.Create("app", nil))
	st.Save(t, s, 0, chain[:19]...)
	st.Save(t, s, time.Hour, chain[19])
	disk.SetCapacity(disk.Used())
	wantErr(t, save(s, chain[20]), store.ErrFull)

	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[19])))
	st.Must(t, s.Prune(10*time.Hour))
	wantEqual(t, "the latest number", afterPowerLoss(t, disk.Clone(), 1).Latest(st.Alice).Seq, 20)
	st.Save(t, s, 10*time.Hour, chain[20])
}

func TestMemoryAndDiskStayFlatOverHours(t *testing.T) {
	const perMinute = 200
	disk := memfs.New()
	s, at := st.Open(t, disk), store.Position{Producer: st.Alice}
	var heap, used []float64
	for now := time.Minute; now <= 6*time.Hour; now += time.Minute {
		items := st.Extend(at, "main", perMinute)
		at = st.After(items[perMinute-1])
		st.Must(t, errors.Join(errors.Join(s.SaveAll(items, now)...), s.Prune(now)))
		if now%(2*time.Hour) == 0 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			heap, used = append(heap, float64(stats.HeapAlloc)), append(used, float64(disk.Used()))
			wantEqual(t, "the count of blocks", s.Stats().Blocks, 90*perMinute)
		}
	}
	if heap[2] > 1.1*heap[0] || used[2] > 1.1*used[0] {
		t.Fatalf("every two hours the heap is %.0f and the disk holds %.0f", heap, used)
	}
}

func TestAFullStoreDropsEarlyOnlyWhatPeersAndTheWallClockBothCallOld(t *testing.T) {
	for _, c := range []struct {
		down     time.Duration
		pruned   uint64
		full     bool
		consumer bool
		want     string
	}{
		{2 * time.Hour, 2, true, false, "[{3 4}]"},
		{2 * time.Hour, 2, true, true, "[{1 4}]"},
		{2 * time.Hour, 2, false, false, "[{1 4}]"},
		{2 * time.Hour, 0, true, false, "[{1 4}]"},
		{30 * time.Minute, 2, true, false, "[{1 4}]"},
	} {
		disk, opts := memfs.New(), st.Options()
		opts.Wall = time.Unix(1e9, 0)
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		st.Save(t, s, time.Second, st.Chain(st.Alice, 4)...)
		if c.consumer {
			st.Must(t, s.Consumers.Create("app", nil))
		}
		if opts.Wall = opts.Wall.Add(c.down); c.full {
			opts.Limit = s.Stats().Bytes
		}
		s, err = store.Open(disk, opts)
		st.Must(t, err)
		s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {First: c.pruned + 1}})
		st.Must(t, s.Prune(time.Second))
		wantRanges(t, s, st.Alice, c.want)
	}
}

func TestYoungBlocksFromBelowTheBaseMakeRoomForThoseThatAStreamNeedsNext(t *testing.T) {
	for _, skipped := range []bool{false, true} {
		opts := st.Options()
		opts.Limit = 1 << 20
		s, err := store.Open(memfs.New(), opts)
		st.Must(t, err)
		st.Must(t, s.BeginAfter(store.Position{Producer: st.Alice, Seq: 200}))
		if skipped { // and not left out by a checkpoint, so the node owes them
			st.Must(t, s.SetSkips(store.Skip{Producer: st.Alice, First: 1, Last: 200, Deadline: time.Hour}))
		}
		fetch := func(seq uint64, now time.Duration) error {
			item := st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000))
			item.Old = true
			return s.SaveAll([]store.Item{item}, now)[0]
		}
		next := uint64(1)
		for fetch(next, 0) == nil {
			next++
		}
		st.Must(t, s.Prune(4*time.Minute))
		wantEqual(t, "the count after four minutes", s.Count(st.Alice), next-1)
		st.Must(t, s.Prune(5*time.Minute))
		wantEqual(t, "there being room after five", fetch(next, 5*time.Minute) == nil, !skipped)
	}
}

// A key that is beyond its part leaves an eighth of the room free, so the store is never short.
func TestAKeyOverItsShareGetsTheRoomOfAQuietKeysOutdatedBlocks(t *testing.T) {
	disk, opts := memfs.New(), st.Options()
	opts.Wall, opts.Limit = time.Unix(1e9, 0), 24<<20
	open := func() *store.Store {
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		s.SetProducers(6, func(ident.Key) bool { return true })
		return s
	}
	fill := func(s *store.Store, key ident.Key, count uint64) error {
		for seq := s.Head(key) + 1; seq <= count; seq++ {
			if err := s.SaveAll([]store.Item{st.Block(key, seq, ident.Hash{}, make([]byte, 100_000))}, time.Second)[0]; err != nil {
				return err
			}
		}
		return nil
	}
	s, atPeers := open(), map[ident.Key]store.PeersRange{}
	for key := range byte(4) {
		st.Must(t, fill(s, ident.Key{7, key}, 40))
		atPeers[ident.Key{7, key}] = store.PeersRange{First: 41}
	}
	opts.Wall = opts.Wall.Add(200 * time.Minute)
	s = open()
	wantErr(t, fill(s, st.Alice, 70), store.ErrShare)
	st.Must(t, s.Prune(time.Second))
	wantEqual(t, "the count of keys that peers are asked about", len(s.AwaitingPeers()), len(atPeers))
	s.SetPeersRanges(atPeers)
	st.Must(t, s.Prune(time.Second))
	st.Must(t, fill(s, st.Alice, 70))
}

func TestAPrunedBlockIsRememberedForAWindow(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 30)
	for i, item := range chain {
		st.Save(t, s, time.Duration(i)*time.Minute, item)
	}
	for since := time.Duration(0); since < 2*store.DefaultWindow; since += time.Minute {
		st.Must(t, s.Prune(st.Retention+since))
		for i, item := range chain {
			gone := since - time.Duration(i)*time.Minute
			wantEqual(t, "being lately pruned", s.LatelyPruned(item.Header), 0 <= gone && gone <= store.DefaultWindow)
		}
	}
}
