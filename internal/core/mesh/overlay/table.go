package overlay

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// planDelay gathers the changes of a burst into one revision of the table.
	planDelay = 100 * time.Millisecond
	// mergeDelay is how long members behind NAT get to dial a node whose neighbourhood has grown to include
	// them. Until then it routes to them through their old neighbours, which costs a hop.
	mergeDelay = 2 * time.Second
)

// table is the chosen contacts. The parts of the overlay read it, and only the Overlay changes it.
type table struct {
	sorted[*peer.Peer]
	private []*peer.Peer
	// Invariant: wide <= depth <= routed. The table has every reachable node of the subtree at wide.
	wide, depth, routed int
	mergedAt            env.Time // when depth last fell
	version             uint64
	timer               *env.Timer
}

// Within implements peer.Table.
func (o *Overlay) Within(s ident.Subtree) []*peer.Peer { return o.table.within(s) }

// Depth implements peer.Table.
func (o *Overlay) Depth() int { return o.table.routed }

// Reachable implements peer.Table.
func (o *Overlay) Reachable() bool { return o.reach.reachable() }

// Private implements peer.Table.
func (o *Overlay) Private() []*peer.Peer { return o.table.private }

// BehindSentries implements peer.Table.
func (o *Overlay) BehindSentries() bool { return o.transport.behindSentries }

// Version implements peer.Table.
func (o *Overlay) Version() uint64 { return o.table.version }

// replan has the table revised soon.
func (o *Overlay) replan() { o.table.timer.Within(planDelay) }

// replanFor is replan after a change in one contact.
func (o *Overlay) replanFor(c *contact) {
	o.cells.invalidate(c.ID)
	o.replan()
}

// plan derives the table from the open sessions. It is the only place where a contact is chosen.
func (o *Overlay) plan() {
	o.reviseDepth()
	for _, c := range o.roster.items {
		c.picked = c.chosen && o.self.Shared(c.ID) < o.table.wide && c.Reachable // until its cell is revised
	}
	if o.transport.behindSentries {
		o.pickSentries()
	} else {
		o.pickNeighbours()
	}
	o.pickPrivatePeers()
	o.cells.pick()
	for _, c := range o.roster.items {
		if c.picked != c.chosen {
			o.setChosen(c, c.picked)
		}
		if c.weighed = c.introduced; c.chosen && (!c.toldKeep || c.RoughRTT) {
			o.live.tellWithin(c, 0)
		}
	}
	o.reviseNeighbourhoodClaims()
	if o.join.located {
		o.cells.refresh()
	}
	o.settle()
}

func (o *Overlay) reviseDepth() {
	t, now := o.table, o.env.Now()
	depth, wide := o.measureDepth()
	if wide < t.wide {
		o.refreshNeighboursSoon()
	}
	if depth < t.depth && o.Reachable() && o.join.settled {
		t.mergedAt = now
		o.env.After(mergeDelay, o.replan)
	}
	t.depth, t.wide = depth, wide
	if depth > t.routed || depth < t.routed && now >= t.mergedAt+mergeDelay {
		t.routed = depth
		t.version++
	}
}

func (o *Overlay) setChosen(c *contact, chosen bool) {
	if c.chosen = chosen; chosen {
		c.wasFit = c.fit(o.env.Now())
		o.table.insert(c.ID.Top(), &c.Peer)
	} else {
		o.table.remove(c.ID.Top())
	}
	o.reviseGuest(c)
	o.table.version++
}
