package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// unadmitted is the header of an announced block for which there was a refusal, and the age that it came with.
type unadmitted struct {
	ref    block.Ref
	header block.Header
	age    time.Duration
}

func (ws *Wants) noteUnadmitted(l *log.Log, h *block.Header, ref block.Ref, age time.Duration) {
	if b := ws.backlogs.Of(l); ws.announcements.byRef[ref] != nil {
		others := slices.DeleteFunc(b.unadmitted, func(u unadmitted) bool { return u.ref == ref })
		b.unadmitted = env.AppendLatest(others, wire.MaxReplaced, unadmitted{ref, *h, age})
	}
}

// CannotTake reports whether the node has seen for itself that a block which it lacks is not coming: the application
// defers or rejects it, its holders have failed to deliver it, or a limit keeps it out.
func (ws *Wants) CannotTake(l *log.Log, ref block.Ref) bool {
	b := ws.backlogs.Of(l)
	if w := ws.byRef[ref]; w != nil {
		return ws.putOff(w) || w.rejected || w.Unserved && !w.Whole()
	}
	if h := ws.node.Store.HeaderByRef(ref); h != nil {
		return ws.node.Store.Passed(h)
	}
	return ws.hasRejected(l, ref) || ws.failureOf(l, ref) != nil || ws.limiter.LimitOf(l) != "" ||
		slices.ContainsFunc(b.unadmitted, func(u unadmitted) bool { return u.ref == ref && ws.refusal(l, &u.header, u.age) != "" })
}

// putOff reports whether the application has said not yet to a block, or has said nothing until it was overdue.
func (ws *Wants) putOff(w *Want) bool {
	return w.Deferred && (!w.Pending || ws.node.Now()-w.Noted >= log.LateAfter)
}

// PutsOff reports whether the application puts off a version.
func (ws *Wants) PutsOff(l *log.Log, seq uint64, hash ident.Hash) bool {
	versions, _ := ws.Between(l, seq, seq)
	return slices.ContainsFunc(versions, func(w *Want) bool { return w.Header.Hash == hash && ws.putOff(w) })
}

const maxSoughtInVain = 4096

// SeekPredecessor has the peers asked for the version that a block names. It reports whether one serves it, or some have yet
// to answer for the first time. It waits for no application, neither here nor on a sentry: that may defer the version for good.
// A version that the block cannot do without is pending until half of the peers have denied it. It is sought even then,
// since its holder may return.
func (ws *Wants) SeekPredecessor(l *log.Log, h *block.Header) (pending bool) {
	b, p := ws.backlogs.Of(l), store.Position{Producer: l.Key, Seq: h.Seq - 1, Hash: h.Prev}
	before, needed := slices.Contains(b.soughtInVain, h.Ref()), ws.logs.NeedsPredecessor(h)
	if before && !needed {
		return false
	}
	versions, _ := ws.Between(l, p.Seq, p.Seq)
	pending = slices.ContainsFunc(versions, func(w *Want) bool { return h.Follows(w.Header) && w.Owed() && !ws.putOff(w) }) ||
		(ws.versions.seek(p, ws.node.Signs(l.Key)) && !ws.versions.onlyDeferred(p) || needed && ws.versions.unheard(p)) && !before
	if !pending && !before {
		b.soughtInVain = env.AppendLatest(b.soughtInVain, maxSoughtInVain, h.Ref())
	}
	return pending
}
