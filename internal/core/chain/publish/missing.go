package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A request for receipts leaves out the versions that the node lacks, since they may be lost everywhere. The peers are
// asked for those after the receipts, so that a node that is cut off cannot end the search. One that nobody has is a lost block.

// unfound is a lost predecessor that leaves no hole in the node's history: its number has another version, or it was skipped or passed.
type unfound struct {
	seq   uint64        // zero if there is none
	child *block.Header // the held block that names it, or nil if it was skipped
}

// lostPredecessor returns the error for a key's unfound block, or nil once that has come, been replaced, expired or been passed by.
func (ks *Keys) lostPredecessor(p *publisher, l *log.Log) *LostError {
	u := p.unfound
	lacks := u.child != nil && (ks.misses(p, l, u.child) || ks.missesBody(l, u.child))
	if lacks && !ks.passedBy(p, l, u.child) || u.child == nil && ks.missesSkipped(p, u.seq) {
		return &LostError{Producer: p.Key, Seq: u.seq, Skipped: u.child == nil}
	}
	return nil
}

// misses reports whether the node lacks a block's predecessor, and no later block can be confirmed without that.
func (ks *Keys) misses(p *publisher, l *log.Log, h *block.Header) bool {
	return h.Seq > max(l.Base, ks.strandedBelow(p)) && ks.logs.NeedsPredecessor(h) && !ks.logs.HoldsDownTo(h, h.Seq-1)
}

// missesBody is misses for a predecessor of which the node has only the header.
func (ks *Keys) missesBody(l *log.Log, h *block.Header) bool {
	parent := ks.logs.ProvenParent(h)
	return parent != nil && parent.Seq >= l.Base && ks.node.Store.Passed(parent) && !ks.logs.Replaced(parent) && !ks.logs.PastWindow(parent)
}

// seekPassed has the bodies fetched that a request needs, and that the node passed before the key signed here. Replicas take
// a producer to have what it names, so only this node can find such a block lost.
func (ks *Keys) seekPassed(p *publisher, l *log.Log, b *pending, m *wire.Confirm) {
	left := catchup.MaxNeeds / 2
	for h := range ks.receipts.passedBelow(l, b.header, m) {
		if !ks.wants.NeedBody(l, h) {
			if child := ks.ancestorAt(b.header, h.Seq+1); child != nil && ks.missesBody(l, child) {
				ks.noteUnfound(p, l, b, child)
				return
			}
		}
		if left--; left == 0 {
			return
		}
	}
}

// missesSkipped is misses for a number before the node's history. It has expired if any peer has pruned it.
func (ks *Keys) missesSkipped(p *publisher, seq uint64) bool {
	return seq > ks.forgone(p) && seq < ks.node.Store.Base(p.Key) && seq >= ks.firstUnconfirmed(p) &&
		seq >= p.prunedBases.reachedBy(1, ks.heads.Respondents())
}

// forgone returns the number up to which the operator does without a key's skipped blocks. A block that follows the checkpoint and
// names no parent's lineage says so to every node that has that checkpoint: its producer knew of no earlier header, and was told to go on.
func (ks *Keys) forgone(p *publisher) uint64 {
	skip := ks.logs.SkipOf(p.Key)
	wentOn := func(h *block.Header) bool { return h.Parent == 0 && h.Version != block.V1 && !h.Replaces }
	if skip != nil && slices.ContainsFunc(ks.node.Store.Headers(p.Key, skip.Checkpoint+1), wentOn) {
		return max(p.forgone, skip.Checkpoint)
	}
	return p.forgone
}

// reviewLacking follows a receipt whose sender has found no copy of a skipped predecessor. As many as would have confirmed the block make that one lost.
func (ks *Keys) reviewLacking(p *publisher, b *pending, lost uint64) {
	answers := ks.counted(&b.lacking)
	if b.overdue(ks.node.Now()) {
		answers += ks.replicas(b) // no more are to be expected
	}
	if answers >= ks.node.Network.Confirmations {
		p.unfound = unfound{seq: lost}
	}
}

// withLostOrphans adds the blocks below some orphans that the disk has lost in this run, if the node lacks their predecessors too.
func (ks *Keys) withLostOrphans(p *publisher, orphans []*block.Header) []*block.Header {
	for i := 0; i < len(orphans); i++ {
		isParent := func(lost *block.Header) bool { return lost.Seq+1 == orphans[i].Seq && orphans[i].Follows(lost) }
		at := slices.IndexFunc(p.damaged, isParent)
		if at >= 0 && !ks.logs.PastWindow(orphans[i]) && !ks.logs.HoldsDownTo(p.damaged[at], p.damaged[at].Seq-1) {
			orphans = append(orphans, p.damaged[at])
		}
	}
	return orphans
}

func (b *pending) noteOrphans(orphans []*block.Header) {
	for _, h := range orphans {
		if !slices.ContainsFunc(b.orphans, h.SameBlock) {
			b.orphans = append(b.orphans, h)
		}
	}
}

// awaitsMissing reports whether a block with enough receipts must wait for a predecessor that they leave out.
func (ks *Keys) awaitsMissing(p *publisher, b *pending) bool {
	b.seeking = false
	l := ks.logs.Of(p.Key)
	if l == nil {
		return false
	}
	if b.parts.more() || ks.foundMissing(b) {
		ks.askAfresh(p, b)
		return true
	}
	missed := false
	for _, h := range b.orphans {
		switch {
		case h.Seq <= l.Base:
		case ks.wants.SeekPredecessor(l, h):
			b.seeking = true
			ks.node.ReviewWithin(log.ReviewEvery)
		case h.Seq <= b.receipts.base && ks.misses(p, l, h):
			if missed = true; !ks.wants.PutsOff(l, h.Seq-1, h.Prev) {
				ks.noteUnfound(p, l, b, h)
			}
		}
	}
	return b.seeking || missed
}

// noteUnfound takes a lost predecessor of a pending block. That stops the key. If the key has left that branch, only the branch's publishes fail.
func (ks *Keys) noteUnfound(p *publisher, l *log.Log, b *pending, child *block.Header) {
	if !ks.passedBy(p, l, child) {
		p.unfound = unfound{child.Seq - 1, child}
		return
	}
	descends := func(h *block.Header) bool {
		h = ks.ancestorAt(h, child.Seq)
		return h != nil && h.SameBlock(child)
	}
	for _, other := range p.pending {
		if len(other.reports) > 0 && (other == b || descends(other.header)) {
			outcome := ks.progress(p, other.header, false)
			outcome.Err = &LostError{Producer: p.Key, Seq: child.Seq - 1}
			other.tell(outcome)
		}
	}
}

// passedBy reports whether held headers prove that the key's next block will not descend from h's predecessor.
func (ks *Keys) passedBy(p *publisher, l *log.Log, h *block.Header) bool {
	instead := ks.ancestorAt(ks.heldLink(p, l, l.Top), h.Seq)
	return instead != nil && instead.Seq == h.Seq && (instead.Prev != h.Prev || instead.Parent != h.Parent)
}

// foundMissing reports whether the node now holds a version that a block's requests have left out.
func (ks *Keys) foundMissing(b *pending) bool {
	return slices.ContainsFunc(b.orphans, func(h *block.Header) bool { return ks.logs.HoldsDownTo(h, h.Seq-1) })
}

// askAfresh drops a block's receipts and asks for others: for the whole branch if a missing version has come, or else
// for the next part.
func (ks *Keys) askAfresh(p *publisher, b *pending) {
	salt := b.salt
	ks.node.Bulk.Read(b.header, b.confirm.Block, func(body []byte) {
		if !slices.Contains(p.pending, b) || b.salt != salt || !ks.hasReceipts(b) {
			return
		}
		switch {
		case ks.foundMissing(b):
			b.parts, b.partsBase, b.orphans = parts{}, 0, nil
		case b.parts.more():
			b.parts, b.partsBase = parts{done: b.parts.end}, b.receipts.base
		default:
			return
		}
		b.wait = 0
		ks.drawAgain(p, b, body)
	})
}

// reviewMissing settles the blocks whose searches have ended.
func (ks *Keys) reviewMissing(p *publisher) {
	for i := 0; i < len(p.pending); i++ {
		if b := p.pending[i]; b.seeking {
			if ks.settle(p, b); i >= len(p.pending) || p.pending[i] != b {
				ks.node.ReviewWithin(0) // the list has moved up
			}
		}
	}
}
