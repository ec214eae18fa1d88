package check_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// findDamaged records that node 5's disk has the first three blocks, and lists block 4 with a damaged body.
func (w *world) findDamaged(at time.Duration) {
	w.holds(5, at, 1, 2, 3)
	found := w.nodes[5].Inventories
	found[len(found)-1].Damaged = []record.Block{record.BlockOf(w.headers[4])}
}

// killBeforeReport kills node 5 after it has written block 4, and before it says so. It starts at 12 s and is ready
// at 13 s. A read at 20 s finds no block 4, which it saves a second later.
func (w *world) killBeforeReport(more ...plan.Fault) {
	w.suffer(append(more, fault(scenario.Kill, 9400*ms, 2600*ms, 5))...)
	w.lose(4, 5)
	w.readyAt(5, 13*sec)
	w.read(5, 20*sec, 4, record.Fetching)
	w.arrive(5, w.headers[4], 21*sec)
}

func TestABlockThatRotsBeforeItsSaveIsReportedCountsAsHeldUntilARead(t *testing.T) {
	rot := fault(plan.BitRot, 10*sec, 0, 5)
	tell(t, []story{
		{"the disk lists it at the start", func(w *world) { w.killBeforeReport(rot); w.findDamaged(12 * sec) }, nil},
		{"the disk does not", func(w *world) { w.killBeforeReport(rot); w.holds(5, 12*sec, 1, 2, 3) }, breaks(check.ReadyEarly)},
		{"no fault explains the damage", func(w *world) { w.killBeforeReport(); w.findDamaged(12 * sec) }, breaks(check.ReadyEarly)},
	})
}

// saveAgain has block 4 rot on node 5 at 15 s, and the node report another save of it at 16 s. A read at 20 s
// finds no block 4, which it saves a second later.
func (w *world) saveAgain(between func()) {
	w.suffer(fault(plan.BitRot, 15*sec, 0, 5))
	w.findDamaged(15 * sec)
	w.nodes[5].Saved(16*sec, w.headers[4])
	between()
	w.read(5, 20*sec, 4, record.Fetching)
	w.nodes[5].Saved(21*sec, w.headers[4])
}

func TestARepeatedSaveIsNoFreshCopy(t *testing.T) {
	tell(t, []story{
		{"it wrote nothing, and the damage is found on read", func(w *world) { w.saveAgain(func() { w.findDamaged(16 * sec) }) }, nil},
		{"it wrote a whole copy, which is withheld", func(w *world) { w.saveAgain(func() { w.holds(5, 16*sec, 1, 2, 3, 4) }) }, breaks(check.WrongRead)},
		{"it wrote nothing, though a read had found the damage", func(w *world) {
			w.read(5, 15500*ms, 4, record.Fetching)
			w.saveAgain(func() { w.findDamaged(16 * sec) })
		}, breaks(check.SavedLost)},
		{"it wrote a whole copy, which is gone later", func(w *world) { w.saveAgain(func() { w.findDamaged(17 * sec) }) }, breaks(check.SavedLost)},
	})
}

// dropUnlisted has node 5 go without the producer from 13 s to 17 s, while an inventory finds all its blocks.
// A read at 28 s finds no block 4, which it saves a second later.
func (w *world) dropUnlisted(more ...plan.Fault) {
	w.suffer(append(more, fault(plan.Unlist, 13*sec, 4*sec, 5))...)
	w.holds(5, 15*sec, 1, 2, 3, 4)
	w.read(5, 28*sec, 4, record.Fetching)
	w.nodes[5].Saved(29*sec, w.headers[4])
}

func TestAFullDiskMayGiveUpAnUnlistedBlockThatAnInventoryStillFinds(t *testing.T) {
	tell(t, []story{
		{"the disk is full", func(w *world) { w.dropUnlisted(fault(plan.FullDisk, 13*sec, 4*sec, 5)) }, nil},
		{"it has room", func(w *world) { w.dropUnlisted() }, breaks(check.WrongRead)},
		{"it has room again by the inventory", func(w *world) { w.dropUnlisted(fault(plan.FullDisk, 13*sec, sec, 5)) }, breaks(check.WrongRead)},
	})
}
