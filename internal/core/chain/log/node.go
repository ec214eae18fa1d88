package log

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Node is what every part of the chain knows of the node that it runs in.
//
// Invariants:
//   - Only package chain sets a Node's fields, and after Start only Network.
//     The Tracker changes Sync, and the Keeper Pruned.
//   - What a peer makes the node send through Answer is paid from a budget, unless it is a private peer.
type Node struct {
	Env          *env.Env
	Suite        suite.Suite
	Store        *store.Store
	Table        Overlay
	NeighbourLag *peer.NeighbourLag
	Uplink       uplink.Sender
	Asker        *ask.Asker
	Bulk         *bulk.Mover
	Trust        *trust.Nodes
	// Network is replaced, never changed.
	Network *network.Network
	Self    ident.Key
	ID      ident.ID
	// Signing is the keys that sign here, beginning with the node's own.
	Signing []ident.Key
	// PrivatePeers is the keys of the nodes for which this one is a sentry.
	PrivatePeers []ident.Key
	// RefusesTCP says that nodes without UDP cannot call this one.
	RefusesTCP bool
	// Started is when this run began.
	Started env.Time
	Sync    Sync
	Pruned  Pruned

	reviewer    *env.Timer
	budgets     budgets
	tracked     map[ident.Key]bool
	onDisk      []*diskJob
	awake       env.Time
	slept       time.Duration
	privateLeft env.Time // when a private peer whose session has ended was last heard
}

// OpenToAll reports whether any node can open a session with this one.
func (nd *Node) OpenToAll() bool { return nd.Table.Reachable() && !nd.RefusesTCP }

// Genuine reports whether a header is a block's, and its producer has signed it for this network.
func (nd *Node) Genuine(h *block.Header) bool { return h.Version != block.Hint && nd.SignatureHolds(h) }

// SignatureHolds is Genuine for hints too.
func (nd *Node) SignatureHolds(h *block.Header) bool {
	ok := nd.Suite.Verify([]suite.Signed{{Key: h.Producer, Message: h.Signed(nd.Network.Name), Sig: h.Sig}})[0]
	if !ok {
		nd.Env.Count("drop_block_signature")
	}
	return ok
}

// GenuineFrom is genuine for a header that a peer has listed. A forgery counts against the peer, and a banned one is not believed.
func (nd *Node) GenuineFrom(from *peer.Peer, h *block.Header) bool {
	if from.Banned(nd.Now()) {
		return false
	}
	ok := nd.Genuine(h)
	if !ok {
		from.Forged(nd.Now())
	}
	return ok
}

// BlocksIn returns how many blocks a producer's rate limit allows in a time.
func (nd *Node) BlocksIn(d time.Duration) uint64 {
	return uint64(min(nd.Network.Limits.BlocksPerSecond*d.Seconds(), 1<<40))
}

// PublishedHeld returns when a held block was published. That is unknown if the store cannot tell how long it was closed.
func (nd *Node) PublishedHeld(h *block.Header) (published env.Time, known bool) {
	now := nd.Now()
	age, held := nd.Store.Age(h, now)
	return now - age - nd.Store.Downtime(h), held && nd.Store.KnowsDowntime(h)
}

// ListedKeys returns the keys that sign here and may publish.
func (nd *Node) ListedKeys() (keys []ident.Key) {
	for _, key := range nd.Signing {
		if nd.Network.IsProducer(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Start begins the run. review is what ReviewWithin has called.
func (nd *Node) Start(review func()) {
	nd.ID, nd.Started, nd.awake = nd.Self.ID(), nd.Now(), nd.Now()
	nd.Sync = Sync{env: nd.Env, phase: Polling} // the first start begins once the store is read, before any event
	nd.Pruned.At, nd.tracked = nd.Now(), map[ident.Key]bool{}
	nd.reviewer = nd.Env.NewTimer(review)
}

// ReviewWithin has all parts look at their state again, after d at the latest.
func (nd *Node) ReviewWithin(d time.Duration) { nd.reviewer.Within(d) }

// Woke notes the end of a sleep, of which the monotonic clock may have missed some time.
func (nd *Node) Woke(unclocked time.Duration) { nd.awake, nd.slept = nd.Now(), nd.slept+unclocked }

// Awake returns since when the node has run without a sleep.
func (nd *Node) Awake() env.Time { return nd.awake }

// Slept returns all the time that the monotonic clock may have missed.
func (nd *Node) Slept() time.Duration { return nd.slept }

// Signs reports whether a key signs here.
func (nd *Node) Signs(key ident.Key) bool { return slices.Contains(nd.Signing, key) }

// Tracks reports whether a key signs here, or on a node for which this one is a sentry. The node then
// seeks and keeps that key's highest header, with or without its block.
func (nd *Node) Tracks(key ident.Key) bool { return nd.tracked[key] }

// Track adds a key to those.
func (nd *Node) Track(key ident.Key) { nd.tracked[key] = true }

// Now returns the time of the event that is being handled.
func (nd *Node) Now() env.Time { return nd.Env.Now() }

// ListNonce draws the nonce of a List. It is never zero, and takes three bytes on the wire.
func (nd *Node) ListNonce() uint32 { return nd.Env.Rand.Uint32()>>11 | 1 }
