package stream_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// counted counts the blocks that are read of a history.
type counted struct {
	position.History
	visits int
}

func (c *counted) count(blocks []position.Block) []position.Block {
	c.visits += len(blocks)
	return blocks
}

func (c *counted) Between(first, last uint64) []position.Block {
	return c.count(c.History.Between(first, last))
}

func (c *counted) Outline(first, last uint64, near []uint64) []position.Block {
	return c.count(c.History.Outline(first, last, near))
}

// unfolded is a history whose outlines have every block.
type unfolded struct{ position.History }

func (u unfolded) Outline(first, last uint64, _ []uint64) []position.Block {
	return u.Between(first, last)
}

// branchFrom returns some descendants of a block.
func branchFrom(parent store.Item, name string, n int) []store.Item {
	items := st.Extend(st.After(parent), name, n)
	for _, item := range items {
		item.Header.Parent, parent = parent.Header.Lineage(), item
	}
	return items
}

func TestNoQuestionOfAReaderVisitsTheWholeHistory(t *testing.T) {
	const held, most = 30_000, 600
	items, s := signed(held+9000), storeWith(t)
	for _, err := range s.SaveAll(items[:held], 0) {
		st.Must(t, err)
	}
	for i := range 2 * position.MaxEnds { // so that a mark forgets some
		st.Save(t, s, 0, branchFrom(items[i*1500], "fork", 1)...)
	}
	tip := stream.End(s)[0]
	far := position.NewReader(tip, s.History(st.Alice), new(position.Memory))
	for _, item := range items[held:] {
		far.Take(item.Header, s.Network())
	}
	marks := map[string]position.Mark{"at the tip": tip, "far ahead": far.Mark(), "that is old": position.Old(tip.Position)}
	questions := map[string]func(position.History){
		"a checkpoint": func(h position.History) {
			position.Begin(store.Position{Producer: st.Alice}, 1).All(tip.Position, h, 1)
		},
		"acknowledging a block":       func(h position.History) { tip.Through(tip.Position, h, 1) },
		"acknowledging by its number": func(h position.History) { tip.Proven(tip.Position, h, 1) },
	}
	for name, m := range marks {
		questions["a reader "+name] = func(h position.History) { position.NewReader(m, h, new(position.Memory)).Owed() }
		questions["a consumer "+name] = func(h position.History) { position.Evidence{History: h}.Released(m) }
	}
	for name, ask := range questions {
		history := &counted{History: s.History(st.Alice)}
		if ask(history); history.visits > most {
			t.Errorf("%s visits %d of %d blocks", name, history.visits, held)
		}
	}
}

// randomStore holds most of some branches, saved in any order, and parts of them as old or expired.
func randomStore(t *testing.T, r *rand.Rand, branches [][]store.Item) (_ *store.Store, lacking []store.Item) {
	s, parts := storeWith(t), slices.Collect(slices.Chunk(slices.Concat(branches...), 20+r.IntN(400)))
	for now, i := range r.Perm(len(parts)) {
		kind := r.IntN(10)
		for _, item := range parts[i] {
			if item.Old = kind < 2; kind == 0 {
				item.Age = st.Retention
			}
			if kind == 2 {
				lacking = append(lacking, item)
			} else {
				st.Save(t, s, time.Duration(now), item)
			}
		}
	}
	return s, lacking
}

// answers returns all that is said of a mark, and the marks of a reader that goes on from it for some steps.
func answers(m position.Mark, s *store.Store, h position.History, steps int) (said []any, marks []position.Mark) {
	r := position.NewReader(m, h, new(position.Memory))
	for step := range steps {
		if step%50 == 49 {
			r.Changed([]uint64{1}, s.Serial())
		}
		next, possible := r.Owed()
		first, _ := r.Doubtful()
		if said = append(said, possible, first); next != nil {
			said = append(said, *next)
		} else {
			next = s.Preferred(st.Alice, r.Seq+1)
		}
		if next == nil && first == 0 {
			break
		} else if next == nil {
			r.StopWaiting()
			continue
		}
		r.Take(next, 1)
	}
	head := stream.Head(s, st.Alice)
	marks = []position.Mark{r.Mark(), r.Mark().Skip(r.Seq + 30), m.Through(head, h, 1), m.Proven(head, h, 1)}
	if m.Seq <= head.Seq {
		marks = append(marks, m.All(head, h, 1))
	}
	return said, marks
}

func TestFoldsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(40) {
		r, branches := rand.New(rand.NewPCG(seed, 0)), [][]store.Item{signed(600)}
		for i := range r.IntN(2 * position.MaxEnds) {
			from := branches[r.IntN(len(branches))/2]
			branches = append(branches, branchFrom(from[r.IntN(len(from))], fmt.Sprint(i), 1+r.IntN(2)*r.IntN(60)))
		}
		m := stream.Cursor{}.Mark(st.Alice)
		if at := st.After(branches[0][r.IntN(600)]); seed%2 == 0 {
			m = []position.Mark{{Position: at}, position.Old(at), position.Begin(at, 1)}[r.IntN(3)]
		}
		for move := range 5 {
			s, lacking := randomStore(t, r, branches)
			folded, steps := s.History(st.Alice), r.IntN(900)
			got, gotMarks := answers(m, s, folded, steps)
			want, wantMarks := answers(m, s, unfolded{folded}, steps)
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d, move %d: with folds a reader is owed other blocks", seed, move)
			}
			for i, want := range wantMarks {
				if gotMarks[i] != want {
					t.Errorf("seed %d, move %d: with folds mark %d is\n%s, want\n%s", seed, move, i, gotMarks[i].Lineage(), want.Lineage())
				}
			}
			e := position.Evidence{Network: 1, Reach: 1000}
			for _, m = range wantMarks[:1+r.IntN(len(wantMarks))] {
				e.History = folded
				got, gotTaken := e.Released(m)
				e.History = unfolded{folded}
				if want, wantTaken := e.Released(m); got != want || gotTaken != wantTaken {
					t.Fatalf("seed %d, move %d: with folds a consumer releases up to %d, want %d", seed, move, got, want)
				}
				st.Save(t, s, time.Second, lacking...)
				e.Taken, lacking = gotTaken, nil
			}
		}
	}
}
