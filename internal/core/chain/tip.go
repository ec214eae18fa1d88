package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// When a key's highest number has several versions, the next block must name the one that is confirmed. A node that
// does not know which asks its contacts. Each gives receipts for a replacement, or else for the version that it lists first.

// tipPoll is that question.
type tipPoll struct {
	seq      uint64
	versions int // how many the node knew of when it asked; a further one makes a new question
	nonce    uint32
	due      env.Time
	// preferred has the answers, by peer. The hash is zero if the peer holds no version.
	preferred map[ident.Key]ident.Hash
}

// votes returns how many peers give receipts for a block.
func (poll *tipPoll) votes(h *block.Header) (n int) {
	for _, hash := range poll.preferred {
		n += one(h.Seq == poll.seq && hash == h.Hash)
	}
	return n
}

// preferredUnheld returns a version that most of the peers which answered give receipts for, and that this node has
// been shown and does not hold, as when its application defers it. It returns nil if there is none.
func (c *Chain) preferredUnheld(p *publisher, seq uint64) *block.Header {
	for _, h := range p.shown {
		if h.Seq == seq && !c.Store.Has(h) && overHalf(p.tip.votes(h), len(p.tip.preferred)) {
			return h
		}
	}
	return nil
}

// contestedTip returns how many bodies the key is known to have signed for its highest number, if it is open which
// of them the next block is to name. Otherwise it returns zero.
func (c *Chain) contestedTip(p *publisher, l *log) int {
	known := slices.Concat(c.Store.Versions(l.key, l.top), p.shown)
	bodies := map[ident.Hash]bool{}
	replacementToCome := false
	for _, h := range known {
		if h.Seq == l.top {
			bodies[h.Hash] = true
			replacementToCome = replacementToCome || h.Replaces && !c.Store.Has(h)
		}
	}
	decided := c.replacement(l.key, l.top) != nil || c.confirmedThrough(p) == l.top
	if len(bodies) < 2 || decided && !replacementToCome {
		return 0
	}
	return len(bodies)
}

// doubtTip has the peers asked before the key signs, if its tip has a version that they have not been asked about.
func (c *Chain) doubtTip(p *publisher, l *log) {
	versions := c.contestedTip(p, l)
	if versions == 0 || p.tip.seq == l.top && p.tip.versions >= versions {
		return
	}
	p.tip = tipPoll{seq: l.top, versions: versions, nonce: c.Env.Rand.Uint32()>>11 | 1, preferred: map[ident.Key]ident.Hash{}}
	p.place.elsewhere = true
	p.place.askedAt = 0
}

// pollTip repeats the question to the contacts that are not silent, and reports whether all of them have answered.
func (c *Chain) pollTip(p *publisher, l *log) (answered bool) {
	poll, now := &p.tip, c.Env.Now()
	// Sentries may have been cut off with this node, and so prefer a block of its own that has failed.
	biased := c.Table.BehindSentries() && l.top <= p.savedHere()
	if poll.seq != l.top || poll.preferred == nil || biased {
		return true
	}
	awaited := slices.DeleteFunc(slices.Clone(c.contacts()), func(to *peer.Peer) bool {
		_, heard := poll.preferred[to.Key]
		r := c.table.byPeer[to]
		return heard || to.Gone || r != nil && r.gaveUp >= p.place.askedAt
	})
	if now >= poll.due {
		poll.due = now + listRetry
		for _, to := range awaited {
			c.requestHeaders(l, to, poll.nonce, []wire.Span{{First: poll.seq, Last: poll.seq}}, false)
		}
	}
	return len(awaited) == 0
}

// noteTipAnswer takes a contact's listing of a contested tip. Versions are listed in the order of their saves.
func (c *Chain) noteTipAnswer(l *log, from *peer.Peer, m *wire.Headers) {
	p := c.publisher(l.key)
	if p == nil || p.tip.preferred == nil || m.Nonce != p.tip.nonce || !slices.Contains(c.contacts(), from) {
		return
	}
	if _, heard := p.tip.preferred[from.Key]; heard {
		return
	}
	var hash ident.Hash
	for i, e := range m.Entries {
		if !e.Bare && (i == 0 || e.Header.Replaces) {
			hash = e.Header.Hash
		}
	}
	p.tip.preferred[from.Key] = hash
	c.reviewer.Within(reviewSoon)
}
