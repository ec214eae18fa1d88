package chain

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Service returns the chain as a service of the mesh.
func (c *Chain) Service() mesh.Service {
	return mesh.Service{
		Families:     []wire.Family{wire.FamilyChain},
		Handle:       c.handle,
		Heard:        func(from *peer.Peer, _ time.Duration) { c.noteCaller(from) },
		Resumed:      c.NoticeSleep,
		PeersChanged: c.PeersChanged,
		Closed:       c.Forget,
	}
}

func (c *Chain) handle(from *peer.Peer, m wire.Message, waited time.Duration) {
	if !c.Screen(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.Have:
		c.onHave(from, m)
		c.Bulk.Stamped(from, m.Block, m.Stamp, waited)
	case *wire.Describe:
		c.onDescribe(from, m)
	case *wire.Digest:
		c.onDigest(from, m)
	case *wire.Heads:
		c.onHeads(from, m)
	case *wire.Hint:
		c.onHint(from)
	case *wire.List:
		c.onList(from, m)
	case *wire.Headers:
		c.onHeaders(from, m)
	case *wire.Confirm:
		c.onConfirm(from, m)
	case *wire.Receipt:
		c.onReceipt(from, m)
	case *wire.Objection:
		c.onObjection(from, m)
	case *wire.Record:
		c.onRecord(from, m)
	}
}
