package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// A hole in a key's history that nobody serves is swept for after holeWait, and is a loss after twice that.
	holeWait = 3 * time.Second
	// placePatience bounds a sweep that publishes wait for.
	placePatience = 10 * time.Second
)

// placeState says whether a key may sign the number after its latest header.
//
// Invariant: that header never falls. It is the highest that the node has signed, saved or been shown.
type placeState uint8

const (
	// unknown: the key may have signed on another machine, or on a disk that is gone.
	unknown placeState = iota
	// seeking: all contacts and the key's recorders are being asked.
	seeking
	// known: they have answered, and the key has not been seen to sign elsewhere since.
	known
)

// place is where a key stands in its own history.
type place struct {
	state placeState
	since env.Time // of seeking

	hole   uint64   // the lowest number below the latest that is not held, or zero
	holeAt env.Time // since when nobody has served it
	lost   bool     // all were asked for it in vain
}

// unproven reports whether a peer claims a higher header than the node has seen, and may still show it.
func (c *Chain) unproven(l *log) bool {
	return slices.ContainsFunc(l.claims, func(cl *claim) bool { return cl.row.hasSay() && cl.open && cl.target > l.top })
}

func (c *Chain) forgetPlaces() {
	for _, p := range c.publishing.keys {
		p.place = place{}
	}
}

// takePlaces runs when the node gets ready, which it has swept for.
func (c *Chain) takePlaces() {
	for _, p := range c.publishing.keys {
		if l := c.log(p.Key); l != nil && !l.closed() {
			p.place = place{state: known}
			if c.watchHole(p, l); p.place.hole != 0 && !c.awaitsHole(l) {
				p.place.lost = true
			}
			c.resumeUnconfirmed(p, l)
		}
	}
}

// reviewPlaces moves the sweeps of a ready node's keys on, and reports whether any is under way.
func (c *Chain) reviewPlaces() (busy bool) {
	now := c.Env.Now()
	for _, p := range c.publishing.keys {
		if c.readiness.why != "" || p.place.state != seeking && !c.Network.IsProducer(p.Key) {
			continue
		}
		l, at := c.log(p.Key), &p.place
		swept := func(since env.Time) bool {
			contacts, recorders := c.sweep(c.contacts(), since), c.findRecorders(p, since) && c.sweep(p.recorders.peers, since)
			busy = true
			return contacts && recorders && !c.unproven(l) || now-since > placePatience
		}
		if at.state == seeking && (l == nil || swept(at.since)) {
			at.state = known
			c.publishNext()
		}
		if l == nil {
			continue
		}
		if c.watchHole(p, l); at.hole != 0 && !at.lost && now-at.holeAt >= holeWait && swept(at.holeAt+holeWait) && now-at.holeAt >= 2*holeWait {
			at.lost = true
			c.Env.Log.Error("a block of this node is lost, so no later one can be confirmed", "producer", p.Key, "seq", at.hole)
		}
	}
	return busy
}

func (c *Chain) watchHole(p *publisher, l *log) {
	switch at, next := &p.place, l.through+1; {
	case next > l.top:
		at.hole, at.lost = 0, false
	case at.lost && next > at.hole && !c.awaitsHole(l):
		at.hole = next // the sweep found no holder of this one either
	case at.hole != next || c.awaitsHole(l):
		at.hole, at.holeAt, at.lost = next, c.Env.Now(), false
	}
}

// awaitsHole reports whether the next block of a history is on its way, or would be but for this node's limits.
func (c *Chain) awaitsHole(l *log) bool {
	offers := func(cl *claim) bool { return cl.Through > l.through }
	return l.owes(l.through+1, l.through+1) || l.search.state == anchoring || c.limited(l) != "" && slices.ContainsFunc(l.claims, offers)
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

// linkAt returns the body and the header that a key's block after seq must name.
func (c *Chain) linkAt(p *publisher, l *log, seq uint64) (ident.Hash, block.Ref) {
	if p.last != nil && p.last.Seq == seq {
		return p.last.Hash, p.last.Ref()
	}
	if versions := c.Store.Versions(l.key, seq); len(versions) > 0 {
		slices.Reverse(versions) // a replacement is saved after what it replaces
		h := slices.MinFunc(versions, func(a, b *block.Header) int { return cmp.Compare(c.linked(l, a), c.linked(l, b)) })
		return h.Hash, h.Ref()
	}
	if latest := c.latest(l); latest != nil && latest.Seq == seq {
		return latest.Hash, latest.Ref()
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
		if len(p.pending) > 0 || c.readiness.why != "" && c.Network.IsProducer(p.Key) {
			keep = append(keep, store.Position{Producer: p.Key, Seq: p.confirmed})
		}
	}
	return keep
}
