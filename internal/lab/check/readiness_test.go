package check_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// returnWithout has node 5 miss block 4 through a fault from 8 s, be ready as that ends at 14 s, and get the block at 20 s.
func (w *world) returnWithout(kind scenario.Kind, more ...plan.Fault) {
	w.suffer(append(more, fault(kind, 8*sec, 6*sec, 5))...)
	w.delay(4, 5, 20*sec)
	w.readyAt(5, 14*sec)
}

// addProducer has node 3 publish one block at 10 s, which all but the listed nodes get.
func (w *world) addProducer(lacking ...int) {
	w.plan.Nodes[3].Producer = true
	w.plan.Slots = append(w.plan.Slots, plan.Slot{At: 10 * sec, Producer: 3, Size: 1})
	h := &block.Header{Producer: w.plan.Nodes[3].Key, Seq: 1}
	h.Hash[0] = 1
	w.nodes[3].Offered(10*sec, 4, h.Hash)
	w.nodes[3].Confirmed(11*sec, 4, record.BlockOf(h))
	for i := range w.nodes {
		w.arrive(i, h, 10*sec)
	}
	for _, i := range lacking {
		n := w.nodes[i]
		n.Saves, n.Stream = n.Saves[:len(n.Saves)-1], n.Stream[:len(n.Stream)-1]
	}
}

func TestARunningNodeThatIsBehindIsNotReady(t *testing.T) {
	full := func(w *world) {
		w.suffer(fault(plan.FullDisk, 8*sec, 0, 5))
		w.lose(4, 5)
	}
	tell(t, []story{
		{"its disk is full, and it says so", func(w *world) { full(w); w.waits(5, 4, plan.Forever) }, nil},
		{"or stays ready", full, breaks(check.ReadyBehind)},
		{"for 10 s", func(w *world) { full(w); w.nodes[5].Ready(19*sec, false) }, nil},
		{"or a little longer", func(w *world) { full(w); w.nodes[5].Ready(20100*ms, false) }, breaks(check.ReadyBehind)},
		{"which it may if one of two producers is concerned", func(w *world) { full(w); w.addProducer() }, nil},
		{"but not both", func(w *world) { full(w); w.addProducer(5) }, breaks(check.ReadyBehind)},
		{"its list lacks the only producer", func(w *world) {
			w.suffer(fault(plan.Unlist, 8*sec, 0, 5))
			w.lose(4, 5)
		}, breaks(check.ReadyBehind)},
	})
}

func TestEveryPeerThatAnswersCountsTowardsMost(t *testing.T) {
	// Nodes 0 to 2 have block 4, and 3, 4 and 5 have no room for it. Nodes 6 and 7 decide whether most of 5's peers have it.
	split := func(kind scenario.Kind, lacking ...int) func(*world) {
		return func(w *world) {
			w.plan.Beta = 2
			w.suffer(fault(plan.FullDisk, 8*sec, 0, 3, 4, 5), fault(kind, 8*sec, 0, 6, 7))
			w.lose(4, append(lacking, 3, 4, 5)...)
			w.waits(3, 4, plan.Forever)
			w.waits(4, 4, plan.Forever)
		}
	}
	tell(t, []story{
		{"corrupt peers that lack the block", split(scenario.Corrupt, 6, 7), nil},
		{"corrupt peers that have it", split(scenario.Corrupt), breaks(check.ReadyBehind)},
		{"dead peers", split(scenario.Kill, 6, 7), breaks(check.ReadyBehind)},
		{"peers behind a partition", split(scenario.Partition, 6, 7), breaks(check.ReadyBehind)},
	})
}

func TestASlowLinkOwesProgressAtNearlyItsRate(t *testing.T) {
	crawl := func(each time.Duration) func(*world) { // a block takes 8 s at 0.1 Mbit/s
		return func(w *world) {
			w.suffer(plan.Fault{Kind: scenario.Degrade, At: -sec, Nodes: []int{5}, Link: link.Conditions{DownMbit: 0.1}})
			w.lose(1, 5)
			w.waits(5, 1, plan.Forever)
			for i, h := range w.headers[1:] {
				if at := time.Duration(i+1) * each; at < w.plan.End {
					w.arrive(5, h, at)
				}
			}
		}
	}
	w := newWorld(t)
	crawl(9 * sec)(w)
	if share := w.expect().Excused[check.Arrivals].Shares[check.Capacity]; share != 3.0/32 {
		t.Errorf("the links excuse %v of the arrivals, want 3 of 32", share)
	}
	tell(t, []story{{"half of it", crawl(17 * sec), breaks(check.Late)}})
}

func TestAGreedyKeysBlocksAreOwedOnceItsLimitHasCaughtUp(t *testing.T) {
	arriveAt := func(at time.Duration) func(*world) { // four blocks take the limit until 20 s
		return func(w *world) {
			w.plan.Nodes[producer].Greedy = true
			w.plan.Limits = network.Limits{BlocksPerSecond: 0.2, BlockBytesPerSecond: 1e9}
			w.lose(1, 5)
			for _, h := range w.headers[1:] {
				w.arrive(5, h, at)
			}
		}
	}
	tell(t, []story{{"within 10 s", arriveAt(30 * sec), nil}, {"later", arriveAt(31 * sec), breaks(check.Late)}})
}

func TestReads(t *testing.T) {
	tell(t, []story{
		{"the right bytes", func(w *world) { w.read(5, 20*sec, 4, record.Found) }, nil},
		{"other bytes", func(w *world) { w.read(5, 20*sec, 3, record.Found); w.nodes[5].Reads[0].Got = w.headers[4].Hash }, breaks(check.WrongRead)},
		{"bytes that are not saved yet", func(w *world) { w.read(5, 9400*ms, 4, record.Found) }, breaks(check.ShownUnsaved)},
		{"a saved block is withheld", func(w *world) { w.read(5, 20*sec, 4, record.Fetching) }, breaks(check.WrongRead)},
		{"a block on its way is not here yet", func(w *world) { w.read(5, 9400*ms, 4, record.NotYet) }, nil},
		{"but it exists", func(w *world) { w.read(5, 9400*ms, 4, record.Absent) }, breaks(check.FalseAbsence)},
		{"a damaged block below the head is not here yet", func(w *world) {
			w.suffer(fault(plan.BitRot, 38*sec, 0, 5))
			w.holds(5, 38*sec, 1, 3, 4)
			w.read(5, 39*sec, 2, record.NotYet)
		}, breaks(check.FalseAbsence)},
		{"so is the last block", func(w *world) { w.readAfterRot(scenario.Kill) }, breaks(check.FalseAbsence)},
		{"even after a power cut", func(w *world) { w.readAfterRot(scenario.PowerLoss) }, breaks(check.FalseAbsence)},
		{"a node that wakes is not ready", func(w *world) { w.readOnWaking(record.NotReady) }, nil},
		{"and may not deny a confirmed block", func(w *world) { w.readOnWaking(record.NotYet) }, breaks(check.FalseAbsence)},
		{"nor call it expired", func(w *world) { w.readOnWaking(record.Expired) }, breaks(check.FalseAbsence)},
	})
}

// readAfterRot has node 5 crash after bit rot has left it three blocks, and answer "not here yet" for the last.
// No holder is in reach by then.
func (w *world) readAfterRot(crash scenario.Kind) {
	w.suffer(fault(plan.BitRot, 20*sec, 0, 5), fault(crash, 21*sec, sec, 5), fault(scenario.Partition, 35*sec, 0, 5))
	w.holds(5, 20*sec, 1, 2, 3)
	w.read(5, 39*sec, 4, record.NotYet)
}

func (w *world) readOnWaking(answer record.Answer) {
	w.returnWithout(plan.Suspend)
	w.readyAt(5, 20*sec)
	w.read(5, 14*sec, 4, answer)
}

// Nodes 3 to 7 miss block 4 behind a partition that ends at 20 s. Node 6 has it a moment later, before the next edge of a real run.
func TestAHealedNodeMayBeUnreadyThoughAPeerOfItsSideWasQuicker(t *testing.T) {
	unreadyUntil := func(until time.Duration) func(*world) {
		return func(w *world) {
			w.plan.Beta, w.record.Tolerance = 2, 550*ms
			w.suffer(fault(scenario.Partition, 8*sec, 12*sec, 3, 4, 5, 6, 7))
			w.lose(4, 3, 4, 5, 6, 7)
			for node, at := range map[int]time.Duration{6: 20100 * ms, 3: 22 * sec, 4: 22 * sec, 7: 22 * sec, 5: 24 * sec} {
				w.arrive(node, w.headers[4], at)
			}
			w.nodes[5].Ready(21*sec, false)
			w.nodes[5].Ready(until, true)
		}
	}
	tell(t, []story{
		{"until it has the block", unreadyUntil(24 * sec), nil},
		{"or for long after", unreadyUntil(38 * sec), breaks(check.ReadyLate)},
	})
}
