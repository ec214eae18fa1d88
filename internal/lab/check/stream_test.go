package check_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// replaceUnsaved has the power fail while block 4 is being saved, so that nobody ever holds it. The call is repeated
// and makes block 5, which names prev. Then 4 is replaced, and each stream names the replacement and rivals before 5.
func (w *world) replaceUnsaved(prev ident.Hash, rivals ...ident.Hash) {
	w.unpublish()
	w.suffer(fault(scenario.PowerLoss, 9*sec+ms, sec, producer))
	next, replacement := new(*w.headers[4]), *w.headers[4]
	next.Seq, next.Prev = 5, prev
	replacement.Hash[0]++
	w.nodes[producer].Replaced(21*sec, record.BlockOf(&replacement), 1)
	for i, n := range w.nodes {
		n.Saved(20*sec, next)
		w.arrive(i, &replacement, 21*sec)
		if len(rivals) > 0 {
			n.Conflict(22*sec, next.Producer, 4, "id", append(rivals, replacement.Hash)...)
		}
		n.Delivered(22*sec, record.BlockOf(next), next.Hash)
	}
	w.nodes[producer].Confirmed(22*sec, 3, record.BlockOf(next))
}

func TestAVersionThatWasSignedAndNeverSaved(t *testing.T) {
	tell(t, []story{
		{"is named before its successor", func(w *world) { w.replaceUnsaved(w.headers[4].Hash, w.headers[4].Hash) }, nil},
		{"and must be", func(w *world) { w.replaceUnsaved(w.headers[4].Hash) }, breaks(check.ConflictUntold)},
		{"but not if no block names it", func(w *world) {
			w.replaceUnsaved(w.headers[3].Hash, w.headers[4].Hash)
		}, breaks(check.FalseConflict)},
		{"nor if no call sent it", func(w *world) { w.replaceUnsaved(ident.Hash{1}, ident.Hash{1}) }, breaks(check.FalseConflict)},
		{"nor if its call was answered", func(w *world) {
			w.replaceUnsaved(w.headers[3].Hash, w.headers[3].Hash)
		}, breaks(check.FalseConflict)},
	})
}
