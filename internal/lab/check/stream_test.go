package check_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// replaceUnsaved has the power fail while block 4 is being saved, so that nobody ever holds it. The call is repeated
// and makes block 5, which names prev. Then 4 is replaced, and each stream names the replacement and rivals before 5.
func (w *world) replaceUnsaved(prev ident.Hash, rivals ...ident.Hash) {
	w.unpublish()
	w.suffer(fault(scenario.PowerLoss, 9*sec+ms, sec, producer))
	w.nodes[producer].Signed(9*sec, record.BlockOf(w.headers[4]))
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

// moveSuccessorToStandby has a call on the standby make block 5. The producer's call gets no answer.
func (w *world) moveSuccessorToStandby() {
	w.plan.Standbys = map[int]int{standby: producer}
	w.plan.Slots = append(w.plan.Slots, plan.Slot{At: 20 * sec, Producer: standby, Size: size, Seed: 3})
	call := &w.nodes[producer].Publishes[3]
	next := call.Answer
	call.Answer, call.Confirmed = record.Block{}, false
	w.nodes[standby].Offered(20*sec, 4, next.Hash)
	w.nodes[standby].Confirmed(22*sec, 4, next)
}

func TestAVersionThatWasSignedAndNeverSaved(t *testing.T) {
	tell(t, []story{
		{"is named before its successor", func(w *world) { w.replaceUnsaved(w.headers[4].Hash, w.headers[4].Hash) }, nil},
		{"and must be", func(w *world) { w.replaceUnsaved(w.headers[4].Hash) }, breaks(check.ConflictUntold)},
		{"but not if no block names it", func(w *world) {
			w.replaceUnsaved(w.headers[3].Hash, w.headers[4].Hash)
		}, breaks(check.FalseConflict)},
		{"nor if it was signed for another number", func(w *world) {
			w.replaceUnsaved(w.headers[4].Hash, w.headers[4].Hash)
			w.nodes[producer].Signatures[0].Seq++
		}, breaks(check.FalseConflict)},
		{"nor if no crash came after the signature", func(w *world) {
			w.replaceUnsaved(w.headers[4].Hash, w.headers[4].Hash)
			w.nodes[producer].Signatures[0].At = 19500 * ms
		}, breaks(check.FalseConflict)},
		{"the key's other node may sign the successor", func(w *world) {
			w.replaceUnsaved(w.headers[4].Hash, w.headers[4].Hash)
			w.moveSuccessorToStandby()
		}, breaks(check.PublishRefused)}, // for the unanswered call alone
		{"nor if no call sent it", func(w *world) { w.replaceUnsaved(ident.Hash{1}, ident.Hash{1}) }, breaks(check.FalseConflict)},
		{"nor if its call was answered", func(w *world) {
			w.replaceUnsaved(w.headers[3].Hash, w.headers[3].Hash)
		}, breaks(check.FalseConflict)},
	})
}

// repeat has node 5 deliver a block again at 20.5 s, as a sibling.
func (w *world) repeat(seq int, marked bool) {
	h := w.headers[seq]
	w.nodes[5].Took(record.Event{At: 20500 * ms, Kind: record.Sibling, Block: record.BlockOf(h), Got: h.Hash, Possible: marked})
}

// loseBranch empties the disk of node 5 at 20 s. It gets the producer's blocks back at once, and any rival at 21 s.
func (w *world) loseBranch(forked bool) {
	loss := wipe(scenario.Empty, 19*sec, sec, 5)
	last := w.headers[4]
	if forked {
		last = newSplit(w, 10*sec, 12*sec, loss).finish().rival
	} else {
		w.suffer(loss)
	}
	for _, h := range w.headers[1:] {
		w.nodes[5].Saved(20*sec, h)
	}
	w.nodes[5].Saved(21*sec, last)
}

func TestEveryVersionIsDeliveredOnce(t *testing.T) {
	repeated := breaks(check.Repeated)
	tell(t, []story{
		{"as a block and a sibling", func(w *world) { apartFor4s(w).finish() }, nil},
		{"a conflict alone is not enough", func(w *world) { apartFor4s(w).finish().omit(5, record.Sibling) }, breaks(check.Undelivered)},
		{"both as blocks", func(w *world) { apartFor4s(w).finish().nodes[5].Stream[5].Kind = record.Delivery }, breaks(check.OutOfOrder)},
		{"a sibling of a number that is yet to come", func(w *world) { w.nodes[5].Stream[3].Kind = record.Sibling }, breaks(check.OutOfOrder)},
		{"as rejected, with no judge", func(w *world) { w.nodes[5].Stream[3].Kind = record.Rejected }, breaks(check.FalseRejection)},
		{"again and marked, by a node that holds both branches", func(w *world) { apartFor4s(w).finish().repeat(3, true) }, repeated},
		{"by one that lacks a branch", func(w *world) { w.loseBranch(true); w.repeat(3, true) }, nil},
		{"but unmarked", func(w *world) { w.loseBranch(true); w.repeat(3, false) }, repeated},
		{"or with no fork", func(w *world) { w.loseBranch(false); w.repeat(3, true) }, repeated},
	})
}

// acceptGap has block 4 rot everywhere before node 5 reads it. Its application accepts the gap at 25 s.
func (w *world) acceptGap() {
	n, key := w.nodes[5], w.headers[4].Producer
	n.Stream = n.Stream[:3]
	w.suffer(fault(plan.BitRot, 10*sec, 0, 0, 1, 2, 3, 4, 5, 6, 7))
	for i := range w.nodes {
		w.holds(i, 10*sec, 1, 2, 3)
	}
	n.Gap(25*sec, key, 4, 4)
	n.Checkpoint(25*sec, record.Block{Producer: key, Seq: 4})
}

// fillGap has that block published again at 30 s. Node 5 tells of it at some times, and hands it over at 31 s.
func (w *world) fillGap(told ...time.Duration) {
	w.acceptGap()
	h := w.headers[4]
	for _, n := range w.nodes {
		n.Saved(30*sec, h)
	}
	for _, at := range told {
		w.nodes[5].Conflict(at, h.Producer, 4, "id", h.Hash)
	}
	w.nodes[5].Took(record.Event{At: 31 * sec, Kind: record.Sibling, Block: record.BlockOf(h), Got: h.Hash})
}

func TestABlockOfAnAcceptedGapThatTurnsUp(t *testing.T) {
	falseConflict := breaks(check.FalseConflict)
	tellOf := func(w *world, seq uint64) {
		w.nodes[5].Conflict(32*sec, w.headers[seq].Producer, seq, "id", w.headers[seq].Hash)
	}
	tell(t, []story{
		{"comes after a conflict", func(w *world) { w.fillGap(31 * sec) }, nil},
		{"and not without", func(w *world) { w.fillGap() }, breaks(check.ConflictUntold)},
		{"the conflict alone is not enough", func(w *world) { w.fillGap(31 * sec); w.omit(5, record.Sibling) }, breaks(check.Undelivered)},
		{"nor is silence", func(w *world) { w.fillGap(); w.omit(5, record.Sibling) }, breaks(check.Undelivered)},
		{"none comes while the block is lost", func(w *world) { w.fillGap(26*sec, 31*sec) }, falseConflict},
		{"nor once it was taken", func(w *world) { w.fillGap(31 * sec); tellOf(w, 4) }, falseConflict},
		{"nor for a number outside the gap", func(w *world) { w.fillGap(31 * sec); tellOf(w, 3) }, falseConflict},
	})
}
