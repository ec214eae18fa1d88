package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

const (
	// The application is asked about deferred headers again after reconsiderEvery, and reconsiderEach more
	// for each of them, which bounds its share of the event loop.
	reconsiderEvery, reconsiderEach = 20 * time.Millisecond, 50 * time.Microsecond
	// deferFor is how long a deferred header is kept that no peer claims.
	deferFor = 20 * time.Second
	// The application is asked again after rejudgeEvery about a rejected block at which a stream waits, and that a
	// peer still offers. Its state may have been behind, and the others may have built on the block.
	rejudgeEvery = 10 * time.Second
)

type validation struct {
	// deferred wants collect holders like any other, but are neither relayed nor fetched.
	deferred []*Want
	rejected rejections
	shared   latestRejections
	timer    *env.Timer

	// SeekOtherLabels last ran at labelsSought, and gives the producers turns.
	labelsSought env.Time
	labelsTurn   int
}

// validate asks the application about a genuine header that a peer has sent, whoever holds its key. A block that is
// fetched again after damage keeps the verdict that it was saved with, since streams may have delivered it.
func (ws *Wants) validate(l *log.Log, h *block.Header) judge.Verdict {
	awaited := ws.backlogs.Of(l)
	if ws.node.Store.PassedBefore(h) {
		return judge.Reject
	} else if ws.application == nil || ws.node.Store.Judged(h) {
		return judge.Accept
	}
	verdict := ws.application(h)
	if verdict == judge.Pending {
		return verdict
	}
	ref := h.Ref()
	before := ws.hasRejected(l, ref)
	if verdict == judge.Accept || verdict == judge.NotYet {
		if before {
			ws.withdrawRejection(l, ref)
		}
		return verdict
	}
	if !before {
		ws.node.Env.Log.Warn("the application has rejected a block", "producer", h.Producer, "seq", h.Seq, "hash", h.Hash)
		ws.addRejection(l, ref)
	}
	if l.WaitsAt(h.Seq) {
		awaited.judged[log.One(h.Seq < l.Base)] = ws.node.Now()
	}
	ws.noteRejected(l, h)
	if !before {
		ws.receipts.ObjectToRequests(l)
	}
	return judge.Reject
}

// staysRejected reports whether the application has rejected a header, and is not to be asked again yet.
func (ws *Wants) staysRejected(l *log.Log, h *block.Header, ref block.Ref, now env.Time) bool {
	awaited := ws.backlogs.Of(l)
	judged := awaited.judged[log.One(h.Seq < l.Base)]
	due := l.WaitsAt(h.Seq) && (judged == 0 || now-judged >= rejudgeEvery)
	return !due && ws.hasRejected(l, ref)
}

// noteVerdict records what the application has last said of a want.
func (ws *Wants) noteVerdict(w *Want, verdict judge.Verdict) {
	if verdict == judge.NotYet && (w.Pending || !w.Deferred) {
		ws.node.Env.Count("blocks_deferred")
	}
	if w.Pending && verdict != judge.Pending {
		ws.node.Bulk.Judged(w.Ref)
	}
	w.Pending, w.rejected = verdict == judge.Pending, verdict == judge.Reject
	w.Deferred = w.Pending || verdict == judge.NotYet
	if !w.Pending {
		w.replaced = w.Deferred && ws.logs.Replaced(w.Header)
	}
}

// VerdictsCame has the application asked about the deferred wants without the usual pause.
func (ws *Wants) VerdictsCame() { ws.validation.timer.Within(0) }

// postpone has the application asked about a want again.
func (ws *Wants) postpone(w *Want) {
	ws.validation.deferred = append(ws.validation.deferred, w)
	ws.validation.timer.Within(reconsiderEvery)
}

func (ws *Wants) reconsider() {
	ws.reconsiderHints()
	v := &ws.validation
	var judged []*Want
	v.deferred = slices.DeleteFunc(v.deferred, func(w *Want) bool {
		if ws.byRef[w.Ref] != w {
			return true
		}
		verdict := ws.validate(w.Log, w.Header)
		if ws.noteVerdict(w, verdict); !w.Pending && w.listers != nil {
			judged = append(judged, w)
		}
		switch {
		case verdict == judge.Accept, verdict == judge.Reject && (w.asked || ws.needsRejected(w.Header)):
			w.Trace.Accept(ws.node.Now())
			if ws.proceed(w); w.passedByPeer {
				ws.takePassed(w)
			}
		case verdict == judge.Reject:
			ws.node.Env.Count("drop_block_rejected")
			ws.noteRejectedAge(w.Log, w.Ref, ws.node.Now()-w.Published())
			ws.unwant(w)
		case ws.node.Now()-w.Noted > deferFor && !ws.heads.MayBeHeld(w.Log, w.Header.Seq):
			ws.node.Env.Count("drop_block_unclaimed")
			ws.unwant(w)
		default:
			return false
		}
		return true
	})
	for _, w := range judged {
		ws.creditListers(w)
	}
	if len(v.deferred) > 0 {
		v.timer.Within(reconsiderEvery + time.Duration(len(v.deferred))*reconsiderEach)
	}
}

// needsRejected reports whether a block is taken even if the application rejects it. It is once a later number is
// held: streams cannot pass it otherwise, and nodes without a judge may have confirmed it. So is a named end, which none follows.
// Below the base a stream's blocks are listed in order, so there the end of one listing stands for the later number.
func (ws *Wants) needsRejected(h *block.Header) bool {
	_, laterHeld := ws.node.Store.RangeFrom(h.Producer, h.Seq+1)
	l := ws.logs.Of(h.Producer)
	return laterHeld || l != nil && (ws.endings.Ends(l, h) || l.Below != 0 && h.Seq+1 >= l.Below+log.MaxEntries && h.Seq+1 < l.Base)
}

// DefersOwed reports whether the application puts off a block that peers serve.
func (ws *Wants) DefersOwed() bool { return slices.ContainsFunc(ws.validation.deferred, (*Want).Owed) }

// OnlyDeferred reports whether all that the node awaits up to a number waits for the application to change a "not yet",
// and some has since before a time. Blocks above a deferred one do, unless its number is held.
func (ws *Wants) OnlyDeferred(l *log.Log, last uint64, since env.Time) (long bool) {
	for _, w := range ws.Of(l) {
		switch {
		case w.Header.Seq > last:
			return long
		case !w.Owed() || ws.Yields(w):
		case !w.NotYet():
			return false
		case w.Noted <= since:
			if long = true; w.Header.Seq > l.Through {
				last = w.Header.Seq
			}
		}
	}
	return long
}
