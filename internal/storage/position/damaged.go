package position

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// A reader does not wait for a damaged block that it has had, or whose loss it has accepted. It gets it if it is ever whole again.
//
// A mark names the latest such losses one by one. It has no room for many, so one more name stands for a run of them: the sum of
// the checksums of a node's lowest damaged blocks. If those change in another way than by one more, their gaps come again.

func positionOf(h *block.Header) Position { return Position{h.Producer, h.Seq, h.Hash} }

// withoutNeedless takes the damaged blocks that the reader does not wait for out of some.
func (t *tree) withoutNeedless(history History, blocks []Block) []Block {
	if !slices.ContainsFunc(blocks, func(b Block) bool { return b.Damaged }) {
		return blocks
	}
	run, _ := t.forgoneRun(t.damaged(history))
	full := len(t.had) == maxHad // it may have forgotten that it accepted a loss: see journal/bugs/accepted-gap-hides-later-damage.md
	return slices.DeleteFunc(blocks, func(b Block) bool {
		p := positionOf(b.Header)
		took := b.Seq > t.rejected && slices.Contains(t.had, p.checksum()) // up to there it may have come as rejected
		return b.Damaged && (took || b.Seq <= t.vague && (full || t.lacked(b.Header)) || slices.Contains(run, p))
	})
}

// damaged returns the damaged blocks up to the vague number, in the order of a view.
func (t *tree) damaged(history History) (all []Position) {
	for _, b := range history.Outline(0, t.vague, nil) {
		if b.Damaged {
			all = append(all, positionOf(b.Header))
		}
	}
	slices.SortFunc(all, func(a, b Position) int { return cmp.Or(cmp.Compare(a.Seq, b.Seq), bytes.Compare(a.Hash[:], b.Hash[:])) })
	return slices.Compact(all)
}

// forgoneRun returns those of the damaged blocks that one name stands for, and that name.
func (t *tree) forgoneRun(damaged []Position) (run []Position, name uint32) {
	var sum uint32
	for i, p := range damaged {
		if sum += p.checksum(); i > 0 && slices.Contains(t.had, ^sum) {
			run, name = damaged[:i+1], ^sum
		}
	}
	for i, p := range damaged {
		if rest := ^(sum - p.checksum()); len(damaged) > max(2, len(run)) && slices.Contains(t.had, rest) {
			return slices.Concat(damaged[:i], damaged[i+1:]), rest
		}
	}
	return run, name
}

// ForgoDamaged returns the mark of a reader that accepts the loss of the block that is Owed. It has had or forgone the lower ones.
func (r *Reader) ForgoDamaged(h *block.Header) Mark {
	t, lost := r.Mark().Forgo(h.Seq).tree(), positionOf(h)
	run, name := r.forgoneRun(r.damaged(r.history))
	t.had = putFirst(slices.DeleteFunc(t.had, func(id uint32) bool { return id == name }), ^lost.checksum(), maxHad)
	damaged := t.damaged(r.history)
	at, sum := slices.Index(damaged, lost), uint32(0)
	for i, p := range damaged {
		if i > at && !slices.Contains(run, p) && !slices.Contains(t.had, ^p.checksum()) {
			break
		}
		sum += p.checksum()
	}
	if sum != 0 {
		t.had = putFirst(t.had, ^sum, maxHad)
	}
	return t.Mark()
}

// keepVersions has the mark remember a sibling and the taken versions beside it, while half of its room is spare.
// A node that lacks the later headers cannot tell that a branch runs through them.
func (r *Reader) keepVersions(sibling Block) {
	for _, b := range r.view.versions(sibling.Seq) {
		if id := positionOf(b.Header).checksum(); b.by != nil && len(r.had) < maxHad/2 && !slices.Contains(r.had, id) {
			r.had = append(r.had, id)
		}
	}
}
