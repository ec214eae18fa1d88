package peers

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxInquiries bounds the producers of which peers are asked where they begin. More make room sooner, and lengthen each exchange.
	maxInquiries = 4 * log.MaxListed
	// inquiryTurn is how long one of them keeps its place. It must be enough to hear most respondents.
	inquiryTurn = time.Minute
)

// inquiry is the chosen peers' heads of a producer. Claims do not show where peers begin if this node lacks nothing.
type inquiry struct {
	key   ident.Key
	since env.Time
	heads map[*Row]wire.Head
}

// inquiries is those that are open.
type inquiries struct {
	byName map[wire.Producer]*inquiry
	turn   int // where among the keys the next one is taken
}

// Inquire has peers tell their heads of some producers, a few at a time, and of no others any more.
func (tb *Table) Inquire(keys []ident.Key) {
	all, now := &tb.inquiries, tb.node.Now()
	if all.byName == nil {
		all.byName = map[wire.Producer]*inquiry{}
	}
	maps.DeleteFunc(all.byName, func(_ wire.Producer, q *inquiry) bool {
		return now-q.since >= inquiryTurn || !slices.Contains(keys, q.key)
	})
	for range keys {
		if len(all.byName) >= maxInquiries {
			break
		}
		all.turn = (all.turn + 1) % len(keys)
		key := keys[all.turn]
		name := wire.ProducerOf(key)
		if l := tb.logs.Find(name); all.byName[name] == nil && (l == nil || l.Key == key) {
			all.byName[name] = &inquiry{key: key, since: now, heads: map[*Row]wire.Head{}}
		}
	}
}

// Inquired returns the heads that respondents have told, in no order, of each producer that Inquire has had them asked about.
func (tb *Table) Inquired(respondents Respondents) map[ident.Key][]wire.Head {
	told := map[ident.Key][]wire.Head{}
	for _, q := range tb.inquiries.byName {
		for r, h := range q.heads {
			if respondents.Has(r) {
				told[q.key] = append(told[q.key], h)
			}
		}
	}
	return told
}

// NoteInquired keeps a chosen peer's head, if Inquire has had it asked for.
func (tb *Table) NoteInquired(r *Row, h wire.Head) {
	if q := tb.inquiries.byName[h.Producer]; q != nil && r.Chosen {
		q.heads[r] = h
	}
}
