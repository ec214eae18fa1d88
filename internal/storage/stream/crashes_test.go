package stream_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// application keeps its cursor with its state, as the promise asks, and judges each event.
type application struct {
	cursor    string
	last      map[ident.Key]store.Position
	conflicts map[string]bool
	heard     map[ident.Hash]bool // delivered
}

func (a *application) follow(t *rapid.T, s *store.Store) *stream.Follower {
	c, err := stream.Parse(a.cursor)
	st.Must(t, err)
	return stream.Follow(s, c)
}

func (a *application) take(t *rapid.T, f *stream.Follower) bool {
	e, ok, err := f.NextBody()
	st.Must(t, err)
	if !ok {
		return false
	}
	last := a.last[e.Producer]
	switch {
	case e.Kind == stream.Conflict && e.Producer == st.Alice && (e.Possible || e.Seq > 1 && e.Seq <= uint64(1+len(fork))):
		a.conflicts[e.ID] = true
	case e.Kind == stream.Sibling && e.Producer == st.Alice && (e.Possible || !a.heard[e.Header.Hash]):
		a.heard[e.Header.Hash] = true
	case e.Kind != stream.Block || e.Seq != last.Seq+1:
		t.Fatalf("after block %d comes %+v", last.Seq, e)
	case e.Header.Prev != last.Hash && !a.conflicts[stream.ConflictID(e.Producer, last.Seq)]:
		t.Fatalf("block %d does not extend the cursor, and no conflict was told", e.Seq)
	default:
		a.heard[e.Header.Hash] = true
		a.last[e.Producer] = st.After(st.Block(e.Producer, e.Seq, last.Hash, e.Body))
	}
	a.cursor = f.Cursor().String()
	return true
}

func TestEachBlockIsSeenOnceAcrossCrashesMovesAndOldDisks(t *testing.T) {
	blocks := slices.Concat(alice, bob, fork, st.Extend(st.After(fork[1]), "third", 2))
	rapid.Check(t, func(t *rapid.T) {
		app := &application{stream.Cursor{}.String(), map[ident.Key]store.Position{}, map[string]bool{}, map[ident.Hash]bool{}}
		disk, others := memfs.New(), []*memfs.FS{memfs.New()}
		s := st.Open(t, disk)
		f := app.follow(t, s)
		restart := func(t *rapid.T, on *memfs.FS) {
			others = append(others, disk.Clone())
			disk, s = on, st.Open(t, on)
			f = app.follow(t, s)
		}
		random := func(t *rapid.T) *rand.Rand { return rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)) }
		t.Repeat(map[string]func(*rapid.T){
			"save": func(t *rapid.T) {
				st.Save(t, s, 0, rapid.SliceOfN(rapid.SampledFrom(blocks), 3, 9).Draw(t, "blocks")...)
			},
			"read": func(t *rapid.T) {
				for range rapid.IntRange(1, 6).Draw(t, "events") {
					app.take(t, f)
				}
			},
			"application crashes before it commits": func(t *rapid.T) {
				f.Next()
				f = app.follow(t, s)
			},
			"power loss during a save": func(t *rapid.T) {
				disk.CutPowerAfter(rapid.IntRange(0, 6).Draw(t, "steps"))
				s.SaveAll(rapid.SliceOfN(rapid.SampledFrom(blocks), 1, 3).Draw(t, "blocks"), 0)
				restart(t, disk.AfterPowerLoss(random(t)))
			},
			"old or empty disk": func(t *rapid.T) { restart(t, others[random(t).IntN(len(others))].Clone()) },
			"base rises": func(t *rapid.T) {
				st.Must(t, s.BeginAfter(st.After(rapid.SampledFrom(blocks).Draw(t, "base"))))
			},
		})

		for app.take(t, f) {
		}
		for _, b := range blocks {
			h := b.Header
			held, _ := s.RangeFrom(h.Producer, h.Seq) // below a hole a block may wait
			if s.Has(h) && held.Last >= app.last[h.Producer].Seq && h.Seq <= app.last[h.Producer].Seq && !app.heard[h.Hash] {
				t.Fatalf("a held version of block %d was not delivered", h.Seq)
			}
		}
		st.Save(t, s, 0, blocks...)
		for events := 0; app.take(t, f); events++ {
			if events > 3*len(blocks) {
				t.Fatalf("the stream does not come to rest")
			}
		}
		if app.last[st.Alice] != st.After(alice[8]) || app.last[st.Bob] != st.After(bob[8]) || len(app.heard) != len(blocks) {
			t.Fatalf("with every block saved the application has %+v", app)
		}
	})
}
