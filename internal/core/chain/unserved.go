package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	// pushGrace is the age from which a block's push is taken to be over.
	pushGrace = time.Second
	// maxUnserved is how many undelivered headers of one producer are remembered.
	maxUnserved = 64
	// maxFailed is how many holders may fail to deliver one block before no further claim of it is believed.
	maxFailed = 32
)

// unserved is a header, and the holders that have failed to deliver its body.
type unserved struct {
	ref    block.Ref
	failed []*peer.Peer
	// credited is the most of its bytes that have counted as service.
	credited int
	// reached is the most of its bytes that were here when a fetch failed.
	reached int
}

func (l *log) failureOf(ref block.Ref) *unserved {
	if i := slices.IndexFunc(l.unserved, func(u *unserved) bool { return u.ref == ref }); i >= 0 {
		return l.unserved[i]
	}
	return nil
}

// keptWaiting reports whether a peer has failed to deliver a block of this producer, or offers one that has been awaited since before a time.
func (l *log) keptWaiting(p *peer.Peer, since env.Time) bool {
	return l.failedToDeliver(p) ||
		slices.ContainsFunc(l.wants, func(w *want) bool { return w.noted <= since && w.body == nil && slices.Contains(w.Holders(), p) })
}

// noteServed forgives the holders of a block that was pulled their failures with the producer's other blocks.
func (l *log) noteServed(w *want) {
	if l.undelivered = 0; w.Pulled() {
		for _, u := range l.unserved {
			u.failed = slices.DeleteFunc(u.failed, func(p *peer.Peer) bool { return slices.Contains(w.Holders(), p) })
		}
	}
}

// offer notes a holder of an awaited block. That one holder has lost a block, or lied, says nothing of the next.
func (c *Chain) offer(w *want, p *peer.Peer) {
	if r := c.table.byPeer[p]; w.unserved && r != nil && r.chosen {
		u := w.log.failureOf(w.Ref)
		w.unserved = u != nil && (len(u.failed) >= maxFailed || slices.Contains(u.failed, p))
	}
	w.Offer(p, c.Env)
}

// reviewUnserved believes in a block again once a fetch has got further than all that failed.
func (c *Chain) reviewUnserved() {
	for _, l := range c.table.claimed {
		for _, u := range l.unserved {
			w := c.wants[u.ref]
			if w != nil && w.Arrived() > u.reached {
				w.unserved = false
			}
		}
	}
}

// demote makes history of the awaited blocks up to one that a peer calls old, if that is their producer.
// Ages from other peers leave out their downtime, so a whole backlog could go ahead of a live block.
func (l *log) demote(by *peer.Peer, last uint64) {
	if by.Key != l.key {
		return
	}
	wants, _ := l.wantsOf(0, last)
	for _, w := range wants {
		w.Stale = true
	}
}

// Complete implements bulk.Owner.
func (c *Chain) Complete(ref block.Ref, body []byte) bool {
	w := c.wants[ref]
	w.Trace.Complete(c.Env.Now())
	c.backdate(w)
	c.credit(c.services(), w, max(len(body), leastBlock))
	if !c.saver.hasRoom(w, len(body)) {
		c.Env.Count("blocks_waiting_for_disk")
		return false
	}
	c.save(w, body)
	return true
}

// Failed drops a header whose body nobody supplied. A later claim brings it back.
func (c *Chain) Failed(ref block.Ref, refuted bool) {
	w := c.wants[ref]
	l, reached := w.log, w.Arrived()
	c.unwant(w)
	u := l.failureOf(w.Ref)
	if u != nil {
		u.credited, u.reached = w.credited, max(u.reached, reached)
	}
	if !refuted || w.unserved {
		return
	}
	if u == nil {
		u = &unserved{ref: w.Ref, credited: w.credited, reached: reached}
		l.unserved = env.AppendLatest(l.unserved, maxUnserved, u)
	}
	for _, p := range w.Holders() {
		if !slices.Contains(u.failed, p) {
			u.failed = append(u.failed, p)
		}
	}
	l.undelivered++
	for _, far := range slices.Clone(l.wants[min(len(l.wants), l.wantLimit()):]) {
		if far.body == nil && !far.Live(c.Env.Now()) {
			c.unwant(far)
		}
	}
}
