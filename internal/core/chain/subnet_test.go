package chain_test

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Node 0 remembers nine others, of which three are left, so only ready peers can give it a quorum.
func TestNeighboursOnOnePrivateSubnetAreNoQuorumOfAPublicNetwork(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		left  []string
		gone  string // the address of one of the others
		ready bool
	}{
		"one behind the same provider": {[]string{"100.64.0.7", "100.64.0.7", "100.64.0.7"}, "198.18.1.1", false},
		"three on its LAN":             {[]string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, "198.18.1.1", false},
		"three LANs":                   {[]string{"10.0.1.1", "10.0.2.1", "10.0.3.1"}, "198.18.1.1", true},
		"the LAN is the network":       {[]string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, "10.0.0.4", true},
	} {
		t.Run(name, func(t *testing.T) {
			w := amongNeighbours(t, c.left, c.gone)
			w.nodes[0].restart(nil)
			if ready := w.clock.RunUntil(time.Minute, w.nodes[0].Ready); ready != c.ready {
				t.Errorf("ready is %v", ready)
			}
		})
	}
}

// amongNeighbours returns a world of ten nodes, in which only node 0 and those at the addresses in left are still up.
func amongNeighbours(t *testing.T, left []string, gone string) *world {
	w := idleWorld(t, 10, 1)
	for i, ip := range append(left, gone) {
		w.nodes[1+i].ip = netip.MustParseAddr(ip)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.run(2 * time.Second)
	w.shrinkTo(1 + len(left))
	return w
}

// Node 0 remembers nobody. Three ready peers are at one private address, and most of its bootstrap nodes are silent.
func TestANewNodeTellsAPublicNetworkByItsBootstrapList(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		silent                          []string
		listsANeighbour, proxied, ready bool
	}{
		"the list is public":             {silent: []string{"198.18.1.1"}},
		"most of it is":                  {silent: []string{"198.18.1.1", "198.18.2.1"}, listsANeighbour: true},
		"a LAN with one dead address":    {silent: []string{"198.18.1.1"}, listsANeighbour: true, ready: true},
		"the peers come through a proxy": {silent: []string{"198.18.1.1"}, proxied: true, ready: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 10, 1)
			n, neighbours := w.nodes[9], w.nodes[:3]
			for _, each := range neighbours {
				each.ip = netip.MustParseAddr("10.0.0.1")
			}
			for _, each := range neighbours {
				each.start()
			}
			w.ready(neighbours...)
			for _, addr := range c.silent {
				n.bootstrap = append(n.bootstrap, chain.BootstrapAt(netip.AddrPortFrom(netip.MustParseAddr(addr), w.nodes[5].address().Port()))...)
			}
			if c.listsANeighbour {
				n.bootstrap = append(n.bootstrap, chain.BootstrapAt(neighbours[0].address())...)
			}
			n.proxied = c.proxied
			n.start()
			if ready := w.clock.RunUntil(time.Minute, n.Ready); ready != c.ready {
				t.Errorf("ready is %v", ready)
			}
		})
	}
}

// forgottenAmongLeavers leaves four nodes of one public subnet, and restarts one whose memory is full of nodes that have left.
func forgottenAmongLeavers(t *testing.T, bootstrap int) {
	w := idleWorld(t, 5, 1)
	left, n := w.nodes[1:], w.nodes[4] // node 0 has no valid port
	for i, n := range left {
		n.ip = netip.AddrFrom4([4]byte{44, 1, 1, byte(1 + i)})
	}
	for _, listed := range left[:bootstrap] {
		n.bootstrap = append(n.bootstrap, chain.BootstrapAt(listed.address())...)
	}
	for _, other := range w.nodes {
		other.start()
	}
	w.ready(w.nodes...)
	w.nodes[0].kill()
	var leavers []store.Peer
	for i := range byte(64) {
		leavers = append(leavers, store.Peer{Key: ident.Key{1, i}, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{45, 1, i, 1}), 0)})
	}
	if err := n.Store.SetPeers(leavers); err != nil {
		t.Fatal(err)
	}
	if n.restart(nil); !w.clock.RunUntil(time.Minute, n.Ready) {
		t.Errorf("beside three ready peers, with %d bootstrap nodes, it says %q", bootstrap, n.Why())
	}
}

func TestScaleDown_BootstrapNodesCountThoughLeaversFillTheMemory(t *testing.T) {
	t.Parallel()
	forgottenAmongLeavers(t, 3)
	forgottenAmongLeavers(t, 2)
}

// dfdd41a6 stores such a memory, since it keeps no place for live peers.
func TestScaleDown_AStoredMemoryOfOnlyLeaversNeedsNoOperator(t *testing.T) {
	knownbug.Expect(t, "beside three ready peers")
	forgottenAmongLeavers(t, 1)
}

func TestScaleDown_OtherPeersCountThoughLeaversFillTheMemory(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 69, 1)
	n, others := w.nodes[1], slices.Clone(w.nodes[2:])
	slices.SortFunc(others, func(a, b *node) int {
		return cmp.Compare(b.key.ID().Top()^n.key.ID().Top(), a.key.ID().Top()^n.key.ID().Top())
	})
	stayers := append([]*node{n}, others[:3]...) // the farthest, for which its memory has no room
	for i, each := range w.nodes {
		each.ip = netip.AddrFrom4([4]byte{44, 1, 1, byte(1 + i)})
	}
	n.bootstrap = chain.BootstrapAt(stayers[1].address())
	for _, each := range w.nodes {
		each.start()
	}
	w.ready(w.nodes...)
	for i, leaver := range w.nodes {
		if !slices.Contains(stayers, leaver) {
			leaver.kill()
			for _, stayer := range stayers {
				stayer.peers[i].Stopped = true
			}
		}
	}
	w.run(10 * time.Second)
	for range 2 { // after the first restart it no longer knows who has left
		if n.restart(nil); !w.clock.RunUntil(time.Minute, n.Ready) {
			t.Fatalf("beside three ready peers it says %q", n.Why())
		}
	}
}

// Node 3 restarts beside the others that a scale-down has left. Node 0 is its bootstrap node.
func TestOneRestartAfterAScaleDownNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		confirmations int
		left          []int
		subnet        byte // of node 0; the others have 1
		ready         bool
	}{
		"the subnet of a bootstrap node": {3, []int{1, 2, 3, 4}, 1, true},
		"beside a bootstrap node":        {3, []int{0, 1, 2, 3}, 2, true},
		"a subnet that anybody may have": {3, []int{1, 2, 3, 4}, 2, false},
		"no confirmations":               {0, []int{1, 3}, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 10, 1)
			w.network.Confirmations = c.confirmations
			for i, n := range w.nodes {
				n.ip = netip.AddrFrom4([4]byte{44, 1, 1, byte(1 + i)})
			}
			w.nodes[0].ip = netip.AddrFrom4([4]byte{44, 1, c.subnet, 1})
			for _, n := range w.nodes {
				n.start()
			}
			w.ready(w.nodes...)
			w.run(2 * time.Second)
			for i, n := range w.nodes {
				if !slices.Contains(c.left, i) {
					n.kill()
					for _, other := range w.nodes {
						if other != n {
							other.peers[i].Stopped = true
						}
					}
				}
			}
			w.run(10 * time.Second)
			n := w.nodes[3]
			n.restart(nil)
			if ready := w.clock.RunUntil(time.Minute, n.Ready); ready != c.ready {
				t.Errorf("ready is %v", ready)
			}
		})
	}
}

func TestSubnet_ThreeReadyNeighboursNeedNoOperator(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it stays unready")
	w := amongNeighbours(t, []string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, "198.18.1.1")
	w.nodes[0].restart(nil)
	if !w.clock.RunUntil(time.Minute, w.nodes[0].Ready) {
		t.Error("it stays unready")
	}
}
