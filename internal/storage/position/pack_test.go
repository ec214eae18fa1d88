package position

import "testing"

func TestUpperHalvesCountOnlyWithTheEndsThatTheyWerePackedFor(t *testing.T) {
	forkedAt := func(side ref) Mark {
		forked := tree{Position: Position{Seq: 1}, branches: []*branch{{low: 1, first: 1, last: 1, ref: 7<<32 | 1}, {low: 1, first: 1, last: 1, ref: side}}}
		return forked.Mark()
	}
	m := forkedAt(8<<32 | 2)
	if got := m.tree().branches[1].ref; got != 8<<32|2 {
		t.Errorf("the side branch ends in %x", got)
	}
	m.ends = forkedAt(3).ends // as an earlier release moves it
	if got := m.tree().branches[1].ref; got != 3 {
		t.Errorf("the moved branch ends in %x", got)
	}
}
