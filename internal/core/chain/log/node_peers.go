package log

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Overlay is what the chain needs to know of the node's peers.
type Overlay interface {
	trust.Sessions
	// Joined reports whether the node has filled its table once.
	Joined() bool
	// Bootstrap calls each for every bootstrap address but the node's own, with the peer there or nil.
	Bootstrap(each func(netip.AddrPort, *peer.Peer))
	// Dialable reports whether a peer, or with nil the node itself, is not known to be behind NAT.
	Dialable(*peer.Peer) bool
	// Untested reports whether the node has yet to end its first dial-back check.
	Untested() bool
	// Proven reports whether the node has proof that it is reachable.
	Proven() bool
	// Disproved reports whether a peer has contradicted the proof that the node is reachable.
	Disproved() bool
	// Transport is wire.TCP while the node has no use of UDP.
	Transport() wire.Transport
	// Origin returns the address that a peer has proven to be at, which a proxy may hide from its session.
	Origin(*peer.Peer) netip.AddrPort
	// FoundAt returns the key of the node that has answered at an address of the peers file, or zero.
	FoundAt(netip.AddrPort) ident.Key
	// IsOwn reports whether an address is known to be the node's.
	IsOwn(netip.AddrPort) bool
	// EachPeer calls each for every peer that has a session, in the table or not.
	EachPeer(each func(*peer.Peer))
	// Probe pings a peer, unless a ping is under way.
	Probe(*peer.Peer)
	// Crawl has every address dialed that the node has or is sent, until EndCrawl. Recall adds a peer
	// whose session has ended, and CrawlMissing the nodes that a peer has lost touch with.
	Crawl(also []netip.AddrPort)
	ResetCrawl()
	EndCrawl()
	Recall(*peer.Peer)
	CrawlMissing(*peer.Peer)
	// AllPresent reports whether all of those have had a session, and no more addresses are on their way.
	AllPresent() bool
	// CrawlPace returns for how long in all it has put dials off, and when it first dialed the last node that is still absent, or Never.
	CrawlPace() (delay time.Duration, lastCall env.Time)
	// Lookup calls done later with up to count reachable nodes that are closest to a target.
	Lookup(target uint64, count int, done func([]*peer.Peer))
}

// Neighbours returns the contacts in the node's neighbourhood.
func (nd *Node) Neighbours() []*peer.Peer {
	return nd.Table.Within(nd.ID.Subtree(nd.Table.Depth()))
}

// FarContact draws a bucket outside the neighbourhood and a contact in it, or returns nil. The wide
// buckets, which hold most of the network, are drawn most.
func (nd *Node) FarContact() *peer.Peer {
	depth := nd.Table.Depth()
	if depth == 0 {
		return nil
	}
	return nd.Pick(nd.Table.Within(nd.ID.Bucket(min(nd.Env.Rand.IntN(depth), nd.Env.Rand.IntN(depth)))))
}

// Pick draws one of the given peers, trying a few times for a usable one. It returns nil for none.
func (nd *Node) Pick(from []*peer.Peer) (p *peer.Peer) {
	for range min(len(from), 3) {
		if p = from[nd.Env.Rand.IntN(len(from))]; p.Usable(nd.Now()) {
			break
		}
	}
	return p
}

// Contacts returns the peers in the routing table.
func (nd *Node) Contacts() []*peer.Peer { return nd.Table.Within(ident.Subtree{}) }

// IsContact reports whether a peer is one of them.
func (nd *Node) IsContact(p *peer.Peer) bool { return slices.Contains(nd.Contacts(), p) }

// Sample returns up to n of the given peers that skip does not rule out, drawn at random. Those that
// are not usable come only after all others.
func (nd *Node) Sample(from []*peer.Peer, n int, skip func(*peer.Peer) bool) []*peer.Peer {
	var picked, suspects []*peer.Peer
	for _, i := range nd.Env.Rand.Perm(len(from)) {
		switch p := from[i]; {
		case len(picked) >= n:
			return picked
		case p.Gone || skip != nil && skip(p):
		case !p.Usable(nd.Now()):
			suspects = append(suspects, p)
		default:
			picked = append(picked, p)
		}
	}
	return append(picked, suspects[:max(0, min(len(suspects), n-len(picked)))]...)
}

// AwaitsPrivatePeer reports whether a private peer has no session, and has not had GoneAfter to call since this node
// started or woke, or since one was last heard. A sentry cannot dial it, and must not say for it that blocks are gone.
func (nd *Node) AwaitsPrivatePeer() bool {
	absent := func(key ident.Key) bool {
		return !slices.ContainsFunc(nd.Table.Private(), func(p *peer.Peer) bool { return p.Key == key })
	}
	return nd.Now()-max(nd.awake, nd.privateLeft) < GoneAfter && slices.ContainsFunc(nd.PrivatePeers, absent)
}

// IsPrivate reports whether this node is a peer's sentry.
func (nd *Node) IsPrivate(p *peer.Peer) bool { return slices.Contains(nd.Table.Private(), p) }

// NoteClosed notes the end of a peer's session.
func (nd *Node) NoteClosed(p *peer.Peer) {
	if slices.Contains(nd.PrivatePeers, p.Key) {
		nd.privateLeft = max(nd.privateLeft, p.Heard)
	}
}

// Unanswered reports whether the peers that were asked at some time have had AnswerWait.
func (nd *Node) Unanswered(asked env.Time) bool {
	return env.WaitFrom(asked).Lasted(nd.Env, AnswerWait)
}
