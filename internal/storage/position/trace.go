package position

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	// maxTraces leaves room for each branch of a mark, and of an earlier one.
	maxTraces = 2 * (1 + MaxEnds)
	// traceWait is how long a trace that has come further keeps blocks from going unproven. It outlasts one lost round of questions.
	traceWait = time.Minute
)

// Traces are a reader's branches, as a full node follows them down to its own blocks through the headers that peers show.
// That needs no room on the disk. The zero value has none.
type Traces struct {
	all   []trace
	until time.Duration // on the store's clock: see traceWait
}

type trace struct {
	of     *branch
	from   anchor        // the highest block of the branch that it stands for
	lowest *block.Header // nil until the first has come
	floor  uint64        // the lowest number that is in doubt
}

// next returns the number whose header is needed, or zero once the trace has come to the node's own blocks or below them.
func (tr trace) next() uint64 {
	if tr.lowest == nil {
		return tr.from.seq
	} else if tr.lowest.Seq <= tr.floor {
		return 0
	}
	return tr.lowest.Seq - 1
}

// Awaited returns the numbers whose headers would take the traces further, the lowest first.
func (ts Traces) Awaited() (numbers []uint64) {
	for _, tr := range ts.all {
		if tr.next() != 0 {
			numbers = append(numbers, tr.next())
		}
	}
	slices.Sort(numbers)
	return numbers
}

// Trace returns the traces that a mark needs: one from the lowest block that each branch names above the first doubtful one.
func (e Evidence) Trace(m Mark) Traces {
	t, ts := m.Firm().tree(), e.Traces
	blocks := t.judge(e.History, 0, t.Seq+1).blocks
	first := slices.IndexFunc(blocks, func(b verdict) bool { return b.doubtful && !b.taken })
	if first < 0 {
		return Traces{}
	}
	floor := blocks[first].Seq
	ts.all = slices.DeleteFunc(slices.Clone(ts.all), func(tr trace) bool { return tr.lowest == nil || tr.lowest.Seq < floor })
	for _, b := range t.branches {
		named := append(slices.Clone(b.anchors), anchor{b.last, b.ref})
		i := slices.IndexFunc(named, func(a anchor) bool { return a.seq > floor && a.ref != 0 })
		if i >= 0 && b.first <= floor && !slices.ContainsFunc(ts.all, func(tr trace) bool { return tr.from == named[i] }) {
			ts.all = append(ts.all, trace{of: b, from: named[i], floor: floor})
		}
	}
	slices.SortStableFunc(ts.all, func(a, b trace) int { return cmp.Compare(a.next(), b.next()) })
	ts.all = ts.all[:min(len(ts.all), maxTraces)]
	return ts
}

// Follow takes a genuine header at a time on the store's clock, and reports whether a trace has come further.
func (ts *Traces) Follow(h *block.Header, history History, now time.Duration) (moved bool) {
	awaited, b := ts.Awaited(), Block{Header: h, Lineage: h.Lineage()}
	for i := 0; i < len(ts.all); i++ {
		tr := &ts.all[i]
		if tr.next() != h.Seq || tr.lowest == nil && !tr.from.ref.names(b) || tr.lowest != nil && !tr.lowest.Follows(h) {
			continue
		}
		if tr.lowest != nil && h.Seq == awaited[0] { // a mark that moves on begins ever higher ones
			ts.until = now + traceWait
		}
		if tr.lowest, moved = h, true; heldParent(history, h) != nil {
			tr.floor = h.Seq
		}
		joins := func(other trace) bool {
			return other.next() < tr.next() && other.from.seq == h.Seq && other.from.ref.names(b)
		}
		if j := slices.IndexFunc(ts.all, joins); j >= 0 {
			ts.all[j].from = tr.from
			ts.all = slices.Delete(ts.all, i, i+1)
			i--
		}
	}
	return moved
}

func heldParent(history History, h *block.Header) *Block {
	for _, b := range history.Between(h.Seq-1, h.Seq-1) {
		if h.Follows(b.Header) {
			return &b
		}
	}
	return nil
}

// branches returns the part of each branch that ends in its lowest header.
func (ts Traces) branches(history History) (parts []*branch) {
	for _, tr := range ts.all {
		if h := tr.lowest; h != nil {
			part := tr.of.upTo(h.Seq-1, cmp.Or(heldParent(history, h), &Block{Lineage: h.Parent}).Lineage)
			part.extend(Block{Header: h, Lineage: h.Lineage()}, h.Seq)
			parts = append(parts, part)
		}
	}
	return parts
}

// Parting is a trace that has met a held block beside its branch. Peers may not show its headers again, so it outlives the run.
type Parting struct {
	Lowest *block.Header `json:"-"`
	// From and Ref name the block from which it has come down.
	From uint64 `json:"from"`
	Ref  uint64 `json:"ref"`
	// First is the lowest number of the branch, and Floor the lowest in doubt.
	First uint64 `json:"first"`
	Floor uint64 `json:"floor"`
}

// Partings returns the traces that are.
func (ts Traces) Partings(history History) (partings []Parting) {
	for _, tr := range ts.all {
		h := tr.lowest
		beside := func(b Block) bool {
			return b.Seq == h.Seq && b.Lineage != h.Lineage() || b.Seq < h.Seq && !h.Follows(b.Header)
		}
		if h != nil && slices.ContainsFunc(history.Between(h.Seq-1, h.Seq), beside) {
			partings = append(partings, Parting{h, tr.from.seq, uint64(tr.from.ref), tr.of.first, tr.floor})
		}
	}
	return partings
}

// Resume adds the trace of a Parting.
func (ts *Traces) Resume(p Parting) {
	ts.all = append(ts.all, trace{of: &branch{low: p.First, first: p.First}, from: anchor{p.From, ref(p.Ref)}, lowest: p.Lowest, floor: p.Floor})
}
