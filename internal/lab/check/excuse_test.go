package check_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func degrade(at, lasting time.Duration, to link.Conditions, nodes ...int) plan.Fault {
	return plan.Fault{Kind: scenario.Degrade, At: at, For: lasting, Nodes: nodes, Link: to}
}

// overrun makes the producer greedy. Its limit catches up with each block 100 ms after it.
func (w *world) overrun() {
	w.plan.Nodes[producer].Greedy = true
	w.plan.Limits = network.Limits{BlocksPerSecond: 10, BlockBytesPerSecond: 1e9}
}

func TestAnExcuseEndsWithItsCause(t *testing.T) {
	tell(t, []story{
		{"a downlink that was slow for a second", func(w *world) {
			w.suffer(degrade(9*sec, sec, link.Conditions{DownMbit: 0.01}, 5))
			w.delay(4, 5, 35*sec)
			w.waits(5, 4, 35*sec)
		}, breaks(check.Late)},
		{"a link that goes down after the block was due", func(w *world) {
			w.suffer(degrade(30*sec, 0, link.Conditions{Loss: new(1.0)}, 5))
			w.lose(4, 5)
			w.waits(5, 4, plan.Forever)
		}, breaks(check.Late)},
		{"uplinks that were slow for a second", func(w *world) {
			w.suffer(degrade(9*sec, sec, link.Conditions{UpMbit: 0.01}, 0, 1, 2, 3, 4, 6, 7))
			w.delay(4, 5, 35*sec)
		}, breaks(check.Late)},
		{"a key that was over its limit long before a start", func(w *world) {
			w.overrun()
			w.suffer(fault(scenario.Kill, 8*sec, 20*sec, 5))
			w.delay(4, 5, 35*sec)
			w.readyAt(5, 29*sec)
		}, breaks(check.ReadyEarly)},
	})
}

func TestAnExcuseCoversOnlyWhatItsCauseExplains(t *testing.T) {
	tell(t, []story{
		{"one flipped bit costs two blocks", func(w *world) {
			w.suffer(fault(plan.BitRot, 15*sec, 0, 5))
			w.holds(5, 15*sec, 1, 2)
		}, breaks(check.SavedLost, check.Lacking, check.ReadyBehind)},
		{"rot in a body does not take its number from the nodes that answer", func(w *world) {
			others := []int{1, 2, 3, 4, 5, 6, 7}
			w.amnesia(fault(plan.BitRot, 20*sec, 0, others...))
			w.nodes[producer].Saves = w.nodes[producer].Saves[:7]
			for _, i := range others {
				w.holds(i, 20*sec, 1, 2, 3)
			}
			w.fork()
		}, breaks(check.SeqReused)},
		{"a block is pushed twice, and no fault took it from its producer", func(w *world) {
			w.send(producer, 1, wire.Live, 5.01)
			w.nodes[producer].Republished(0)
		}, breaks(check.ProducerBound, check.RelayMean)},
		{"a slow disk does not stop votes", func(w *world) {
			w.suffer(plan.Fault{Kind: scenario.SlowDisk, At: -sec, Nodes: []int{voter}, Fsync: ms})
			w.nodes[voter].Votes.Accepted[0] = 0
		}, breaks(check.VotesRefused)},
		{"a greedy key makes a running node unready", func(w *world) {
			w.overrun()
			w.addProducer()
			w.delay(4, 5, 19*sec)
			w.nodes[5].Ready(15*sec, false)
			w.nodes[5].Ready(25*sec, true)
		}, breaks(check.ReadyLate)},
		{"too few relays for one block, and a flood of another", func(w *world) {
			w.hideAllBut(producer, bootstrap)
			for i := range w.plan.Nodes {
				w.plan.Nodes[i].HardNAT = true
			}
			w.suffer(fault(scenario.Partition, 9*sec, ms, producer))
			w.send(4, 1, wire.CatchUp, 300)
		}, breaks(check.RunMean)},
	})
}

func TestVotesThatAPartitionStoppedAreCounted(t *testing.T) {
	w := newWorld(t)
	w.suffer(fault(scenario.Partition, sec, sec, 5))
	w.loseVotes(5, 250, 500)
	if tally := w.expect().Excused[check.Deliveries]; tally.Cases != 7*3000 || tally.Excused[check.Unreachable] != 250 {
		t.Errorf("the deliveries are %+v", tally)
	}
}

func TestALackOfUDPIsNoLackOfCapacity(t *testing.T) {
	noUDP := degrade(sec, 0, link.Conditions{NoUDP: true}, producer)
	w := newWorld(t)
	w.suffer(noUDP)
	w.nodes[producer].Publishes[3].ConfirmedAt = 19*sec + ms
	w.expect(check.ConfirmedLate)

	w = newWorld(t)
	w.unpublish()
	w.suffer(noUDP, fault(plan.FullDisk, 8*sec, 0, 3, 4, 5, 6, 7))
	if excused := w.expect().Excused[check.Slots].Excused; excused[check.DiskFailing] != 1 {
		t.Errorf("a slot that waited for full disks is tallied as %v", excused)
	}
}
