package publish

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node tells a producer which of its blocks the application does not take. That decides nothing: it is for the
// producer's status, whose application may replace the block or just go on.

const (
	// objectionFor is how long an objection stands unless it is repeated. No peer says when it has taken a block after all.
	objectionFor = 2 * idleChase
)

// NoteKeyHead takes a peer's head for the sake of its producer, which may be that peer or this node.
func (ks *Keys) NoteKeyHead(l *log.Log, r *peers.Row, h wire.Head) {
	// A producer asks only a few for receipts, and may have had enough from nodes that judge nothing.
	if h.Signs || ks.node.Table.BehindSentries() {
		ks.receipts.Object(r.Peer, l)
	}
	if p := ks.publisher(l.Key); p != nil && r.Chosen {
		p.peerBases.note(r, h.Base)
		if !h.Skipped {
			p.prunedBases.note(r, h.Base)
		}
	}
}

// OnObjection notes which of its own blocks a contact or a private peer does not take. A relay passes that back.
func (ks *Keys) OnObjection(from *peer.Peer, m *wire.Objection) {
	l := ks.logs.Named(m.Producer)
	known := slices.Contains(ks.node.Contacts(), from) || ks.node.IsPrivate(from)
	if l == nil || !known || max(len(m.Blocks), len(m.Siblings)) > catchup.MaxObjected {
		ks.node.Env.Count("drop_objection_not_awaited")
		return
	}
	ks.receipts.PassObjection(from, l, m)
	p := ks.publisher(l.Key)
	if p == nil {
		return
	}
	lacking := ks.knownAt(p, l, l.Through+1)
	for _, ref := range slices.Concat(m.Blocks, m.Siblings) {
		h := ks.node.Store.ByRef(ref)
		if i := slices.IndexFunc(lacking, func(h *block.Header) bool { return h.Ref() == ref }); i >= 0 {
			h = lacking[i]
		}
		if h != nil && h.Producer == p.Key {
			p.objections.note(h, ks.node.Now())
		}
	}
}

// objections has the latest blocks of one key that peers do not take.
type objections []objection

type objection struct {
	header *block.Header
	heard  env.Time
}

func (all *objections) note(h *block.Header, now env.Time) {
	others := slices.DeleteFunc(*all, func(o objection) bool { return o.header.SameBlock(h) })
	*all = env.AppendLatest(others, catchup.MaxRejected, objection{h, now})
}

// objected returns the block that a key's status names, or nil. That is the lowest which an application does not
// take and which has not been replaced. One that may hold up confirmations comes first.
func (ks *Keys) objected(p *publisher, l *log.Log) *block.Header {
	var named []*block.Header
	if own := ks.wants.RefusedNext(l); own != nil {
		named = append(named, own)
	}
	for _, o := range p.objections {
		if ks.node.Now()-o.heard < objectionFor && o.header.Seq >= l.Base && !ks.logs.Replaced(o.header) {
			named = append(named, o.header)
		}
	}
	if len(named) == 0 {
		return nil
	}
	passed := func(h *block.Header) int { return log.One(h.Seq <= ks.confirmedThrough(p)) }
	return slices.MinFunc(named, func(a, b *block.Header) int { return cmp.Or(passed(a)-passed(b), cmp.Compare(a.Seq, b.Seq)) })
}
