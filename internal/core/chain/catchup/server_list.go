package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// listBacklog is the wait in the catch-up class beyond which an answer is cut to one datagram.
	listBacklog = 500 * time.Millisecond
)

// OnDescribe answers with a held block's header.
func (sr *Server) OnDescribe(from *peer.Peer, m *wire.Describe) {
	if h := sr.node.Store.ByRef(m.Block); h != nil {
		sr.node.Answer(from, &wire.Headers{Producer: wire.ProducerOf(h.Producer), Entries: []wire.Entry{sr.entry(h)}})
	}
}

func (sr *Server) entry(h *block.Header) wire.Entry {
	age, _ := sr.node.Store.Age(h, sr.node.Now())
	return wire.Entry{Header: *h, AgeMs: InMs(age), DownMs: InMs(sr.node.Store.Downtime(h)), Passed: sr.node.Store.Passed(h)}
}

// AnswerList sends the first datagram of its answer as control and the rest as catch-up.
func (sr *Server) AnswerList(from *peer.Peer, m *wire.List) {
	limit := log.MaxEntries
	if up, _ := sr.node.Uplink.Rates(); uplink.Duration(sr.node.Uplink.Backlog(wire.CatchUp), up) > listBacklog {
		limit = log.EntriesPerDatagram
	}
	entries := sr.list(from, m, limit)
	if l := sr.logs.Find(m.Producer); l != nil && m.Forks { // with room of their own, or the spans could shut them out
		differing := sr.logs.DifferingForks(l, m.Held, m.Nonce)
		entries = append(entries, sr.list(from, &wire.List{Producer: m.Producer, Spans: differing}, limit)...)
	}
	var messages []wire.Message
	for len(messages) == 0 || len(entries) > 0 {
		n := wire.EntriesThatFit(entries[:min(len(entries), log.EntriesPerDatagram)])
		part := &wire.Headers{Producer: m.Producer, Nonce: m.Nonce, End: n == len(entries), Entries: entries[:n]}
		if n < log.EntriesPerDatagram && part.End {
			part.Expired = sr.expired(m)
		}
		if l := sr.logs.Find(m.Producer); l != nil && part.End {
			part.Unsure = sr.wants.Promises(l, m)
		}
		if part.End && len(m.Spans) == 1 && m.Spans[0].First == m.Spans[0].Last {
			part.Complete, part.Unspread = sr.knowsAllOf(m.Producer, m.Spans[0].First)
		}
		messages, entries = append(messages, part), entries[n:]
	}
	if sr.node.Answer(from, messages[0]) && len(messages) > 1 {
		sr.node.Uplink.Queue(uplink.Run{To: from, Class: wire.CatchUp, Rank: -1, Messages: messages[1:]})
	}
}

// knowsAllOf returns the flags Complete and Unspread of the answer about one number.
func (sr *Server) knowsAllOf(producer wire.Producer, seq uint64) (complete, unspread bool) {
	l := sr.logs.Find(producer)
	if l == nil {
		return true, false
	}
	spread, unspread := sr.node.Store.MissingParent(store.Position{Producer: l.Key, Seq: seq})
	return !spread && seq >= l.Base, unspread
}

// expired returns the block before a base that m asks for, if only the store's record of the base has its hash.
func (sr *Server) expired(m *wire.List) wire.Expired {
	l := sr.logs.Find(m.Producer)
	hasBase := func(s wire.Span) bool { return s.First <= l.Base && l.Base <= s.Last }
	if l == nil || l.Through >= l.Base || l.Top < l.Base || !slices.ContainsFunc(m.Spans, hasBase) {
		return wire.Expired{}
	}
	before := sr.node.Store.BeginsAfter(l.Key)
	return wire.Expired{Seq: before.Seq, Hash: before.Hash}
}

// list returns up to limit of the headers in m's spans.
func (sr *Server) list(to *peer.Peer, m *wire.List, limit int) (entries []wire.Entry) {
	l := sr.logs.Find(m.Producer)
	if l == nil {
		return nil
	}
	latest, witness, omitted := sr.logs.Latest(l), sr.node.Store.Witness(l.Key), 0
	for _, s := range m.Spans {
		for seq := s.First; seq <= min(s.Last, l.Top) && len(entries) < limit && omitted < MaxNeeds; seq++ {
			held, found := sr.node.Store.RangeFrom(l.Key, seq)
			if seq = max(seq, held.First); !found || seq > s.Last {
				break
			}
			versions := sr.node.Store.Headers(l.Key, seq)
			if len(versions) > log.MaxEntries { // no answer holds them all, so those that were saved after the first take turns
				later := versions[1:]
				sr.node.Env.Rand.Shuffle(len(later), func(i, j int) { later[i], later[j] = later[j], later[i] })
			}
			for _, h := range versions {
				if m.Hash != (ident.Hash{}) && m.Hash != h.Hash {
					continue
				}
				if e := sr.entry(h); !e.Passed || sr.wants.ListsPassed(l, h, to, m) {
					entries = append(entries, e)
				} else {
					omitted++
				}
			}
		}
		if latest != nil && s.First <= latest.Seq && latest.Seq <= s.Last && len(sr.node.Store.Headers(l.Key, latest.Seq)) == 0 {
			entries, latest = append(entries, wire.Entry{Header: *latest, Bare: true}), nil
		}
		if witness != nil && !m.Search && s.First <= l.Base && l.Base <= s.Last && l.Through < l.Base && witness.Seq >= l.Through {
			entries, witness = append(entries, wire.Entry{Header: *witness, Bare: true}), nil // the asker's base needs a header too
		}
	}
	return entries[:min(len(entries), limit)]
}
