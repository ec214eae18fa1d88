package position

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// A lineage depends on the versions of the headers too. So lost blocks that are signed again in another version contradict
// their reader's names, like a fork. This file works out the lineages that the held bodies would have had in other versions.

// retraceWork bounds the hashes from one name to the next. That allows one switch of version in 512 blocks, and three in 22.
const retraceWork, mostSwitches = 1 << 18, 3

// signing is one way in which the bodies since the last name may have been signed.
type signing struct {
	lineage  block.LongLineage // of the last
	v3       bool
	switches int // that it may still make
}

// signingsAfter returns the ways to begin so many blocks after a parent.
func signingsAfter(parent block.LongLineage, blocks uint64) []signing {
	switches := 0
	for work := blocks * blocks; switches < mostSwitches && work <= retraceWork; work *= blocks {
		switches++
	}
	return []signing{{parent, false, switches}, {parent, true, switches}}
}

// then returns the signing with one more body.
func (s signing) then(h *block.Header) signing {
	links := block.Header{Producer: h.Producer, Prev: h.Prev, Hash: h.Hash, Parent: s.lineage.Short}
	if s.v3 {
		links.ParentTail = s.lineage.Tail
	}
	s.lineage = links.LongLineage()
	return s
}

// extend adds a body to each signing, and to those that switch after it.
func extend(all []signing, h *block.Header) []signing {
	for i := range all {
		if all[i] = all[i].then(h); all[i].switches > 0 {
			all = append(all, signing{all[i].lineage, !all[i].v3, all[i].switches - 1})
		}
	}
	return all
}

// retrace marks the blocks of a branch as taken whose bodies give its names, from above one anchor up to a block that the node
// lacks. It returns the number of the highest such name, or zero, and whether the bodies above are known not to give the next.
func (v *view) retrace(b *branch, below anchor, lacking name) (agreed uint64, misfit bool) {
	held := v.between(below.seq+1, lacking.seq)
	hasV3 := v.salt != 0 || v.history.Salt() != 0 || slices.ContainsFunc(held, func(b verdict) bool { return b.Version == block.V3 })
	if !hasV3 || !slices.ContainsFunc(held, func(b verdict) bool { return !b.taken }) {
		return 0, false
	}
	first, parent := held[0].Seq, held[0].ParentLineage()
	if before := v.find(first-1, func(before *verdict) bool { return before.Lineage.Agrees(parent) }); before != nil {
		parent = before.Lineage
	}
	names := slices.DeleteFunc(slices.Clone(b.anchors), func(a anchor) bool { return a.seq < first || a.seq >= lacking.seq })
	proven, agreed, misfit := v.fitting(first, parent, append(names, lacking.anchor))
	for i := range v.between(first, first+uint64(len(proven))-1) {
		if h := &held[i]; h.Hash == proven[h.Seq-first].Hash && (h.Seq >= b.first || !v.contested(h.Seq)) {
			h.taken = true
		}
	}
	b.rename(proven, v.salt)
	return agreed, misfit
}

// resignedBelow reports whether the held bodies show that only the versions of a branch's headers differ, up to the number
// partedTo of a header that contradicts it. lowest is the lowest number at which a name is contradicted.
// Once one lineage differs so, all later ones do. Above a hole, only another body then shows a fork.
func (v *view) resignedBelow(b *branch, below anchor, lacking name, lowest, partedTo uint64) bool {
	agreed, misfit := v.retrace(b, below, lacking)
	_, otherBody := v.check(name{anchor{seq: lacking.seq}, lacking.hash})
	return agreed == partedTo-1 || agreed >= lowest && !misfit && !otherBody
}

// fitting returns the blocks from first on that some names prove, and the number of the last name that fits. Among many signings
// one may fit 4 bytes by chance, so such a name proves nothing until the next fits too, unless it follows the last at once.
func (v *view) fitting(first uint64, parent block.LongLineage, names []anchor) (proven []Block, agreed uint64, misfit bool) {
	var blocks []Block
	for _, a := range names {
		if !a.ref.known() {
			continue
		}
		passed := len(blocks)
		if blocks = v.appendRun(blocks, first+uint64(passed), a.seq); blocks == nil {
			break
		}
		run := blocks[passed:]
		all := signingsAfter(parent, uint64(len(run)))
		for _, next := range run {
			all = extend(all, next.Header)
		}
		fit := slices.IndexFunc(all, func(s signing) bool { return a.ref.fits(s.lineage) })
		if fit < 0 {
			return proven, agreed, true
		}
		if parent, agreed, proven = all[fit].lineage, a.seq, blocks[:passed]; len(run) == 1 || a.ref.high != 0 {
			proven = blocks
		}
	}
	return proven, agreed, false
}

// appendRun appends a block of each number from first to last. It returns nil unless each has one body, which names the one before.
func (v *view) appendRun(blocks []Block, first, last uint64) []Block {
	if last-first >= 1<<anchorLevels {
		return nil
	}
	run := slices.CompactFunc(v.history.Between(first, last), func(a, b Block) bool { return a.Seq == b.Seq && a.Hash == b.Hash })
	for i, b := range run {
		if b.Seq != first+uint64(i) || len(blocks) > 0 && b.Prev != blocks[len(blocks)-1].Hash {
			return nil
		}
		blocks = append(blocks, b)
	}
	if uint64(len(run)) <= last-first {
		return nil
	}
	return blocks
}

// rename gives a branch the names of a run of blocks that has its bodies, if that is linked and reaches its end.
// The old names can be retraced only while the run's first block is held and the anchors are dense.
func (b *branch) rename(run []Block, salt Salt) {
	if len(run) == 0 || run[len(run)-1].Seq != b.last {
		return
	}
	for i, next := range run[1:] {
		if !next.ParentLineage().Agrees(run[i].Lineage) {
			return
		}
	}
	for i, a := range b.anchors {
		if a.seq >= run[0].Seq {
			b.anchors[i].ref = salt.refTo(run[a.seq-run[0].Seq])
		}
	}
	b.ref = salt.refTo(run[len(run)-1])
}
