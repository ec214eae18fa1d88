package store_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// model is what a store has promised so far. Any operation may meet a fault, after which the model
// allows both outcomes; and after each one a copy of the disk loses power and is checked too.
type model struct {
	disk   *memfs.FS
	store  *store.Store
	blocks []store.Item // all that may ever be saved
	length uint64       // of each chain
	now    time.Duration

	saved  map[int]bool          // by index into blocks: reported as saved, or shown
	born   map[int]time.Duration // the true time of each block's publishing
	latest map[ident.Key]uint64
	acked  uint64 // of Alice's blocks, the consumer has surely acknowledged this many
	// released is how many it may have. Bob's blocks are all acknowledged.
	released uint64
}

func newModel(t *rapid.T, length int) *model {
	m := &model{
		disk: memfs.New(), saved: map[int]bool{}, born: map[int]time.Duration{}, latest: map[ident.Key]uint64{},
		blocks: slices.Concat(st.Chain(st.Alice, length), st.Chain(st.Bob, length)), length: uint64(length),
	}
	m.blocks = append(m.blocks, st.Extend(st.After(m.blocks[length/4]), "fork", 3)...)
	m.store = m.open(t, m.disk)
	st.Must(t, m.store.Consumers.Create("app", []store.Mark{{Position: store.Position{Producer: st.Bob, Seq: m.length}}}))
	return m
}

func (m *model) open(t *rapid.T, disk store.FS) *store.Store {
	s, err := store.Open(disk, m.options())
	st.Must(t, err)
	return s
}

func (m *model) options() store.Options {
	opts := st.Options()
	opts.Now = m.now
	return opts
}

// faulty runs an operation, often with a fault in the middle of it.
func (m *model) faulty(op func(*rapid.T) error) func(*rapid.T) {
	return func(t *rapid.T) {
		fault := rapid.SampledFrom([]string{"none", "none", "sync", "full", "kill", "power"}).Draw(t, "fault")
		switch fault {
		case "sync":
			m.disk.FailSyncs(rapid.IntRange(1, 3).Draw(t, "syncs"))
		case "full":
			m.disk.SetCapacity(m.disk.Used() + rapid.Int64Range(0, 900).Draw(t, "room"))
		case "kill", "power":
			m.disk.CutPowerAfter(rapid.IntRange(0, 14).Draw(t, "steps"))
		}
		if err := op(t); fault == "none" {
			st.Must(t, err)
		}
		m.disk.FailSyncs(0)
		m.disk.SetCapacity(-1)
		switch fault {
		case "kill":
			m.disk.Revive()
			m.store = m.open(t, m.disk)
		case "power":
			m.disk.PowerLoss(seeded(rapid.Int().Draw(t, "seed")))
			m.store = m.open(t, m.disk)
		}
	}
}

func (m *model) save(t *rapid.T) error {
	return m.saveAll(rapid.SliceOfN(rapid.IntRange(0, len(m.blocks)-1), 1, 4).Draw(t, "blocks"))
}

// saveRun saves enough blocks in a row for the index to pack some.
func (m *model) saveRun(t *rapid.T) error {
	var picked []int
	for i := rapid.IntRange(0, len(m.blocks)-1).Draw(t, "first"); i < len(m.blocks) && len(picked) < 40; i++ {
		picked = append(picked, i)
	}
	return m.saveAll(picked)
}

func (m *model) saveAll(picked []int) error {
	var items []store.Item
	for _, i := range picked {
		// A block's predecessors were published no later than it was.
		for j, b := range m.blocks {
			h := m.blocks[i].Header
			if _, known := m.born[j]; !known && b.Header.Producer == h.Producer && b.Header.Seq <= h.Seq {
				m.born[j] = m.now
			}
		}
		item := m.blocks[i]
		item.Age = m.now - m.born[i]
		items = append(items, item)
	}
	errs := m.store.SaveAll(items, m.now)
	for k, i := range picked {
		if errs[k] == nil {
			m.noteSaved(i)
		}
	}
	return errors.Join(errs...)
}

func (m *model) noteSaved(i int) {
	h := m.blocks[i].Header
	m.saved[i], m.latest[h.Producer] = true, max(m.latest[h.Producer], h.Seq)
}

func (m *model) prune(t *rapid.T) error {
	m.now += time.Duration(rapid.IntRange(0, 70).Draw(t, "minutes")) * time.Minute
	return m.store.Prune(m.now)
}

func (m *model) ack(t *rapid.T) error {
	seq := rapid.Uint64Range(1, m.length).Draw(t, "seq")
	m.released = max(m.released, seq)
	err := m.store.Consumers.Ack("app", []store.Mark{{Position: store.Position{Producer: st.Alice, Seq: seq}}})
	if err == nil {
		m.acked = max(m.acked, seq)
	}
	return err
}

func (m *model) saveHeader(t *rapid.T) error {
	h := rapid.SampledFrom(m.blocks).Draw(t, "header").Header
	err := m.store.SaveHeaders(h)
	if err == nil {
		m.latest[h.Producer] = max(m.latest[h.Producer], h.Seq)
	}
	return err
}

// reopen lets faults strike Close and Open themselves.
func (m *model) reopen(t *rapid.T) error {
	closing := m.store.Close()
	s, err := store.Open(m.disk, m.options())
	if err != nil {
		m.disk.FailSyncs(0)
		m.disk.Revive()
		s = m.open(t, m.disk)
	}
	m.store = s
	return closing
}

func (m *model) check(t *rapid.T) {
	// Whatever the index shows is a promise, also where its save was reported as failed.
	for i, item := range m.blocks {
		if m.store.Has(item.Header) {
			m.noteSaved(i)
		}
	}
	m.verify(t, m.store)
	m.verify(t, m.open(t, m.disk.AfterPowerLoss(seeded(rapid.Int().Draw(t, "seed")))))
}

func (m *model) verify(t *rapid.T, s *store.Store) {
	held, count := map[ident.Key][]uint64{}, 0
	for i, item := range m.blocks {
		h := item.Header
		if !s.Has(h) {
			expired := m.now-m.born[i] >= st.Retention && (h.Producer == st.Bob || h.Seq <= m.released)
			if m.saved[i] && !expired {
				t.Fatalf("block %d of %x is lost", h.Seq, h.Producer[0])
			}
			continue
		}
		wantHeld(t, s, item)
		if age, _ := s.Age(h, m.now); age > m.now-m.born[i] {
			t.Fatalf("block %d is given the age %v, and has %v", h.Seq, age, m.now-m.born[i])
		}
		held[h.Producer], count = append(held[h.Producer], h.Seq), count+1
	}
	for producer := range m.latest {
		if latest := s.Latest(producer); latest == nil || latest.Seq < m.latest[producer] {
			t.Fatalf("the latest header is %+v, and was number %d", latest, m.latest[producer])
		}
		if got, want := fmt.Sprint(s.Ranges(producer)), fmt.Sprint(rangesOf(held[producer])); got != want {
			t.Fatalf("the ranges are %s, want %s", got, want)
		}
	}
	c, found := s.Consumers.Marks("app")
	if seq := stream.Cursor(c).At(st.Alice).Seq; !found || seq < m.acked || seq > m.released {
		t.Fatalf("the consumer is %+v, want it between %d and %d", c, m.acked, m.released)
	}
	if stats := s.Stats(); stats.Blocks != count || stats.DamagedBlocks+stats.DamagedFiles > 0 {
		t.Fatalf("%d blocks are held and none was damaged, but the figures are %+v", count, stats)
	}
}

func rangesOf(seqs []uint64) (ranges []store.Range) {
	for _, seq := range slices.Sorted(slices.Values(seqs)) {
		if n := len(ranges); n > 0 && seq <= ranges[n-1].Last+1 {
			ranges[n-1].Last = seq
		} else {
			ranges = append(ranges, store.Range{First: seq, Last: seq})
		}
	}
	return ranges
}

func TestPromisesHoldThroughAnyFaultAtAnyStep(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, 12)
		t.Repeat(map[string]func(*rapid.T){
			"save": m.faulty(m.save), "save more": m.faulty(m.save), "prune": m.faulty(m.prune), "ack": m.faulty(m.ack),
			"header": m.faulty(m.saveHeader), "reopen": m.faulty(m.reopen), "": m.check,
		})
	})
}

func TestPromisesHoldForPackedBlocks(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, 70)
		t.Repeat(map[string]func(*rapid.T){
			"save": m.faulty(m.save), "save a run": m.faulty(m.saveRun), "prune": m.faulty(m.prune), "ack": m.faulty(m.ack),
			"reopen": m.faulty(m.reopen), "": m.check,
		})
	})
}
