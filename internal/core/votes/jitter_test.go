package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// partUnder cuts a node off for three windows, after its links have shown a queueing delay. The first votes of that time must not come.
func partUnder(t *testing.T, delay time.Duration, pingsCross bool) {
	w := newWorld(t, 7, 0)
	n := w.nodes[0]
	w.vote(w.nodes, 20, 2*retention) // so that nothing is owed for the start
	showQueue(n, delay)
	if !pingsCross {
		n.recovery.probe = func(*peer.Peer) {}
	}
	w.part(w.nodes[:1])
	old := w.vote(w.nodes[1:], 20, time.Second)
	w.run(3 * Window)
	w.part(nil)
	n.recovery.probe = n.ping
	w.run(Window)
	w.expect(w.nodes[:1], old, 0)
}

func showQueue(n *node, delay time.Duration) {
	for _, p := range n.Contacts {
		p.NeighbourLag.ObserveQueue(delay)
		p.ObserveRTT(p.RTT + delay)
	}
}

func TestAPartitionBringsNoOldVotes(t *testing.T) { partUnder(t, 0, true) }

func TestAPartitionUnderJitterBringsNoOldVotes(t *testing.T) {
	partUnder(t, 30*time.Millisecond, false)
}

// The node goes on hearing its peers, as when only one direction is cut.
func TestAPartitionThatSomePacketsCrossBringsNoOldVotes(t *testing.T) {
	knownbug.Expect(t, "were not delivered 0 times")
	partUnder(t, 30*time.Millisecond, true)
}

func TestARefutedJamLeavesWhatIsOwedForWantOfCPU(t *testing.T) {
	w := newWorld(t, 7, 0)
	n := w.nodes[0]
	w.vote(w.nodes, 20, 2*retention)
	showQueue(n, 30*time.Millisecond)
	n.recovery.probe = func(*peer.Peer) {}
	w.part(w.nodes[:1])
	n.late = 4 * busyLag
	owed := w.vote(w.nodes[1:], 20, 2*time.Second)
	w.run(time.Second)
	n.late = 0
	w.run(2 * Window)
	if !n.load.neighbourLag.Parted() {
		t.Fatal("the partition has not shown")
	}
	w.part(nil)
	n.recovery.probe = n.ping
	w.run(Window)
	w.expect(w.nodes[:1], owed, 1)
}
