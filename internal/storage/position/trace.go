package position

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// maxTraces leaves room for each branch of a mark, and of an earlier one.
const maxTraces = 2 * (1 + MaxEnds)

// Traces are a reader's branches, as a full node follows them down to its own blocks through the headers that peers show.
// That needs no room on the disk. The zero value has none.
type Traces struct{ all []trace }

type trace struct {
	of     *branch
	from   name          // the highest block of the branch that it stands for
	lowest *block.Header // nil until the first has come
	floor  uint64        // the lowest number that is in doubt
	held   uint64        // the last of the unbroken run of held numbers from there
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
	floor, held := blocks[first].Seq, blocks[first].Seq
	for _, b := range blocks[first:] {
		if b.Seq > held+1 && !b.Folded {
			break
		}
		held = b.Seq
	}
	ts.all = slices.DeleteFunc(slices.Clone(ts.all), func(tr trace) bool { return tr.lowest == nil || tr.lowest.Seq < floor })
	for _, b := range t.branches {
		named := append(slices.Clone(b.anchors), anchor{b.last, b.ref})
		i := slices.IndexFunc(named, func(a anchor) bool { return a.seq > floor && a.ref.known() })
		tr := trace{of: b, floor: floor, held: held}
		if i >= 0 {
			tr.from.anchor = named[i]
		} else if b == t.main() && t.Seq > floor && t.name().hasHash() {
			tr.from = t.name() // it has no lineage
		}
		if tr.from.seq != 0 && b.bottom() <= floor && !slices.ContainsFunc(ts.all, func(other trace) bool { return other.from == tr.from }) {
			ts.all = append(ts.all, tr)
		}
	}
	slices.SortStableFunc(ts.all, func(a, b trace) int { return cmp.Compare(a.next(), b.next()) })
	ts.all = ts.all[:min(len(ts.all), maxTraces)]
	return ts
}

// Follow takes a genuine header, and reports whether a trace has come further.
func (ts *Traces) Follow(h *block.Header, history History) (moved bool) {
	b := &verdict{Block: blockOf(h)}
	for i := 0; i < len(ts.all); i++ {
		tr := &ts.all[i]
		if tr.next() != h.Seq || tr.lowest == nil && !tr.from.matches(b) || tr.lowest != nil && !tr.lowest.Follows(h) {
			continue
		}
		if tr.lowest, moved = h, true; h.Seq-1 <= tr.held && heldParent(history, h) != nil {
			tr.floor = h.Seq
		}
		joins := func(other trace) bool {
			return other.next() < tr.next() && other.from.seq == h.Seq && other.from.matches(b)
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
func (ts Traces) branches(history History, salt Salt) (parts []*branch) {
	for _, tr := range ts.all {
		if h := tr.lowest; h != nil {
			parent := h.ParentLineage()
			if held := heldParent(history, h); held != nil {
				parent = held.link()
			}
			part := tr.of.upTo(h.Seq-1, salt.refOf(parent))
			part.extend(h.Seq, salt.refTo(blockOf(h)), h.Seq)
			parts = append(parts, part)
		}
	}
	return parts
}
