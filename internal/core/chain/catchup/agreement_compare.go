package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxParts is how many parts fit in one answer about a range.
	maxParts = 32
	// rangesAtOnce is how many questions of one comparison are open. More shortens a joiner's, and exceeds the least budget for answers.
	rangesAtOnce = 16
)

// comparison brings a view up to date when revisions cannot, as after the trusted node's restart, or would take long. It asks for
// the sums of ever smaller ranges of keys, and gets the states only where the node has no table with the same sum.
type comparison struct {
	// reached is where the trusted node stood when this began. Later changes come by revision afterwards.
	reached wire.KeysQuery
	// known is the view at that time, and own what this node would say, which is much the same if it has the same lists.
	known, own keyTable
	waiting    []wire.KeyRange
	open       []*trust.Inquiry
	parts      int // so far
	answered   env.Time
}

func (ag *Agreement) beginComparison(v *view, reached wire.KeysQuery) {
	ag.refresh()
	v.comparison = &comparison{
		reached: reached, known: v.table(), own: ag.statement.byPlace(),
		waiting: []wire.KeyRange{wire.AllKeys()},
	}
	ag.goOnComparing(v)
}

// endComparison keeps what has been entered, so another one would not fetch that again.
func (v *view) endComparison() {
	if c := v.comparison; c != nil {
		for _, inquiry := range c.open {
			inquiry.Cancel()
		}
		v.comparison = nil
	}
}

// goOnComparing follows an answer.
func (ag *Agreement) goOnComparing(v *view) {
	c := v.comparison
	if len(c.waiting)+len(c.open) == 0 {
		v.comparison = nil
		ag.advance(v, c.reached)
		ag.noteWhole(v)
		ag.fetchSeals(v) // its pages can be checked now
		return
	}
	c.answered = ag.node.Now()
	ag.notePart(v)
	for ; len(c.waiting) > 0 && len(c.open) < rangesAtOnce; c.waiting = c.waiting[1:] {
		var inquiry *trust.Inquiry
		r := c.waiting[0]
		inquiry = askFor(ag, v, trust.Question{Kind: wire.WordKeyRange, Query: wire.Marshal(&r)}, func(w *wire.KeyRangeWord, _ *wire.Quote) {
			c.open = slices.DeleteFunc(c.open, func(other *trust.Inquiry) bool { return other == inquiry })
			if ag.takeRange(v, r, w) {
				ag.goOnComparing(v)
			} else {
				v.endComparison()
			}
		})
		c.open = append(c.open, inquiry)
	}
}

// takeRange enters the answer about a range, and reports whether the comparison can go on.
func (ag *Agreement) takeRange(v *view, r wire.KeyRange, w *wire.KeyRangeWord) bool {
	c, now := v.comparison, ag.node.Now()
	// No honest comparison has more parts than two for each key.
	if c.parts += len(w.Parts); w.Run != c.reached.Run || c.parts > 2*maxStated || !divides(w.Parts, r) {
		return false
	}
	if len(w.Parts) == 0 {
		var told keyTable
		for _, s := range w.Keys {
			if e := entryOf(s, now); r.Has(e.place) && !s.Withdrawn {
				told = append(told, e)
			}
		}
		ag.replaceRange(v, r, told.sorted())
	}
	for _, part := range w.Parts {
		r.Last = part.Last
		if same := c.match(r, part, now); same != nil {
			ag.replaceRange(v, r, same)
		} else {
			c.waiting = append(c.waiting, r)
		}
		r.First = r.Last + 1
	}
	return true
}

// divides reports whether some parts are none, or several that make up a range.
func divides(parts []wire.KeyPart, r wire.KeyRange) bool {
	for i, part := range parts {
		if !r.Has(part.Last) || (part.Last == r.Last) != (i == len(parts)-1) {
			return false
		}
		r.First = part.Last + 1
	}
	return len(parts) != 1
}

// match returns the entries of a range, if the node has some that agree with the trusted node's part. Otherwise it returns nil.
//
// The sum leaves the times out. So the part must give all its keys one time, or else have as many open keys as the node has, and as far
// apart. Those are then moved together: a node's stops and starts put all its times off by the same amount.
func (c *comparison) match(r wire.KeyRange, part wire.KeyPart, now env.Time) keyTable {
	seconds := func(n uint32) time.Duration { return time.Duration(n) * time.Second }
	for _, table := range [...]keyTable{c.known.within(r), c.own.within(r)} {
		if len(table) == 0 {
			continue
		}
		mine, spread := table.partAt(now), seconds(part.Latest-part.Earliest)
		oneTime := part.Open == 0 || int(part.Open) == len(table) && spread <= keysEvery
		moved := mine.Open == part.Open && (seconds(mine.Latest-mine.Earliest)-spread).Abs() <= keysEvery
		if mine.Sum != part.Sum || !oneTime && !moved {
			continue
		}
		table = slices.Clone(table)
		for i := range table {
			if e := &table[i]; oneTime {
				e.sealAt = now + seconds(part.Latest)
			} else if e.sealAt > now {
				e.sealAt += seconds(part.Latest) - seconds(mine.Latest)
			}
		}
		return table
	}
	return nil
}

// replaceRange gives a view other entries for a range.
func (ag *Agreement) replaceRange(v *view, r wire.KeyRange, entries keyTable) {
	for _, old := range v.comparison.known.within(r) {
		stays := func(e keyEntry) bool { return e.state.Key == old.state.Key }
		if !slices.ContainsFunc(entries.within(wire.KeyRange{First: old.place, Last: old.place}), stays) {
			ag.withdraw(v, old.state.Key)
		}
	}
	for _, e := range entries {
		ag.enter(v, e)
	}
}

// rangeWord returns the states in a range if they fit. Otherwise it divides the range into parts of whole pages.
func (st *statement) rangeWord(r wire.KeyRange, now env.Time) *wire.KeyRangeWord {
	w, entries := &wire.KeyRangeWord{Run: st.run}, st.byPlace().within(r)
	var ends []int // of the pages
	for end := 0; end < len(entries); ends = append(ends, end) {
		end += len(entries[end:].page())
	}
	if len(ends) <= 1 {
		w.Keys = entries.statesAt(now)
		return w
	}
	first := 0
	for pages := range slices.Chunk(ends, (len(ends)+maxParts-1)/maxParts) {
		end := pages[len(pages)-1]
		w.Parts, first = append(w.Parts, entries[first:end].partAt(now)), end
	}
	w.Parts[len(w.Parts)-1].Last = r.Last
	return w
}
