package peers

import (
	"iter"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const maxUnlisted = 16

// unlisted is producers that this node's lists lack, and of which peers hold blocks inside the window.
type unlisted []*stranger

type stranger struct {
	name         wire.Producer
	key          ident.Key // zero until a genuine header has shown it
	since, heard env.Time  // its first report and its latest
	reports      []Report
}

// Report is a peer's head of a stranger.
type Report struct {
	Row   *Row
	Head  wire.Head
	heard env.Time
}

func (u unlisted) find(name wire.Producer) *stranger {
	if i := slices.IndexFunc(u, func(s *stranger) bool { return s.name == name }); i >= 0 {
		return u[i]
	}
	return nil
}

// NoteUnlisted takes the head of a producer that is not listed here.
func (tb *Table) NoteUnlisted(r *Row, h wire.Head) {
	list, own := &tb.unlisted, tb.logs.Find(h.Producer)
	if h.Closed {
		list = &tb.departed
	}
	s := list.find(h.Producer)
	nothingNew := tb.logs.Keeps(own) && h.Top <= own.Top && h.Through <= own.Through && h.Counted <= own.Held() &&
		!own.LacksLongHeld(&h) && !tb.logs.ShowsSibling(own, &h)
	noRoom := s == nil && len(*list) == maxUnlisted
	hearsay := !r.Chosen && s == nil
	if hearsay || nothingNew || h.Start > h.Top || noRoom {
		return
	}
	if s == nil {
		if s = (&stranger{name: h.Producer, since: r.Heard}); own != nil {
			s.key = own.Key
		}
		if *list = append(*list, s); h.Closed && tb.firstDeparted == 0 {
			tb.firstDeparted = r.Heard
		}
	}
	s.heard = r.Heard
	s.reports = append(slices.DeleteFunc(s.reports, func(old Report) bool { return old.Row == r }), Report{r, h, r.Heard})
	if s.key == (ident.Key{}) {
		tb.node.Uplink.Send(r.Peer, wire.Control, &wire.List{Producer: s.name, Spans: []wire.Span{{First: h.Top, Last: h.Top}}})
	}
	tb.node.ReviewWithin(log.ReviewEvery)
}

// Identify takes a peer's headers of an unlisted producer, which show its key. If the node has a log of that and the peer's
// budget allows, it returns the log: the headers then show which blocks the node goes without.
func (tb *Table) Identify(from *peer.Peer, m *wire.Headers) *log.Log {
	s, own := tb.unlisted.find(m.Producer), tb.logs.Find(m.Producer)
	if other := tb.departed.find(m.Producer); s == nil || other != nil && s.key != (ident.Key{}) {
		s = other
	}
	switch {
	case own != nil && tb.node.Charge(from, log.RequestCost):
		if s != nil {
			s.key = own.Key
		}
		return own
	case s != nil && s.key != ident.Key{}:
	case s == nil || len(m.Entries) == 0 || !tb.node.Charge(from, log.RequestCost):
		tb.node.Env.Count("drop_headers_unwelcome")
	case wire.ProducerOf(m.Entries[0].Header.Producer) == s.name && tb.node.GenuineFrom(from, &m.Entries[0].Header):
		s.key = m.Entries[0].Header.Producer
	}
	return nil
}

// ReviewUnlisted drops the reports that no longer stand.
func (tb *Table) ReviewUnlisted() {
	tb.dropOutdated(&tb.unlisted)
	tb.dropOutdated(&tb.departed)
}

func (tb *Table) dropOutdated(list *unlisted) {
	*list = slices.DeleteFunc(*list, func(s *stranger) bool {
		s.reports = slices.DeleteFunc(s.reports, func(r Report) bool { return r.Row.State == Dropped || r.heard < r.Row.AsOf })
		return len(s.reports) == 0 && tb.node.Now()-s.heard > log.FreshFor // since must outlast the emptying of the table
	})
}

// settled reports whether a peer has long held a stranger's block that this node lacks. Once the stranger has been
// reported for that long, a peer counts however briefly it has held its blocks, or each newcomer would speak against the lag.
func (tb *Table) settled(s *stranger, h wire.Head) bool {
	own, longReported := tb.logs.Find(s.name), tb.node.Now()-s.since >= log.SettleTime
	holder := h.Start <= h.Counted || longReported && h.Start <= h.Through
	return holder && (!tb.logs.Keeps(own) || own.LacksLongHeld(&h) || h.Counted > own.Held() ||
		longReported && (h.Top > own.Top || tb.logs.ShowsSibling(own, &h)))
}

// UnlistedKeys returns the active producers that the lists lack, on the word of two peers or the only one that answers.
func (tb *Table) UnlistedKeys() []ident.Key { return tb.keysOf(&tb.unlisted) }

func (tb *Table) keysOf(list *unlisted) (keys []ident.Key) {
	tb.dropOutdated(list)
	for _, s := range *list {
		if s.key != (ident.Key{}) && log.Count(s.reports, func(r Report) bool { return r.Row.Chosen }) >= max(1, min(2, tb.Count((*Row).HasSay))) {
			keys = append(keys, s.key)
		}
	}
	return keys
}

// AnyUnlisted reports whether peers hold blocks of a producer that the lists lack.
func (tb *Table) AnyUnlisted() bool { return len(tb.unlisted) > 0 }

// Reported is AnyUnlisted for one name.
func (tb *Table) Reported(name wire.Producer) bool { return tb.unlisted.find(name) != nil }

// LikelyUnlisted returns the unlisted producers of which a share of the peers hold blocks.
func (tb *Table) LikelyUnlisted(enough quorum.Share) (likely []ident.Key) {
	for _, s := range tb.unlisted { // whether or not they have held its block for long
		if enough(log.Count(s.reports, func(r Report) bool { return r.Row.HasSay() }), tb.Count((*Row).HasSay)) {
			likely = append(likely, s.key)
		}
	}
	return likely
}

// TakeListed removes and returns the reports of the producers that have joined the lists.
func (tb *Table) TakeListed() (reports []Report) {
	tb.ReviewUnlisted()
	take := func(s *stranger) bool {
		_, listed := tb.logs.Listed(s.name)
		if listed {
			reports = append(reports, s.reports...)
		}
		return listed
	}
	tb.unlisted, tb.departed = slices.DeleteFunc(tb.unlisted, take), slices.DeleteFunc(tb.departed, take)
	return reports
}

// Backdate has an unlisted producer count as reported since a time, if it is reported.
func (tb *Table) Backdate(name wire.Producer, since env.Time) {
	if s := tb.unlisted.find(name); s != nil {
		s.since = min(s.since, since)
	}
}

// Holders counts those of some rows whose peers have long held a block that the node lacks.
type Holders func(among func(*Row) bool) int

// Unlisted yields the unlisted producers that most listed nodes do not deny. A key is zero until a header has shown it.
func (tb *Table) Unlisted() iter.Seq2[ident.Key, Holders] {
	return func(yield func(ident.Key, Holders) bool) {
		for _, s := range tb.unlisted {
			holders := func(among func(*Row) bool) int {
				return log.Count(s.reports, func(r Report) bool { return among(r.Row) && tb.settled(s, r.Head) })
			}
			if !tb.MostListed(s.denies) && !yield(s.key, holders) {
				return
			}
		}
	}
}
