package position

import "slices"

// A correction is an accepted header whose body the node also holds under a rejected one, with another label. The two have
// one lineage, so a branch does not say which its reader was handed. A correction is therefore owed until the mark names
// that very header, by its ref in place of its lineage.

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

func (v *view) findCorrections() {
	for i := range v.blocks {
		bad := &v.blocks[i]
		for j := i - 1; bad.Rejected && j >= 0 && v.blocks[j].Seq == bad.Seq; j-- {
			b := &v.blocks[j]
			b.corrects = b.corrects || corrects(b.Block, bad.Block)
		}
	}
}

// tookCorrected reports whether a reader that has a correction's body has had it as accepted, or chose to begin after it.
func (t *tree) tookCorrected(v *view, b *verdict) bool {
	return b.Seq <= t.began || v.find(b.Seq, func(twin *verdict) bool {
		header := refOf(twin.Ref())
		names := func(end *branch) bool { return end.refAt(b.Seq).fits(twin.Ref()) }
		return twin.corrects && twin.Hash == b.Hash && (slices.Contains(t.had, uint32(header)) || slices.ContainsFunc(t.branches, names))
	}) != nil
}

// nameHeader follows a branch's taking of a block, whose number has some versions. A correction gets an end of its own.
// An accepted replacement becomes one if its rejected twin is fetched later, so the mark remembers it while there is room.
// It does the same for a block whose ref names another body too.
func (t *tree) nameHeader(b Block, on *branch, versions []Block) {
	alike := func(other Block) bool {
		return other.Hash != b.Hash && (refOf(b.Lineage).half().names(other) || refOf(other.Lineage).half().names(b))
	}
	if slices.ContainsFunc(versions, alike) {
		t.had = putFirst(t.had, Position{b.Producer, b.Seq, b.Hash}.checksum(), maxHad)
	}
	if slices.ContainsFunc(versions, func(other Block) bool { return corrects(b, other) }) {
		t.branches = append(t.branches, on.upTo(b.Seq, b.Ref()))
	} else if b.Replaces && !b.Rejected && len(versions) == 1 {
		t.had = putFirst(t.had, uint32(refOf(b.Ref())), maxHad)
	}
}
