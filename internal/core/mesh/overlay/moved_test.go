package overlay

import (
	"net/netip"
	"testing"
	"time"
)

// Nobody can dial a node behind NAT. In a partition its session with a peer's old address lasts long, so it must not wait for that to end.
func TestANodeBehindNATDialsAPeerThatHasMoved(t *testing.T) {
	for _, down := range []time.Duration{0, time.Second, 4 * time.Second} {
		n := newNet(t)
		n.found(3)
		for range 12 {
			n.add(false).start()
		}
		mover, home := n.add(false).start(), n.add(true).start()
		n.run(time.Minute)
		inside := func(node *testNode) bool { return node == mover || node == home || node == n.nodes[0] }
		n.blocked = func(from, to *testNode) bool { return inside(from) != inside(to) }
		mover.Crash()
		for _, node := range []*testNode{home, n.nodes[0]} {
			node.EachPeer(node.Probe) // as a block's push would
			node.flush()
		}
		n.run(down)
		delete(n.byAddr, mover.addr)
		mover.addr = netip.MustParseAddrPort("10.9.9.9:7000")
		n.byAddr[mover.addr] = mover
		mover.start()
		n.run(5 * time.Second)
		if p := home.peerFor(mover); p == nil || p.Addr != mover.addr {
			t.Errorf("down for %v: 5 s after the peer's return, the node has no session with its new address", down)
		}
	}
}
