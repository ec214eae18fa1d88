package log

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Control messages pass all other traffic, so what peers can make a node send is limited. Each peer
// has a small budget of its own. Contacts that exceed it share one more, and all others
// a third, so that strangers cannot use up that of the contacts. Figures are bytes on the wire.
const (
	peerRate    = 4 << 10
	peerBurst   = 8 << 10
	sharedShare = 0.05 // of the uplink
	minShared   = 32 << 10
)

type budgets struct {
	peers               peer.Slot[env.Bucket] // what each has made this node send
	contacts, strangers env.Bucket
}

// Charge takes bytes from a peer's own budget.
func (nd *Node) Charge(p *peer.Peer, bytes int) bool {
	return nd.budgets.peers.Of(p).Take(nd.Now(), float64(bytes), peerRate, peerBurst)
}

// Spend takes bytes that a peer makes this node send from its own budget, or else from a shared one. A private peer
// has no limit: the operator chose it, and all its traffic goes through this node.
func (nd *Node) Spend(p *peer.Peer, bytes int) bool {
	if nd.IsPrivate(p) || nd.Charge(p, bytes) {
		return true
	}
	shared := &nd.budgets.strangers
	if slices.Contains(nd.Contacts(), p) {
		shared = &nd.budgets.contacts
	}
	up, _ := nd.Uplink.Rates()
	rate := max(up*sharedShare, minShared)
	if !shared.Take(nd.Now(), float64(bytes), rate, rate) {
		nd.Env.Count("drop_chain_answer_budget")
		return false
	}
	return true
}

// Answer sends a control message that a peer has caused, if the budgets allow.
func (nd *Node) Answer(to *peer.Peer, m wire.Message) bool {
	return nd.Spend(to, uplink.WireSize(m)) && nd.Uplink.Send(to, wire.Control, m)
}
