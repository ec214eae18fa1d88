package chain

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// place is where a key stands in its own history. Its next number follows its latest header.
//
// Invariant: that header never falls. It is the highest that the node has signed, saved or been shown.
type place struct {
	// elsewhere says that the key has been seen to sign on another node since this one last asked its peers.
	// Before it signs here it asks them again, since askedAt. No promise rests on that: it spares a
	// standby a conflict with the block that was still on its way.
	elsewhere bool
	askedAt   env.Time // or zero
	// unfollowed says that the key was unlisted, so the last start has not asked about it. Then a quorum must
	// answer. unanswered says that none has within answerWait, and that publishes are refused until one does.
	unfollowed, unanswered bool

	hole    uint64  // the lowest number below the latest that is not held, or zero
	service service // of the hole
	lost    bool    // nobody serves it
}

// unproven reports whether a peer claims a higher header than the node has seen, and may still show it.
func (c *Chain) unproven(l *log) bool {
	return slices.ContainsFunc(l.claims, func(cl *claim) bool { return cl.row.hasSay() && cl.open && cl.target > l.top })
}

// forgetPlaces runs at the beginning of a start. A draft that waits for a question about its key is refused, like any other.
func (c *Chain) forgetPlaces() {
	for _, p := range c.publishing.keys {
		p.place = place{}
	}
	c.publishing.resume.Within(0)
}

// takePlaces runs at the end of a start, which has asked everybody.
func (c *Chain) takePlaces() {
	for _, p := range c.publishing.keys {
		p.place = place{}
		if l := c.log(p.Key); l != nil && !l.closed() {
			c.watchHole(p, l)
			if p.place.hole != 0 && !c.holeOffered(l) {
				p.place.lost = true
				p.place.service.excuse(c.Env.Now() - serviceWindow)
			}
			c.resumeUnconfirmed(p, l)
		}
	}
}

// reviewListedKeys runs when the lists have changed. While a key was unlisted the node did not follow it, so it
// takes in the headers that it was shown meanwhile, and asks its peers before it signs.
func (c *Chain) reviewListedKeys() {
	for _, p := range c.publishing.keys {
		was := p.listed
		p.listed = c.log(p.Key) != nil
		if was || !p.listed {
			continue
		}
		for _, h := range p.shown {
			c.raiseTop(h)
		}
		p.place.elsewhere, p.place.unfollowed = true, true
		c.mayNumber(p)
	}
}

// askAround asks all contacts and a key's recorders, and reports whether each has answered since a time or is silent.
func (c *Chain) askAround(key ident.Key, since env.Time) bool {
	contacts := c.sweep(c.contacts(), since)
	return c.findRecorders(key, since) && c.sweep(c.recorders[key].peers, since) && contacts
}

// mayNumber reports whether a key's next number is known. If not, it has the peers asked.
func (c *Chain) mayNumber(p *publisher) bool {
	if at := &p.place; at.elsewhere && at.askedAt == 0 {
		at.askedAt = c.Env.Now()
		c.reviewer.Within(0)
	}
	return !p.place.elsewhere
}

// reviewPlaces moves the questions about a running node's keys on, and reports whether any is open.
func (c *Chain) reviewPlaces() (busy bool) {
	if c.starting() {
		return false
	}
	for _, p := range c.publishing.keys {
		at, l := &p.place, c.log(p.Key)
		if at.askedAt != 0 && (l == nil || c.askAround(p.Key, at.askedAt) && !c.unproven(l) || c.Env.Now()-at.askedAt >= answerWait) {
			if at.unfollowed && !c.quorum(func(r *row) bool { return r.asOf >= at.askedAt }) {
				at.askedAt, at.unanswered = c.Env.Now(), true
			} else {
				at.askedAt, at.elsewhere, at.unfollowed, at.unanswered = 0, false, false, false
			}
			c.publishNext()
		}
		if l != nil && !l.closed() {
			busy = c.reviewHole(p, l) || busy
		}
		busy = busy || at.askedAt != 0
	}
	return busy
}

// reviewHole finds a block lost once its holders have stopped serving it, a quorum has answered since, and
// nobody else offers it. An offer that is not served either holds that up for answerWait. It reports whether
// peers are being asked.
func (c *Chain) reviewHole(p *publisher, l *log) (asking bool) {
	at, now := &p.place, c.Env.Now()
	c.watchHole(p, l)
	if at.hole == 0 || at.lost || !at.service.stalled(now) {
		return false
	}
	since := at.service.since + serviceWindow
	settled := c.askAround(p.Key, since) && !c.holeOffered(l) || now-since >= answerWait
	if settled && c.quorum(func(r *row) bool { return r.asOf >= since }) {
		at.lost = true
		c.Env.Log.Error("a block of this node is lost, so no later one can be confirmed", "producer", p.Key, "seq", at.hole)
	} else if now-since >= 2*answerWait {
		at.service.excuse(now - serviceWindow) // ask again
	}
	return true
}

// watchHole notes which block a key lacks, and whether it is coming after all.
func (c *Chain) watchHole(p *publisher, l *log) {
	at, next, now := &p.place, l.through+1, c.Env.Now()
	switch {
	case next > l.top:
		at.hole, at.lost = 0, false
	case at.lost && next > at.hole && !c.holeOffered(l):
		at.hole = next // no holder of this one has answered either
	case at.hole != next:
		at.hole, at.lost = next, false
		at.service.expect(now)
	case c.holeWaitsHere(l):
		at.lost = false
		at.service.excuse(now)
	case !at.service.stalled(now):
		at.lost = false
	}
}

// holeOffered reports whether a peer offers the next block of a history, or the start of the history is being moved past it.
func (c *Chain) holeOffered(l *log) bool {
	next := l.through + 1
	return l.owes(next, next) || c.holeWaitsHere(l) || slices.ContainsFunc(l.claims, func(cl *claim) bool {
		return cl.row.hasSay() && cl.open && !cl.expired() && c.first(cl) <= next && next <= cl.Through
	})
}

// holeWaitsHere reports whether the next block of a history waits for this node itself: for its disk,
// its limits, or its search for the base.
func (c *Chain) holeWaitsHere(l *log) bool {
	wants, _ := l.wantsOf(l.through+1, l.through+1)
	return slices.ContainsFunc(wants, func(w *want) bool { return w.body != nil }) || l.search.state == anchoring ||
		c.limited(l) != "" && slices.ContainsFunc(l.claims, func(cl *claim) bool { return cl.Through > l.through })
}

// Lost returns the block of one of the node's keys that has to be replaced, or nil.
func (c *Chain) Lost(producer ident.Key) *LostError {
	if p, l := c.publisher(producer), c.log(producer); p != nil && l != nil {
		return c.lost(p, l)
	}
	return nil
}

// lost returns the block that keeps a key's later ones from being confirmed, or nil.
func (c *Chain) lost(p *publisher, l *log) *LostError {
	if c.watchHole(p, l); p.place.lost {
		return &LostError{p.Key, p.place.hole}
	}
	return nil
}

// linkAt returns the body and the lineage that a key's block after seq must name.
func (c *Chain) linkAt(p *publisher, l *log, seq uint64) (ident.Hash, block.Ref) {
	if p.last != nil && p.last.Seq == seq {
		return p.last.Hash, p.last.Lineage()
	}
	if versions := c.Store.Versions(l.key, seq); len(versions) > 0 {
		slices.Reverse(versions) // a replacement is saved after what it replaces
		h := slices.MinFunc(versions, func(a, b *block.Header) int { return cmp.Compare(c.linked(l, a), c.linked(l, b)) })
		return h.Hash, h.Lineage()
	}
	if latest := c.latest(l); latest != nil && latest.Seq == seq {
		return latest.Hash, latest.Lineage()
	}
	if l.proposal != nil && l.proposal.Seq == seq {
		return l.proposal.Hash, 0
	}
	return cmp.Or(l.newBase, new(c.Store.BeginsAfter(l.key))).Hash, 0
}

// signed returns a header with the given number and body that the key is known to have signed, or nil.
func (c *Chain) signed(p *publisher, l *log, seq uint64, hash ident.Hash) *block.Header {
	known := append([]*block.Header{c.Store.Find(l.key, seq, hash), p.last, c.latest(l)}, p.damaged...)
	for _, b := range p.pending {
		known = append(known, b.header)
	}
	wants, _ := l.wantsOf(seq, seq)
	for _, w := range wants {
		known = append(known, w.Header)
	}
	for _, h := range known {
		if h != nil && h.Seq == seq && h.Hash == hash {
			return h
		}
	}
	return nil
}

// namedNext reports whether a header that the node keeps names a hash as that of block seq.
func (c *Chain) namedNext(l *log, seq uint64, hash ident.Hash) bool {
	return slices.ContainsFunc(append(c.Store.Versions(l.key, seq+1), c.latest(l)), func(next *block.Header) bool {
		return next != nil && next.Seq == seq+1 && next.Prev == hash
	})
}

// unconfirmed returns the places after which this node's own blocks must not be pruned. Until the
// node is ready, it has not asked again about those of an earlier run.
func (c *Chain) unconfirmed() (keep []store.Position) {
	for _, p := range c.publishing.keys {
		if len(p.pending) > 0 || c.starting() && c.Network.IsProducer(p.Key) {
			keep = append(keep, store.Position{Producer: p.Key, Seq: p.confirmed})
		}
	}
	return keep
}
