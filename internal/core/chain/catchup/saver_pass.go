package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node passes a rejected block by saving its header alone. That makes the number held for streams and heads, but the node
// neither announces nor serves the block. wants_bodies.go fetches the body if somebody needs it.

// hintedOfPassing is how many neighbours, and how many far contacts, hear that young blocks have been passed.
const hintedOfPassing = 4

// proceed acts on the verdict of a want that is not deferred. The node of a block's own key takes any body, since it
// has to supply its predecessors to replicas.
func (ws *Wants) proceed(w *Want) {
	if !w.rejected || ws.node.Signs(w.Log.Key) {
		ws.node.Bulk.Want(&w.Transfer)
		return
	}
	w.passing, w.body = true, []byte{}
	ws.saver.queue = append(ws.saver.queue, w)
	ws.saver.soon.Within(0) // so that the rest of a listing shares the sync
	if w.asked || ws.archives(w.Log) {
		ws.NeedBody(w.Log, w.Header)
	}
}

// archives reports whether a consumer keeps a producer's blocks past the window. It will not acknowledge a new one soon.
func (ws *Wants) archives(l *log.Log) bool {
	st := ws.node.Store
	next := min(st.Consumed(l.Key), log.MaxSeq) + 1
	held, found := st.RangeFrom(l.Key, next)
	return found && slices.ContainsFunc(st.Headers(l.Key, max(next, held.First)), ws.logs.PastWindow)
}

// contested reports whether a block that is about to be passed has just turned up below successors that name another version.
// That one's header is probably on its way, and should be the stream's block.
func (ws *Wants) contested(w *Want) bool {
	h := w.Header
	if !w.passing || ws.node.Now()-w.Noted >= log.PushGrace || len(ws.node.Store.Headers(h.Producer, h.Seq)) > 0 {
		return false
	}
	next := ws.node.Store.Headers(h.Producer, h.Seq+1)
	return len(next) > 0 && !slices.ContainsFunc(next, func(n *block.Header) bool { return n.Follows(h) })
}

// noteRejectedAge keeps the age of a rejected block, so that it can be passed without asking anybody again. A great age
// is left out, since it needs a second peer's word.
func (ws *Wants) noteRejectedAge(l *log.Log, ref block.Ref, age time.Duration) {
	b := ws.backlogs.Of(l)
	if age <= minorAge && !slices.ContainsFunc(b.rejectedAt, func(r publication) bool { return r.ref == ref }) {
		b.rejectedAt = env.AppendLatest(b.rejectedAt, MaxRejected, publication{ref, ws.node.Now() - age})
	}
}

// publication is when a block was published.
type publication struct {
	ref  block.Ref
	born env.Time
}

// PassEnds passes the named ends that the node has rejected, as far as it remembers them. No block follows an end,
// and other nodes need its header for their way down.
func (ws *Wants) PassEnds() {
	for _, end := range ws.node.Network.Retired {
		if l := ws.logs.Find(wire.ProducerOf(end.Key)); l != nil && l.Key == end.Key {
			ws.passFrom(l, end.Names)
		}
	}
}

// passBelow passes the rejected blocks that a saved one descends from, as far as the node remembers them.
func (ws *Wants) passBelow(l *log.Log, h *block.Header) { ws.passFrom(l, h.Follows) }

// passFrom passes a remembered rejected block that matches, and then those that it descends from.
func (ws *Wants) passFrom(l *log.Log, matches func(*block.Header) bool) {
	for {
		rejected, times := ws.validation.rejected[l.Key], ws.backlogs.Of(l).rejectedAt
		i := slices.IndexFunc(rejected, matches)
		if i < 0 {
			return
		}
		h := rejected[i]
		matches = h.Follows
		ref := h.Ref()
		at := slices.IndexFunc(times, func(r publication) bool { return r.ref == ref })
		if at < 0 || ws.byRef[ref] != nil || ws.node.Store.Has(h) {
			return
		}
		ws.consider(h, ws.node.Now()-times[at].born, 0)
	}
}

// passed does all that follows from some headers being on disk. If streams are just now waiting for them, a few peers are
// told to ask: no push has brought those headers, and polls would take seconds to carry them across the network.
func (sv *Saver) passed(wants []*Want) {
	urgent := false
	for _, w := range wants {
		sv.node.Env.Count("passed_blocks")
		sv.logs.NoteBlock(w.Log, w.Header)
		sv.progress.NoteSaved(w.Log, w.Header, w.Published())
		sv.progress.CreditBody(w, 0)
		sv.wants.noteServed(w.Log, w)
	}
	for i, w := range wants {
		sv.wants.passBelow(w.Log, w.Header)
		if i > 0 && wants[i-1].Log == w.Log {
			continue
		}
		sv.receipts.AnswerRequests(w.Log)
		if latest := sv.node.Store.Latest(w.Log.Key); latest != nil && sv.node.Sync.Ready() {
			age, held := sv.node.Store.Age(latest, sv.node.Now())
			urgent = urgent || held && age < log.LateAfter
		}
	}
	if !urgent {
		return
	}
	told := slices.Concat(sv.node.Sample(sv.node.Neighbours(), hintedOfPassing, nil), sv.node.Table.Private())
	for range hintedOfPassing {
		if p := sv.node.FarContact(); p != nil {
			told = append(told, p)
		}
	}
	for _, p := range told {
		sv.node.Uplink.Send(p, wire.Control, &wire.Hint{})
	}
}
