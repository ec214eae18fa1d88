package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// recordReplicas is how many nodes near the hash of a key keep its head for it.
	recordReplicas = 8
	// lookupFor is how long the result of a lookup is used.
	lookupFor = 30 * time.Second
)

// recorders is the reachable nodes nearest the hash of a signing key. Any machine can find them again,
// which it cannot do with the random contacts that gave the receipts.
type recorders struct {
	peers   []*peer.Peer
	found   env.Time
	looking bool
	unsent  *block.Header // confirmed while they were being looked up
}

// findRecorders reports whether a key's recorders are known as of a time. If not, it has them looked up.
func (c *Chain) findRecorders(p *publisher, since env.Time) bool {
	r, id := &p.recorders, p.Key.ID()
	if c.id.Shared(id) >= c.Table.Depth() {
		r.peers = slices.DeleteFunc(slices.Clone(c.neighbours()), func(p *peer.Peer) bool { return !p.Reachable })
		slices.SortFunc(r.peers, func(a, b *peer.Peer) int { return cmp.Compare(a.ID.Top()^id.Top(), b.ID.Top()^id.Top()) })
		r.peers = r.peers[:min(len(r.peers), recordReplicas)]
		return true
	}
	if !r.looking && r.found <= since {
		r.looking = true
		c.Table.Lookup(id.Top(), recordReplicas, func(found []*peer.Peer) {
			r.peers, r.found, r.looking = found, c.Env.Now()+1, false
			c.sendRecord(p)
			c.reviewer.Within(0)
		})
	}
	return !r.looking
}

// prepareRecord has a key's recorders at hand for the block that it is publishing.
func (c *Chain) prepareRecord(p *publisher) bool {
	since := max(0, c.Env.Now()-lookupFor)
	if slices.ContainsFunc(p.recorders.peers, func(p *peer.Peer) bool { return p.Gone }) {
		since = c.Env.Now()
	}
	return c.findRecorders(p, since)
}

// record tells a key's recorders of a confirmed block. Anybody can arrange to be near a hash, so
// nothing waits for them.
func (c *Chain) record(p *publisher, h *block.Header) {
	if p.recorders.unsent = h; c.prepareRecord(p) {
		c.sendRecord(p)
	}
}

func (c *Chain) sendRecord(p *publisher) {
	if r := &p.recorders; r.unsent != nil {
		record := &wire.Record{Header: *r.unsent}
		for _, to := range r.peers {
			c.Uplink.Send(to, wire.Control, record)
		}
		r.unsent = nil
	}
}

// sweepRecords asks the recorders of all listed keys of a node that is not ready.
func (c *Chain) sweepRecords() (done bool) {
	r := &c.readiness
	if r.quorum.met == env.Never {
		return false // a lookup would find only the few that are up
	}
	done = true
	for _, p := range c.publishing.keys {
		if c.Network.IsProducer(p.Key) && (!c.findRecorders(p, max(r.swept, r.quorum.met)) || !c.sweep(p.recorders.peers, r.since)) {
			done = false
		}
	}
	return done
}

func (c *Chain) onRecord(from *peer.Peer, m *wire.Record) {
	h := &m.Header
	switch l := c.log(h.Producer); {
	case !c.screen(h):
		from.Forged(c.Env.Now())
	case l != nil && (h.Seq <= l.top || c.wants[h.Ref()] != nil && c.wants[h.Ref()].body != nil && !c.saver.failing()):
	case l == nil || l.closed() || h.Seq > c.horizon(l) || !c.charge(from, requestCost):
		c.Env.Count("drop_record_unwelcome")
	case c.genuine(h):
		c.keepLatest(l, h)
	default:
		from.Forged(c.Env.Now())
	}
}
