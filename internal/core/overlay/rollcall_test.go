package overlay

import (
	"testing"
	"time"
)

// A roll call dials every address that the node is sent, so the node must not ask for many.
func TestARollCallSeeksFewContactsAndTheTableFillsAfterIt(t *testing.T) {
	n := settledNet(t, 250)
	node := n.add(false)
	node.upMbit = 1000
	node.start().CallRoll(nil)
	n.run(10 * time.Second)
	neighbours := len(node.Within(node.id.Subtree(node.wideDepth())))
	beyond := 0
	for _, a := range node.roll.known {
		if !node.id.Subtree(node.wideDepth()).Contains(n.byAddr[a.addr].id) {
			beyond++
		}
	}
	t.Logf("%d neighbours, and %d addresses in %d cells", neighbours, beyond, len(node.cells))
	if beyond > wholeQuota*len(node.cells) {
		t.Errorf("it called %d nodes in %d cells, which is more than a full table holds", beyond, len(node.cells))
	}
	for _, c := range node.cells {
		if c.fit < frugalQuota {
			t.Errorf("a cell has %d contacts during the roll call", c.fit)
		}
	}
	node.EndRollCall()
	n.run(2 * time.Second)
	for _, c := range node.cells {
		if c.fit < node.quota(c) {
			t.Errorf("a cell has %d of %d contacts after the roll call", c.fit, node.quota(c))
		}
	}
}

func TestAnIdleSessionWithALaggingCallerIsKeptLonger(t *testing.T) {
	n := settledNet(t, 2)
	c := n.nodes[0].roster.items[0]
	c.chosen, c.flags = false, 0
	c.used, c.kept = n.clock.Now(), n.clock.Now()
	later := n.clock.Now() + 2*idleAfter
	if !c.unwanted(later) {
		t.Error("the session of a prompt caller is kept")
	}
	c.Heard = n.clock.Now()
	c.SetLag(time.Second)
	if c.unwanted(later) {
		t.Error("the session of a lagging caller is closed before it can have asked")
	}
}
