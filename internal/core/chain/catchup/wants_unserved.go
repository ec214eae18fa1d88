package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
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

func (ws *Wants) failureOf(l *log.Log, ref block.Ref) *unserved {
	awaited := ws.backlogs.Of(l)
	if i := slices.IndexFunc(awaited.unserved, func(u *unserved) bool { return u.ref == ref }); i >= 0 {
		return awaited.unserved[i]
	}
	return nil
}

// KeptWaiting reports whether a peer has failed to deliver a block of this producer, or offers one that has been awaited since before a time.
func (ws *Wants) KeptWaiting(l *log.Log, p *peer.Peer, since env.Time) bool {
	return ws.FailedToDeliver(l, p) ||
		slices.ContainsFunc(ws.Of(l), func(w *Want) bool { return w.Noted <= since && w.body == nil && slices.Contains(w.Holders(), p) })
}

// noteServed forgives the holders of a block that was pulled their failures with the producer's other blocks.
func (ws *Wants) noteServed(l *log.Log, w *Want) {
	awaited := ws.backlogs.Of(l)
	if awaited.undelivered = 0; w.Pulled() {
		awaited.earn(w.Header)
		for _, u := range awaited.unserved {
			u.failed = slices.DeleteFunc(u.failed, func(p *peer.Peer) bool { return slices.Contains(w.Holders(), p) })
		}
	}
}

// Offer notes a holder of an awaited block. That one holder has lost a block, or lied, says nothing of the next.
func (ws *Wants) Offer(w *Want, p *peer.Peer) {
	trusted := ws.node.Trust.Trusts(p.Key)
	switch u := ws.failureOf(w.Log, w.Ref); {
	case !w.Unserved:
	case trusted: // no number of other failures counts against it, and no new session clears its own
		w.Unserved = u != nil && slices.ContainsFunc(u.failed, func(failed *peer.Peer) bool { return failed.Key == p.Key })
	case ws.heads.Chosen(p):
		w.Unserved = u != nil && (len(u.failed) >= maxFailed || slices.Contains(u.failed, p))
	}
	if w.Offer(p, ws.node.Env); trusted {
		w.Trust(p)
	}
}

// ReviewUnserved believes in a block again once a fetch has got further than all that failed.
func (ws *Wants) ReviewUnserved() {
	for _, l := range ws.heads.Claimed() {
		for _, u := range ws.backlogs.Of(l).unserved {
			w := ws.byRef[u.ref]
			if w != nil && w.Arrived() > u.reached {
				w.Unserved = false
			}
		}
	}
}

// demote makes history of the awaited blocks up to one that a peer calls old, if that is their producer.
// Ages from other peers leave out their downtime, so a whole backlog could go ahead of a live block.
func (ws *Wants) demote(l *log.Log, by *peer.Peer, last uint64) {
	if by.Key != l.Key {
		return
	}
	wants, _ := ws.Between(l, 0, last)
	for _, w := range wants {
		w.Stale = true
	}
}

// Complete implements bulk.Owner.
func (ws *Wants) Complete(ref block.Ref, body []byte) bool {
	w := ws.fetching(ref)
	if !w.refills {
		w.Trace.Complete(ws.node.Now())
		ws.backdate(w)
		ws.progress.CreditBody(w, len(body))
	}
	if !ws.saver.hasRoom(w, len(body)) {
		ws.node.Env.Count("blocks_waiting_for_disk")
		return false
	}
	ws.timeSaving(w)
	ws.saver.save(w, body)
	return true
}

// Failed drops a header whose body nobody supplied. A later claim brings it back.
func (ws *Wants) Failed(ref block.Ref, refuted bool) {
	w := ws.fetching(ref)
	l, reached := w.Log, w.Arrived()
	ws.noteUndelivered(w)
	if ws.unwant(w); w.refills {
		return
	}
	u := ws.failureOf(l, w.Ref)
	if u != nil {
		u.credited, u.reached = w.credited, max(u.reached, reached)
	}
	if !refuted || w.Unserved {
		return
	}
	if u == nil {
		u = &unserved{ref: w.Ref, credited: w.credited, reached: reached}
		ws.backlogs.Of(l).unserved = env.AppendLatest(ws.backlogs.Of(l).unserved, maxUnserved, u)
	}
	for _, p := range w.Holders() {
		if !slices.Contains(u.failed, p) {
			u.failed = append(u.failed, p)
		}
	}
	ws.backlogs.Of(l).undelivered++
	for _, far := range slices.Clone(ws.Of(l)[min(len(ws.Of(l)), ws.wantLimit(l)):]) {
		if far.body == nil && !far.Live(ws.node.Now()) {
			ws.unwant(far)
		}
	}
}

// FailedToDeliver reports whether a fetch from a peer of a block of this producer has failed.
func (ws *Wants) FailedToDeliver(l *log.Log, p *peer.Peer) bool {
	return slices.ContainsFunc(ws.backlogs.Of(l).unserved, func(u *unserved) bool { return slices.Contains(u.failed, p) })
}
