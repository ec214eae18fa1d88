package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Records has the highest headers of some keys kept by other nodes, and finds them again.
type Records struct {
	ground
	wants   *Wants
	saver   *Saver
	bases   *Bases
	endings *Endings

	recorders  map[ident.Key]*recorders // of the tracked keys
	keyQueries peer.Slot[keyQuery]
}

// newRecords returns a Records that tracks the keys which sign here.
func newRecords(g ground, endings *Endings, wants *Wants, bases *Bases) *Records {
	rec := &Records{ground: g, endings: endings, wants: wants, saver: wants.saver, bases: bases}
	rec.recorders = map[ident.Key]*recorders{}
	for _, key := range rec.node.Signing {
		rec.track(key)
	}
	return rec
}

const (
	// recordReplicas is how many nodes near the hash of a key keep its head for it.
	recordReplicas = 8
	// lookupFor is how long the result of a lookup is used for sending records.
	lookupFor = 30 * time.Second
)

// recorders is the reachable nodes nearest the hash of a signing key. Any machine can find them again,
// which it cannot do with the random contacts that gave the receipts.
type recorders struct {
	peers   []*peer.Peer
	found   env.Time
	looking bool
	unsent  *block.Header // confirmed while they were being looked up
}

func (rec *Records) track(key ident.Key) {
	rec.node.Track(key)
	rec.recorders[key] = new(recorders)
}

// FindRecorders reports whether a tracked key's recorders are known as of a time. If not, it has them looked up.
func (rec *Records) FindRecorders(key ident.Key, since env.Time) bool {
	r, id := rec.recorders[key], key.ID()
	switch {
	case rec.node.Table.BehindSentries():
		r.peers = slices.Clone(rec.node.Contacts()) // they pass records on
		return true
	case rec.node.ID.Shared(id) >= rec.node.Table.Depth():
		r.peers = slices.DeleteFunc(slices.Clone(rec.node.Neighbours()), func(p *peer.Peer) bool { return !p.Reachable })
		slices.SortFunc(r.peers, func(a, b *peer.Peer) int { return cmp.Compare(a.ID.Top()^id.Top(), b.ID.Top()^id.Top()) })
		r.peers = r.peers[:min(len(r.peers), recordReplicas)]
		return true
	case !r.looking && r.found <= since:
		r.looking = true
		rec.node.Table.Lookup(id.Top(), recordReplicas, func(found []*peer.Peer) {
			r.peers, r.found, r.looking = found, rec.node.Now()+1, false
			rec.sendRecord(r)
			rec.node.ReviewWithin(0)
		})
	}
	return !r.looking
}

// PrepareRecord has a key's recorders at hand for the block that it is publishing.
func (rec *Records) PrepareRecord(key ident.Key) bool {
	since := max(0, rec.node.Now()-lookupFor)
	if slices.ContainsFunc(rec.recorders[key].peers, func(p *peer.Peer) bool { return p.Gone }) {
		since = rec.node.Now()
	}
	return rec.FindRecorders(key, since)
}

// Record tells a key's recorders of a confirmed block. Anybody can arrange to be near a hash, so
// nothing waits for them.
func (rec *Records) Record(h *block.Header) {
	r := rec.recorders[h.Producer]
	r.unsent = h
	if rec.PrepareRecord(h.Producer) {
		rec.sendRecord(r)
	}
}

func (rec *Records) sendRecord(r *recorders) {
	if r.unsent == nil {
		return
	}
	record := &wire.Record{Header: *r.unsent}
	for _, to := range r.peers {
		rec.node.Uplink.Send(to, wire.Control, record)
	}
	r.unsent = nil
}

// OnRecord keeps a header that is its producer's highest, or as an end if it has expired and rivals that.
// A sentry passes on that of a private peer.
func (rec *Records) OnRecord(from *peer.Peer, m *wire.Record) {
	h, l := &m.Header, rec.logs.Of(m.Header.Producer)
	if rec.node.IsPrivate(from) && rec.trackForPrivatePeer(h.Producer) {
		rec.Record(new(*h))
	}
	w := rec.wants.Find(h.Ref())
	aboutToBeSaved := w != nil && w.Whole() && !rec.saver.Failing()
	rivalsTop := l != nil && m.Expired && rec.rivalsTop(l, h)
	switch {
	case l != nil && (h.Seq <= l.Top && !rivalsTop || aboutToBeSaved):
	case l == nil || l.Closed() || h.Seq > rec.wants.Horizon(l) || !rec.node.Charge(from, log.RequestCost):
		rec.node.Env.Count("drop_record_unwelcome")
	case !rec.node.Genuine(h):
		from.Forged(rec.node.Now())
	case rivalsTop:
		end := store.ExpiredEnd{Header: new(*h), Rival: rec.logs.Latest(l), Top: h.Seq, Until: h.Seq}
		rec.node.Store.LearnExpiredEnd(end, rec.wants.HasRejected(l, h))
		rec.logs.Refresh(l)
	default:
		rec.endings.KeepShown(l, h)
	}
}

// rivalsTop reports whether a header is of another body at the highest number, which is news to this node.
func (rec *Records) rivalsTop(l *log.Log, h *block.Header) bool {
	latest := rec.logs.Latest(l)
	return latest != nil && latest.Seq == h.Seq && latest.Hash != h.Hash && h.WellFormed() &&
		rec.wants.Find(h.Ref()) == nil && !rec.node.Store.KnowsBlock(h)
}

// AskAround asks all contacts, private peers and a key's recorders, and reports whether each has answered since a time or is silent.
func (rec *Records) AskAround(key ident.Key, since env.Time) bool {
	contacts := rec.heads.Sweep(slices.Concat(rec.node.ContactsAndKept(), rec.node.Table.Private()), since)
	return rec.FindRecorders(key, since) && rec.heads.Sweep(rec.recorders[key].peers, since) && contacts
}

// RecordersOf returns a tracked key's recorders, as far as they have been found.
func (rec *Records) RecordersOf(key ident.Key) []*peer.Peer { return rec.recorders[key].peers }
