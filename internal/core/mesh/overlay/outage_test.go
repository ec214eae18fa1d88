package overlay

import (
	"testing"
	"time"
)

// The bootstrap node stays down, so only the two survivors can find the nodes that come back with empty disks.
func TestANodeThatLostItsDiskIsCalledThoughManyOthersCameBackFirst(t *testing.T) {
	n := newNet(t)
	n.found(1)
	for range 60 {
		n.add(false).start()
	}
	n.converge(20 * time.Second)
	down := n.nodes[:len(n.nodes)-2]
	for _, node := range down {
		node.Crash()
	}
	n.run(time.Hour)
	for _, node := range down[1:50] {
		node.start()
	}
	n.run(time.Minute)
	for i, node := range down[50:] {
		node.start()
		n.run(healWithin)
		if len(node.roster.items) == 0 {
			t.Errorf("latecomer %d has not been called", i)
		}
	}
}

// The node's last run was too short to say that it is reachable. It comes back with an empty disk, and knows nobody.
func TestANodeThatDiedJustAfterARestartIsStillCalled(t *testing.T) {
	for name, victim := range map[string]int{"the bootstrap node": 0, "another": 1} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t)
			n.found(1)
			for range 4 {
				n.add(false).start()
			}
			n.converge(20 * time.Second)
			node := n.nodes[victim]
			node.Crash()
			n.run(time.Minute)
			n.bootstrap = nil
			node.start()
			met := map[*testNode]bool{}
			n.blocked = func(from, to *testNode) bool { return from == node && met[to] }
			for range 500 {
				n.run(10 * time.Millisecond)
				for _, other := range n.nodes {
					met[other] = met[other] || other.roster.byAddr[node.addr] != nil
				}
			}
			node.Crash()
			n.blocked = nil
			n.run(time.Minute)
			node.start()
			n.run(healWithin)
			if len(node.roster.items) == 0 {
				t.Error("nobody has called it")
			}
		})
	}
}
