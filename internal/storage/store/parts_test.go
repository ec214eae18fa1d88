package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func onlyBob(key ident.Key) bool { return key == st.Bob }

// roomFor60 opens a store that takes 60 blocks of taken.
func roomFor60(t *testing.T, disk store.FS) *store.Store {
	opts := st.Options()
	opts.Limit = 6_090_000
	s, err := store.Open(disk, opts)
	st.Must(t, err)
	return s
}

// taken saves a key's blocks until one is refused, and returns how many were not.
func taken(s *store.Store, key ident.Key) (blocks int) {
	for s.SaveAll([]store.Item{next(s, key, 100_000)}, time.Second)[0] == nil {
		blocks++
	}
	return blocks
}

func TestARemovedKeysBlocksStayInAFullStore(t *testing.T) {
	s := roomFor60(t, memfs.New())
	s.SetProducers(2, everyKey)
	wantEqual(t, "the first key's blocks", taken(s, st.Alice), 30)
	s.SetProducers(1, onlyBob)
	wantEqual(t, "the second key's blocks", taken(s, st.Bob), 30)
	st.Must(t, s.Prune(store.DefaultWindow))
	wantEqual(t, "the removed key's blocks", s.Count(st.Alice), 30)
}

func TestRetiredKeysLeaveAProducerItsPart(t *testing.T) {
	retired := []ident.Key{keyOf(0), keyOf(1)}
	for count := 1; count <= len(retired); count++ {
		s := roomFor60(t, memfs.New())
		s.SetProducers(1, onlyBob, retired[:count]...)
		for _, key := range retired[:count] {
			taken(s, key)
		}
		if got := taken(s, st.Bob); got < 60/(count+1) {
			t.Errorf("%d retired keys leave room for %d blocks", count, got)
		}
	}
}

func TestEachOfThreeKeysCanFillItsPart(t *testing.T) {
	s := roomFor60(t, memfs.New())
	s.SetProducers(3, everyKey)
	for i := range 3 {
		wantEqual(t, "a key's blocks", taken(s, keyOf(i)), 20)
	}
}

func TestWhatFormerKeysAddSharesOnePoolAcrossRestarts(t *testing.T) {
	disk := memfs.New()
	s := roomFor60(t, disk)
	for i := range 10 {
		s.SetProducers(1, onlyBob)
		remove(s, 0, keyOf(i))
		taken(s, keyOf(i))
		st.Must(t, s.Close())
		s = roomFor60(t, disk)
	}
	wantEqual(t, "the producer's blocks", taken(s, st.Bob), 53)
}

func TestEachOfFourKeysCanFillItsPart(t *testing.T) {
	knownbug.Expect(t, "of its 15 blocks")
	s := roomFor60(t, memfs.New())
	s.SetProducers(4, everyKey)
	for i := range 4 {
		if got := taken(s, keyOf(i)); got < 15 {
			t.Errorf("a key saved %d of its 15 blocks", got)
		}
	}
}

func TestMostPeersCannotGiveOneKeyTheWholeRoom(t *testing.T) {
	knownbug.Expect(t, "the other producer's blocks")
	s := roomFor60(t, memfs.New())
	s.SetProducers(2, everyKey)
	s.SetBacking(st.Alice, store.Backing{Most: peerWith(t, st.Alice, 60)})
	taken(s, st.Alice)
	wantEqual(t, "the other producer's blocks", taken(s, st.Bob), 30)
}

func TestReplacingAGreedyKeyLeavesTheOtherItsPart(t *testing.T) {
	s := roomFor60(t, memfs.New())
	s.SetProducers(2, everyKey)
	st.Save(t, s, 0, next(s, st.Bob, 100_000))
	taken(s, st.Alice)
	s.SetProducers(2, func(key ident.Key) bool { return key != st.Alice })
	wantEqual(t, "the further blocks of the key that stayed", taken(s, st.Bob), 22)
	wantEqual(t, "the new key's blocks", taken(s, keyOf(0)), 7)
}

// peerWith returns what a peer with the same room says, which holds so many blocks of a key.
func peerWith(t *testing.T, key ident.Key, blocks uint64) store.Holding {
	s := roomFor60(t, memfs.New())
	for range blocks {
		st.Save(t, s, 0, next(s, key, 100_000))
	}
	return store.Holding{Through: blocks, Part: s.Part(key)}
}

// returner has saved some blocks of the only producer, has crashed, and now learns that the key is retired.
func returner(t *testing.T, before int) *store.Store {
	disk := memfs.New()
	s := roomFor60(t, disk)
	s.SetProducers(1, everyKey)
	s.NoteList([]ident.Key{st.Alice}, 0)
	st.Must(t, s.BeginAfter())
	for range before {
		st.Save(t, s, 0, next(s, st.Alice, 100_000))
	}
	s = roomFor60(t, disk.Clone())
	s.SetProducers(1, onlyBob, st.Alice)
	s.NoteList([]ident.Key{st.Bob}, time.Second)
	remove(s, time.Second, st.Alice)
	return s
}

func TestTheOnlyProducersHistoryStillFitsAfterACrashAndItsRemoval(t *testing.T) {
	for _, before := range []int{0, 1, 10} {
		s := returner(t, before)
		s.SetBacking(st.Alice, store.Backing{One: peerWith(t, st.Alice, 60)})
		wantEqual(t, "the old key's blocks", before+taken(s, st.Alice), 53)
	}
}

func TestARetiredKeysBacklogOnLargerDisksLeavesAReturnersProducerItsPart(t *testing.T) {
	s := returner(t, 1)
	s.SetBacking(st.Alice, store.Backing{End: 57})
	taken(s, st.Alice)
	wantEqual(t, "the producer's blocks", taken(s, st.Bob), 30)
}

func TestARetiredHistoryThatFitsIsTakenFromPeersWithAnyRoom(t *testing.T) {
	for _, before := range []int{1, 10, 40} {
		s := returner(t, before)
		s.SetBacking(st.Alice, store.Backing{End: 53})
		wantEqual(t, "the old key's blocks", before+taken(s, st.Alice), 53)
	}
}

func TestRetiredKeysWithoutBlocksTakeNoPart(t *testing.T) {
	s := roomFor60(t, memfs.New())
	s.SetProducers(1, onlyBob, st.Alice, keyOf(0), keyOf(1))
	wantEqual(t, "a retired key's blocks", taken(s, st.Alice), 30)
}

// To set that room aside would cost every node an eighth: see journal/disk-shares.md.
func TestLateBlocksTakeNothingFromTheOnlyProducer(t *testing.T) {
	knownbug.Expect(t, "the producer's blocks")
	s := roomFor60(t, memfs.New())
	s.SetProducers(1, onlyBob)
	remove(s, 0, st.Alice)
	taken(s, st.Alice)
	wantEqual(t, "the producer's blocks", taken(s, st.Bob), 60)
}

func TestAJoinerTakesARetiredHistoryOfOverHalfItsRoom(t *testing.T) {
	s := roomFor60(t, memfs.New())
	s.SetProducers(1, onlyBob, st.Alice)
	s.SetBacking(st.Alice, store.Backing{One: peerWith(t, st.Alice, 35)})
	wantEqual(t, "the retired key's blocks", taken(s, st.Alice), 35)
}

func TestAnAddedKeyLeavesRoomForTheOthersEarlierBlocks(t *testing.T) {
	s := roomFor60(t, memfs.New())
	s.SetProducers(1, onlyBob)
	s.SetProducers(2, everyKey)
	s.SetBacking(st.Bob, store.Backing{Most: peerWith(t, st.Bob, 35)})
	wantEqual(t, "the first key's blocks", taken(s, st.Bob), 35)
}

func TestLargeBlocksOfARetiredKeyKeepOutNoneOfItsSmallOnes(t *testing.T) {
	s := returner(t, 40)
	s.SetBacking(st.Alice, store.Backing{End: 140})
	for range 100 {
		st.Save(t, s, time.Second, next(s, st.Alice, 100))
	}
}

func TestSmallBlocksLetNoRetiredHistoryFillAStoreThatItCannotFit(t *testing.T) {
	s := roomFor60(t, memfs.New())
	s.SetProducers(1, onlyBob, st.Alice)
	s.SetBacking(st.Alice, store.Backing{End: 270, After: 200, Measured: 270, Bytes: 70 * 100_000})
	for range 200 {
		st.Save(t, s, time.Second, next(s, st.Alice, 100))
	}
	if large := taken(s, st.Alice); large > 30 {
		t.Errorf("the key has %d large blocks, which is over half of the room", large)
	}
}
