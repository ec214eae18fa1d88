package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// maxJudgedHints bounds each list of a hintJudge.
const maxJudgedHints = 64

// hintJudge asks the application about blocks that are being built. It shows only what all the hints of one have in common.
type hintJudge struct {
	judged  []judgedHint    // the application gives a final verdict only once
	pending []*block.Header // hints whose pushes are held
}

type judgedHint struct {
	shown   block.Header
	verdict judge.Verdict
}

// screenHint ends the wait of an initial sync that has taken a hint's shreds for a block's.
func (ws *Wants) screenHint(h *block.Header) {
	if r := ws.announcements.byRef[h.Ref()]; r != nil {
		r.heldUntil = 0
	}
}

// AdmitHint implements bulk.Owner.
func (ws *Wants) AdmitHint(h *block.Header) spread.Verdict {
	l := ws.logs.Of(h.Producer)
	switch {
	case l == nil || l.Closed() || int(h.Beta) > ws.node.Network.Beta:
		return ws.refuse("drop_hint_unlisted")
	case h.Seq <= l.Through || h.Seq < l.Top || h.Seq > ws.Horizon(l) || len(ws.node.Store.Headers(l.Key, h.Seq)) > 0:
		return ws.refuse("drop_hint_number")
	}
	usage, within := ws.limiter.QuoteHint(l, h)
	if !within {
		return ws.refuse("drop_hint_rate")
	}
	if !ws.node.SignatureHolds(h) {
		return spread.Forged
	}
	if verdict := ws.judgeHint(h); verdict == judge.Pending {
		ws.hints.pending = env.AppendLatest(ws.hints.pending, maxJudgedHints, new(*h))
		return spread.Pending
	} else if verdict != judge.Accept {
		return ws.refuse("drop_hint_not_accepted")
	}
	ws.limiter.Commit(l, usage)
	return spread.Wanted
}

// Sealed implements bulk.Owner.
func (ws *Wants) Sealed(producer ident.Key, bytes int) {
	if l := ws.logs.Of(producer); l != nil {
		ws.limiter.RefundHints(l, bytes)
	}
}

func (ws *Wants) judgeHint(h *block.Header) judge.Verdict {
	shown := block.Header{Version: block.Hint, Producer: h.Producer, Seq: h.Seq, Label: h.Label}
	if ws.application == nil {
		return judge.Accept
	}
	if i := slices.IndexFunc(ws.hints.judged, func(j judgedHint) bool { return j.shown == shown }); i >= 0 {
		return ws.hints.judged[i].verdict
	}
	verdict := ws.application(&shown)
	if verdict == judge.Accept || verdict == judge.Reject {
		ws.hints.judged = env.AppendLatest(ws.hints.judged, maxJudgedHints, judgedHint{shown, verdict})
	}
	return verdict
}

// reconsiderHints lets the pushes go on whose verdicts have come.
func (ws *Wants) reconsiderHints() {
	ws.hints.pending = slices.DeleteFunc(ws.hints.pending, func(h *block.Header) bool {
		if ws.judgeHint(h) == judge.Pending {
			return false
		}
		ws.node.Bulk.Judged(h.Ref())
		return true
	})
}
