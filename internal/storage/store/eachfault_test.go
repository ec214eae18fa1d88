package store_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/durable"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// failing is a disk on which the operations numbered from first to last fail, reads included.
type failing struct {
	disk        *memfs.FS
	ops         int
	first, last int
	err         error
	// lands makes a write or a sync that fails reach the disk all the same.
	lands bool
}

func (d *failing) fault() error {
	if d.ops++; d.first <= d.ops && d.ops <= d.last {
		return d.err
	}
	return nil
}

func (d *failing) do(op func() error) error {
	if err := d.fault(); err != nil {
		return err
	}
	return op()
}

func get[T any](d *failing, op func() (T, error)) (none T, err error) {
	if err := d.fault(); err != nil {
		return none, err
	}
	return op()
}

func (d *failing) sync(op func() error) error {
	err := d.fault()
	if err == nil {
		return op()
	}
	if !d.lands {
		d.disk.FailSyncs(1)
	}
	_ = op()
	return err
}

func (d *failing) List() (map[string]int64, error) { return get(d, d.disk.List) }
func (d *failing) Free() (int64, error)            { return get(d, d.disk.Free) }
func (d *failing) Sync() error                     { return d.sync(d.disk.Sync) }

func (d *failing) Read(name string, offset int64, n int) ([]byte, error) {
	return get(d, func() ([]byte, error) { return d.disk.Read(name, offset, n) })
}

func (d *failing) ReadInto(name string, offset int64, p []byte) error {
	return d.do(func() error { return d.disk.ReadInto(name, offset, p) })
}

func (d *failing) Overwrite(name string, offset int64, data []byte) error {
	return d.do(func() error { return d.disk.Overwrite(name, offset, data) })
}

func (d *failing) Rename(from, to string) error {
	return d.do(func() error { return d.disk.Rename(from, to) })
}

func (d *failing) Remove(name string) error {
	return d.do(func() error { return d.disk.Remove(name) })
}

func (d *failing) Append(name string) (store.File, error) {
	f, err := get(d, func() (store.File, error) { return d.disk.Append(name) })
	return failingFile{f, d}, err
}

type failingFile struct {
	store.File
	d *failing
}

func (f failingFile) Sync() error { return f.d.sync(f.File.Sync) }

func (f failingFile) Truncate(size int64) error {
	return f.d.do(func() error { return f.File.Truncate(size) })
}

func (f failingFile) Write(p []byte) (int, error) {
	err := f.d.fault()
	if err == nil {
		return f.File.Write(p)
	}
	n := 0
	if f.d.lands {
		n, _ = f.File.Write(p[:len(p)-1])
	}
	return n, err
}

func (f failingFile) WriteAt(p []byte, offset int64) (int, error) {
	err := f.d.fault()
	if err == nil {
		return f.File.WriteAt(p, offset)
	}
	n := 0
	if f.d.lands {
		n, _ = f.File.WriteAt(p[:len(p)-1], offset)
	}
	return n, err
}

// ledger is a workload, and what its caller was told. Alice signs on this node, and Bob's blocks are received.
type ledger struct {
	disk    *failing
	store   *store.Store // nil after a start that failed
	now     time.Duration
	tries   int
	unknown int // outcomes
	saved   []store.Item
	refused []store.Item
	// consumers has, for the answer "no error" and each "unknown" since, how far each consumer has acknowledged.
	consumers []map[string]uint64
}

func (l *ledger) start() {
	opts := st.Options()
	opts.Wall, opts.Now = time.Unix(1e9, 0), l.now
	opts.Limit = 50_000
	l.store, _ = store.Open(l.disk, opts)
}

func (l *ledger) note(items ...store.Item) {
	for i, err := range l.store.SaveAll(items, l.now) {
		switch {
		case err == nil:
			l.saved = append(l.saved, items[i])
		case errors.Is(err, durable.ErrUnknown):
			l.unknown++
		default:
			l.refused = append(l.refused, items[i])
		}
	}
}

// next makes new bytes for the number after the highest that the store knows.
func (l *ledger) next(producer ident.Key) store.Item {
	at := store.Position{Producer: producer}
	if h := l.store.Latest(producer); h != nil {
		at.Seq, at.Hash = h.Seq, h.Hash
	}
	l.tries++
	item := st.Block(producer, at.Seq+1, at.Hash, fmt.Appendf(nil, "%2000d", l.tries))
	item.Own = producer == st.Alice
	return item
}

func (l *ledger) publish() {
	if !l.store.Stats().Blind {
		l.note(l.next(st.Alice), l.next(st.Bob))
	}
}

func (l *ledger) receive() {
	if !l.store.Stats().Blind {
		l.note(l.next(st.Bob))
	}
}

func (l *ledger) read() {
	for _, item := range l.saved {
		_, _ = l.store.Read(item.Header)
	}
}

func consumersOf(s *store.Store) map[string]uint64 {
	all := map[string]uint64{}
	for _, name := range s.Consumers.Names() {
		all[name] = 0
		if marks, _ := s.Consumers.Marks(name); len(marks) > 0 {
			all[name] = marks[0].Seq
		}
	}
	return all
}

// edit runs a change of the consumers, which change does to their model.
func (l *ledger) edit(run func() error, change func(map[string]uint64)) {
	after := consumersOf(l.store)
	change(after)
	if err := run(); err == nil {
		l.consumers = []map[string]uint64{after}
	} else if errors.Is(err, durable.ErrUnknown) {
		l.unknown++
		l.consumers = append(l.consumers, after)
	}
}

func (l *ledger) create(name string) {
	l.edit(func() error { return l.store.Consumers.Create(name, nil) }, func(all map[string]uint64) { all[name] = 0 })
}

func (l *ledger) remove(name string) {
	l.edit(func() error { return l.store.Consumers.Delete(name) }, func(all map[string]uint64) { delete(all, name) })
}

func (l *ledger) ack(name string) {
	if h := l.store.Latest(st.Alice); h != nil && l.store.Has(h) {
		marks := st.Marks(store.Item{Header: h})
		l.edit(func() error { return l.store.Consumers.Ack(name, marks) }, func(all map[string]uint64) { all[name] = h.Seq })
	}
}

func (l *ledger) prune() { _ = l.store.Prune(l.now, store.Position{Producer: st.Alice}) }

// expire lets Bob's blocks so far go. Alice's stay, so a small disk has them copied.
func (l *ledger) expire() {
	l.now += 2 * st.Retention
	l.saved = slices.DeleteFunc(l.saved, func(item store.Item) bool { return !item.Own })
	l.prune()
}

func (l *ledger) stop() {
	_ = l.store.Close()
	l.start()
}

// run stops after the step in which an operation with that number came, or at the end.
func (l *ledger) run(until int) {
	create := func(name string) func() { return func() { l.create(name) } }
	ack := func() { l.ack("app") }
	remove := func(name string) func() { return func() { l.remove(name) } }
	kill := l.start
	for _, step := range []func(){
		l.publish, create("app"), l.receive, ack, l.publish, ack, create("other"), l.read, l.prune, l.publish,
		kill, l.prune, l.publish, ack, remove("other"), l.receive, l.stop, l.read, l.prune, remove("app"), l.publish, l.receive,
		l.expire, l.publish, kill, l.publish,
	} {
		if l.store == nil {
			l.start()
		}
		if l.store != nil {
			step()
		}
		if l.disk.ops >= until {
			return
		}
	}
}

func (l *ledger) check(t *testing.T, disk store.FS) {
	t.Helper()
	s := st.Open(t, disk)
	wantHeld(t, s, l.saved...)
	for _, item := range l.refused {
		wantEqual(t, "a refused block's return", s.Has(item.Header), false)
	}
	own := s.Between(st.Alice, 1, store.MaxSeq)
	for i, h := range own {
		wantEqual(t, "an own block's number", h.Seq, uint64(i+1))
	}
	if latest := s.Latest(st.Alice); latest != nil {
		wantEqual(t, "the highest number that is used", latest.Seq, uint64(len(own)))
	}
	wantEqual(t, "a false note on the consumers", slices.Contains(s.Stats().DamagedNames, "consumers.log"), false)
	found := consumersOf(s)
	if !slices.ContainsFunc(l.consumers, func(told map[string]uint64) bool { return maps.Equal(told, found) }) {
		t.Errorf("the consumers are %v, and not one of %v", found, l.consumers)
	}
}

func newLedger(fault failing) *ledger {
	fault.disk = memfs.New()
	fault.disk.SetCapacity(1 << 20)
	return &ledger{disk: &fault, consumers: []map[string]uint64{{}}}
}

// Each file operation of a workload fails in turn: once, with the next few, and for good. The disk then heals, and the
// store is opened again after a kill, a power loss and a clean stop, both at once and at the workload's end.
func TestEachFileOperationFailsInTurn(t *testing.T) {
	const never = 1 << 30
	sound := newLedger(failing{})
	sound.run(never)
	sound.check(t, sound.disk.disk)
	for _, more := range []int{0, 1, 3, never} {
		for _, kind := range []failing{{err: syscall.EIO}, {err: syscall.ENOSPC, lands: true}} {
			t.Run(fmt.Sprintf("%v, and %d more", kind.err, more), func(t *testing.T) {
				t.Parallel()
				for first := 1; first <= sound.disk.ops; first++ {
					kind.first, kind.last = first, first+more
					failAndHeal(t, kind, first)
					failAndHeal(t, kind, never)
				}
			})
		}
	}
}

func failAndHeal(t *testing.T, fault failing, until int) {
	defer func() {
		if t.Failed() {
			t.Fatalf("operations %d to %d failed, and the workload ran until %d", fault.first, fault.last, until)
		}
	}()
	l := newLedger(fault)
	l.run(until)
	if fault.first == fault.last {
		wantEqual(t, "the count of unknown outcomes after one fault", l.unknown, 0)
	}
	disk := l.disk.disk
	l.disk.last = 0
	l.check(t, disk.Clone())
	l.check(t, disk.AfterPowerLoss(seeded(fault.first)))
	if l.store != nil {
		st.Must(t, l.store.Close())
		l.check(t, disk.AfterPowerLoss(seeded(fault.first)))
	}
}

// badTables fails every sync of a table, and of its replacement.
type badTables struct {
	*memfs.FS
	bad bool
}

func (d *badTables) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	if strings.Contains(name, ".idx") {
		f = badTable{f, d}
	}
	return f, err
}

type badTable struct {
	store.File
	disk *badTables
}

func (f badTable) Sync() error {
	if f.disk.bad {
		return syscall.ENOSPC
	}
	return f.File.Sync()
}

func TestABlockThatIsRefusedWhileNoTableCanBeSyncedUsesNoNumber(t *testing.T) {
	for seed := range 40 {
		disk, chain := &badTables{FS: memfs.New()}, st.Chain(st.Alice, 2)
		s, saved := st.Open(t, disk), chain[:seed%2]
		st.Save(t, s, 0, saved...)
		disk.bad = true
		if err := saveOwn(s, chain[len(saved)]); !errors.Is(err, store.ErrFull) || errors.Is(err, durable.ErrUnknown) {
			t.Fatal(err)
		}
		after := disk.AfterPowerLoss(seeded(seed))
		s = st.Open(t, after)
		wantHeld(t, s, saved...)
		wantEqual(t, "the use of its number", s.Latest(st.Alice) != nil && s.Latest(st.Alice).Seq > uint64(len(saved)), false)

		st.Must(t, s.Prune(2*st.Retention))
		files, err := after.List()
		st.Must(t, err)
		for name := range files {
			wantEqual(t, "the survival of "+name, strings.HasPrefix(name, "0"), false)
		}
	}
}

func TestAnOwnBlockIsSavedAfterAnyOneFaultInTheSaveOfAnother(t *testing.T) {
	for fault := 1; fault <= 20; fault++ {
		disk := &failing{disk: memfs.New(), err: syscall.ENOSPC}
		s, others := st.Open(t, disk), st.Chain(st.Bob, 3)
		disk.first, disk.last = disk.ops+fault, disk.ops+fault
		_ = save(s, others[0])
		_ = save(s, others[1])
		disk.last = 0
		own := st.Chain(st.Alice, 1)[0]
		own.Own = true
		st.Must(t, errors.Join(s.SaveAll([]store.Item{others[2], own}, 0)...))
		wantHeld(t, afterPowerLoss(t, disk.disk, fault), others[2], own)
	}
}
