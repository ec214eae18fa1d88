// Package trust knows the nodes that the network file lists as trusted, and those of the operator's own. It gets their
// signed answers, which a sentry can pass on but can neither invent nor replay. docs/protocol/trust.md describes the protocol.
//
// Invariants:
//   - An answer is handed over only if a trusted key has signed it, over the whole question and its fresh salt.
//   - A node that trusts nobody, and is asked nothing, sends nothing and draws no random number here.
package trust

import (
	"crypto/ed25519"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The largest query and payload that fit in one datagram, with room for the messages to grow.
const MaxQuery, MaxPayload = 1100, 1000

// Sessions is what this package needs of the overlay.
type Sessions interface {
	peer.Table
	// KeptTrusted returns the trusted nodes with which a session is always kept, and is open.
	KeptTrusted() []*peer.Peer
	// CallTrusted returns the session with a trusted node, and keeps it open for a while. If there is none it dials, and returns nil.
	CallTrusted(ident.Key) *peer.Peer
}

// Config is what Nodes is made of.
type Config struct {
	Env      *env.Env
	Key      ed25519.PrivateKey
	Network  *network.Network
	Own      []network.Trusted
	Suite    suite.Suite
	Sessions Sessions
	Uplink   uplink.Sender
	// Spend charges a peer for bytes that it makes this node send, and reports whether it can afford them.
	Spend func(p *peer.Peer, bytes int) bool
}

// Nodes is the trusted nodes, as one node sees them.
type Nodes struct {
	env      *env.Env
	private  ed25519.PrivateKey
	self     ident.Key
	network  string
	suite    suite.Suite
	sessions Sessions
	uplink   uplink.Sender
	spend    func(*peer.Peer, int) bool

	listed, own []ident.Key
	inquiries   []*Inquiry // the open ones, oldest first
	servers     map[wire.WordKind]func(Request)
	asked       peer.Slot[env.Bucket]
	askedByAll  env.Bucket
	relayed     peer.Slot[[]relayed]

	summaries     summaries
	subscriptions peer.Slot[subscription]
}

// New returns the trusted nodes of c.
func New(c Config) *Nodes {
	t := &Nodes{
		env: c.Env, private: c.Key, self: ident.KeyOf(c.Key), suite: c.Suite, sessions: c.Sessions, uplink: c.Uplink, spend: c.Spend,
		own: network.KeysOf(c.Own), servers: map[wire.WordKind]func(Request){},
	}
	t.own = slices.DeleteFunc(t.own, func(key ident.Key) bool { return key == t.self })
	t.Serve(wire.WordPresent, func(r Request) { r.Reply(nil) })
	t.SetNetwork(c.Network)
	return t
}

// SetNetwork takes a new list. A key that has left it is no longer awaited.
func (t *Nodes) SetNetwork(n *network.Network) {
	t.network, t.listed = n.Name, network.KeysOf(n.Trusted)
	for _, inq := range t.inquiries {
		inq.await(inq.awaited)
	}
}

// Listed returns the keys that the network file lists, sorted. This node's may be one. Do not change the slice.
func (t *Nodes) Listed() []ident.Key { return t.listed }

// Own returns the keys of the operator's own trusted peers, sorted. Do not change the slice.
func (t *Nodes) Own() []ident.Key { return t.own }

// IsListed reports whether the network file lists a key.
func (t *Nodes) IsListed(key ident.Key) bool { return slices.Contains(t.listed, key) }

// IsOwn reports whether a key is one of the operator's own trusted peers.
func (t *Nodes) IsOwn(key ident.Key) bool { return slices.Contains(t.own, key) }

// Trusts reports whether a key is listed, or the operator's own.
func (t *Nodes) Trusts(key ident.Key) bool { return t.IsListed(key) || t.IsOwn(key) }

// SelfListed reports whether the network file lists this node.
func (t *Nodes) SelfListed() bool { return t.IsListed(t.self) }

// Majority returns how many of the listed nodes are most of them.
func (t *Nodes) Majority() int { return quorum.Majority(len(t.listed)) }

// Kept returns the open sessions that are always kept: two with listed nodes that are ready, any with those before them that are not, and those with the operator's own.
// They need not be in the routing table. Behind sentries there are none.
func (t *Nodes) Kept() []*peer.Peer { return t.sessions.KeptTrusted() }

// Peer returns the session with a trusted node, and keeps it open for a while. If there is none it dials, and returns nil.
// Behind sentries it is always nil.
func (t *Nodes) Peer(key ident.Key) *peer.Peer { return t.sessions.CallTrusted(key) }

// Handle takes a message of wire.FamilyTrust.
func (t *Nodes) Handle(from *peer.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.AskWord:
		if m.Signer == t.self {
			t.answer(from, m)
		} else {
			t.relay(from, m)
		}
	case *wire.AskSummaries:
		t.subscribe(from)
	case *wire.Word:
		if !t.passBack(from, m) {
			t.onWord(from, m)
		}
	}
}

// Met sends the questions that were waiting for a session. Call it after each handshake.
func (t *Nodes) Met(p *peer.Peer) {
	if !t.Trusts(p.Key) || t.sessions.BehindSentries() {
		return
	}
	for _, inq := range t.inquiries {
		if slices.Contains(inq.awaited, p.Key) {
			t.send(p, inq.message(p.Key))
		}
	}
	t.relayTo(p)
}

// send passes over a peer that is nil, or of a release without these messages.
func (t *Nodes) send(to *peer.Peer, m wire.Message) {
	if to != nil && to.Abilities.Reads(m.Type()) {
		t.uplink.Send(to, wire.Control, m)
	}
}
