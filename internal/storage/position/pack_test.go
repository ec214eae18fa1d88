package position

import (
	"reflect"
	"testing"
)

func TestUpperHalvesCountOnlyWithTheEndsThatTheyWerePackedFor(t *testing.T) {
	forkedAt := func(side ref) Mark {
		forked := tree{Position: Position{Seq: 1}, branches: []*branch{{low: 1, first: 1, last: 1, ref: ref{low: 1, high: 7}}, {low: 1, first: 1, last: 1, ref: side}}}
		return forked.Mark()
	}
	m := forkedAt(ref{low: 2, high: 8})
	if got := m.tree().branches[1].ref; got != (ref{low: 2, high: 8}) {
		t.Errorf("the side branch ends in %x", got)
	}
	m.ends = forkedAt(ref{low: 3}).ends // as an earlier release moves it
	if got := m.tree().branches[1].ref; got != (ref{low: 3}) {
		t.Errorf("the moved branch ends in %x", got)
	}
}

// An earlier release reads a seal as the end of the anchors.
func TestASealChangesNothingThatTheAnchorsSayAndFitsTheStatedLength(t *testing.T) {
	for _, seq := range []uint64{1, 2, 40, 1 << 13, 1 << 27, 1 << 34} {
		for _, began := range []uint64{0, seq / 2} {
			main := &branch{low: 1, first: 1, last: seq, ref: ref{low: 1}}
			for _, at := range anchoredNumbers(seq) {
				main.anchors = append(main.anchors, anchor{at, ref{low: 7}})
			}
			whole := (&tree{Position: Position{Seq: seq}, began: began, branches: []*branch{main}}).Mark()
			for size := range len(whole.anchors) + 1 {
				m := whole
				m.anchors = m.anchors[:size]
				old, seal, err := m.Lineage().unpack()
				old.anchors, old.network = old.anchors+seal, 0
				if err != nil || !reflect.DeepEqual(old.tree(), m.tree()) || len(m.Lineage()) > 130 {
					t.Errorf("at %d, with %d bytes of anchors, the lineage is %s: %v", seq, size, m.Lineage(), err)
				}
			}
		}
	}
}
