package chain

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// maxRemembered is how many nodes the store remembers.
	maxRemembered = 64
	// A peer is forgotten when the node has been running for forgetAfter without it. Shorter lets the
	// small side of a partition take itself for the network sooner, and longer counts more that have left.
	forgetAfter = time.Hour
	// keysPerAddress is how many nodes are remembered at one address: the one there, and one that may have moved away.
	// With more, the dead keys of a machine that is made anew again and again could outnumber the living.
	keysPerAddress = 2
	// rememberEvery is how often a list is revised that is full, or has no newcomer.
	rememberEvery = 5 * time.Minute
)

// memory is the reachable nodes nearest to this one, which are the likeliest to be its contacts again.
// A node whose store has none falls back on the addresses of its peers file, which have no keys.
//
// Invariant: a start ends only once the disk has them, and until the memory is full each newcomer is written at
// once. A node that came back remembering few would take those few for the network.
type memory struct {
	others  []store.Peer // replaced, never changed
	self    bool         // this node is one of them
	seen    map[ident.Key]env.Time
	revised env.Time
	reviser *env.Timer
	unsaved []store.Peer // what the store is to be given, or nil
}

// hasKey reports whether an entry of the memory names its node by key. Those of the peers file have only an address.
func hasKey(known store.Peer) bool { return known.Key != ident.Key{} }

// isPeer reports whether a peer is the node of an entry. Addresses change hands, so a key decides if there is one.
// Otherwise it is any node that has answered there, since a machine may call from another of its addresses.
func (c *Chain) isPeer(known store.Peer, p *peer.Peer) bool {
	if hasKey(known) {
		return known.Key == p.Key
	}
	return known.Addr == p.Addr || c.Table.FoundAt(known.Addr) == p.Key
}

// isSelf reports whether an entry is this node's own. The peers file may hold its address.
func (c *Chain) isSelf(known store.Peer) bool { return !hasKey(known) && c.Table.IsOwn(known.Addr) }

// remembers reports whether a peer is in the node's memory, or at an address that is.
func (m *memory) remembers(p *peer.Peer) bool {
	return slices.ContainsFunc(m.others, func(known store.Peer) bool { return known.Key == p.Key || known.Addr == p.Addr })
}

func (m *memory) addresses() (all []netip.AddrPort) {
	for _, known := range m.others {
		all = append(all, known.Addr)
	}
	return all
}

// remembersOthers reports whether the memory has a node besides this one.
func (c *Chain) remembersOthers() bool {
	return slices.ContainsFunc(c.memory.others, func(known store.Peer) bool { return !c.isSelf(known) })
}

// SelfAddr stands in a peers file for the node itself, if that was among the nodes that others remember.
var SelfAddr = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)

// RemembersItself reports whether the node counts itself among the nodes that it remembers.
func (c *Chain) RemembersItself() bool { return c.countsItself() || c.provenReachable() }

// provenReachable reports whether the node has proof that it can be dialed, or the operator has listed it for others to dial
// and no check has shown otherwise.
func (c *Chain) provenReachable() bool {
	return c.Table.Proven() || c.Table.Dialable(nil) && c.isBootstrapNode()
}

// countsItself reports whether the node is in its own memory, and nothing has contradicted the proof that put it there.
// Proof that comes during a start is not enough: the others may not remember the node, and few are up to test it.
func (c *Chain) countsItself() bool {
	stands := (c.Table.Dialable(nil) || c.Table.Untested()) && !c.Table.Disproved()
	return c.memory.self && (stands || c.provenReachable())
}

// recall reads what the node remembers, at the beginning of a start. Only what is on disk counts, so a sleep is like a restart.
func (c *Chain) recall() {
	m := &c.memory
	m.revised = -rememberEvery // the start ends with a revision
	c.takeMemory(c.Store.Peers())
	if len(m.others) > 0 {
		return
	}
	m.self = slices.Contains(c.Remembered, SelfAddr)
	for _, addr := range c.Remembered {
		if addr != SelfAddr {
			m.others = append(m.others, store.Peer{Addr: addr})
		}
	}
}

// takeMemory takes a list as the store keeps it, in which the node itself has no address.
func (c *Chain) takeMemory(peers []store.Peer) {
	m := &c.memory
	m.others = slices.DeleteFunc(slices.Clone(peers), func(p store.Peer) bool { return !p.Addr.IsValid() })
	m.self = len(m.others) < len(peers)
}

func (m *memory) full() bool { return len(m.others)+one(m.self) == maxRemembered }

// PeersChanged says that a peer may have arrived, or have turned out to be reachable.
func (c *Chain) PeersChanged() {
	if !c.starting() && c.hasNewcomer() {
		c.memory.reviser.Within(reviewSoon)
	}
}

// hasNewcomer reports whether the memory has room, and lacks this node or a peer that belongs in it.
func (c *Chain) hasNewcomer() bool {
	m := &c.memory
	if m.full() {
		return false
	}
	lacks := func(p *peer.Peer) bool { return !slices.Contains(m.others, store.Peer{Key: p.Key, Addr: p.Addr}) }
	return !m.self && c.provenReachable() || slices.ContainsFunc(c.memorable(), lacks)
}

// followPeers brings a running node's memory up to date, on disk too.
func (c *Chain) followPeers() {
	if !c.starting() {
		c.remember()
		c.keepHouse()
	}
}

// memorable returns the peers that are worth remembering: the reachable contacts. In a network of one neighbourhood
// the table is about to take every reachable peer, so the memory does not wait for it.
func (c *Chain) memorable() []*peer.Peer {
	if c.Table.BehindSentries() {
		return c.contacts()
	}
	var peers []*peer.Peer
	if c.Table.Depth() == 0 {
		c.Table.EachPeer(func(p *peer.Peer) { peers = append(peers, p) })
	} else {
		peers = slices.Clone(c.contacts())
	}
	return slices.DeleteFunc(peers, func(p *peer.Peer) bool { return !c.Table.Dialable(p) })
}

// remember adds the node's peers to its memory.
func (c *Chain) remember() {
	m, now := &c.memory, c.Env.Now()
	// The proof that the node is reachable may not come again, so it is written at once.
	leftOut := !m.self && c.provenReachable()
	if !leftOut && m.self == c.countsItself() && now-m.revised < rememberEvery && !c.hasNewcomer() {
		return
	}
	m.revised = now
	var all []store.Peer
	if c.provenReachable() {
		m.seen[c.self] = now
	}
	if c.provenReachable() || c.countsItself() && c.lately(c.self) {
		all = append(all, store.Peer{Key: c.self})
	}
	for _, p := range c.memorable() {
		all = append(all, store.Peer{Key: p.Key, Addr: p.Addr})
		m.seen[p.Key] = now
	}
	latestFirst := func(a, b store.Peer) int { return cmp.Compare(m.seen[b.Key], m.seen[a.Key]) }
	for _, old := range slices.SortedStableFunc(slices.Values(m.others), latestFirst) {
		present := slices.ContainsFunc(all, func(p store.Peer) bool { return p.Key == old.Key })
		crowded := count(all, func(p store.Peer) bool { return p.Addr == old.Addr }) >= keysPerAddress
		if hasKey(old) && c.lately(old.Key) && !present && !crowded {
			all = append(all, old)
		}
	}
	distances := map[ident.Key]uint64{}
	for _, p := range all {
		distances[p.Key] = p.Key.ID().Top() ^ c.id.Top()
	}
	slices.SortFunc(all, func(a, b store.Peer) int { return cmp.Compare(distances[a.Key], distances[b.Key]) })
	peers, seen := []store.Peer{}, map[ident.Key]env.Time{}
	for _, p := range all[:min(len(all), maxRemembered)] {
		peers = append(peers, p)
		seen[p.Key] = m.seen[p.Key]
	}
	m.seen, m.unsaved = seen, peers
	c.takeMemory(peers)
}

// lately reports whether a node has been seen to be reachable within forgetAfter. One that has just
// restarted cannot tell yet whether it is, so that is no cause to forget it.
func (c *Chain) lately(key ident.Key) bool {
	return c.Env.Now()-max(c.memory.seen[key], c.saver.started) < forgetAfter
}

// memorySaved reports whether the disk has every node of the memory.
func (c *Chain) memorySaved() bool {
	saved := c.Store.Peers()
	return !slices.ContainsFunc(c.memory.unsaved, func(p store.Peer) bool { return !slices.Contains(saved, p) })
}

// unsavedPeers returns the change that brings the disk up to date, or nil.
func (c *Chain) unsavedPeers() func() error {
	m := &c.memory
	if m.unsaved != nil && slices.Equal(m.unsaved, c.Store.Peers()) {
		m.unsaved = nil
		if len(c.Store.Peers()) > 0 {
			c.Remembered, c.PeersLost = nil, false // the store has taken over from the peers file
		}
	}
	peers := m.unsaved
	if peers == nil {
		return nil
	}
	return func() error { return c.Store.SetPeers(peers) }
}
