package overlay

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// useEveryCell hands each cell so many pieces of work.
func (node *testNode) useEveryCell(pieces uint32) {
	for _, c := range node.cells.all {
		node.Within(c.tree)[0].Handed += pieces
	}
}

func (node *testNode) wantCells(t *testing.T, when string, contacts int) {
	t.Helper()
	for _, c := range node.cells.all {
		if got := len(node.Within(c.tree)); got != contacts {
			t.Errorf("%s, a cell has %d contacts, not %d", when, got, contacts)
		}
	}
}

func TestACellHasAsManyContactsAsItsWorkNeeds(t *testing.T) {
	n := settledNet(t, 200)
	fast, slow := n.add(false), n.add(false)
	fast.upMbit, slow.upMbit = 1000, 15
	fast.start()
	slow.start()
	if n.run(10 * time.Second); len(slow.cells.all) == 0 {
		t.Fatal("the network is too small to have cells")
	}
	fast.wantCells(t, "at a fast node", wholeQuota)
	if len(slow.cells.all) > 2 {
		t.Fatal("the network has too many cells")
	}
	idle := len(slow.Within(slow.cells.all[0].tree))
	if idle > wholeQuota/3 {
		t.Errorf("a slow node has %d contacts in a cell that it has not used", idle)
	}

	slow.useEveryCell(2 * fullUse)
	n.run(5 * time.Second)
	slow.wantCells(t, "after much work", wholeQuota)

	slow.cells.all[0].use = 0 // as after ten idle minutes
	n.run(2 * time.Second)
	if got := len(slow.Within(slow.cells.all[0].tree)); got > 2*idle {
		t.Errorf("it keeps %d contacts once the work is forgotten", got)
	}
}

// fillPlaces gives a node as many guests as it has places for. They send nothing.
func (node *testNode) fillPlaces() { node.guests = maxGuests }

func TestAGuestWithNoPlaceLeavesOnlyIfItHasAnotherChoice(t *testing.T) {
	n := settledNet(t, 200)
	newcomer := n.add(true)
	var far []*testNode
	for _, node := range n.running() {
		if node.Reachable() && node.id.Shared(newcomer.id) == 0 {
			far = append(far, node)
		}
	}
	for _, node := range far {
		node.fillPlaces()
	}
	newcomer.start()
	n.converge(5 * time.Second) // every cell has a contact, though all its nodes are crowded

	roomy := map[ident.ID]bool{}
	for _, node := range far {
		if newcomer.peerFor(node) == nil {
			node.guests, roomy[node.id] = 0, true
		}
	}
	n.run(20 * time.Second)
	crowdedOut := func(p *peer.Peer) bool { return contactOf(p).flags.Has(wire.Crowded) }
	for _, p := range newcomer.Within(newcomer.id.Bucket(0)) {
		if crowdedOut(p) || !roomy[p.ID] {
			t.Error("it has stayed with a crowded node")
		}
	}
}

func TestPlacesAreGivenToGuestsAloneAndComeBack(t *testing.T) {
	n := settledNet(t, 200)
	for _, node := range n.nodes[len(n.nodes)/2:] {
		node.Crash()
	}
	n.converge(3 * time.Minute)
	for _, node := range n.running() {
		guests := 0
		for _, c := range node.roster.items {
			if c.guest {
				guests++
			}
			if c.guest && (c.chosen || !c.flags.Has(wire.Keep)) {
				t.Fatal("a place is held by a peer that needs none")
			}
		}
		if guests != node.guests {
			t.Fatalf("%d places are counted for %d guests", node.guests, guests)
		}
	}
}
