package stream_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// openAt opens a store some time after the wall clock's start.
func openAt(t *testing.T, disk store.FS, wall time.Duration) *store.Store {
	opts := st.Options()
	opts.Wall = time.Unix(1e9, 0).Add(wall)
	s, err := store.Open(disk, opts)
	st.Must(t, err)
	return s
}

// checkpointAbove returns the checkpoint of a node whose history begins after some blocks.
func checkpointAbove(t *testing.T, items []store.Item) stream.Cursor {
	s := storeWith(t)
	st.Must(t, s.BeginAfter(st.After(items[len(items)-1])))
	return stream.End(s)
}

func TestASiblingFromBeforeACheckpointsHistoryIsMarkedAndComesOnlyUntilItExpires(t *testing.T) {
	items := signed(20)
	archive := storeWith(t, append(items, signed(3, otherBytes(3, 3))[2])...)
	st.Must(t, archive.Consumers.Create("archive", nil))
	expect(t, stream.Follow(archive, checkpointAbove(t, items)), "conflict(a3) +a3'?")
	st.Must(t, archive.Prune(st.Retention+time.Second))
	st.Must(t, archive.Consumers.Create("app", checkpointAbove(t, items)))
	expect(t, stream.Follow(archive, checkpointAbove(t, items)), "conflict(a3)")
}

func TestAConsumerKeepsASiblingFromBeforeItsStartThatExpiresWhileItSleeps(t *testing.T) {
	items, disk := signed(20), memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, time.Second, items...)
	st.Must(t, s.Consumers.Create("app", checkpointAbove(t, items)))
	st.Save(t, s, time.Minute, signed(18, otherBytes(18, 18))[17])
	st.Must(t, s.Prune(3*st.Retention))
	st.Must(t, s.Close())
	expect(t, stream.Follow(st.Open(t, disk), checkpointAbove(t, items)), "conflict(a18) +a18'?")
}

func TestARestartBringsNoPrunedBlockBack(t *testing.T) {
	items, disk := append(signed(4), signed(3, otherBytes(3, 3))[2]), memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, items...)
	st.Save(t, s, time.Minute, bob...) // in the same segment
	st.Must(t, s.Prune(st.Retention+time.Second))
	st.Must(t, s.Close())
	expect(t, stream.Follow(st.Open(t, disk), append(reached(t, signed(74)), after(bob[8])...)), "conflict(a3)")
}

func TestAnOldBackupRepeatsNoneOfItsBlocks(t *testing.T) {
	items, disk := signed(522), memfs.New()
	s := openAt(t, disk, 0)
	st.Save(t, s, time.Second, items[:100]...)
	st.Must(t, s.Close())
	s = openAt(t, disk, 24*time.Hour)
	st.Must(t, s.BeginAfter(st.After(items[499])))
	st.Save(t, s, time.Second, items[500:]...)
	var now time.Duration
	f := stream.Follow(s, reached(t, items[:520]))
	f.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	expect(t, f, "a521 a522")
	now = 2 * patience
	expect(t, f, "")
}

func TestALateSiblingDoesNotPutOffItsProducersBlocksInAReplay(t *testing.T) {
	s := storeWith(t, alice[0], bob[0], alice[1], bob[1], alice[2], bob[2], alice[3], bob[3], fork[0])
	expect(t, stream.Follow(s, nil), "a1 b1 conflict(a2) a2 b2 +a2' a3 b3 a4 b4")
}

func TestAConsumerBelowTheHistoryHasItsBlocksFetchedWithoutAStream(t *testing.T) {
	s := storeWith(t)
	st.Must(t, s.BeginAfter(st.After(alice[6])))
	st.Must(t, s.Consumers.Create("app", reached(t, alice[:2])))
	expectWanted(t, s, 3)
	st.Save(t, s, 0, alice[2])
	hole := s.Leases.Wanted()[0]
	hole.Last = 5
	s.Leases.SetGone(hole)
	for minutes := range time.Duration(4) {
		st.Must(t, s.Prune(minutes*time.Minute))
		expectWanted(t, s, 6)
	}
	st.Must(t, s.Consumers.Delete("app"))
	expectWanted(t, s)
}

func TestAnOldBackupRepeatsOnlyWhatItsConsumerKeeps(t *testing.T) {
	items, disk := signed(520), memfs.New()
	s := openAt(t, disk, 0)
	st.Save(t, s, time.Second, items[:100]...)
	st.Must(t, s.Consumers.Create("app", reached(t, items[:90])))
	st.Must(t, s.Close())
	s = openAt(t, disk, 24*time.Hour)
	st.Must(t, s.BeginAfter(st.After(items[499])))
	st.Save(t, s, time.Second, items[500:]...)
	for _, s := range []*store.Store{s, openAt(t, disk.Clone(), 25*time.Hour)} {
		r := readerOf(t, items)
		r.drain(overdue(s, r.place()))
		r.want(items, 10)
	}
}

// The consumers' file is copied, the consumer goes on and the node prunes, and then the other files are copied.
func TestTheBackupOfARunningNodeKeepsWhatItsCopyOfAConsumerNeeds(t *testing.T) {
	items, disk := signed(100), memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, items...)
	st.Must(t, s.Consumers.Create("app", reached(t, items[:10])))
	files, err := disk.List()
	st.Must(t, err)
	copied, err := disk.Read("consumers.log", 0, int(files["consumers.log"]))
	st.Must(t, err)
	st.Must(t, s.Consumers.Ack("app", reached(t, items[:60])))
	st.Must(t, s.Prune(st.Retention))
	backup := disk.Clone()
	st.Must(t, errors.Join(backup.Remove("consumers.log"), backup.Remove("consumers.expected")))
	file, err := backup.Append("consumers.log")
	st.Must(t, err)
	_, err = file.Write(copied)
	st.Must(t, errors.Join(err, file.Close()))
	s = st.Open(t, backup)
	st.Must(t, s.Prune(st.Retention))
	if readerOf(t, items[:10]).resume(s).want(items, 0); s.Count(st.Alice) != 90 {
		t.Errorf("the restored node has %v", s.Ranges(st.Alice))
	}
}

func TestAReturnersRestartHidesNoLiveBlockOfAnExpiredNumber(t *testing.T) {
	items, other, disk := signed(105), signed(51, otherBytes(51, 51))[50:], memfs.New()
	s := openAt(t, disk, 0)
	st.Save(t, s, time.Second, items[:40]...)
	st.Must(t, s.Close())
	s = openAt(t, disk, 24*time.Hour)
	st.Must(t, s.BeginAfter(st.After(items[102])))
	other[0].Old = true
	st.Save(t, s, time.Second, append(other, items[103:]...)...)
	r := readerOf(t, items)
	r.drain(overdue(openAt(t, disk.Clone(), 24*time.Hour+time.Minute), r.place()))
	r.want(other, 0)
}

func TestARestartKeepsAConsumersSiblingThatTheBaseHasMovedOver(t *testing.T) {
	items, disk := signed(20), memfs.New()
	s := openAt(t, disk, 0)
	st.Save(t, s, time.Second, items[:13]...)
	st.Must(t, s.Consumers.Create("app", reached(t, items[:13])))
	st.Save(t, s, time.Second, signed(10, otherBytes(10, 10))[9])
	st.Must(t, s.Prune(2*st.Retention))
	st.Must(t, s.Close())
	st.Must(t, openAt(t, disk, 24*time.Hour).BeginAfter(st.After(items[19])))
	s = openAt(t, disk.Clone(), 25*time.Hour)
	st.Must(t, s.Prune(time.Second))
	expect(t, stream.Follow(s, reached(t, items[:13])), "conflict(a10) +a10'")
	if ranges := s.Ranges(st.Alice); len(ranges) != 1 || ranges[0].First != 10 {
		t.Errorf("the node has %v", ranges)
	}
}
