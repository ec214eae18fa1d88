package store_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/durable"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestEveryConsumerAcknowledgesEveryProducerOnADiskThatStaysFull(t *testing.T) {
	disk := memfs.New()
	s, items := crowded(t, disk, 100)
	disk.SetCapacity(0)
	marks := st.Marks(items...)
	for round := range store.RefBlocks {
		for i := range items {
			items[i] = st.Extend(st.After(items[i]), "main", 1)[0]
			marks[i] = marks[i].Take(items[i].Header)
		}
		for _, name := range s.Consumers() {
			st.Must(t, s.Ack(name, marks))
		}
		disk.PowerLoss(seeded(round))
		s = st.Open(t, disk)
		for _, name := range s.Consumers() {
			if got, _ := s.Consumer(name); !slices.Equal(got, marks) {
				t.Fatalf("round %d was not kept", round)
			}
		}
	}
	st.Must(t, s.DeleteConsumer("0"))
	wantErr(t, s.CreateConsumer("0", nil), store.ErrFull)
	wantEqual(t, "the count of consumers", len(afterPowerLoss(t, disk, 0).Consumers()), 4)
}

// fullDiskSteps changes the consumers while the disk is full and while it is not. Twice the journal comes back
// to the very consumers that it had before the disk filled.
func (l *ledger) fullDiskSteps(chain []store.Item) []func() {
	ack := func(seq uint64) func() {
		return func() {
			l.edit(func() error { return l.store.Ack("app", st.Marks(chain[seq-1])) }, func(all map[string]uint64) { all["app"] = max(all["app"], seq) })
		}
	}
	create, remove := func() { l.create("app") }, func() { l.remove("app") }
	full, room := func() { l.disk.disk.SetCapacity(0) }, func() { l.disk.disk.SetCapacity(1 << 20) }
	kill := l.start
	return []func(){
		create, full, ack(1), ack(2), kill, ack(3), l.prune, l.stop, ack(4), remove, kill, room, create, kill,
		ack(1), full, ack(2), ack(3), room, l.prune, remove, l.stop, create, full, ack(1), room, ack(2), l.stop,
	}
}

// runOnAFullDisk checks after each step what a kill or a power loss would leave.
func runOnAFullDisk(t *testing.T, fault failing) *ledger {
	l := newLedger(fault)
	l.saved = st.Chain(st.Alice, 4)
	disk := l.disk.disk
	st.Save(t, st.Open(t, disk), 0, l.saved...)
	for i, step := range l.fullDiskSteps(l.saved) {
		if l.store == nil {
			l.start()
		}
		if l.store != nil {
			step()
		}
		if l.disk.ops >= fault.first {
			l.check(t, disk.Clone())
			l.check(t, disk.AfterPowerLoss(seeded(fault.first+i)))
		}
		if t.Failed() {
			t.Fatalf("after step %d, with operations %d to %d failing", i, fault.first, fault.last)
		}
	}
	return l
}

func TestEachFileOperationFailsInTurnOnAFullDisk(t *testing.T) {
	t.Parallel()
	ops := runOnAFullDisk(t, failing{}).disk.ops
	for _, more := range []int{0, 3} {
		for _, kind := range []failing{{err: syscall.EIO}, {err: syscall.ENOSPC, lands: true}} {
			for first := 1; first <= ops; first++ {
				kind.first, kind.last = first, first+more
				if l := runOnAFullDisk(t, kind); more == 0 && l.unknown > 0 {
					t.Fatalf("the one fault of operation %d left an outcome unknown", first)
				}
			}
		}
	}
}

func TestNoPowerCutOnAFullDiskLosesAnAcknowledgement(t *testing.T) {
	chain := st.Chain(st.Alice, 4)
	for steps := range 80 {
		disk := memfs.New()
		s := st.Open(t, disk)
		st.Save(t, s, 0, chain...)
		st.Must(t, s.CreateConsumer("app", nil))
		disk.SetCapacity(0)
		st.Must(t, s.Ack("app", st.Marks(chain[0])))
		disk.CutPowerAfter(steps)
		acked := 1
		for acked < len(chain) && s.Ack("app", st.Marks(chain[acked])) == nil {
			acked++
		}
		for seed := range 10 {
			if found := consumersOf(afterPowerLoss(t, disk, seed))["app"]; found < uint64(acked) {
				t.Fatalf("block %d was acknowledged, and the consumer stands at %d", acked, found)
			}
		}
	}
}

// copying is a full file system that writes nothing in place.
type copying struct{ *memfs.FS }

func (copying) Overwrite(string, int64, []byte) error { return syscall.ENOSPC }

func TestAFullDiskThatCopiesOnWriteRefusesAnAcknowledgementForCertain(t *testing.T) {
	disk := memfs.New()
	s, items := crowded(t, copying{disk}, 1)
	disk.SetCapacity(0)
	err := s.Ack("0", st.Marks(st.Extend(st.After(items[0]), "main", 1)...))
	if !errors.Is(err, store.ErrFull) || errors.Is(err, durable.ErrUnknown) {
		t.Error(err)
	}
}
