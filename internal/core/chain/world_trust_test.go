package chain_test

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// trust has the network file list some nodes as trusted, and every running node reload it.
func (w *world) trust(nodes ...*node) {
	listing := *w.network
	listing.Trusted = trustedOf(nodes)
	w.network = &listing
	for _, n := range w.nodes {
		if n.env != nil {
			n.turn(func() { n.SetNetwork(w.network) })
		}
	}
}

func trustedOf(nodes []*node) (list []network.Trusted) {
	for _, n := range nodes {
		list = append(list, network.Trusted{Key: n.key, Address: n.address().String()})
	}
	slices.SortFunc(list, func(a, b network.Trusted) int { return a.Key.Compare(b.Key) })
	return list
}

// KeptTrusted keeps the operator's own, and the first listed nodes after this one that are in reach.
func (n *node) KeptTrusted() (kept []*peer.Peer) {
	w, places := n.world, overlay.KeptListed
	for i := range len(w.nodes) - 1 {
		other := w.nodes[(n.index+1+i)%len(w.nodes)]
		own := slices.Contains(n.own, other)
		if p := n.peers[other.index]; p != nil && n.reaches(other) && (own || places > 0 && w.network.IsTrusted(other.key)) {
			if kept = append(kept, p); !own {
				places--
			}
		}
	}
	return kept
}

func (n *node) reaches(other *node) bool {
	return n.sentry == nil && other != n && other.env != nil && !other.Paused && !n.world.parted(n.index, other.index)
}

func (n *node) CallTrusted(key ident.Key) *peer.Peer {
	for _, other := range n.world.nodes {
		if other.key == key && n.reaches(other) && (n.world.network.IsTrusted(key) || slices.Contains(n.own, other)) {
			return n.meet(other)
		}
	}
	return nil
}
