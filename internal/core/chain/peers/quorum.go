package peers

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Memory is the reachable nodes nearest to this one, which are the likeliest to be its contacts again.
// A node whose store has none falls back on the addresses of its peers file, which have no keys.
//
// Invariant: an initial sync ends only once the disk has them, and until the memory is full each newcomer is written at
// once. A node that came back remembering few would take those few for the network.
type Memory struct {
	node  *log.Node
	heads *Table

	others  []store.Peer // replaced, never changed
	self    bool         // this node is one of them
	several bool         // there have been two others or more in this run
	seen    map[ident.Key]env.Time
	revised env.Time
	unsaved []store.Peer // what the store is to be given, or nil

	contacts   map[ident.Key]*contact
	started    bool // the run's first start has ended
	inMinority bool // as of the last tick
	waived     bool // by the operator, until that ends
	// oneSided is when the node was last starting, or missed over a quarter of its contacts.
	oneSided env.Time
	// unsure says that too few contacts had just been heard, when a peer last doubted it.
	unsure  bool
	doubted env.Time
	called  env.Time // when it last pinged them for a peer's final check
	sample  []*Row
	// census is what it last told a peer in doubt, and counted is when.
	census  wire.Census
	counted env.Time
	// finalCheck is when the present initial sync was first about to end on a sample's word, or zero.
	finalCheck env.Time
	// hadMajority says that most have answered in the present initial sync. The memory grows before that ends.
	hadMajority bool

	file      []netip.AddrPort // the addresses of the peers file, until the store has taken over
	lost      bool             // an earlier run had peers, whose addresses are all damaged
	bootstrap []BootstrapName
}

// newMemory returns a Memory that is empty until Recall. file is the addresses of the peers file, and lost says that those are damaged.
func newMemory(node *log.Node, heads *Table, bootstrap []BootstrapName, file []netip.AddrPort, lost bool) *Memory {
	mem := &Memory{node: node, heads: heads, contacts: map[ident.Key]*contact{}}
	mem.bootstrap, mem.file, mem.lost = bootstrap, file, lost
	mem.seen = map[ident.Key]env.Time{}
	return mem
}

// Quorum reports whether some rows stand for the network. It depends on answers alone, never on time.
//
// Ready peers serve a running network. The two majorities start a whole one, since they need no ready peer,
// and the nodes that get ready by them then serve the rest.
func (mem *Memory) Quorum(has func(*Row) bool) bool { return mem.quorum(has, has) }

// quorum is Quorum, in which only some of the rows may count as ready peers.
func (mem *Memory) quorum(has, mayVouch func(*Row) bool) bool {
	switch {
	case mem.node.Table.BehindSentries():
		return mem.ReadySubnets(mayVouch) > 0
	case mem.ReadySubnets(mayVouch) >= mem.ReadyNeeded():
		return true
	case mem.RemembersOthers():
		return mem.mostRemembered(has)
	case mem.node.Network.Confirmations == 0 && mem.NoOtherBootstrap():
		return true
	case mem.lost:
		// It is no new node, and cannot tell what most of its peers would be. But nodes that are all in that state
		// would wait for each other for good, so they stand in for ready peers once a new node would be ready.
		standsIn := func(r *Row) bool { return mayVouch(r) && (r.Ready || r.PeersLost) }
		return mem.subnets(standsIn) >= mem.ReadyNeeded() && mem.mostBootstrap(has)
	default:
		return mem.heads.Count(has) > 0 && mem.mostBootstrap(has)
	}
}

// ReadyNeeded returns how many ready peers make a quorum. A network that needs fewer replicas may have no more.
func (mem *Memory) ReadyNeeded() int { return min(max(mem.node.Network.Confirmations, 1), log.Several) }

// ReadySubnets is subnets for the ready peers among some rows.
func (mem *Memory) ReadySubnets(has func(*Row) bool) int {
	return mem.subnets(func(r *Row) bool { return r.Ready && has(r) })
}

// subnets counts the peers of some rows that the node chose, up to several. Those of one subnet count once, since keys cost nothing.
// But a network may have shrunk to one provider. So bootstrap nodes at public addresses count by key, as do remembered peers beside one or in its subnet.
// A private peer does not count, since it is ready only by its sentries' word. It is known by its key, since its row outlasts its session.
func (mem *Memory) subnets(has func(*Row) bool) int {
	var subnets []session.Subnet
	public := mem.inPublicNetwork()
	besideBootstrap := public && mem.includesBootstrap(has)
	var keys []ident.Key // a peer that has moved may have a row for each address
	for _, r := range mem.heads.Rows() {
		if len(keys) == log.Several {
			break
		}
		if !r.Chosen || !has(r) || slices.Contains(keys, r.Peer.Key) || slices.Contains(mem.node.PrivatePeers, r.Peer.Key) {
			continue
		}
		origin := mem.node.Table.Origin(r.Peer)
		known := session.ScopeOf(origin) == session.Public && (r.Remembered && (besideBootstrap || mem.hasBootstrapNear(origin)) ||
			mem.includesBootstrap(func(other *Row) bool { return other == r }))
		// A private network may have only one subnet.
		if subnet := session.AnySubnetOf(origin); !public || known {
			keys = append(keys, r.Peer.Key)
		} else if !slices.Contains(subnets, subnet) {
			subnets, keys = append(subnets, subnet), append(keys, r.Peer.Key)
		}
	}
	return len(keys)
}

// inPublicNetwork reports whether the node has met a peer at a public address, or most of its bootstrap addresses are public.
// A few listed addresses that have never answered say nothing about where the network is.
func (mem *Memory) inPublicNetwork() bool {
	public := func(addr netip.AddrPort) bool { return session.ScopeOf(addr) == session.Public }
	var listed []netip.AddrPort
	for _, name := range mem.bootstrap {
		listed = append(listed, name.Others...)
	}
	return mem.heads.Count(func(r *Row) bool { return public(r.Peer.Addr) }) > 0 ||
		slices.ContainsFunc(mem.others, func(known store.Peer) bool { return public(known.Addr) && !mem.isSelf(known) }) ||
		quorum.OverHalf(log.Count(listed, public), len(listed))
}

// mostRemembered reports whether the rows are over half of the nodes that this one remembers. A reachable
// node is among those that others remember, so it counts itself: any two such majorities then meet.
func (mem *Memory) mostRemembered(has func(*Row) bool) bool {
	return quorum.OverHalf(mem.countRemembered(has))
}

// countRemembered returns how many of the remembered nodes are among the rows, and how many there are.
func (mem *Memory) countRemembered(has func(*Row) bool) (among, of int) {
	var peers []*peer.Peer
	fromFile := !HasKey(mem.others[0]) // who is at those addresses may turn out after a row is made
	for _, r := range mem.heads.Rows() {
		if (r.Remembered || fromFile) && has(r) {
			peers = append(peers, r.Peer)
		}
	}
	self, all := mem.countsItself(), 0
	answered := map[ident.Key]bool{} // a node that is at two addresses counts once
	for _, known := range mem.others {
		if mem.isSelf(known) {
			self = true
			continue
		}
		all++
		if i := slices.IndexFunc(peers, func(p *peer.Peer) bool { return mem.isPeer(known, p) }); i >= 0 {
			answered[peers[i].Key] = true
		}
	}
	return len(answered) + log.One(self), all + log.One(self)
}

// AwaitsUnlocated reports whether a listed or remembered node has not answered, though the crawl may miss nobody:
// its name does not resolve, or another node has its address now. It may yet be found, or call.
func (mem *Memory) AwaitsUnlocated() bool {
	unresolved := func(name BootstrapName) bool { return len(name.Own)+len(name.Others) == 0 }
	unmet := func(known store.Peer) bool {
		return HasKey(known) && mem.heads.Count(func(r *Row) bool { return r.Peer.Key == known.Key }) == 0
	}
	return slices.ContainsFunc(mem.bootstrap, unresolved) || !mem.node.Table.BehindSentries() && slices.ContainsFunc(mem.others, unmet)
}
