// Package peer holds what the parts of the core know in common about another node.
package peer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Peer is a node with which there is a session. One value serves for as long as the peer is known,
// so its address may key a map.
type Peer struct {
	Key  ident.Key
	ID   ident.ID
	Addr netip.AddrPort
	// Session belongs to the session layer.
	Session any
	// Abilities is what the peer understands, by its handshake.
	Abilities wire.Abilities

	// UpKbit and DownKbit are the rates that the peer claims. Zero is unknown.
	UpKbit, DownKbit uint32
	// Filtered says that a burst may have the peer cut off for seconds, by a flood filter.
	Filtered bool
	// TCP says that the session travels in a TCP connection, which paces and repairs it.
	TCP bool
	// Depth is the depth of the subtree that the peer says it knows completely.
	Depth uint8
	// Reachable says that strangers can open a session with the peer: it is not behind NAT.
	Reachable bool
	// Links is the sorted Tags of the members behind NAT with which a member behind NAT says that it has a session.
	Links []uint32
	// Gone is set when the peer is forgotten. Nothing more can be sent to it.
	Gone bool
	// Displaced marks a node whose session another with its key has taken. It is in no table, and only its vote messages are handled.
	Displaced bool
	// Deaf is set while the peer is heard but answers no ping, as across a partition that works one way.
	Deaf bool
	// Stopped is set from when the peer says that it is shutting down until its next handshake.
	Stopped bool
	// Unready is set while the peer's latest Heads, if it came after this node's start, says that it is not ready or not saving.
	Unready bool

	// Met is when the node first had a session with its key, as far as it remembers.
	Met env.Time
	// Heard is when its last authentic datagram arrived.
	Heard env.Time
	// Skipped is how many datagrams its counter passed over before that one: they are lost, or late.
	Skipped uint32
	// Counter is that datagram's own. Overtaken says that a higher one had come before it.
	Counter   uint32
	Overtaken bool
	// Sealed is the counter of the next datagram to the peer. New keys begin it again.
	Sealed uint32
	// RTT is the round trip without queueing: how far away the peer is. Waits use Timeout instead.
	RTT time.Duration
	// NeighbourLag is the same for all of a node's peers.
	NeighbourLag *NeighbourLag
	// Budget is the same for all of them too.
	Budget *Budget
	// Handed counts the pieces of work that the peer was given, since the overlay last looked.
	Handed uint32
	// Replies belongs to the uplink's scheduler.
	Replies env.Bucket

	smoothed, variance time.Duration // of the round trip; see timeout.go
	leastRTT           time.Duration
	lag                time.Duration // that it last told; see lag.go
	timedOut           env.Time      // when a request last timed out, or zero if an answer has come since
	conduct

	asked  env.Time // when the oldest request that it left unanswered was found overdue
	silent bool
	owed   float32 // tokens of the Budget

	slots []slotValue
}

// TCPCaller reports whether the session is in a connection that the peer has made. Addr is then a passing port, which nobody can dial.
func (p *Peer) TCPCaller() bool { return wire.IsTCPCaller(p.Addr) }

// CalledByTCP reports whether the session is in a connection that this node has made.
func (p *Peer) CalledByTCP() bool { return p.TCP && !p.TCPCaller() }

// Tag names the peer among the members of its neighbourhood.
func (p *Peer) Tag() uint32 { return uint32(p.ID.Top()) }

// Reaches reports whether one member of this node's neighbourhood has a session with another.
func (p *Peer) Reaches(q *Peer) bool {
	if p.Reachable || q.Reachable {
		return true
	}
	_, linked := slices.BinarySearch(p.Links, q.Tag())
	return linked
}

// Missed notes that an answer from the peer is overdue. It is suspect until it is heard again.
func (p *Peer) Missed(now env.Time) {
	if !p.Suspect() {
		p.asked, p.silent = now, true
	}
}

// Suspect reports whether the peer is deaf, or has been silent since it last missed an answer.
func (p *Peer) Suspect() bool { return p.Deaf || p.silent && p.Heard <= p.asked }

// Unanswering reports whether the peer has been suspect for so long that it could have answered the ping which that draws.
func (p *Peer) Unanswering(now env.Time) bool {
	return p.Deaf || p.Suspect() && now-p.asked > 2*p.Timeout()
}

// Usable reports whether the peer may be given work now.
func (p *Peer) Usable(now env.Time) bool { return !p.Gone && !p.Suspect() && !p.Banned(now) }

// Table is the routing table, as the parts that broadcast read it.
type Table interface {
	// Within returns the routing contacts in a subtree, in order of ID. The slice is the table's
	// own: do not change it, or keep it past the current event.
	Within(ident.Subtree) []*Peer
	// Depth is the depth of the neighbourhood: the subtree whose every member is in the table.
	// Of the members behind NAT, a node that is behind NAT itself has only those that it punched a hole to.
	Depth() int
	// Reachable reports whether strangers can open a session with this node.
	Reachable() bool
	// Private returns the peers for which this node is a sentry. They are in nobody's Within, and get
	// all that they get from their sentries. The slice is the table's own, like that of Within.
	Private() []*Peer
	// BehindSentries reports whether this node is such a peer. Its table is then its sentries alone, its
	// Depth is 0, and it can cover no subtree.
	BehindSentries() bool
	// Version changes whenever Within or Depth would answer differently, or a contact's claims change.
	Version() uint64
}
