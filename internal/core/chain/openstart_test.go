package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestANewNetworkWhoseNameHasADeadIPv4AddressGetsReady(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 2, 1)
	dead := netip.MustParseAddrPort("127.0.0.1:0")
	for _, n := range w.nodes {
		n.bootstrap = []chain.BootstrapName{{Others: []netip.AddrPort{w.nodes[0].address(), dead}}}
		n.start()
	}
	if !w.clock.RunUntil(time.Minute, w.nodes[0].Ready) {
		t.Error("it needs its operator")
	}
}

func TestVisitorsThatStayedForMinutesKeepNoRestartUnready(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 11, 1)
	members, visitors := w.nodes[:5], w.nodes[5:]
	for _, group := range [][]*node{members, visitors} {
		for _, n := range group {
			n.start()
		}
		w.run(3 * time.Minute)
	}
	for _, n := range visitors {
		n.kill()
	}
	members[4].restart(nil)
	if !w.clock.RunUntil(time.Minute, members[4].Ready) {
		t.Error("it needs its operator")
	}
}

func TestVisitorsKeepNoRestartUnreadyWhileAHiddenProducerIsIdle(t *testing.T) {
	knownbug.Expect(t, "it needs its operator")
	w, _, visitors := withVisitors(t, 2)
	for _, n := range visitors {
		n.kill()
	}
	w.nodes[5].restart(nil)
	if !w.clock.RunUntil(time.Minute, w.nodes[5].Ready) {
		t.Error("it needs its operator")
	}
}

func TestARestoredFirstNodeThatNobodyCallsIsNotReady(t *testing.T) {
	knownbug.Expect(t, "ready without")
	w := idleWorld(t, 2, 1)
	w.network.Confirmations = 0
	w.seedListed, w.forgetful = true, true
	first := w.nodes[0]
	first.timeToReady(nil)
	backup := first.disk.Clone()
	w.nodes[1].timeToReady(nil)
	w.spread(first.publish(100))
	w.isolate(first.index)
	if first.restart(backup); w.clock.RunUntil(time.Minute, first.Ready) {
		t.Error("it is ready without its block")
	}
}

// cutAsAStartEnds restarts a node that most nodes cannot reach. Those then lose touch with its three peers too, a second before
// its wait ends. It returns the blocks that were confirmed before the start, and after that cut.
func cutAsAStartEnds(t *testing.T) (n *node, before, after *block.Header) {
	w, primary, n := tenWithStandby(t)
	n.kill()
	before = primary.publish(100)
	w.parted = func(a, b int) bool { return max(a, b) == n.index && min(a, b) < 6 }
	n.restart(nil)
	w.run(4 * time.Second)
	w.isolate(6, 7, 8, 9)
	if after = primary.publish(100); n.Ready() {
		t.Fatal("the start ended before the block was confirmed")
	}
	w.run(20 * time.Second)
	return n, before, after
}

func TestAPartitionThatBeginsAsAStartEndsHidesNoEarlierBlock(t *testing.T) {
	t.Parallel()
	if n, before, _ := cutAsAStartEnds(t); !n.holds(before) {
		t.Error("it lacks the block")
	}
}

func TestAPartitionThatBeginsAsAStartEndsKeepsTheNodeUnready(t *testing.T) {
	t.Parallel()
	if n, _, after := cutAsAStartEnds(t); n.Ready() && !n.holds(after) {
		t.Error("it is ready without the block")
	}
}

// The four get the same datagrams as in TestACutOffMinorityMakesNoNodeReady.
func TestARestartNeedsNoOperatorAfterMostNodesHaveDied(t *testing.T) {
	knownbug.Expect(t, "it needs its operator")
	w, _, n := tenWithStandby(t)
	for _, dead := range w.nodes[:6] {
		dead.kill()
	}
	w.run(20 * time.Second)
	if n.restart(nil); !w.clock.RunUntil(time.Minute, n.Ready) {
		t.Error("it needs its operator")
	}
}

// journal/bugs/killed-before-the-first-check.md has the fixes that failed.
func TestANodeThatIsKilledBeforeASlowFirstCheckEndsCountsItself(t *testing.T) {
	knownbug.Expect(t, "it needs its operator")
	w := idleWorld(t, 3, 1)
	n := w.nodes[2]
	n.untested = true
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.nodes[1].kill()
	n.kill()
	n.untested = false
	if n.restart(nil); !w.clock.RunUntil(time.Minute, n.Ready) {
		t.Error("it needs its operator")
	}
}
