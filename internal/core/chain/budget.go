package chain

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
	announced           env.Bucket
}

// charge takes bytes from a peer's own budget.
func (c *Chain) charge(p *peer.Peer, bytes int) bool {
	return c.budgets.peers.Of(p).Take(c.Env.Now(), float64(bytes), peerRate, peerBurst)
}

// spend takes bytes that a peer makes this node send from its own budget, or else from a shared one. A private peer
// has no limit: the operator chose it, and all its traffic goes through this node.
func (c *Chain) spend(p *peer.Peer, bytes int) bool {
	if slices.Contains(c.Table.Private(), p) || c.charge(p, bytes) {
		return true
	}
	shared := &c.budgets.strangers
	if slices.Contains(c.contacts(), p) {
		shared = &c.budgets.contacts
	}
	up, _ := c.Uplink.Rates()
	rate := max(up*sharedShare, minShared)
	if !shared.Take(c.Env.Now(), float64(bytes), rate, rate) {
		c.Env.Count("drop_chain_answer_budget")
		return false
	}
	return true
}

// answer sends a control message that a peer has caused, if the budgets allow.
func (c *Chain) answer(to *peer.Peer, m wire.Message) bool {
	return c.spend(to, uplink.WireSize(m)) && c.Uplink.Send(to, wire.Control, m)
}
