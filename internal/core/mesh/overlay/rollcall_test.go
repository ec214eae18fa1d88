package overlay

import (
	"net/netip"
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
	neighbours := len(node.Within(node.id.Subtree(node.table.wide)))
	beyond := 0
	for _, addr := range node.roll.addresses() {
		if !node.id.Subtree(node.table.wide).Contains(n.byAddr[addr].id) {
			beyond++
		}
	}
	t.Logf("%d neighbours, and %d addresses in %d cells", neighbours, beyond, len(node.cells.all))
	if beyond > wholeQuota*len(node.cells.all) {
		t.Errorf("it called %d nodes in %d cells, which is more than a full table holds", beyond, len(node.cells.all))
	}
	for _, c := range node.cells.all {
		if c.fit < frugalQuota {
			t.Errorf("a cell has %d contacts during the roll call", c.fit)
		}
	}
	node.EndRollCall()
	n.run(2 * time.Second)
	for _, c := range node.cells.all {
		if c.fit < node.cells.quota(c) {
			t.Errorf("a cell has %d of %d contacts after the roll call", c.fit, node.cells.quota(c))
		}
	}
}

func TestAnIdleSessionWithALaggingCallerIsKeptLonger(t *testing.T) {
	n := settledNet(t, 2)
	c := n.nodes[0].roster.items[0]
	c.chosen, c.flags = false, 0
	c.used, c.kept = n.Clock.Now(), n.Clock.Now()
	later := n.Clock.Now() + 2*idleAfter
	if !c.unwanted(later) {
		t.Error("the session of a prompt caller is kept")
	}
	c.Heard = n.Clock.Now()
	c.SetLag(time.Second)
	if c.unwanted(later) {
		t.Error("the session of a lagging caller is closed before it can have asked")
	}
}

// The peers file and the store together name more nodes than the list of lost peers holds.
func TestOnlyTheFirstRollCallHasEveryAddressOfTheLastRun(t *testing.T) {
	n := newNet(t)
	holder := n.add(false).start()
	remembered := []netip.AddrPort{holder.addr}
	for range maxLost {
		remembered = append(remembered, n.add(false).addr)
	}
	node := n.add(false).start(remembered...)
	node.CallRoll(nil)
	n.run(time.Second)
	if node.roster.byAddr[holder.addr] == nil {
		t.Fatal("the first address was not dialed")
	}

	node.EndRollCall()
	node.dialer.lost = nil // as when they have been given up
	node.CallRoll(nil)
	if len(node.roll.absent) > 0 {
		t.Errorf("a later roll call waits for %d of them", len(node.roll.absent))
	}
}

func TestARollCallTakesABootstrapAddressThatComesLate(t *testing.T) {
	n := newNet(t)
	n.found(1)
	node := n.add(false).start()
	node.CallRoll(nil)
	n.run(5 * time.Second)
	node.SetBootstrap(append(n.bootstrap, n.add(false).addr))
	if len(node.roll.absent) != 1 {
		t.Error("the new address is not waited for")
	}
}
