package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// addDualStack makes a node with a public address of each family.
func (n *testNet) addDualStack() *testNode {
	i := byte(len(n.nodes) + 1)
	node := n.addAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, i, 2}), 7000), false)
	node.six = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 0, i, 15: 2}), 7000)
	n.byAddr[node.six] = node
	return node
}

func TestNodesMeetThroughASeedThatIsListedByBothFamilies(t *testing.T) {
	n := newNet(t)
	for range 50 {
		n.nodes = nil
		seed := n.addDualStack()
		n.bootstrap = []netip.AddrPort{seed.addr, seed.six}
		for range 3 {
			n.addDualStack()
		}
		for _, node := range n.nodes {
			node.start()
		}
		n.run(10 * time.Second)
		for i, node := range n.nodes {
			if len(node.table.items) != 3 {
				t.Fatalf("node %d has %+v", i, node.Status())
			}
			node.Crash()
		}
	}
}

func TestAValidatorKeepsItsSessionWithASentryThatIsListedByBothFamilies(t *testing.T) {
	n := newNet(t)
	sentry, validator := n.addDualStack(), n.addDualStack()
	sentry.configure = func(c *Config) { c.PrivatePeers = []ident.Key{ident.KeyOf(validator.private)} }
	validator.configure = func(c *Config) {
		c.Bootstrap, c.BehindSentries = []netip.AddrPort{sentry.addr, sentry.six}, true
	}
	sentry.start()
	validator.start()
	n.run(3 * time.Second)
	first := validator.peerFor(sentry)
	n.run(30 * time.Minute)
	if first == nil || first.Gone || validator.Stranded() {
		t.Errorf("its first contact is %v, and stranded is %v", first, validator.Stranded())
	}
}

func TestANodeIsFoundAtARememberedAddressThoughItsSessionIsAtAnother(t *testing.T) {
	n := newNet(t)
	for range 10 {
		a, b := n.addDualStack(), n.addDualStack()
		a.start(b.addr).Crawl(nil)
		b.start(a.six).Crawl(nil)
		n.run(3 * time.Second)
		if a.FoundAt(b.addr) != ident.KeyOf(b.private) || b.FoundAt(a.six) != ident.KeyOf(a.private) {
			t.Fatalf("they have found %v and %v", a.dialer.foundAt, b.dialer.foundAt)
		}
	}
}

func TestAValidatorFindsBothSentriesAfterTheyHaveSwappedAddresses(t *testing.T) {
	n := newNet(t)
	a, b, validator := n.add(false), n.add(false), n.add(false)
	listed := []netip.AddrPort{a.addr, b.addr}
	for _, sentry := range []*testNode{a, b} {
		sentry.configure = func(c *Config) { c.PrivatePeers = []ident.Key{ident.KeyOf(validator.private)} }
		sentry.start()
	}
	validator.configure = func(c *Config) { c.Bootstrap, c.BehindSentries = listed, true }
	validator.start()
	n.run(3 * time.Second)
	a.Crash()
	b.Crash()
	a.addr, b.addr = b.addr, a.addr
	n.byAddr[a.addr], n.byAddr[b.addr] = a, b
	a.start()
	n.run(time.Minute)
	b.start()
	n.run(90 * time.Second)
	if validator.peerFor(a) == nil || validator.peerFor(b) == nil {
		t.Error("it has lost a sentry")
	}
}

// The new address makes the validator try the old one again, in case the sentry has moved. That must happen only once.
func TestAValidatorSettlesOnOneSessionWhenItsSentryIsListedByASecondAddress(t *testing.T) {
	n := newNet(t)
	sentry, validator := n.addDualStack(), n.addDualStack()
	sentry.configure = func(c *Config) { c.PrivatePeers = []ident.Key{ident.KeyOf(validator.private)} }
	validator.configure = func(c *Config) { c.Bootstrap, c.BehindSentries = []netip.AddrPort{sentry.addr}, true }
	sentry.start()
	validator.start()
	n.run(time.Minute)
	validator.SetBootstrap([]netip.AddrPort{sentry.addr, sentry.six})
	n.run(5 * time.Second)
	settled := validator.peerFor(sentry)
	n.run(30 * time.Minute)
	if settled == nil || settled.Gone || validator.Stranded() {
		t.Errorf("its contact is %v, and stranded is %v", settled, validator.Stranded())
	}
}
