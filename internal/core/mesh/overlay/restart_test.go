package overlay

import (
	"net/netip"
	"testing"
	"time"
)

// Every node restarts, so no peer can say what another was. Each remembers more addresses than it can keep dialing.
func TestReachReturnsAtOnceAfterAllRestart(t *testing.T) {
	for _, dialsItself := range []bool{true, false} {
		n := newNet(t)
		n.found(3)
		n.grow(60, 10*time.Second)
		n.run(2 * time.Minute)
		n.blocked = func(from, to *testNode) bool { return from == to && !dialsItself }
		remembered := map[*testNode][]netip.AddrPort{}
		for _, node := range n.nodes {
			remembered[node] = node.Remember()
			for i := range maxLost {
				remembered[node] = append(remembered[node], netip.AddrPortFrom(node.addr.Addr(), uint16(100+i)))
			}
		}
		for _, node := range n.nodes {
			node.Crash()
		}
		n.run(3 * time.Second)
		for _, node := range n.nodes {
			node.start(remembered[node]...)
		}
		n.run(5 * time.Second)
		wrong := 0
		for _, node := range n.nodes {
			if node.Reachable() == node.nat {
				wrong++
			}
		}
		if wrong > 0 {
			t.Errorf("where a node can dial itself: %v; %d nodes are wrong about their reach", dialsItself, wrong)
		}
	}
}
