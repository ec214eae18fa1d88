package chain_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
)

func TestARunningNodeWritesEachNewcomerAtOnce(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 1)
	n, late := w.nodes[3], w.nodes[4]
	n.untested = true
	for _, first := range w.nodes[:4] {
		first.start()
	}
	w.ready(w.nodes[:4]...)
	written := func(what string, peer store.Peer, change func()) {
		t.Helper()
		onDisk := func() bool { return slices.Contains(n.Store.Peers(), peer) }
		w.run(10 * time.Second)
		if onDisk() {
			t.Fatalf("%s was on disk beforehand", what)
		}
		n.turn(change)
		w.until(100*time.Millisecond, what+" is on disk", onDisk)
	}

	written("a new peer", store.Peer{Key: late.key, Addr: late.address()}, late.start)
	moved := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), late.address().Port())
	written("a peer's new address", store.Peer{Key: late.key, Addr: moved}, func() {
		n.peers[late.index].Addr = moved
		n.Service().PeersChanged()
	})
	written("the node itself, once dialable,", store.Peer{Key: n.key}, func() {
		n.untested = false
		n.Service().PeersChanged()
	})
}

// The core calls PeersChanged for every ping.
func TestPeersThatAreRememberedAlreadyWakeNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	w.run(10 * time.Second)
	w.until(10*time.Second, "no timer is near", func() bool { return n.env.Deadline()-n.env.Now() > 100*time.Millisecond })

	before := n.env.Deadline()
	n.Service().PeersChanged()
	if n.env.Deadline() != before {
		t.Errorf("the next timer is due in %v", n.env.Deadline()-n.env.Now())
	}
}
