package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// maxDeclined is how many producers the status names for each verdict.
const maxDeclined = 64

// Declined is a block that the application has rejected, or has deferred for over a second.
type Declined struct {
	Header  *block.Header
	Verdict judge.Verdict
}

// rejections has each producer's lowest rejected headers, by number and then the latest first. Its stream waits at the first that it has not passed.
type rejections map[ident.Key][]*block.Header

func (ws *Wants) noteRejected(l *log.Log, h *block.Header) {
	headers := slices.DeleteFunc(ws.rejectedAhead(l), h.SameBlock)
	at, _ := slices.BinarySearchFunc(headers, h.Seq, func(h *block.Header, seq uint64) int { return cmp.Compare(h.Seq, seq) })
	headers = slices.Insert(headers, at, new(*h))
	ws.validation.rejected[l.Key] = headers[:min(len(headers), MaxRejected)]
}

// rejectsNumber reports whether the node remembers a rejected header with a number that it has not passed.
func (ws *Wants) rejectsNumber(l *log.Log, seq uint64) bool {
	return slices.ContainsFunc(ws.validation.rejected[l.Key], func(h *block.Header) bool { return h.Seq == seq })
}

func (ws *Wants) noteRejectedSibling(l *log.Log, h *block.Header) {
	awaited := ws.backlogs.Of(l)
	siblings := slices.Insert(slices.DeleteFunc(awaited.rejectedSiblings, h.SameBlock), 0, h)
	awaited.rejectedSiblings = siblings[:min(len(siblings), MaxObjected)]
}

// rejectedAhead moves a producer's headers whose numbers are held to its rejectedSiblings, and returns the rest.
func (ws *Wants) rejectedAhead(l *log.Log) []*block.Header {
	headers := slices.DeleteFunc(ws.validation.rejected[l.Key], func(h *block.Header) bool {
		if l.Passed(h.Seq) {
			ws.noteRejectedSibling(l, h)
		}
		return l.Passed(h.Seq)
	})
	if len(headers) == 0 {
		delete(ws.validation.rejected, l.Key)
		return nil
	}
	ws.validation.rejected[l.Key] = headers
	return headers
}

// Declined returns the blocks at which their producers' streams wait for the application's sake.
func (ws *Wants) Declined() []Declined {
	deferred, rejected := map[ident.Key]*block.Header{}, map[ident.Key]*block.Header{}
	for _, w := range ws.validation.deferred {
		lowest := deferred[w.Log.Key]
		holdsUp := w.Deferred && !w.Log.Passed(w.Header.Seq) && ws.node.Now()-w.Noted > time.Second
		if holdsUp && (lowest == nil || w.Header.Seq < lowest.Seq) {
			deferred[w.Log.Key] = w.Header
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(ws.validation.rejected), ident.Key.Compare) {
		l := ws.logs.Of(key)
		if l == nil {
			delete(ws.validation.rejected, key)
		} else if headers := ws.rejectedAhead(l); headers != nil {
			rejected[key] = headers[0]
		}
	}
	return append(listDeclined(deferred, judge.NotYet), listDeclined(rejected, judge.Reject)...)
}

func listDeclined(headers map[ident.Key]*block.Header, verdict judge.Verdict) (some []Declined) {
	keys := slices.SortedFunc(maps.Keys(headers), ident.Key.Compare)
	for _, key := range keys[:min(len(keys), maxDeclined)] {
		some = append(some, Declined{headers[key], verdict})
	}
	return some
}

const (
	// MaxObjected is how many blocks one Objection names.
	MaxObjected = 32
)

// Refused returns a producer's headers that the application rejects or has long deferred. Of one number the latest comes first.
func (ws *Wants) Refused(l *log.Log) (headers []*block.Header) {
	wants, _ := ws.Between(l, l.Base, l.Through+1)
	for _, w := range slices.Backward(wants) {
		if w.Deferred && ws.node.Now()-w.Noted >= log.LateAfter {
			headers = append(headers, w.Header)
		}
	}
	headers = append(headers, ws.rejectedAhead(l)...)
	return append(headers, ws.backlogs.Of(l).rejectedSiblings...)
}

// RefusedNext returns the first of those that has the log's next number, or nil.
func (ws *Wants) RefusedNext(l *log.Log) *block.Header {
	for _, h := range ws.Refused(l) {
		if h.Seq == l.Through+1 {
			return h
		}
	}
	return nil
}

// KeptOut returns some headers of a producer's history whose blocks the node lacks because of its application.
// only says that no other block is on its way.
func (ws *Wants) KeptOut(key ident.Key) (headers []*block.Header, only bool) {
	l := ws.logs.Of(key)
	if l == nil {
		return nil, false
	}
	headers, only = ws.Refused(l), true
	for _, w := range ws.Of(l) {
		if w.Deferred {
			headers = append(headers, w.Header)
		}
		only = only && (!w.Awaited() || w.NotYet() && ws.node.Now()-w.Noted >= log.LateAfter)
	}
	return slices.DeleteFunc(headers, func(h *block.Header) bool { return h.Seq < l.Base || ws.node.Store.Has(h) }), only
}
