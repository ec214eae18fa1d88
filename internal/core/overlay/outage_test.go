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
		node.up = false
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
