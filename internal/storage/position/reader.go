package position

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Reader is a mark that moves over one node's blocks. A step costs the same however many are held, also along a fork.
type Reader struct {
	tree
	history History

	from   uint64 // no lower block is owed
	view   *view  // kept while blocks are owed and the history stays as it is
	hidden uint64 // the lowest number of a hidden block, or zero
	// The numbers of the lowest and the highest doubtful block, or zero.
	firstDoubtful, lastDoubtful uint64
	impatient                   bool
	// Likewise of the hidden blocks that the reader would want if they were news: those since its start that have not expired.
	firstHeldBack, lastHeldBack uint64
	severed                     []Span // see Sever

	serial uint64 // of the store, at the last call of Changed
	// The reader has taken every block up to doneSeq that was saved by doneSerial, whatever its mark has forgotten.
	doneSeq, doneSerial uint64

	memory *Memory
	seed   maphash.Seed
}

// NewReader returns a reader at a mark. The readers of one stream share a memory.
func NewReader(m Mark, history History, memory *Memory) *Reader {
	memory.salt = cmp.Or(memory.salt, m.salt)
	return &Reader{tree: m.Firm().tree(), history: history, memory: memory, seed: maphash.MakeSeed()}
}

// Changed says that the history has changed, and which numbers were saved up to a serial.
func (r *Reader) Changed(saved []uint64, serial uint64) {
	r.view, r.serial = nil, serial
	for _, seq := range saved {
		r.from = min(r.from, seq-1) // a block can contest the number before it
		if seq <= r.Seq && r.hidden != 0 {
			r.from = 0
		}
	}
	for _, first := range [...]uint64{r.summary.first, r.hidden, r.firstDoubtful, r.firstHeldBack} {
		if first != 0 && len(r.history.Between(first, first)) == 0 {
			r.from = 0 // pruning has outdated it
		}
	}
}

// Owed returns the lowest held block, up to the Position's number, that is still to be handed over, or nil.
// possible says that the reader may have had it.
func (r *Reader) Owed() (_ *block.Header, possible bool) {
	if r.view == nil && !r.lookNear() {
		r.lookAtAll(r.Seq + 1)
	}
	for i := r.view.search(r.from); i < len(r.view.blocks); i++ {
		if b := r.reach(i); b.Seq <= r.Seq && b.owed() {
			r.from = b.Seq
			return b.Header, b.unproven || b.Seq <= r.vague
		}
	}
	r.from, r.view, r.impatient = r.Seq+1, nil, false
	r.doneSeq, r.doneSerial = cmp.Or(r.hidden, r.Seq+1)-1, r.serial
	return nil, false
}

// Orphans returns the parents that the node lacks, of the held blocks by which the reader crossed to
// another branch or went on after a gap. The reader may be owed them.
// Only such a block names its parent, so unheld has the numbers of those that the node lacks too.
func (r *Reader) Orphans() (parents []Position, unheld []uint64) {
	for _, b := range r.branches {
		seq := b.bottom()
		if seq <= 1 {
			continue
		}
		children := r.history.Between(seq, seq)
		if len(children) == 0 {
			if r.began < seq-1 && seq <= b.last && b.rooted != seq {
				unheld = append(unheld, seq)
			}
			continue
		}
		b.rooted = seq
		isOwn := func(held Block) bool { return b.ref.names(held) || b.anchorAt(seq).names(held) }
		if own := slices.IndexFunc(children, isOwn); own >= 0 {
			children = children[own : own+1]
		}
		for _, child := range children {
			named := func(held Block) bool { return held.Hash == child.Prev }
			if child.Prev != (ident.Hash{}) && !slices.ContainsFunc(r.history.Between(seq-1, seq-1), named) {
				parents = append(parents, Position{child.Producer, seq - 1, child.Prev})
				b.rooted = 0
			}
		}
	}
	return parents, unheld
}

// Began returns the number after which the reader chose to begin.
func (r *Reader) Began() uint64 { return r.began }

// Missed reports whether the reader has passed the number of a branch's end, since its start, without taking that block.
func (r *Reader) Missed(h *block.Header) (perhaps, surely bool) {
	end, lineage := positionOf(h), h.LongLineage()
	took := func(b *branch) bool { return b.ref.fits(lineage) || b.anchorAt(end.Seq).fits(lineage) }
	perhaps = r.began < end.Seq && end.Seq <= r.Seq && end != r.Position && !slices.ContainsFunc(r.branches, took)
	return perhaps, perhaps && end.Seq > r.vague
}

// Link names a block with its history.
type Link struct {
	Seq     uint64       `json:"seq"`
	Lineage block.Ref    `json:"lineage"`
	Tail    block.Digest `json:"tail,omitzero"` // of a V3 block's lineage
}

// LinkTo returns the link that names a block.
func LinkTo(h *block.Header) Link {
	l := blockOf(h).link()
	return Link{h.Seq, l.Short, l.Tail}
}

// Lacks reports whether the reader has passed a block's number, since its start, and none of its branches can run through that block.
// No branch through a block beside it does. The mark remembers a yes among what it has had, since its anchors move on.
func (r *Reader) Lacks(h *block.Header, beside []Link) bool {
	p := positionOf(h)
	_, surely := r.Missed(h)
	own, _ := r.namesAt(h)
	unnamed := func(b *branch) bool {
		passes := func(other Link) bool {
			return other.Seq != 0 && b.refAt(other.Seq).fits(block.LongLineage{Short: other.Lineage, Tail: other.Tail})
		}
		return b.low <= h.Seq && h.Seq <= b.last && !b.refAt(h.Seq).known() && (h.Seq < b.first || !slices.ContainsFunc(beside, passes))
	}
	if !surely || own || r.Had(p) || !r.lacked(h) && slices.ContainsFunc(r.branches, unnamed) {
		return false
	}
	r.had = putFirst(r.had, ^p.checksum(), maxHad)
	return true
}

// Avoided reports whether the reader has passed a block's number, since its start, and names only other versions there.
func (r *Reader) Avoided(h *block.Header) bool {
	own, other := r.namesAt(h)
	return r.began < h.Seq && !own && (other || h.Seq == r.Seq && r.Hash != ident.Hash{} && r.Hash != h.Hash)
}

// CameBy reports whether the reader's own branch names a block.
func (r *Reader) CameBy(h *block.Header) bool {
	return r.main().refAt(h.Seq).names(blockOf(h))
}

// Unsure reports whether the reader has gone beyond a block's number, since its start, and nothing says which version it took.
func (r *Reader) Unsure(h *block.Header) bool {
	own, other := r.namesAt(h)
	return r.began < h.Seq && h.Seq < r.Seq && !own && !other && !r.Handed(positionOf(h))
}

// NamesBetween reports whether the position names a block from first to last, since its start: whether it can have Avoided any there.
// The caller says if anchors count.
func (r *Reader) NamesBetween(first, last uint64, anchors bool) bool {
	within := func(seq uint64) bool { return r.began < seq && first <= seq && seq <= last }
	return within(r.Seq) || slices.ContainsFunc(r.branches, func(b *branch) bool {
		return within(b.last) || anchors && slices.ContainsFunc(b.anchors, func(a anchor) bool { return within(a.seq) })
	})
}

// namesAt reports whether an end or an anchor names a block, and whether one names another version of its number.
func (r *Reader) namesAt(h *block.Header) (own, other bool) {
	for _, b := range r.branches {
		named := b.refAt(h.Seq)
		same := named.names(blockOf(h))
		own, other = own || same, other || !same && named.known()
	}
	return own, other
}

// Settled reports whether the reader has been told of the record of an expired fork, or has had its blocks.
func (r *Reader) Settled(id uint32) bool { return slices.Contains(r.settled, id) }

// Settle makes Settled true of a record. Beyond MaxSettled, the one that was settled longest ago is forgotten.
func (r *Reader) Settle(id uint32) { r.settled = putFirst(r.settled, id, MaxSettled) }

func putFirst(ids []uint32, id uint32, most int) []uint32 {
	others := slices.DeleteFunc(ids, func(old uint32) bool { return old == id })
	return slices.Insert(others[:min(len(others), most-1)], 0, id)
}

// Inherit takes over what an earlier reader of the same stream has settled.
func (r *Reader) Inherit(earlier *Reader) { r.settled = earlier.settled }

// Doubtful returns the lowest and the highest held block that wait for missing headers to show if the reader has had
// them, or zeros. Those never come if they have expired, or the reader's branch is lost.
func (r *Reader) Doubtful() (first, last uint64) { return r.firstDoubtful, r.lastDoubtful }

// HeldBack is Doubtful, but also has the unexpired blocks since the reader's start whose wait has no end.
func (r *Reader) HeldBack() (first, last uint64) { return r.firstHeldBack, r.lastHeldBack }

// StopWaiting makes the Doubtful blocks owed.
func (r *Reader) StopWaiting() { r.from, r.view, r.impatient = 0, nil, true }

// look judges the held blocks from first to last. It folds none of the numbers that are given as near.
func (r *Reader) look(first, last uint64, near ...uint64) {
	r.view = r.judge(r.history, first, last, append(near, r.doneSeq)...)
	r.recall(r.view.blocks)
	r.rememberProven()
}

// recall marks those of the view's blocks as taken of which the stream knows more than its mark.
func (r *Reader) recall(blocks []verdict) {
	isNew := func(b verdict) bool { return b.Serial > r.doneSerial }
	for i := range blocks {
		b := &blocks[i]
		done := r.forgot && b.Seq <= min(r.doneSeq, r.vague) && !isNew(*b)
		newlyContested := b.assumed && slices.ContainsFunc(r.view.between(b.Seq, b.Seq+1), isNew)
		b.taken = b.taken || done && !newlyContested || r.handed(b)
	}
}

// reach returns the view's next block, at an index. If the one before is taken, that may be the first of a fold.
func (r *Reader) reach(i int) *verdict {
	if before := len(r.view.blocks); i > 0 && r.view.blocks[i-1].taken {
		r.view.unfold(r.history, i)
		r.recall(r.view.blocks[i : i+len(r.view.blocks)-before])
	}
	return &r.view.blocks[i]
}

// lookNear judges only the blocks that may be owed, with their parents, and reports whether that settles them.
func (r *Reader) lookNear() bool {
	if r.from <= max(1, r.vague) {
		return false
	}
	r.look(r.from-1, r.Seq+1)
	unsettled := func(b verdict) bool { return b.unproven && !b.taken }
	return !r.view.parted && !slices.ContainsFunc(r.view.between(r.from, r.Seq), unsettled)
}

// lookAtAll judges every held block up to a number.
func (r *Reader) lookAtAll(last uint64, near ...uint64) {
	r.look(0, last, near...)
	r.from, r.hidden, r.firstDoubtful, r.lastDoubtful = 0, 0, 0, 0
	r.firstHeldBack, r.lastHeldBack = 0, 0
	for i := 0; i < len(r.view.blocks); i++ {
		b := r.reach(i)
		if b.hidden && !b.Expired && r.isSevered(b.Seq) {
			b.doubtful = true
		}
		if b.doubtful && r.impatient {
			b.hidden = false
		}
		if b.hidden && !b.taken {
			r.hidden = cmp.Or(r.hidden, b.Seq)
			if b.doubtful || b.Seq > r.began && !b.Expired {
				r.firstHeldBack, r.lastHeldBack = cmp.Or(r.firstHeldBack, b.Seq), b.Seq
			}
			if b.doubtful {
				r.firstDoubtful, r.lastDoubtful = cmp.Or(r.firstDoubtful, b.Seq), b.Seq
			}
		}
	}
	if r.forgot {
		r.summarize()
	}
}

// summarize makes the summary anew, from a view of every held block.
func (r *Reader) summarize() {
	r.summary = summary{}
	r.summary.extend(r.view, r.vague)
}

// Take moves the reader over the block that is Owed or, if none is, over one of the next number.
// The node that hands it over is of the given network.
func (r *Reader) Take(h *block.Header, network Network) {
	if len(r.trail) > 0 {
		r.followTrail(r.history)
		r.dropTrail()
		r.lookAtAll(r.Seq + 1)
	}
	r.takeSalt()
	next, unnamed := h.Seq > r.Seq, !r.main().ref.known()
	versions := r.history.Between(h.Seq, h.Seq)
	rejected := slices.ContainsFunc(versions, func(held Block) bool { return held.Rejected && held.SameBlock(h) })
	r.remember(positionOf(h), !rejected)
	r.take(Block{Header: h, Lineage: h.LongLineage(), Rejected: rejected}, versions, network)
	if next {
		r.view = nil
	}
	if r.view != nil && r.view.find(h.Seq-1, func(parent *verdict) bool { return parent.hidden && r.sought(r.view, parent) }) != nil {
		r.from, r.view = 0, nil // that parent is owed now
	}
	if next && (r.dropAnchors(r.history) || unnamed) {
		r.from = 0 // the mark tells less of the earlier blocks, or has gained a lineage and tells more
	}
}

// take moves the reader over one of the held versions of a number.
func (r *Reader) take(b Block, versions []Block, network Network) {
	r.dropTrail()
	left := r.main()
	on := left
	if b.Seq > r.Seq && r.name().precedes(&verdict{Block: b}) {
		on.extend(b.Seq, r.salt.refTo(b), b.Seq)
	} else {
		if r.view == nil {
			r.look(r.Seq-1, r.Seq+1)
		}
		on = r.link(b)
	}
	if r.view != nil {
		r.view.note(b, on)
		r.keepIfEnd(b)
	}
	if b.Seq <= r.Seq && len(versions) > 1 {
		r.keepVersions(b)
	}
	r.nameHeader(b, on, versions)
	if r.siblings++; b.Rejected {
		r.rejected = max(r.rejected, b.Seq)
	}
	if b.Seq > r.Seq {
		r.branches[slices.Index(r.branches, on)], r.branches[0] = left, on
		r.Position, r.network, r.siblings = Position{b.Producer, b.Seq, b.Hash}, network, 0
		if !left.ref.known() {
			r.nameOrForget(left)
		}
	}
	if r.overflows() || r.forgot && b.Seq <= r.vague {
		if r.view == nil || r.view.first > r.summary.last.seq {
			r.look(r.summary.last.seq, r.Seq+1)
		}
		r.trim()
		r.summary.extend(r.view, r.vague)
	}
}

// nameOrForget follows the leaving of a branch whose end only the Position's hash named.
func (r *Reader) nameOrForget(left *branch) {
	if end := r.view.find(left.last, func(held *verdict) bool { return held.by == left }); end != nil {
		left.ref = r.salt.refTo(end.Block)
	} else {
		r.forget(left)
	}
}

// note records that a branch has gained a block.
func (v *view) note(b Block, on *branch) {
	versions := v.versions(b.Seq)
	for i := range versions {
		if held := &versions[i]; held.Hash == b.Hash && !corrects(held.Block, b) {
			held.taken = true
		}
	}
	if held := v.find(b.Seq, func(held *verdict) bool { return held.Lineage == b.Lineage }); held != nil {
		held.by = on
	}
}

// link adds a block to the tree, and returns the branch that has it.
func (r *Reader) link(b Block) *branch {
	passed := func(held *verdict) bool {
		return held.corrects && held.Lineage == b.Lineage && slices.Contains(r.branches, held.by)
	}
	if twin := r.view.find(b.Seq, passed); twin != nil {
		return twin.by
	}
	on := r.branchBefore(b)
	r.keepParent(b)
	on.extend(b.Seq, r.salt.refTo(b), max(r.Seq, b.Seq))
	child := r.view.find(b.Seq+1, func(next *verdict) bool {
		return slices.Contains(r.branches, next.by) && next.by.first == next.Seq && next.Follows(b.Header)
	})
	if child == nil {
		return on
	}
	child.by.absorb(on)
	r.remove(on)
	return child.by
}

// branchBefore returns the branch that a block extends, which may be a new one.
func (r *Reader) branchBefore(b Block) *branch {
	if below := r.view.beforeFold(b.Seq); below != nil && below.proven {
		below.by = r.link(below.Block)
		below.by.extend(b.Seq-1, r.salt.refOf(b.ParentLineage()), r.Seq)
		return below.by
	}
	parent := r.view.find(b.Seq-1, func(held *verdict) bool { return held.taken && b.Follows(held.Header) })
	if parent != nil && parent.by == nil { // the reader has its body from another header, or a forgotten branch
		parent.by = r.link(parent.Block)
	}
	for _, end := range r.branches {
		isParent := end.ref.known() && end.ref.fits(b.ParentLineage()) || parent != nil && end.ref.names(parent.Block)
		if end.last == b.Seq-1 && isParent && (end != r.main() || b.Prev == r.Hash) {
			return end
		}
	}
	fresh := &branch{low: b.Seq, first: b.Seq, last: b.Seq - 1}
	sharesTakenParent := func(held *verdict) bool {
		return held.by != nil && held.by.first < b.Seq && held.Prev == b.Prev && held.ParentLineage().Agrees(b.ParentLineage())
	}
	if parent != nil {
		fresh = parent.by.upTo(parent.Seq, r.salt.refTo(parent.Block))
	} else if other := r.view.find(b.Seq, sharesTakenParent); other != nil { // which the node may have pruned
		fresh = other.by.upTo(b.Seq-1, r.salt.refOf(b.ParentLineage()))
	}
	r.branches = append(r.branches, fresh)
	return fresh
}
