package overlay

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// This file is for services that talk to nodes outside the routing table.

// Origin is the peers that share one allowance: those of a subnet to which limits apply, or else a single one.
type Origin uint64

// OriginOf returns a peer's origin.
func (o *Overlay) OriginOf(p *peer.Peer) Origin {
	if subnet := contactOf(p).subnet; subnet != 0 {
		return Origin(subnet)
	}
	return Origin(p.ID.Top() | 1<<63) // a bit that no subnet has
}

// Reach calls done, maybe at once, with the peer that has a key. If there is no session it looks the key up, and gives nil if that fails.
func (o *Overlay) Reach(key ident.Key, done func(*peer.Peer)) {
	top := key.ID().Top()
	find := func() *peer.Peer {
		if c := o.contactWith(key); c != nil {
			return &c.Peer
		}
		return nil
	}
	if p := find(); p != nil || o.transport.behindSentries {
		done(p)
		return
	}
	o.Lookup(top, 1, func([]*peer.Peer) { done(find()) })
}

// Hold keeps a session from expiring for some time. It can still be closed for room.
func (o *Overlay) Hold(p *peer.Peer, d time.Duration) {
	c := contactOf(p)
	c.held = max(c.held, o.env.Now()+d)
}

// DialsToSpare reports whether over half of the allowance of dials is left. Lookups that can wait leave the rest to the overlay.
func (o *Overlay) DialsToSpare() bool {
	trial := o.transport.dials
	return trial.Take(o.env.Now(), dialBurst/2, dialsPerSecond, dialBurst)
}
