package chain

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

// Control messages pass all other traffic, so what peers can make a node send is limited. Each peer
// has a small budget of its own, and all that exceed it share one more. Figures are bytes on the wire.
const (
	peerRate    = 4 << 10
	peerBurst   = 8 << 10
	sharedShare = 0.05 // of the uplink
	leastShared = 32 << 10
	// headsRate is messages a second: what the digests of two nodes that have only each other cause.
	headsRate = 4
)

type budgets struct {
	peers             map[*peer.Peer]*budget
	shared, announced env.Bucket
}

// budget is what one peer has made this node send, and the heads that it has made it compare.
type budget struct{ sent, heads env.Bucket }

func (c *Chain) budget(p *peer.Peer) *budget {
	b := c.budgets.peers[p]
	if b == nil {
		if b = new(budget); !p.Gone {
			c.budgets.peers[p] = b
		}
	}
	return b
}

// charge takes bytes from a peer's own budget.
func (c *Chain) charge(p *peer.Peer, bytes int) bool {
	return c.budget(p).sent.Take(c.Env.Now(), float64(bytes), peerRate, peerBurst)
}

// mayCompare reports whether a peer is within its rate of Heads that nobody asked for.
func (c *Chain) mayCompare(p *peer.Peer) bool {
	return c.budget(p).heads.Take(c.Env.Now(), 1, headsRate, 2*headsRate)
}

// answer sends a control message that a peer has caused, if the budgets allow.
func (c *Chain) answer(to *peer.Peer, m wire.Message) bool {
	bytes := uplink.WireSize(m)
	up, _ := c.Uplink.Rates()
	shared := max(up*sharedShare, leastShared)
	if !c.charge(to, bytes) && !c.budgets.shared.Take(c.Env.Now(), float64(bytes), shared, shared) {
		c.Env.Count("drop_chain_answer_budget")
		return false
	}
	return c.Uplink.Send(to, wire.Control, m)
}
