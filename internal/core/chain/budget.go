package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/core/transport/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Control messages pass all other traffic, so what peers can make a node send is limited. Each peer
// has a small budget of its own. Contacts and private peers that exceed it share one more, and all others
// a third, so that strangers cannot use up that of the contacts. Figures are bytes on the wire.
const (
	peerRate    = 4 << 10
	peerBurst   = 8 << 10
	sharedShare = 0.05 // of the uplink
	minShared   = 32 << 10
)

type budgets struct {
	peers               map[*peer.Peer]*env.Bucket
	contacts, strangers env.Bucket
	announced           env.Bucket
}

// budget returns what one peer has made this node send.
func (c *Chain) budget(p *peer.Peer) *env.Bucket {
	b := c.budgets.peers[p]
	if b == nil {
		if b = new(env.Bucket); !p.Gone {
			c.budgets.peers[p] = b
		}
	}
	return b
}

// charge takes bytes from a peer's own budget.
func (c *Chain) charge(p *peer.Peer, bytes int) bool {
	return c.budget(p).Take(c.Env.Now(), float64(bytes), peerRate, peerBurst)
}

// sharedBudget returns the budget that a peer draws on once its own is spent.
func (c *Chain) sharedBudget(p *peer.Peer) *env.Bucket {
	if slices.Contains(c.contacts(), p) || slices.Contains(c.Table.Private(), p) {
		return &c.budgets.contacts
	}
	return &c.budgets.strangers
}

// answer sends a control message that a peer has caused, if the budgets allow.
func (c *Chain) answer(to *peer.Peer, m wire.Message) bool {
	bytes := uplink.WireSize(m)
	up, _ := c.Uplink.Rates()
	shared := max(up*sharedShare, minShared)
	if !c.charge(to, bytes) && !c.sharedBudget(to).Take(c.Env.Now(), float64(bytes), shared, shared) {
		c.Env.Count("drop_chain_answer_budget")
		return false
	}
	return c.Uplink.Send(to, wire.Control, m)
}
