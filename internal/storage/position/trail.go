package position

import "slices"

// A trail has the first bytes of the hashes that a reader of an earlier release took just before its Position, oldest first.
const maxTrail = 24

// followTrail cuts the reader's branch in two if the node holds a number only in versions that the trail does not show.
// The reader then crossed from a branch that the node lacks, so no held header contests the blocks that it missed.
func (t *tree) followTrail(history History) {
	if len(t.trail) == 0 {
		return
	}
	oldest, crossed := t.Seq-uint64(len(t.trail)), false
	var shared Block   // the last that the reader took before it left the node's blocks
	rejoined := oldest // from here on the trail shows every number
	for i, hash := range t.trail {
		seq := oldest + uint64(i)
		versions := history(seq, seq)
		shown := slices.IndexFunc(versions, func(b Block) bool { return placeOf(b).hash == hash })
		if shown < 0 {
			rejoined, crossed = seq+1, crossed || len(versions) > 0
		} else if !crossed {
			shared = versions[shown]
		}
	}
	if !crossed {
		return
	}
	main := t.main()
	if shared.Header != nil && shared.Seq >= main.low {
		t.branches = append(t.branches, main.upTo(shared.Seq, shared.Lineage))
	}
	main.low, main.first, t.trail = max(main.low, rejoined), max(main.first, rejoined), nil
	main.anchors = slices.DeleteFunc(main.anchors, func(a anchor) bool { return a.seq < main.low })
	t.trim()
}
