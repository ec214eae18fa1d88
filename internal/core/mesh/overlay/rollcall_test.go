package overlay

import (
	"net/netip"
	"testing"
	"time"
)

// A crawl dials every address that the node is sent, so the node must not ask for many.
func TestACrawlSeeksFewContactsAndTheTableFillsAfterIt(t *testing.T) {
	n := settledNet(t, 250)
	node := n.add(false)
	node.upMbit = 1000
	node.start().Crawl(nil)
	n.run(10 * time.Second)
	neighbours := len(node.Within(node.id.Subtree(node.table.wide)))
	beyond := 0
	for _, addr := range node.crawl.addresses() {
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
			t.Errorf("a cell has %d contacts during the crawl", c.fit)
		}
	}
	node.EndCrawl()
	n.run(2 * time.Second)
	for _, c := range node.cells.all {
		if c.fit < node.cells.quota(c) {
			t.Errorf("a cell has %d of %d contacts after the crawl", c.fit, node.cells.quota(c))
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
func TestOnlyTheFirstCrawlHasEveryAddressOfTheLastRun(t *testing.T) {
	n := newNet(t)
	holder := n.add(false).start()
	remembered := []netip.AddrPort{holder.addr}
	for range maxLost {
		remembered = append(remembered, n.add(false).addr)
	}
	node := n.add(false).start(remembered...)
	node.Crawl(nil)
	n.run(time.Second)
	if node.roster.byAddr[holder.addr] == nil {
		t.Fatal("the first address was not dialed")
	}

	node.EndCrawl()
	node.dialer.lost = nil // as when they have been given up
	node.Crawl(nil)
	if len(node.crawl.absent) > 0 {
		t.Errorf("a later crawl waits for %d of them", len(node.crawl.absent))
	}
}

func TestACrawlTakesABootstrapAddressThatComesLate(t *testing.T) {
	n := newNet(t)
	n.found(1)
	node := n.add(false).start()
	node.Crawl(nil)
	n.run(5 * time.Second)
	node.SetBootstrap(append(n.bootstrap, n.add(false).addr))
	if len(node.crawl.absent) != 1 {
		t.Error("the new address is not waited for")
	}
}

func TestCrawl_ARestartAsksForNoAddressesBeforeItHasCalledItsOwn(t *testing.T) {
	n := settledNet(t, 8)
	var remembered []netip.AddrPort
	for _, other := range n.nodes {
		remembered = append(remembered, other.addr)
	}
	for range 250 {
		remembered = append(remembered, n.add(false).addr)
	}
	node := n.add(false).start(remembered...)
	node.Crawl(nil)
	node.flush()
	if n.run(250 * time.Millisecond); len(node.roster.items) == 0 || node.neighbours.lookup != nil || node.join.located {
		t.Errorf("it has %d sessions, or has looked for more", len(node.roster.items))
	}
	if n.run(5 * time.Second); !node.Joined() {
		t.Error("it has not joined")
	}
}
