package position

import (
	"cmp"
	"math"
	"slices"
)

// This file makes marks for readers that name a block and have no lineage.

// Proven returns the mark of a reader that went on from m to a block, on any node. It has only what the held headers
// prove, which leaves out contested numbers. If the node lacks the block, that is just its position.
func (m Mark) Proven(at Position, history History, network Network) Mark {
	bare := Mark{Position: at}.tree()
	_, judged := history.SavedSince(math.MaxUint64)
	proof := bare.judge(history, 0, at.Seq+1)
	return m.through(at, history, network, func(*view, Block) func(Block) bool {
		return func(b Block) bool {
			if b.Seq <= m.Seq || b.Serial > judged {
				return false
			}
			if i := proof.search(b.Seq); i < len(proof.blocks) && proof.blocks[i].Folded {
				b = proof.blocks[i].Block
			}
			return proof.find(b.Seq, func(held *verdict) bool { return held.SameBlock(b.Header) && !held.owed() }) != nil
		}
	})
}

// Through is Proven for a reader of this node's streams, which was also handed every lower block that was saved by then.
func (m Mark) Through(at Position, history History, network Network) Mark {
	return m.through(at, history, network, func(v *view, latest Block) func(Block) bool {
		// A stream comes to a number only once a version of each before it has been saved.
		for _, b := range v.between(m.Seq+1, at.Seq-1) {
			first := slices.MinFunc(v.versions(b.Seq), func(a, b verdict) int { return bySaving(a.Block, b.Block) })
			if latest = slices.MaxFunc([]Block{latest, first.Block}, bySaving); b.Folded {
				for folded := range pages(history, v.beforeFold(b.Seq).Seq+1, b.Seq-1) {
					latest = slices.MaxFunc(append(slices.CompactFunc(folded, sameNumber), latest), bySaving)
				}
			}
		}
		return func(b Block) bool { return bySaving(b, latest) <= 0 }
	})
}

func sameNumber(a, b Block) bool { return a.Seq == b.Seq }

func bySaving(a, b Block) int {
	return cmp.Or(cmp.Compare(a.Saved, b.Saved), cmp.Compare(a.Serial, b.Serial))
}

// through moves a mark over a block, and over the lower ones that pass the test which before returns for it.
func (m Mark) through(at Position, history History, network Network, before func(*view, Block) func(Block) bool) Mark {
	r := NewReader(m, history, new(Memory))
	r.takeSalt()
	r.lookAtAll(max(m.Seq+1, at.Seq), append(anchoredNumbers(at.Seq), at.Seq)...)
	last := r.view.find(at.Seq, func(b *verdict) bool { return b.Hash == at.Hash && !b.corrects })
	if last == nil {
		return Mark{Position: at}
	}
	had := before(r.view, last.Block)
	r.takeAll(network, func(b Block) bool { return b.Seq == at.Seq && b.SameBlock(last.Header) || b.Seq < at.Seq && had(b) })
	// The reader took some version of each number that it passed, also where the node cannot say which.
	next := m.Seq + 1
	for _, b := range r.view.between(next, at.Seq) {
		if b.Seq > next && !b.Folded {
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
	r.takeSalt()
	r.vague = max(r.vague, r.began) // an application that has had every block may have had more than the node holds
	r.lookAtAll(at.Seq, anchoredNumbers(at.Seq)...)
	r.takeAll(network, func(b Block) bool { return b.Seq < at.Seq || b.Hash == at.Hash })
	r.takeAll(network, func(Block) bool { return true })
	return r.Mark()
}

// takeAll takes the owed blocks of the view that match, and skips the numbers that have none.
// It passes a fold that follows the Position in one step.
func (r *Reader) takeAll(network Network, match func(Block) bool) {
	for i := 0; i < len(r.view.blocks); i++ {
		if b := &r.view.blocks[i]; !b.owed() {
			continue
		} else if b.Folded && r.view.blocks[i-1].Seq == r.Seq && match(b.Block) {
			r.main().extend(b.Seq-1, r.salt.refOf(b.ParentLineage()), b.Seq-1)
			r.Seq, r.Hash, b.proven = b.Seq-1, b.Prev, true
		}
		r.view.unfold(r.history, i)
		if b := r.view.blocks[i]; b.owed() && match(b.Block) {
			r.skip(b.Seq - 1)
			r.take(b.Block, r.view.held(b.Seq), network)
		}
	}
}
