package store_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/consumer"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func keyOf(i int) (key ident.Key) {
	binary.BigEndian.PutUint32(key[1:], uint32(i+1))
	return key
}

func everyKey(ident.Key) bool { return true }

// next returns a producer's next block.
func next(s *store.Store, producer ident.Key, size int) store.Item {
	seq := s.Head(producer) + 1
	return st.Block(producer, seq, ident.Hash{}, fmt.Appendf(make([]byte, size), "%s%d", producer, seq)[:size])
}

// fill saves a producer's blocks until one is refused for its share.
func fill(t *testing.T, s *store.Store, producer ident.Key, each func()) {
	t.Helper()
	for {
		if err := save(s, next(s, producer, 100_000)); err != nil {
			wantErr(t, err, store.ErrShare)
			return
		}
		each()
	}
}

func TestOneKeyCannotFillTheDiskAndItsRoomIsFreeOnceItsBlocksExpire(t *testing.T) {
	const room = 30 << 20
	for _, limit := range []int64{room, 0} {
		for _, producers := range []int{2, 100_000} {
			disk, opts := memfs.New(), st.Options()
			if opts.Limit = limit; limit == 0 {
				disk.SetCapacity(room)
			}
			s, err := store.Open(disk, opts)
			st.Must(t, err)
			s.SetProducers(producers, everyKey)
			var honest []store.Item
			fill(t, s, st.Alice, func() { // in the same segments
				honest = append(honest, next(s, st.Bob, 1000))
				st.Save(t, s, 0, honest[len(honest)-1])
			})
			share := room / int64(min(producers, 3))
			if stats := s.Stats(); stats.Err != nil || stats.Bytes > share*104/100 || stats.Bytes < share*8/10 {
				t.Fatalf("one of %d keys left the store at %+v", producers, stats)
			}
			st.Save(t, s, 0, next(s, st.Bob, 2<<20))
			latest := *s.Latest(st.Alice)

			s.SetProducers(producers-1, func(key ident.Key) bool { return key != st.Alice })
			for save(s, next(s, st.Bob, 100_000)) == nil {
			}
			st.Must(t, s.Prune(store.DefaultWindow))
			wantEqual(t, "its blocks beside a key that needs room", s.Count(st.Alice), latest.Seq)
			before := disk.Used()
			st.Must(t, s.Prune(st.Retention, store.Position{Producer: st.Bob}))
			if freed := before - disk.Used(); freed < int64(latest.Seq)*100_000*3/4 {
				t.Fatalf("its %d blocks have freed %d bytes", latest.Seq, freed)
			}
			s = afterPowerLoss(t, disk, producers)
			wantHeld(t, s, honest...)
			wantEqual(t, "the removed key's header", *s.Latest(st.Alice), latest)
		}
	}
}

func TestSeveralGreedyKeysLeaveRoomForAnother(t *testing.T) {
	opts := st.Options()
	opts.Limit = 30 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	s.SetProducers(1000, everyKey)
	for i := range 3 {
		fill(t, s, keyOf(i), func() {})
	}
	st.Save(t, s, 0, next(s, st.Bob, 1_500_000))
}

func TestTheBlocksOfAnHonestKeyThatLeftStayForTheirTime(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 3)
	st.Save(t, s, 0, chain...)
	s.SetProducers(1, func(key ident.Key) bool { return key == st.Bob })
	st.Must(t, s.Prune(time.Hour))
	wantHeld(t, s, chain...)
}

// crowded returns a store in which each of many producers has a block, and five consumers have seen them all.
func crowded(t *testing.T, disk store.FS, producers int) (*store.Store, []store.Item) {
	s, items := st.Open(t, disk), make([]store.Item, producers)
	for i := range items {
		items[i] = st.Chain(keyOf(i), 1)[0]
	}
	st.Must(t, errors.Join(s.SaveAll(items, 0)...))
	for i := range 5 {
		st.Must(t, s.Consumers.Create(fmt.Sprint(i), st.Marks(items...)))
	}
	return s, items
}

func TestAnAcknowledgementCostsTheSameForAnyNumberOfProducers(t *testing.T) {
	var costs []string
	for _, producers := range []int{1, 3000} {
		disk := memfs.New()
		s, items := crowded(t, disk, producers)
		used, syncs := disk.Used(), disk.Syncs()
		st.Must(t, s.Consumers.Ack("0", st.Marks(st.Extend(st.After(items[0]), "main", 1)...)))
		costs = append(costs, fmt.Sprint(disk.Used()-used, " bytes, syncs: ", disk.Syncs()-syncs))
	}
	wantEqual(t, "the cost among many", costs[1], costs[0])
}

func TestAcknowledgingGoesOnOnAFullDisk(t *testing.T) {
	disk := memfs.New()
	s, items := crowded(t, disk, 1000)
	disk.SetCapacity(disk.Used())
	marks := st.Marks(items...)
	for round := range 30 {
		for i := range marks {
			marks[i].Seq += 2
		}
		name := fmt.Sprint(round % 5)
		st.Must(t, s.Consumers.Ack(name, marks))
		if round%7 == 0 {
			s = afterPowerLoss(t, disk, round)
		}
		if got, _ := s.Consumers.Marks(name); !slices.Equal(got, marks) {
			t.Fatalf("round %d was not kept", round)
		}
	}
}

func TestTheWindowStartsAtTheFirstBlockThatIsYoungOrMissing(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 5)
	for i, item := range chain {
		if i != 2 {
			st.Save(t, s, time.Duration(i)*time.Minute, item)
		}
	}
	now := store.DefaultWindow + 30*time.Second
	wantEqual(t, "the start", s.WindowStart(st.Alice, now), 2)
	now += 3 * time.Minute
	wantEqual(t, "the start at a hole", s.WindowStart(st.Alice, now), 3)
	chain[2].Age = now
	st.Save(t, s, now, chain[2])
	wantEqual(t, "the start beyond it", s.WindowStart(st.Alice, now), 5)
	st.Save(t, s, now, st.Extend(st.After(chain[0]), "fork", 1)...)
	wantEqual(t, "the start at a young rival", s.WindowStart(st.Alice, now), 2)
}

func TestTheReserveHoldsTheLongestCursorsOfAllConsumers(t *testing.T) {
	disk := memfs.New()
	s, items := crowded(t, disk, 32)
	for i := len(s.Consumers.Names()); i < consumer.Max; i++ {
		st.Must(t, s.Consumers.Create(strconv.Itoa(i), nil))
	}
	disk.SetCapacity(disk.Used())
	marks := st.Marks(items...)
	for round := range 2 {
		chain := st.Chain(st.Alice, 4100+round)
		for _, parent := range chain[4000:][:position.MaxEnds] {
			chain = append(chain, st.Extend(st.After(parent), "fork", 1)...)
		}
		slices.SortStableFunc(chain, func(a, b store.Item) int { return int(a.Header.Seq) - int(b.Header.Seq) })
		long := st.Taken("", chain...)[0]
		for i := range marks {
			long.Producer = marks[i].Producer
			marks[i] = long
		}
		for _, name := range s.Consumers.Names() {
			st.Must(t, s.Consumers.Ack(name, marks))
		}
	}
}

func TestAcknowledgingGoesOnWhileAnotherProgramTakesWhateverIsFree(t *testing.T) {
	disk := memfs.New()
	s, items := crowded(t, disk, 1000)
	marks := st.Marks(items...)
	for range 300 {
		disk.SetCapacity(disk.Used())
		for i := range marks {
			marks[i].Seq += 2
		}
		st.Must(t, s.Consumers.Ack("0", marks))
	}
}

func TestBlocksAboveAHoleLeaveRoomForTheOneThatAConsumerWaitsFor(t *testing.T) {
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	st.Must(t, s.Consumers.Create("app", nil))
	for seq := uint64(2); err == nil; seq++ {
		err = save(s, st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000)))
	}
	wantErr(t, err, store.ErrFull)
	st.Must(t, save(s, st.Block(st.Alice, 1, ident.Hash{}, make([]byte, 50_000))))
}

func TestBlocksAboveAHoleLeaveRoomForAFarLargerOne(t *testing.T) {
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	st.Must(t, s.Consumers.Create("app", nil))
	for seq := uint64(2); err == nil; seq++ {
		err = save(s, st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000)))
	}
	st.Must(t, s.Prune(3*st.Retention))
	st.Must(t, save(s, st.Block(st.Alice, 1, ident.Hash{}, make([]byte, 200_000))))
}

func TestBlocksAboveAHoleLeaveRoomForOneOfOverHalfASmallStore(t *testing.T) {
	for name, c := range map[string]struct {
		limit, disk, block int64
		belowBase          bool
	}{
		"a small limit":  {limit: 1 << 20, disk: 1 << 40, block: 600_000},
		"below the base": {limit: 1 << 20, disk: 1 << 40, block: 600_000, belowBase: true},
		"a small disk":   {disk: 4 << 20, block: 2_500_000},
	} {
		t.Run(name, func(t *testing.T) {
			opts, disk := st.Options(), memfs.New()
			opts.Limit = c.limit
			disk.SetCapacity(c.disk)
			s, err := store.Open(disk, opts)
			st.Must(t, err)
			st.Must(t, s.Consumers.Create("app", nil))
			first := st.Block(st.Alice, 1, ident.Hash{}, make([]byte, c.block))
			if first.Old = c.belowBase; first.Old {
				st.Must(t, s.BeginAfter(st.After(first)))
			}
			for seq := uint64(3); err == nil; seq++ {
				err = save(s, st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000)))
			}
			st.Must(t, s.Prune(3*st.Retention))
			st.Save(t, s, 3*st.Retention, first)

			second := st.Block(st.Alice, 2, first.Header.Hash, make([]byte, c.block))
			wantErr(t, save(s, second), store.ErrFull)
			st.Must(t, s.Consumers.Ack("app", st.Marks(first)))
			st.Must(t, s.Prune(6*st.Retention))
			st.Save(t, s, 6*st.Retention, second)
		})
	}
}

func TestBlocksAboveAHoleLeaveTheirShareToAFarLargerOne(t *testing.T) {
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	s.SetProducers(2, everyKey)
	st.Must(t, s.Consumers.Create("app", nil))
	for seq := uint64(3); err == nil; seq++ {
		err = save(s, st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000)))
	}
	st.Must(t, save(s, st.Block(st.Alice, 1, ident.Hash{}, make([]byte, 200_000))))
	if err := save(s, st.Block(st.Alice, 2, ident.Hash{}, make([]byte, 200_000))); !errors.Is(err, store.ErrShare) {
		t.Errorf("a second block over the share gets %v", err)
	}
}

func TestBlocksAboveTheHolesOfAllProducersLeaveRoomForAFarLargerOne(t *testing.T) {
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	s.SetProducers(4, everyKey)
	st.Must(t, s.Consumers.Create("app", nil))
	for seq := uint64(2); seq < 40; seq++ {
		for i := range 4 {
			_ = save(s, st.Block(keyOf(i), seq, ident.Hash{}, make([]byte, 10_000)))
		}
	}
	st.Must(t, save(s, st.Block(keyOf(0), 1, ident.Hash{}, make([]byte, 200_000))))
}

func TestLaterBlocksLeaveRoomForAConsumerThatStandsBelowTheBase(t *testing.T) {
	for _, producers := range []int{1, 2} {
		opts := st.Options()
		opts.Limit = 1 << 20
		s, err := store.Open(memfs.New(), opts)
		st.Must(t, err)
		s.SetProducers(producers, everyKey)
		st.Must(t, s.BeginAfter(store.Position{Producer: st.Alice, Seq: 10}))
		st.Must(t, s.Consumers.Create("app", nil))
		for seq := uint64(11); err == nil; seq++ {
			err = save(s, st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000)))
		}
		for seq := uint64(1); seq <= 3; seq++ {
			item := st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000))
			item.Old = true
			wantEqual(t, "there being room for the consumer's next block", s.RoomBelowBase(item.Header, 0), true)
			st.Must(t, s.SaveAll([]store.Item{item}, 0)[0])
		}
	}
}

// contested is a full disk on which another program takes all room as soon as it is freed.
type contested struct{ *memfs.FS }

func (d contested) Remove(name string) error {
	defer func() { d.SetCapacity(d.Used()) }()
	return d.FS.Remove(name)
}

func TestAcknowledgingGoesOnWhileAnotherProgramFillsTheDisk(t *testing.T) {
	knownbug.Expect(t, "no room to save")
	disk := memfs.New()
	s, items := crowded(t, disk, 1)
	st.Must(t, s.Close())
	disk.SetCapacity(disk.Used())
	s = st.Open(t, contested{disk})
	st.Must(t, s.Consumers.Ack("0", st.Marks(st.Extend(st.After(items[0]), "main", 1)...)))
}

func TestNoRoomIsKeptForBlocksThatAreGone(t *testing.T) {
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	st.Must(t, s.BeginAfter(store.Position{Producer: st.Alice, Seq: 10}))
	st.Must(t, s.Consumers.Create("app", nil))
	seq := uint64(11)
	fill := func() error {
		for ; ; seq++ {
			if err := save(s, st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000))); err != nil {
				return err
			}
		}
	}
	if err := fill(); !strings.Contains(err.Error(), "kept for earlier blocks that a consumer needs") {
		t.Errorf("the error does not tell why room is left: %v", err)
	}
	for _, gone := range []store.Range{{First: 6, Last: 10}, {First: 1, Last: 5}} {
		s.Leases.SetGone(store.Hole{Producer: st.Alice, Range: gone})
		st.Must(t, errors.Join(s.Prune(0), s.Prune(0)))
	}
	if err := fill(); s.Stats().Bytes < opts.Limit*9/10 {
		t.Error(err)
	}
	if err := save(s, st.Block(st.Alice, 1, ident.Hash{}, make([]byte, 10_000))); err != nil {
		t.Errorf("the consumer's next block does not fit once its holder is back: %v", err)
	}
}

func TestTheReserveLeavesRoomAsItGrowsAndShrinksWithItsNeed(t *testing.T) {
	disk := memfs.New()
	s, _ := crowded(t, disk, 32)
	before := disk.Used()
	disk.SetCapacity(before + 1<<20)
	for i := len(s.Consumers.Names()); i < consumer.Max; i++ {
		st.Must(t, s.Consumers.Create(strconv.Itoa(i), nil))
	}
	if free, _ := disk.Free(); free < 128<<10 {
		t.Errorf("%d bytes are free", free)
	}
	for _, name := range s.Consumers.Names() {
		st.Must(t, s.Consumers.Delete(name))
	}
	if disk.Used() > before {
		t.Errorf("with no consumers the store takes %d bytes, where it took %d", disk.Used(), before)
	}
}

func TestBlocksFetchedForAnotherStreamDoNotShutOutAConsumerBelowThem(t *testing.T) {
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	st.Must(t, s.BeginAfter(store.Position{Producer: st.Alice, Seq: 24}))
	numbered := func(seq uint64) store.Item {
		item := st.Block(st.Alice, seq, ident.Hash{}, make([]byte, 10_000))
		item.Old = seq <= 24
		return item
	}
	for seq := uint64(5); s.Stats().Bytes < opts.Limit*91/100; seq++ {
		st.Must(t, s.SaveAll([]store.Item{numbered(seq)}, 0)[0])
	}
	st.Must(t, s.Consumers.Create("app", nil))
	wantEqual(t, "there being room for another old block", s.RoomBelowBase(numbered(4).Header, 0), false)
	for seq := uint64(1); seq <= 4; seq++ {
		wantEqual(t, "there being room for the consumer's next block", s.RoomBelowBase(numbered(seq).Header, 0), true)
		st.Must(t, s.SaveAll([]store.Item{numbered(seq)}, 0)[0])
	}
}
