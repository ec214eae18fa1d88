package position

import "slices"

// A correction is an accepted header whose body the node also holds under a rejected one, with another label. The two have
// one lineage, so a branch does not say which its reader was handed. A correction is therefore owed until the mark names
// that very header, by its ref in place of its lineage.
// Another node's judge may have rejected what this one accepts. So up to the last block that a reader was handed as rejected,
// any new label counts as a correction. Of two replacements with one rank only the order of saving says which is the new one, and
// nodes differ in that, so the mark names those that came as rejected.

func acceptedFirst(a, b Block) int {
	switch {
	case a.Rejected == b.Rejected:
		return 0
	case b.Rejected:
		return -1
	}
	return 1
}

func corrects(b, other Block) bool {
	return !b.Rejected && other.Rejected && b.Hash == other.Hash && (b.Label != other.Label || b.Replaces != other.Replaces)
}

// relabels is corrects without the verdict on the other header. Of two, it holds for the higher rank, or else for the one that was saved later.
func relabels(b, other Block) bool {
	later := b.Rank() > other.Rank() || b.Rank() == other.Rank() && b.Serial > other.Serial
	return !b.Rejected && b.Hash == other.Hash && b.Label != other.Label && later
}

func (t *tree) correctedBy(b, other Block) bool {
	if corrects(b, other) {
		return true
	} else if b.Seq > t.rejected || b.Hash != other.Hash {
		return false
	}
	if b.Replaces && b.Rank() == other.Rank() {
		b, other = t.asHanded(b), t.asHanded(other)
	}
	return corrects(b, other) || relabels(b, other)
}

// asHanded returns a replacement as rejected if the mark remembers that it came so.
func (t *tree) asHanded(b Block) Block {
	b.Rejected = b.Rejected || slices.Contains(t.had, rejectedID(b))
	return b
}

func rejectedID(b Block) uint32 { return ^headerID(b) }

func headerID(b Block) uint32 { return uint32(b.Ref() >> 32) }

func (t *tree) findCorrections(v *view) {
	for i := range v.blocks {
		b := &v.blocks[i]
		// The node has pruned the header that this one replaces, which the reader may have had as rejected.
		b.corrects = b.Replaces && b.Reused && !b.Rejected && b.Seq <= t.rejected && len(v.versions(b.Seq)) == 1
		for j := i - 1; j >= 0 && v.blocks[j].Seq == b.Seq && v.blocks[j].Hash == b.Hash; j-- {
			twin := &v.blocks[j]
			twin.corrects = twin.corrects || t.correctedBy(twin.Block, b.Block)
			b.corrects = b.corrects || t.correctedBy(b.Block, twin.Block)
		}
	}
}

// tookCorrected reports whether a reader that has a correction's body has had it as accepted, or chose to begin after it.
func (t *tree) tookCorrected(v *view, b *verdict) bool {
	return b.Seq <= t.began || v.find(b.Seq, func(twin *verdict) bool {
		names := func(end *branch) bool { return end.refAt(b.Seq).fits(twin.own()) }
		return twin.corrects && twin.Hash == b.Hash && (slices.Contains(t.had, headerID(twin.Block)) || slices.ContainsFunc(t.branches, names))
	}) != nil
}

// nameHeader follows a branch's taking of a block, whose number has some versions. A correction gets an end of its own.
// An accepted replacement becomes one if its rejected twin is fetched later, and a new label if a later block is rejected.
// So the mark remembers those while there is room. It does the same for a block whose ref names another body too.
func (t *tree) nameHeader(b Block, on *branch, versions []Block) {
	alike := func(other Block) bool {
		return other.Hash != b.Hash && (t.salt.refTo(b).half().names(other) || t.salt.refTo(other).half().names(b))
	}
	if slices.ContainsFunc(versions, alike) {
		t.had = putFirst(t.had, Position{b.Producer, b.Seq, b.Hash}.checksum(), maxHad)
	}
	if b.Rejected && b.Replaces {
		t.had = putFirst(t.had, rejectedID(b), maxHad)
	}
	if slices.ContainsFunc(versions, func(other Block) bool { return t.correctedBy(b, other) }) {
		t.branches = append(t.branches, on.upTo(b.Seq, t.salt.refOf(b.own())))
		return
	}
	for _, twin := range versions {
		relabelled := func(other Block) bool { return relabels(twin, other) }
		if !b.Rejected && twin.Hash == b.Hash && (twin.Replaces && len(versions) == 1 || slices.ContainsFunc(versions, relabelled)) {
			t.had = putFirst(t.had, headerID(twin), maxHad)
		}
	}
}
