package history

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Exclusion is blocks that a peer holds and that this node does not take, because their producer may not publish here.
// They may have been confirmed, so the node says so.
type Exclusion struct {
	// After is the last number that the node takes.
	After uint64
	// Header is the highest of them. It is genuine.
	Header *block.Header

	noted env.Time
}

// LastTaken returns the highest number that the node takes of a producer that may not publish any more.
func (es *Endings) LastTaken(l *logs.Log) uint64 {
	closed := es.closures.Of(l)
	switch {
	case l.Unlisted:
		return l.Through
	case l.Retired != nil && l.Through < l.Retired.Seq && closed.misretired == *l.Retired:
		return l.Retired.Seq - 1 // peers hold that number with another hash than the network file gives
	case l.Retired != nil:
		return l.Retired.Seq
	}
	return max(closed.end, l.Through)
}

// Excludes reports whether a block with a number is known, and is not taken.
func (es *Endings) Excludes(l *logs.Log, seq uint64) bool {
	closed := es.closures.Of(l)
	return l.Closed() && closed.excluded != nil && es.LastTaken(l) < seq && seq <= closed.excluded.Header.Seq
}

// wouldExclude reports whether a block with a number would be the highest such.
func (es *Endings) wouldExclude(l *logs.Log, seq uint64) bool {
	closed := es.closures.Of(l)
	return l.Closed() && seq > es.LastTaken(l) && (closed.excluded == nil || seq > closed.excluded.Header.Seq)
}

// misnamed reports whether a header has the number that its producer is retired at, which is not held, and another hash.
func (es *Endings) misnamed(l *logs.Log, h *block.Header) bool {
	r := l.Retired
	return r != nil && h.Seq == r.Seq && h.Hash != r.Hash && l.Through < r.Seq && es.closures.Of(l).misretired != *r
}

// NoteExcluded takes the highest of some headers that a peer has listed, if it is beyond the end of its producer's history.
func (es *Endings) NoteExcluded(l *logs.Log, from *peer.Peer, entries []wire.Entry) {
	closed := es.closures.Of(l)
	for i := range slices.Backward(entries) {
		es.hearLate(l, from, &entries[i])
		h := &entries[i].Header
		if entries[i].Bare || h.Producer != l.Key || !es.wouldExclude(l, h.Seq) && !es.misnamed(l, h) {
			continue
		}
		if !es.node.GenuineFrom(from, h) {
			return
		}
		if es.misnamed(l, h) {
			closed.misretired = *l.Retired
		}
		if !es.wouldExclude(l, h.Seq) {
			continue
		}
		if closed.excluded == nil {
			es.excluding = append(es.excluding, l)
		}
		closed.excluded = &Exclusion{Header: new(*h), noted: es.node.Now()}
	}
}

// SeekExcluded asks a peer for its last header of a key that has left this node's lists, if that may be excluded.
// Such a key has no claims, which would bring the header. The peer may still list it.
func (es *Endings) SeekExcluded(r *heads.Row, h wire.Head) {
	l := es.logs.Find(h.Producer)
	if removed, found := es.removed[h.Producer]; l == nil && found {
		l = es.logs.Open(removed.key)
	}
	if l != nil && h.Start <= h.Through && es.wouldExclude(l, h.Through) {
		es.heads.RequestHeaders(l, r.Peer, 0, []wire.Span{{First: h.Through, Last: h.Through}}, false)
	}
}

// Exclusions returns some of the exclusions that stand. One lapses with the retention window, unless a peer shows it again.
func (es *Endings) Exclusions() (some []Exclusion) {
	es.excluding = slices.DeleteFunc(es.excluding, func(l *logs.Log) bool {
		if !es.Excludes(l, es.closures.Of(l).excluded.Header.Seq) || es.node.Now()-es.closures.Of(l).excluded.noted > es.node.Store.Window() {
			es.closures.Of(l).excluded = nil
		}
		return es.closures.Of(l).excluded == nil
	})
	for _, l := range es.excluding[:min(len(es.excluding), local.MaxNamed)] {
		some = append(some, Exclusion{After: es.LastTaken(l), Header: es.closures.Of(l).excluded.Header})
	}
	return some
}
