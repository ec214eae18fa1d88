package catchup

import (
	"github.com/larkcast/larkcast/internal/core/bulk"
	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// backdate sets a block that has arrived back in the order of replay, if its senders' stamps say that its push was held up,
// as by a relay that was paused. They may be one liar's, so they cannot take it past its predecessor, or beyond minorAge.
func (ws *Wants) backdate(w *Want) {
	h, now := w.Header, ws.node.Now()
	earliest := now - minorAge
	if before := ws.node.Store.FindHeader(h.Producer, h.Seq-1, h.Prev); before != nil {
		published, _ := ws.node.PublishedHeld(before)
		earliest = max(earliest, published)
	}
	stamped := w.Trace.Estimate(-env.Never)
	if at := max(stamped.At, earliest); stamped.Witnesses > 0 && w.Published()-at >= log.PushGrace {
		w.Downtime = w.Born - at
	}
}

// Awaited implements bulk.Owner.
func (ws *Wants) Awaited(ref block.Ref) (*bulk.Transfer, *latency.Trace) {
	if w := ws.byRef[ref]; w != nil {
		return &w.Transfer, &w.Trace
	}
	if a := ws.announcements.byRef[ref]; a != nil {
		return nil, &a.trace
	}
	return nil, nil
}

// timeSaving has the age reported of a block that is about to be saved, unless it is or was passed, or only repairs damage.
func (ws *Wants) timeSaving(w *Want) {
	repairs := w.Header.Seq <= w.Log.FellFrom && len(ws.node.Store.Headers(w.Log.Key, w.Header.Seq)) == 0
	if !repairs && !w.passing && !w.refills {
		ws.node.Bulk.Saving(&w.Transfer)
	}
}

// timeSaved has a block timed that has just been saved, unless it only repairs damage.
func (ws *Wants) timeSaved(w *Want) {
	repaired := w.Header.Seq <= w.Log.FellFrom && len(ws.node.Store.Headers(w.Log.Key, w.Header.Seq)) == 1
	if !repaired {
		ws.node.Bulk.Time(&w.Transfer, ws.limiter.LastLimited(w.Log))
	}
}
