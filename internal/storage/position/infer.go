package position

import (
	"cmp"
	"slices"
)

// This file makes marks for readers that name a block and have no lineage.

// Proven returns the mark of a reader that went on from m to a block, on any node. It has only what the held headers
// prove, which leaves out contested numbers. If the node lacks the block, that is just its position.
func (m Mark) Proven(at Position, history History, network Network) Mark {
	bare := Mark{Position: at}.tree()
	proof := bare.judge(history, 0, at.Seq+1)
	return m.through(at, history, network, func(*view, Block) func(Block) bool {
		return func(b Block) bool {
			return b.Seq > m.Seq && proof.find(b.Seq, func(held *verdict) bool { return held.Header == b.Header && !held.owed() }) != nil
		}
	})
}

// Through is Proven for a reader of this node's streams, which was also handed every lower block that was saved by then.
func (m Mark) Through(at Position, history History, network Network) Mark {
	return m.through(at, history, network, func(v *view, latest Block) func(Block) bool {
		// A stream comes to a number only once a version of each before it has been saved.
		for _, b := range v.between(m.Seq+1, at.Seq-1) {
			first := slices.MinFunc(v.versions(b.Seq), func(a, b verdict) int { return bySaving(a.Block, b.Block) })
			latest = slices.MaxFunc([]Block{latest, first.Block}, bySaving)
		}
		return func(b Block) bool { return bySaving(b, latest) <= 0 }
	})
}

func bySaving(a, b Block) int {
	return cmp.Or(cmp.Compare(a.Saved, b.Saved), cmp.Compare(a.Serial, b.Serial))
}

// through moves a mark over a block, and over the lower ones that pass the test which before returns for it.
func (m Mark) through(at Position, history History, network Network, before func(*view, Block) func(Block) bool) Mark {
	r := NewReader(m, history, new(Memory))
	r.lookAtAll(max(m.Seq+1, at.Seq))
	last := r.view.find(at.Seq, func(b *verdict) bool { return b.Hash == at.Hash && !b.corrects })
	if last == nil {
		return Mark{Position: at}
	}
	had := before(r.view, last.Block)
	r.takeAll(network, func(b Block) bool { return b == last.Block || b.Seq < at.Seq && had(b) })
	// The reader took some version of each number that it passed, also where the node cannot say which.
	next := m.Seq + 1
	for _, b := range r.view.between(next, at.Seq) {
		if b.Seq > next {
			r.vague = max(r.vague, b.Seq-1)
		}
		if next = b.Seq + 1; b.owed() && b.Seq < at.Seq {
			r.vague = max(r.vague, b.Seq)
		}
	}
	return r.Mark()
}

// All returns the mark of a reader that went on from m to a position, and took every held block up to its number.
func (m Mark) All(at Position, history History, network Network) Mark {
	r := NewReader(m, history, new(Memory))
	r.lookAtAll(at.Seq)
	r.takeAll(network, func(b Block) bool { return b.Seq < at.Seq || b.Hash == at.Hash })
	r.takeAll(network, func(Block) bool { return true })
	return r.Mark()
}

// takeAll takes the owed blocks of the view that match, and skips the numbers that have none.
func (r *Reader) takeAll(network Network, match func(Block) bool) {
	for i := range r.view.blocks {
		if b := &r.view.blocks[i]; b.owed() && match(b.Block) {
			r.skip(b.Seq - 1)
			r.take(b.Block, r.view.held(b.Seq), network)
		}
	}
}
