package chain

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Service returns the chain, with the push and the pull under it, as a service of the mesh.
func (c *Chain) Service() mesh.Service {
	return mesh.Service{
		Families: []wire.Family{wire.FamilyChain, wire.FamilySpread, wire.FamilyPull},
		Handle:   c.receive,
		Heard: func(from *peer.Peer, waited time.Duration) {
			c.noteCaller(from)
			c.meter.Waited(waited)
		},
		Resumed:      c.NoticeSleep,
		PeersChanged: c.PeersChanged,
		Closed: func(p *peer.Peer) {
			c.strategy.Settle() // while the peer is still known
			c.Forget(p)
		},
		Flush: c.strategy.Settle,
	}
}

func (c *Chain) receive(from *peer.Peer, m wire.Message, waited time.Duration) {
	if !c.Screen(from, m) {
		return
	}
	if m.Type().Family() == wire.FamilySpread {
		c.strategy.Handle(from, m)
	} else {
		c.Handle(from, m)
	}
	c.Observe(from, m, waited)
}
