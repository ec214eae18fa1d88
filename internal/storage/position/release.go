package position

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Evidence is what a node knows of one producer, by which it judges a mark from outside.
type Evidence struct {
	History History
	Network Network
	Reach   uint64 // the highest number that the producer is known to have used
	Taken   Taken  // what the reader's marks have proven before
	Traces  Traces
	// Proven is the number up to which headers that are gone have shown the held blocks to be taken. It ends only their doubt.
	Proven uint64
}

// Taken says that a reader has every block up to a number that was saved by a serial. Pruning may remove the headers
// that proved it. A stream that stays open then hands over nothing again, so its consumer must not wait for that.
type Taken struct{ seq, serial uint64 }

// Through returns that number.
func (t Taken) Through() uint64 { return t.seq }

// judge returns the verdicts on the held blocks up to a mark.
func (e Evidence) judge(m Mark) []verdict {
	t := m.tree()
	near := []uint64{e.Taken.seq, e.Proven}
	if e.Taken.seq > 0 {
		saved, _ := e.History.SavedSince(e.Taken.serial)
		near = append(near, slices.DeleteFunc(saved, func(seq uint64) bool { return seq > e.Taken.seq })...)
	}
	traced := tree{branches: e.Traces.branches(e.History, t.salt)}
	v := t.judge(e.History, 0, m.Seq+1, append(near, traced.numbers()...)...)
	for _, b := range traced.branches {
		v.walk(b, ident.Hash{})
	}
	blocks := v.between(0, m.Seq)
	for i := range blocks {
		b := &blocks[i]
		b.taken = b.taken || b.Seq <= e.Taken.seq && b.Serial <= e.Taken.serial && !b.assumed
	}
	return blocks
}

func (e Evidence) check(m Mark) (confirmed, contradicted bool) {
	t := m.tree()
	return t.newView(e.History, m.Seq, m.Seq+1).check(t.name())
}

// Confirms reports whether a held header names a mark's last block.
func (e Evidence) Confirms(m Mark) bool {
	confirmed, _ := e.check(m)
	return confirmed
}

// Astray reports whether a mark may be of another network or branch. Unless a header settles that, a mark is trusted if
// this network gave it out, or if it names no block. But none is trusted beyond the producer's reach, since the network
// may have been reset under its old name.
func (e Evidence) Astray(m Mark) bool {
	m = m.Firm()
	if confirmed, contradicted := e.check(m); confirmed || contradicted {
		return contradicted
	}
	t := m.unpackEnds()
	return m.Seq > e.Reach || m.network != e.Network && !t.open()
}

// Released returns the number up to which a stream from a mark would hand over none of the held blocks.
// Hidden blocks may yet turn out to be owed, so a mark that is astray keeps those above the last block that bears it out.
// taken ends below the first hidden one.
func (e Evidence) Released(m Mark) (through uint64, taken Taken) {
	if m.Firm().Seq == 0 {
		return 0, Taken{}
	}
	blocks, astray := e.judge(m), e.Astray(m)
	var borneOut uint64
	for _, b := range blocks {
		if b.taken {
			borneOut = b.Seq
		}
	}
	taken.seq = m.Seq
	_, taken.serial = e.History.SavedSince(math.MaxUint64)
	for _, b := range blocks {
		if !b.taken {
			taken.seq = min(taken.seq, b.Seq-1)
		}
		if b.owed() || b.hidden && astray && b.Seq > borneOut || b.doubtful && !b.taken && b.Seq > e.Proven {
			return b.Seq - 1, taken
		}
		through = b.Seq
	}
	if astray {
		return through, taken
	}
	return m.Seq, taken
}
