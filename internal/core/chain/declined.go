package chain

import (
	"cmp"
	"maps"
	"slices"
	"time"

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

func (r *rejections) add(l *log, h *block.Header) {
	if *r == nil {
		*r = rejections{}
	}
	headers := slices.DeleteFunc(r.ahead(l), h.SameBlock)
	at, _ := slices.BinarySearchFunc(headers, h.Seq, func(h *block.Header, seq uint64) int { return cmp.Compare(h.Seq, seq) })
	headers = slices.Insert(headers, at, new(*h))
	(*r)[l.key] = headers[:min(len(headers), maxRejected)]
}

func (l *log) noteRejectedSibling(h *block.Header) {
	siblings := slices.Insert(slices.DeleteFunc(l.rejectedSiblings, h.SameBlock), 0, h)
	l.rejectedSiblings = siblings[:min(len(siblings), maxObjected)]
}

// ahead moves a producer's headers whose numbers are held to its rejectedSiblings, and returns the rest.
func (r rejections) ahead(l *log) []*block.Header {
	headers := slices.DeleteFunc(r[l.key], func(h *block.Header) bool {
		if l.passed(h.Seq) {
			l.noteRejectedSibling(h)
		}
		return l.passed(h.Seq)
	})
	if len(headers) == 0 {
		delete(r, l.key)
		return nil
	}
	r[l.key] = headers
	return headers
}

// declined returns the blocks at which their producers' streams wait for the application's sake.
func (c *Chain) declined() []Declined {
	deferred, rejected := map[ident.Key]*block.Header{}, map[ident.Key]*block.Header{}
	for _, w := range c.validation.deferred {
		lowest := deferred[w.log.key]
		if w.deferred && !w.log.passed(w.Header.Seq) && c.Env.Now()-w.noted > time.Second && (lowest == nil || w.Header.Seq < lowest.Seq) {
			deferred[w.log.key] = w.Header
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(c.validation.rejected), ident.Key.Compare) {
		l := c.log(key)
		if l == nil {
			delete(c.validation.rejected, key)
		} else if headers := c.validation.rejected.ahead(l); headers != nil {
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
