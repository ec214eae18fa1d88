package peers

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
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

// HasKey reports whether an entry of the memory names its node by key. Those of the peers file have only an address.
func HasKey(known store.Peer) bool { return known.Key != ident.Key{} }

// isPeer reports whether a peer is the node of an entry. Addresses change hands, so a key decides if there is one.
// Otherwise it is any node that has answered there, since a machine may call from another of its addresses.
func (mem *Memory) isPeer(known store.Peer, p *peer.Peer) bool {
	if HasKey(known) {
		return known.Key == p.Key
	}
	return known.Addr == p.Addr || mem.node.Table.FoundAt(known.Addr) == p.Key
}

// isSelf reports whether an entry is this node's own. The peers file may hold its address.
func (mem *Memory) isSelf(known store.Peer) bool {
	return !HasKey(known) && mem.node.Table.IsOwn(known.Addr)
}

// Remembers reports whether a peer is in the node's memory, or at an address that is.
func (mem *Memory) Remembers(p *peer.Peer) bool {
	return slices.ContainsFunc(mem.others, func(known store.Peer) bool { return known.Key == p.Key || known.Addr == p.Addr })
}

// Addresses returns where the remembered nodes were.
func (mem *Memory) Addresses() (all []netip.AddrPort) {
	for _, known := range mem.others {
		all = append(all, known.Addr)
	}
	return all
}

// RemembersOthers reports whether the memory has a node besides this one.
func (mem *Memory) RemembersOthers() bool {
	return slices.ContainsFunc(mem.others, func(known store.Peer) bool { return !mem.isSelf(known) })
}

// SelfAddr stands in a peers file for the node itself, if that was among the nodes that others remember.
var SelfAddr = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)

// RemembersItself reports whether the node counts itself among the nodes that it remembers.
func (mem *Memory) RemembersItself() bool { return mem.countsItself() || mem.provenReachable() }

// provenReachable reports whether the node has proof that it can be dialed, or the operator has listed it for others to dial
// and no check has shown otherwise.
func (mem *Memory) provenReachable() bool {
	return mem.node.Table.Proven() || mem.node.Table.Dialable(nil) && mem.IsBootstrapNode()
}

// countsItself reports whether the node is in its own memory, and nothing has contradicted the proof that put it there.
// Proof that comes during an initial sync is not enough: the others may not remember the node, and few are up to test it.
func (mem *Memory) countsItself() bool {
	stands := (mem.node.Table.Dialable(nil) || mem.node.Table.Untested() || mem.latelyLostUDP()) && !mem.node.Table.Disproved()
	return mem.self && (stands || mem.provenReachable())
}

// latelyLostUDP reports whether the node is on TCP, and had its proof so lately that the others still remember it.
func (mem *Memory) latelyLostUDP() bool {
	proven := mem.seen[mem.node.Self]
	return mem.node.Table.Transport() == wire.TCP && proven != 0 && mem.node.Now()-proven < forgetAfter
}

// Recall reads what the node remembers, at the beginning of an initial sync. Only what is on disk counts, so a sleep is like a restart.
func (mem *Memory) Recall() {
	mem.revised = -rememberEvery // the initial sync ends with a revision
	mem.sample, mem.hadMajority, mem.finalCheck = nil, false, 0
	mem.takeMemory(mem.node.Store.Peers())
	if len(mem.others) > 0 {
		return
	}
	mem.self = slices.Contains(mem.file, SelfAddr)
	for _, addr := range mem.file {
		if addr != SelfAddr {
			mem.others = append(mem.others, store.Peer{Addr: addr})
		}
	}
}

// takeMemory takes a list as the store keeps it, in which the node itself has no address.
func (mem *Memory) takeMemory(peers []store.Peer) {
	mem.others = slices.DeleteFunc(slices.Clone(peers), func(p store.Peer) bool { return !p.Addr.IsValid() })
	mem.self = len(mem.others) < len(peers)
	mem.several = mem.several || slices.ContainsFunc(mem.others, func(p store.Peer) bool { return p.Addr != mem.others[0].Addr })
}

// KnewSeveral reports whether the memory has had other nodes at more than one address at any time in this run.
func (mem *Memory) KnewSeveral() bool { return mem.several }

// Full reports whether the memory has no room for another node.
func (mem *Memory) Full() bool { return len(mem.others)+log.One(mem.self) == maxRemembered }

// HasNewcomer reports whether the memory lacks this node or a peer that belongs in it, and has a place for it.
func (mem *Memory) HasNewcomer() bool {
	lacks := func(p *peer.Peer) bool { return !slices.Contains(mem.others, store.Peer{Key: p.Key, Addr: p.Addr}) }
	if mem.Full() {
		inTouch := func(known store.Peer) bool {
			return mem.contacts[known.Key] != nil && mem.contacts[known.Key].peer != nil
		}
		return log.Count(mem.others, inTouch) < log.Several && slices.ContainsFunc(mem.nearestLive(), lacks)
	}
	return !mem.self && mem.provenReachable() || slices.ContainsFunc(mem.memorable(), lacks)
}

// around returns the contacts. In a network of one neighbourhood the table is about to take every reachable peer,
// and has only some of the others, so that is all peers.
func (mem *Memory) around() (peers []*peer.Peer) {
	if mem.node.Table.BehindSentries() || mem.node.Table.Depth() > 0 {
		return slices.Clone(mem.node.Contacts())
	}
	mem.node.Table.EachPeer(func(p *peer.Peer) { peers = append(peers, p) })
	return peers
}

func (mem *Memory) reachable(p *peer.Peer) bool {
	return mem.node.Table.BehindSentries() || mem.node.Table.Dialable(p)
}

// memorable returns the peers that are worth remembering: the reachable contacts.
func (mem *Memory) memorable() []*peer.Peer {
	return slices.DeleteFunc(mem.around(), func(p *peer.Peer) bool { return !mem.reachable(p) })
}

// nearestFirst sorts peers by their distance from this node.
func (mem *Memory) nearestFirst(peers []*peer.Peer) []*peer.Peer {
	distance := func(p *peer.Peer) uint64 { return p.ID.Top() ^ mem.node.ID.Top() }
	slices.SortFunc(peers, func(a, b *peer.Peer) int { return cmp.Compare(distance(a), distance(b)) })
	return peers
}

// nearestLive returns the several peers that have a place in the memory however many nearer ones have left. Ready peers of
// one subnet make a quorum only if they are remembered. More would let two majorities of the memory miss each other.
func (mem *Memory) nearestLive() []*peer.Peer {
	live := mem.nearestFirst(slices.DeleteFunc(mem.memorable(), func(p *peer.Peer) bool { return p.Suspect() || p.Stopped }))
	return live[:min(len(live), log.Several)]
}

// Majority returns the nearest peers that are worth remembering, and how many of them would be most of the network.
// The nodes that are remembered and gone count in that, and so does this one.
func (mem *Memory) Majority() (peers []*peer.Peer, most int) {
	peers = mem.nearestFirst(mem.memorable())
	peers = peers[:min(len(peers), maxRemembered)]
	return peers, quorum.Majority(max(len(peers), len(mem.others)) + 1)
}

// CutOff reports whether this node and the peers that answer it are not most of the network.
func (mem *Memory) CutOff() bool {
	peers, most := mem.Majority()
	return 1+len(peers)-log.Count(peers, (*peer.Peer).Suspect) < most
}

// HeardSince counts this node and the peers heard since a time, and the nodes that stand for the network.
func (mem *Memory) HeardSince(since env.Time) (heard, of int) {
	peers, _ := mem.Majority()
	return 1 + log.Count(peers, func(p *peer.Peer) bool { return p.Heard >= since }), 1 + max(len(peers), len(mem.others))
}

// Remember adds the node's peers to its memory.
func (mem *Memory) Remember() {
	now := mem.node.Now()
	// The proof that the node is reachable may not come again, so it is written at once.
	leftOut := !mem.self && mem.provenReachable()
	if !leftOut && mem.self == mem.countsItself() && now-mem.revised < rememberEvery && !mem.HasNewcomer() {
		return
	}
	mem.revised = now
	var all []store.Peer
	if mem.provenReachable() {
		mem.seen[mem.node.Self] = now
	}
	if mem.provenReachable() || mem.countsItself() && mem.lately(mem.node.Self) {
		all = append(all, store.Peer{Key: mem.node.Self})
	}
	for _, p := range mem.memorable() {
		all = append(all, store.Peer{Key: p.Key, Addr: p.Addr})
		mem.seen[p.Key] = now
	}
	latestFirst := func(a, b store.Peer) int { return cmp.Compare(mem.seen[b.Key], mem.seen[a.Key]) }
	for _, old := range slices.SortedStableFunc(slices.Values(mem.others), latestFirst) {
		present := slices.ContainsFunc(all, func(p store.Peer) bool { return p.Key == old.Key })
		crowded := log.Count(all, func(p store.Peer) bool { return p.Addr == old.Addr }) >= keysPerAddress
		if HasKey(old) && mem.lately(old.Key) && !present && !crowded {
			all = append(all, old)
		}
	}
	distances := map[ident.Key]uint64{}
	for _, p := range all {
		distances[p.Key] = p.Key.ID().Top() ^ mem.node.ID.Top()
	}
	slices.SortFunc(all, func(a, b store.Peer) int { return cmp.Compare(distances[a.Key], distances[b.Key]) })
	peers, seen, live := []store.Peer{}, map[ident.Key]env.Time{}, mem.nearestLive()
	for _, p := range all {
		live = slices.DeleteFunc(live, func(other *peer.Peer) bool { return other.Key == p.Key })
		if len(peers)+len(live) < maxRemembered {
			peers = append(peers, p)
			seen[p.Key] = mem.seen[p.Key]
		}
	}
	mem.seen, mem.unsaved = seen, peers
	mem.takeMemory(peers)
}

// lately reports whether a node has been seen to be reachable within forgetAfter. One that has just
// restarted cannot tell yet whether it is, so that is no cause to forget it.
func (mem *Memory) lately(key ident.Key) bool {
	return mem.node.Now()-max(mem.seen[key], mem.node.Started) < forgetAfter
}

// MemorySaved reports whether the disk has every node of the memory.
func (mem *Memory) MemorySaved() bool {
	saved := mem.node.Store.Peers()
	return !slices.ContainsFunc(mem.unsaved, func(p store.Peer) bool { return !slices.Contains(saved, p) })
}

// UnsavedPeers returns the change that brings the disk up to date, or nil.
func (mem *Memory) UnsavedPeers() func() error {
	if mem.unsaved != nil && slices.Equal(mem.unsaved, mem.node.Store.Peers()) {
		mem.unsaved = nil
		if len(mem.node.Store.Peers()) > 0 {
			mem.file, mem.lost = nil, false // the store has taken over from the peers file
		}
	}
	peers := mem.unsaved
	if peers == nil {
		return nil
	}
	return func() error { return mem.node.Store.SetPeers(peers) }
}

// Others returns the remembered nodes besides this one.
func (mem *Memory) Others() []store.Peer { return mem.others }

// PeersLost reports whether an earlier run had peers, and the node has the address of none.
func (mem *Memory) PeersLost() bool { return mem.lost }
