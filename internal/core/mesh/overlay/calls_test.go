package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestADesertedNodeSoonFindsAKnownNodeThatStartsLate(t *testing.T) {
	n := newNet(t)
	n.found(1)
	node, other := n.add(false).start(), n.add(false)
	n.run(10 * time.Second)
	node.dialer.addressBook.add(other.addr)
	n.nodes[0].Crash()
	n.run(time.Minute)
	other.start()
	if n.run(5 * time.Second); node.peerFor(other) == nil {
		t.Error("it has not called")
	}
}

func TestANewNodeThatDiesAfterItsFirstDialBackIsCalled(t *testing.T) {
	n := settledNet(t, 20)
	node := n.add(false).start()
	toldOfDialBack := func(other *testNode) bool {
		c := other.roster.byAddr[node.addr]
		return c != nil && c.flags.Has(wire.NewPorts)
	}
	for !slices.ContainsFunc(n.nodes, toldOfDialBack) {
		n.run(time.Millisecond)
	}
	told := n.nodes[slices.IndexFunc(n.nodes, toldOfDialBack)]
	if told.roster.byAddr[node.addr].dialable() {
		t.Fatal("it had its proof already")
	}
	told.live.evict(told.roster.byAddr[node.addr])
	if !told.dialer.isSought(node.addr) {
		t.Error("its address is forgotten")
	}
}

func TestALostAddressIsDialedSoonAfterItIsDue(t *testing.T) {
	n := newNet(t)
	n.found(1)
	node := n.add(false).start()
	n.run(10 * time.Second)
	for range 4 {
		other := n.add(false)
		node.dialer.lose(other.addr)
		lost := node.dialer.lost[len(node.dialer.lost)-1]
		if n.run(300 * time.Millisecond); !lost.dialing {
			t.Fatal("it waits for the next tick")
		}
	}
}
