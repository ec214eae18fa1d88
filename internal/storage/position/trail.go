package position

import "encoding/binary"

// A trail has the first bytes of the hashes that a reader of an earlier release took just before its Position, oldest first.
const maxTrail = 24

func (t *tree) oldestOfTrail() uint64 { return t.Seq - uint64(len(t.trail)) }

// followTrail extends what the reader's branch names for certain, as far as the held headers agree with the trail.
// Where one names another predecessor, the reader has crossed from another branch.
func (t *tree) followTrail(history History) {
	if len(t.trail) == 0 {
		return
	}
	main, oldest := t.main(), t.oldestOfTrail()
	var shown []uint64
	for i := range t.trail {
		shown = append(shown, oldest+uint64(i))
	}
	v := t.newView(history, oldest, t.Seq, shown...)
	for at := t.name(); at.seq > oldest; {
		h := v.find(at.seq, at.matches)
		if h == nil {
			return
		}
		if binary.BigEndian.Uint32(h.Prev[:]) != t.trail[at.seq-1-oldest] {
			t.keepStartOfTrail(v)
			t.dropTrail()
			return
		}
		at = name{anchor{at.seq - 1, t.salt.refOf(h.ParentLineage())}, h.Prev}
		main.first = max(main.low, min(main.first, at.seq))
	}
}

// Unchecked returns the numbers whose headers have yet to bear out the reader's trail, if there are any.
func (r *Reader) Unchecked() (_ Span, some bool) {
	r.followTrail(r.history)
	oldest := r.oldestOfTrail()
	return Span{oldest + 1, r.Seq}, len(r.trail) > 0 && r.main().first > oldest
}

// dropTrail forgets the trail. Unless headers have borne out all of it, that may forget a crossing, so the claim below it goes too.
func (t *tree) dropTrail() {
	if len(t.trail) > 0 && t.main().first > t.oldestOfTrail() {
		t.dropClaims()
	}
	t.trail = nil
}

// keepStartOfTrail makes a branch of the held blocks that the reader took before it crossed.
func (t *tree) keepStartOfTrail(v *view) {
	var end *verdict
	for i, hash := range t.trail {
		shown := func(b *verdict) bool { return placeOf(b.Block).hash == hash && (end == nil || b.Follows(end.Header)) }
		next := v.find(v.first+uint64(i), shown)
		if next == nil {
			break
		}
		end = next
	}
	if end != nil {
		t.branches = append(t.branches, &branch{low: 1, first: v.first, last: end.Seq, below: noVersion, ref: t.salt.refTo(end.Block)})
		t.trim()
	}
}
