package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// recordReplicas is how many nodes near the hash of a key keep its head for it.
	recordReplicas = 8
	// lookupFor is how long the result of a lookup is used for sending records.
	lookupFor = 30 * time.Second
	// bareAfter is how long a recorded header's block has to turn up before the header is passed on without it.
	bareAfter = 2 * time.Second
	// maxPassedOn is how many such headers are sent for one answer.
	maxPassedOn = 8
)

// recorders is the reachable nodes nearest the hash of a signing key. Any machine can find them again,
// which it cannot do with the random contacts that gave the receipts.
type recorders struct {
	peers   []*peer.Peer
	found   env.Time
	looking bool
	unsent  *block.Header // confirmed while they were being looked up
}

// tracks reports whether a key signs here, or on a node for which this one is a sentry. The node then
// seeks and keeps that key's highest header, with or without its block.
func (c *Chain) tracks(key ident.Key) bool { return c.recorders[key] != nil }

// listedKeys returns the keys that sign here and may publish.
func (c *Chain) listedKeys() (keys []ident.Key) {
	for _, p := range c.publishing.keys {
		if c.Network.IsProducer(p.Key) {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

// findRecorders reports whether a tracked key's recorders are known as of a time. If not, it has them looked up.
func (c *Chain) findRecorders(key ident.Key, since env.Time) bool {
	r, id := c.recorders[key], key.ID()
	switch {
	case c.Table.BehindSentries():
		r.peers = slices.Clone(c.contacts()) // they pass records on
		return true
	case c.id.Shared(id) >= c.Table.Depth():
		r.peers = slices.DeleteFunc(slices.Clone(c.neighbours()), func(p *peer.Peer) bool { return !p.Reachable })
		slices.SortFunc(r.peers, func(a, b *peer.Peer) int { return cmp.Compare(a.ID.Top()^id.Top(), b.ID.Top()^id.Top()) })
		r.peers = r.peers[:min(len(r.peers), recordReplicas)]
		return true
	case !r.looking && r.found <= since:
		r.looking = true
		c.Table.Lookup(id.Top(), recordReplicas, func(found []*peer.Peer) {
			r.peers, r.found, r.looking = found, c.Env.Now()+1, false
			c.sendRecord(r)
			c.reviewer.Within(0)
		})
	}
	return !r.looking
}

// prepareRecord has a key's recorders at hand for the block that it is publishing.
func (c *Chain) prepareRecord(key ident.Key) bool {
	since := max(0, c.Env.Now()-lookupFor)
	if slices.ContainsFunc(c.recorders[key].peers, func(p *peer.Peer) bool { return p.Gone }) {
		since = c.Env.Now()
	}
	return c.findRecorders(key, since)
}

// record tells a key's recorders of a confirmed block. Anybody can arrange to be near a hash, so
// nothing waits for them.
func (c *Chain) record(h *block.Header) {
	r := c.recorders[h.Producer]
	r.unsent = h
	if c.prepareRecord(h.Producer) {
		c.sendRecord(r)
	}
}

func (c *Chain) sendRecord(r *recorders) {
	if r.unsent == nil {
		return
	}
	record := &wire.Record{Header: *r.unsent}
	for _, to := range r.peers {
		c.Uplink.Send(to, wire.Control, record)
	}
	r.unsent = nil
}

func (c *Chain) onRecord(from *peer.Peer, m *wire.Record) {
	h, l := &m.Header, c.log(m.Header.Producer)
	if slices.Contains(c.Table.Private(), from) && c.trackForPrivatePeer(h.Producer) {
		c.record(new(*h))
	}
	w := c.wants[h.Ref()]
	aboutToBeSaved := w != nil && w.body != nil && !c.saver.failing()
	switch {
	case l != nil && (h.Seq <= l.top || aboutToBeSaved):
	case l == nil || l.closed() || h.Seq > c.horizon(l) || !c.charge(from, requestCost):
		c.Env.Count("drop_record_unwelcome")
	case c.genuine(h):
		c.keepLatest(l, h)
	default:
		from.Forged(c.Env.Now())
	}
}

// showOwnTop sends a starting producer each of its keys' highest header, held or awaited, ahead of the heads. A head proves
// nothing, so the numbers that it names would be signed again if this node stopped before it was asked for headers.
func (c *Chain) showOwnTop(to *peer.Peer, m *wire.Digest) {
	if !m.All || m.Range.Depth > 0 {
		return
	}
	own := wire.ProducerOf(to.Key)
	c.showTop(to, c.log(to.Key))
	if m.Errand != nil {
		for _, name := range m.Errand.Producers {
			if name != own {
				c.showTop(to, c.logNamed(name))
			}
		}
	}
}

func (c *Chain) showTop(to *peer.Peer, l *log) {
	if l == nil {
		return
	}
	h := c.latest(l)
	// The body may take long to come, and from a holder that the producer cannot dial.
	if awaited, _ := l.wantsOf(l.top, maxSeq); len(awaited) > 0 {
		h = awaited[len(awaited)-1].Header
	}
	if h != nil {
		c.answer(to, &wire.Record{Header: *h})
	}
}

// passOnBare sends a peer the bare headers that are above its heads. Nobody lists a header that has no block, except
// its producer, which may be unable to dial the last node that keeps it and would sign its number again.
func (c *Chain) passOnBare(to *peer.Peer, names ident.Subtree, m *wire.Heads) {
	sent := 0
	for i := range wire.Parts {
		if m.Listed&(1<<i) == 0 {
			continue
		}
		for _, l := range c.producers.within(part(names, i)) {
			reachesTop := func(h wire.Head) bool { return h.Producer == l.name && h.Top >= l.top }
			if !c.topIsBare(l) || slices.ContainsFunc(m.Heads, reachesTop) {
				continue
			}
			c.Uplink.Send(to, wire.Control, &wire.Record{Header: *c.latest(l), Bare: true})
			sent++
			if sent == maxPassedOn {
				return
			}
		}
	}
}

// topIsBare reports whether the block of a listed producer's highest header is neither held nor on its way.
func (c *Chain) topIsBare(l *log) bool {
	return l.top > l.through && !l.closed() && c.Env.Now()-l.newLatestAt >= bareAfter &&
		!l.owes(l.top, l.top) && len(c.Store.Versions(l.key, l.top)) == 0 && c.latest(l) != nil
}
