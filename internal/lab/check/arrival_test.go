package check_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func TestEveryoneGetsIt(t *testing.T) {
	tell(t, []story{
		{"a block takes exactly 10 s", func(w *world) { w.delay(4, 5, 19*sec) }, nil},
		{"a block is late", func(w *world) { w.delay(4, 5, 19*sec+ms) }, breaks(check.Late)},
		{"a block is lost", func(w *world) { w.lose(4, 5) }, breaks(check.Lacking, check.ReadyBehind)},
		{"the producer's death after the confirmation is no excuse", func(w *world) {
			w.suffer(fault(scenario.Kill, 10*sec, 0, producer))
			w.lose(4, 5)
		}, breaks(check.Lacking, check.ReadyBehind)},
		{"nor is having started just before the publish", func(w *world) {
			w.suffer(fault(scenario.Kill, 7*sec, sec, 5))
			w.delay(4, 5, 20*sec)
		}, breaks(check.Late)},
		{"a paused node catches up", func(w *world) {
			w.suffer(fault(scenario.Pause, 8*sec, 20*sec, 5))
			w.delay(4, 5, 30*sec)
		}, nil},
		{"within 10 s of its return", func(w *world) {
			w.suffer(fault(scenario.Pause, 8*sec, 12*sec, 5))
			w.delay(4, 5, 30*sec+ms)
		}, breaks(check.Late)},
		{"a partitioned node never does", func(w *world) {
			w.suffer(fault(scenario.Partition, 8*sec, 20*sec, 5))
			w.lose(4, 5)
		}, breaks(check.Lacking, check.ReadyBehind)},
		{"a partition that never heals", func(w *world) {
			w.record.Outside = []plan.Fault{fault(scenario.Partition, 8*sec, 0, 5)}
			w.lose(4, 5)
		}, nil},
		{"a partition is no excuse on the producer's side", func(w *world) {
			w.suffer(fault(scenario.Partition, 8*sec, 20*sec, 6, 7))
			w.delay(4, 5, 30*sec)
		}, breaks(check.Late)},
		{"nor for a node with an emptied disk, whose address the others still know", func(w *world) {
			w.suffer(wipe(scenario.Empty, 6*sec, sec, 5), fault(scenario.Partition, 8*sec, 20*sec, bootstrap))
			w.refill(5, 30*sec)
		}, breaks(check.Late)},
		{"unless it is behind NAT, and the partition kept it from meeting anyone", func(w *world) {
			w.plan.Nodes[5].NAT = true
			w.suffer(wipe(scenario.Empty, 6*sec, sec, 5), fault(scenario.Partition, 8*sec, 20*sec, bootstrap))
			w.refill(5, 30*sec)
		}, nil},
		{"which takes only two seconds", func(w *world) {
			w.plan.Nodes[5].NAT = true
			w.suffer(wipe(scenario.Empty, 5*sec, sec, 5), fault(scenario.Partition, 8*sec, 20*sec, bootstrap))
			w.refill(5, 30*sec)
		}, breaks(check.Late)},
		{"a node behind NAT with an emptied disk has met the bootstrap node before that dies", func(w *world) {
			w.lateAfterWipe(true, fault(scenario.Kill, 8*sec, 20*sec, bootstrap))
		}, breaks(check.Late)},
		{"which a moment is too short for", func(w *world) {
			w.lateAfterWipe(true, fault(scenario.Kill, 5*sec+30*ms, 20*sec, bootstrap))
		}, nil},
		{"but the others call one that is not behind NAT", func(w *world) {
			w.lateAfterWipe(false, fault(scenario.Kill, 3*sec, 25*sec, bootstrap))
		}, breaks(check.Late)},
		{"nor has it met anyone if it had no room to start until then", func(w *world) {
			w.lateAfterWipe(true, fault(scenario.Kill, 8*sec, 20*sec, bootstrap))
			w.nodes[5].Barred = []record.Span{{From: 5 * sec, To: 8 * sec}}
		}, nil},
		{"which is no excuse once it is over", func(w *world) {
			w.lateAfterWipe(true, fault(scenario.Kill, 8*sec, 20*sec, bootstrap))
			w.nodes[5].Barred = []record.Span{{From: 5 * sec, To: 6 * sec}}
		}, breaks(check.Late)},
		{"a joiner has met only the bootstrap node, which dies before the others are back", func(w *world) {
			w.joinApart()
			w.delay(1, 7, 30*sec)
		}, nil},
		{"which is no excuse if it met one other node", func(w *world) {
			w.joinApart(6)
			w.delay(1, 7, 30*sec)
		}, breaks(check.Late)},
		{"unless both are behind NAT, and so cannot talk", func(w *world) {
			w.plan.Nodes[6].NAT, w.plan.Nodes[7].NAT = true, true
			w.joinApart(6)
			w.delay(1, 7, 30*sec)
		}, nil},
		{"nodes behind NAT need one honest node that is not", func(w *world) {
			w.hideAllBut(bootstrap, 3)
			w.suffer(fault(scenario.Corrupt, 8*sec, 20*sec, 3))
			w.delay(4, 5, 30*sec)
		}, breaks(check.Late)},
		{"and are cut off without", func(w *world) {
			w.hideAllBut(3)
			w.suffer(fault(scenario.Corrupt, 8*sec, 20*sec, 3))
			w.delay(4, 5, 30*sec)
		}, nil},
		{"nothing is owed to the dead or the mute", func(w *world) {
			w.suffer(fault(scenario.Kill, 8*sec, 0, 5), fault(scenario.Mute, 0, 0, 6))
			w.lose(4, 5, 6)
		}, nil},
		{"an emptied disk is never refilled", func(w *world) {
			w.suffer(wipe(scenario.Empty, 25*sec, sec, 5))
		}, breaks(check.Lacking, check.ReadyEarly, check.ReadyBehind)},
		{"a dead bootstrap node is no excuse, while the others can call", func(w *world) {
			w.suffer(wipe(scenario.Empty, 25*sec, sec, 5), fault(scenario.Kill, 24*sec, 0, bootstrap))
			w.readyAt(5, 36*sec)
		}, breaks(check.Lacking, check.ReadyEarly, check.ReadyBehind)},
		{"which they cannot through NAT", func(w *world) {
			w.plan.Nodes[5].NAT = true
			w.suffer(wipe(scenario.Empty, 25*sec, sec, 5), fault(scenario.Kill, 24*sec, 0, bootstrap))
			w.readyAt(5, plan.Forever)
		}, nil},
		{"nor if they have all lost its address", func(w *world) {
			w.suffer(wipe(scenario.Empty, 25*sec, sec, 0, 1, 3, 4, 5, 6, 7), fault(scenario.Kill, 24*sec, 0, bootstrap))
			w.holds(4, 26*sec, 1, 2, 3, 4)
			for _, i := range []int{0, 1, 3, 4, 5, 6, 7} {
				w.readyAt(i, plan.Forever)
			}
		}, nil},
		{"nor from copies that are all rotten", func(w *world) {
			others := []int{0, 1, 2, 3, 4, 6, 7}
			w.suffer(wipe(scenario.Empty, 25*sec, sec, 5), fault(plan.BitRot, 20*sec, 0, others...))
			for _, i := range others {
				w.holds(i, 20*sec, 1, 2, 3)
			}
			w.holds(5, 30*sec, 1, 2, 3)
		}, nil},
		{"a node is ready before it has caught up", func(w *world) {
			w.suffer(fault(scenario.Kill, 8*sec, 4*sec, 5))
			w.delay(4, 5, 21*sec)
			w.readyAt(5, 13*sec)
		}, breaks(check.ReadyEarly)},
		{"though its peers' copies of another block are rotten", func(w *world) {
			w.readyAmidRot(1, 2, 4)
		}, breaks(check.ReadyEarly)},
		{"but not if it is that block's", func(w *world) { w.readyAmidRot(1, 2, 3) }, nil},
		{"unless they were saved again", func(w *world) {
			w.readyAmidRot(1, 2, 3)
			for _, i := range []int{0, 1, 2, 3, 4, 6, 7} {
				w.nodes[i].Saved(11*sec, w.headers[4])
			}
		}, breaks(check.ReadyEarly)},
		{"a node is ready with a block that it found on its disk, whose save a kill had cut short", func(w *world) {
			w.suffer(fault(scenario.Kill, 9*sec+400*ms, 3*sec, 5))
			w.lose(4, 5)
			w.holds(5, 13*sec, 1, 2, 3, 4)
			w.nodes[5].Delivered(33*sec, record.BlockOf(w.headers[4]), w.headers[4].Hash)
		}, nil},
		{"a node is never ready", func(w *world) { w.nodes[5].Readiness = nil }, breaks(check.NeverReady)},
		{"a process exits by itself", func(w *world) { w.nodes[5].Failed(20*sec, "exit status 2") }, breaks(check.NodeFailed)},
	})
}
