package position

import "slices"

// Span is the numbers from First to Last.
type Span struct{ First, Last uint64 }

// Sever names those of the Orphans' parents that no peer supplies. Where the reader crossed to another branch, it can then
// not follow that down to the fork, and any block from its next anchor up to the lost one may be news. Sever makes those
// Doubtful, though they were fetched on request. So it does the stranded blocks, above which no peer has any.
func (r *Reader) Sever(lost []Position, stranded ...Span) {
	below := slices.Clone(stranded)
	for _, p := range lost {
		if first := max(r.began+1, r.namedBelow(p.Seq)); r.crossedAt(p.Seq+1) && first < p.Seq {
			below = append(below, Span{first, p.Seq - 1})
		}
	}
	if !slices.Equal(below, r.severed) {
		r.severed, r.from, r.view = below, 0, nil
	}
}

// Severed returns the numbers of those blocks.
func (r *Reader) Severed() []Span { return r.severed }

func (r *Reader) isSevered(seq uint64) bool {
	return slices.ContainsFunc(r.severed, func(s Span) bool { return s.First <= seq && seq <= s.Last })
}

// namedBelow returns the highest number below one at which an anchor names a block, or zero.
func (t *tree) namedBelow(seq uint64) (named uint64) {
	for _, b := range t.branches {
		for _, a := range b.anchors {
			if a.seq < seq && a.ref.known() {
				named = max(named, a.seq)
			}
		}
	}
	return named
}
