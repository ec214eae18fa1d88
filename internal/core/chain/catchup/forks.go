package catchup

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// endAsks is how many peers a second are asked for one producer's records. An initial sync hears all its peers' heads at once.
const endAsks = 3

// ExpiredForks exchanges the store's records of expired branch ends. They count in the digest, so nodes go on seeing
// each other's heads until they have the same, and a lost message needs no retry.
//
// Invariant: a record is taken only with signed proof of the fork, and of every number that it names.
type ExpiredForks struct {
	ground
	wants *Wants

	asks  log.Slot[env.Bucket]
	polls []*endPoll // the last one asked is last
}

// newExpiredForks returns one that has asked nobody.
func newExpiredForks(g ground, wants *Wants) *ExpiredForks {
	return &ExpiredForks{ground: g, wants: wants}
}

// NoteHead compares records with a chosen peer, if either has any.
func (fs *ExpiredForks) NoteHead(l *log.Log, r *peers.Row, h wire.Head) {
	if !h.HasEnds && l.Ends == 0 || !r.Chosen {
		return
	}
	if fs.asks.Of(l).Take(fs.node.Now(), 1, endAsks, endAsks) {
		fs.node.Uplink.Send(r.Peer, wire.Control, &wire.AskEnds{Producer: l.Name, Held: fs.fingerprints(l)})
	}
}

func (fs *ExpiredForks) fingerprints(l *log.Log) (prints []uint32) {
	ends, _ := fs.node.Store.ExpiredEnds(l.Key)
	for _, e := range ends {
		prints = append(prints, e.Fingerprint())
	}
	return prints
}

// OnAsk sends the records that a peer lacks, and asks for those that only it has.
func (fs *ExpiredForks) OnAsk(from *peer.Peer, m *wire.AskEnds) {
	l := fs.logs.Named(m.Producer)
	if l == nil {
		return
	}
	held := fs.fingerprints(l)
	if !m.Back && slices.ContainsFunc(m.Held, func(print uint32) bool { return !slices.Contains(held, print) }) {
		fs.node.Answer(from, &wire.AskEnds{Producer: l.Name, Held: held, Back: true})
	}
	ends, _ := fs.node.Store.ExpiredEnds(l.Key)
	latest := fs.logs.Latest(l)
	for _, e := range ends {
		if latest == nil || slices.Contains(m.Held, e.Fingerprint()) {
			continue
		}
		end := &wire.End{Headers: slices.Compact([]block.Header{*e.Header, *e.Rival, *latest}), Last: e.Last, Top: e.Top, Until: e.Until}
		if _, proven := recordOf(end); proven && !fs.node.Answer(from, end) {
			return
		}
	}
}

// recordOf reads a record, and reports whether its headers bear it out, if they are genuine.
func recordOf(m *wire.End) (_ store.ExpiredEnd, proven bool) {
	if len(m.Headers) == 0 {
		return store.ExpiredEnd{}, false
	}
	var headers []*block.Header
	for _, h := range m.Headers {
		headers = append(headers, &h)
	}
	e := store.ExpiredEnd{Header: headers[0], Rival: store.RivalOf(headers[0], headers), Last: m.Last, Top: m.Top, Until: m.Until}
	if e.Rival == nil {
		return store.ExpiredEnd{}, false
	}
	reaches := func(h block.Header) bool { return h.Producer == e.Header.Producer && h.Seq >= max(e.Top, e.Until) }
	last := cmp.Or(e.Last, e.Header.Seq)
	return e, e.Header.Seq <= last && last <= e.Top && slices.ContainsFunc(m.Headers, reaches)
}

// OnEnd takes a peer's record.
func (fs *ExpiredForks) OnEnd(from *peer.Peer, m *wire.End) {
	e, proven := recordOf(m)
	if !proven || fs.logs.Of(e.Header.Producer) == nil {
		fs.node.Env.Count("drop_end_unproven")
		return
	}
	l := fs.logs.Of(e.Header.Producer)
	// Signatures cost more than answers, so they come out of the same budget.
	if ends, sum := fs.node.Store.ExpiredEnds(l.Key); ends.With(e).Sum() == sum || !fs.node.Spend(from, uplink.WireSize(m)) {
		return
	}
	forged := func(h block.Header) bool { return !h.WellFormed() || !fs.node.GenuineFrom(from, &h) }
	if slices.ContainsFunc(m.Headers, forged) {
		fs.node.Env.Count("drop_end_unproven")
		return
	}
	fs.node.Store.LearnExpiredEnd(e, fs.wants.HasRejected(l, e.Header))
	fs.logs.Refresh(l)
}
