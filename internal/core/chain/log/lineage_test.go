package log

import (
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// scarred returns a history whose block 2 was replaced, and whose block 3 has a sibling with no parent.
func scarred(t *testing.T, blocks int) (*Set, *Log, *block.Header) {
	first := st.Chain(st.Alice, 3)
	items := append([]store.Item{first[0], first[2]}, st.Extend(st.After(first[0]), "other", blocks)...)
	items[2].Header.Replaces = true
	parent := first[0].Header
	for _, item := range items[2:] {
		item.Header.Parent, parent = parent.Lineage(), item.Header
	}
	s := st.Open(t, memfs.New())
	st.Save(t, s, 0, items...)
	return &Set{node: &Node{Store: s}}, &Log{Key: st.Alice, Base: 1, Through: parent.Seq, forks: forks{{seq: 2}}}, parent
}

// Each lookup of a number allocates, so allocations count the visits.
func TestTracingABranchVisitsNoMoreOfALongHistoryThanOfAShortOne(t *testing.T) {
	var visits []float64
	for _, blocks := range []int{20, 2000} {
		ls, l, tip := scarred(t, blocks)
		visits = append(visits, testing.AllocsPerRun(20, func() {
			if b := ls.BranchOf(l, tip); len(b.Stretches) != 1 || ls.Linked(l, tip) != 0 || !ls.HoldsDownTo(tip, 1) || ls.Root(tip).Seq != 1 {
				t.Fatalf("the branch is %+v", b)
			}
		}))
	}
	if visits[1] > visits[0] {
		t.Errorf("%v allocations at 20 blocks, and %v at 2,000", visits[0], visits[1])
	}
}
