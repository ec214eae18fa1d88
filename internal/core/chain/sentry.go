package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxTracked bounds the keys that a node tracks: its own, and those of 16 private peers with 64 signers each.
const maxTracked = 17 * 65

// errand is a sentry's asking of others for a private peer that starts or lacks a block, and can reach nobody else.
// Until it is done, the sentry tells that peer that it is not ready.
type errand struct {
	start         uint32 // the peer's
	blocks, blind bool
	since         env.Time
	done          bool
}

// errandOf returns what the Digests of this node ask for besides heads, or nil.
func (c *Chain) errandOf() *wire.Errand {
	var seeksBlock, seeksNumber, unfollowed bool
	for _, p := range c.publishing.keys {
		seeksBlock = seeksBlock || p.place.hole.inQuestion()
		seeksNumber = seeksNumber || p.place.askedAt != 0
		unfollowed = unfollowed || p.place.unfollowed
	}
	m := new(wire.Errand)
	switch {
	case c.Table.BehindSentries() && c.starting():
		m.Start = c.readiness.start.id
	case c.Table.BehindSentries() && (seeksBlock || unfollowed):
		m.Start, m.Blocks = c.publishing.question, !unfollowed
	case !c.starting() && !seeksNumber:
		return nil
	}
	for _, p := range c.publishing.keys {
		// Every peer knows the node's own key. A sentry is asked only about those that may publish.
		if m.Start == 0 && p.Key != c.self || m.Start != 0 && c.Network.IsProducer(p.Key) {
			m.Producers = append(m.Producers, wire.ProducerOf(p.Key))
		}
	}
	if m.Start == 0 && len(m.Producers) == 0 {
		return nil
	}
	return m
}

// blindTo reports whether a private peer's errand names a key that this node does not list, and so knows nothing of.
func (c *Chain) blindTo(m *wire.Errand) bool {
	return m != nil && m.Start != 0 && slices.ContainsFunc(m.Producers, func(name wire.Producer) bool {
		key, listed := c.listed(name)
		return !listed || !c.Network.IsProducer(key)
	})
}

// trackForPrivatePeer reports whether a key that a private peer signs for is tracked.
func (c *Chain) trackForPrivatePeer(key ident.Key) bool {
	if !c.tracks(key) && c.Network.IsProducer(key) && len(c.recorders) < maxTracked {
		c.recorders[key] = new(recorders)
	}
	return c.tracks(key)
}

// runErrand takes a ready sentry's errand one step on, and reports whether it is done. The peer repeats
// its Digest until then.
func (c *Chain) runErrand(from *peer.Peer, m *wire.Errand) bool {
	if !slices.Contains(c.Table.Private(), from) {
		return false
	}
	e, now := c.errands[from], c.Env.Now()
	if blind := c.blindTo(m); e == nil || e.start != m.Start || e.blocks != m.Blocks || e.blind != blind {
		e = &errand{start: m.Start, blocks: m.Blocks, blind: blind, since: now}
		c.errands[from] = e
	}
	if e.done {
		return true
	}
	if m.Blocks {
		e.done = c.nobodyClaims(m.Producers, e.since)
		return e.done
	}
	allAnswered, allShown := true, true
	for _, name := range m.Producers {
		key, listed := c.listed(name)
		if !listed || !c.trackForPrivatePeer(key) {
			continue
		}
		allAnswered = c.findRecorders(key, e.since) && allAnswered
		c.sweep(c.recorders[key].peers, e.since)
		for _, p := range c.recorders[key].peers {
			r := c.table.byPeer[p]
			allAnswered = allAnswered && r != nil && r.asOf >= e.since
		}
		allShown = allShown && !c.unproven(c.log(key))
	}
	e.done = allAnswered && allShown || now-e.since >= answerWait
	return e.done
}

// nobodyClaims asks all contacts for a private peer that lacks a block of its own. It reports whether each has answered
// since a time or is silent, and none claims a block of those producers that this node lacks.
func (c *Chain) nobodyClaims(producers []wire.Producer, since env.Time) bool {
	done := true
	for _, name := range producers {
		key, listed := c.listed(name)
		if listed && c.trackForPrivatePeer(key) {
			l := c.log(key)
			done = c.askAround(key, since) && c.unclaimedThrough(l) == l.top && !c.baseMayMove(l) && done
		}
	}
	c.reviewer.Within(reviewEvery)
	return done && !c.awaitsPrivatePeer() && c.quorum(func(r *row) bool { return r.asOf >= since })
}
