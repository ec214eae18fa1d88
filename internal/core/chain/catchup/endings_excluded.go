package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Exclusion is blocks that a peer holds and that this node does not take, because their producer may not publish here.
// They may have been confirmed, so the node says so.
type Exclusion struct {
	// After is the last number that the node takes.
	After uint64
	// Header is the highest of them. It is genuine. If it is not above After, its key is sealed and no hash names it.
	Header *block.Header
	// MissingEnd is a named end above it to which the node has found no way, or nil.
	MissingEnd *network.Retired

	noted env.Time
}

// Excludes reports whether a block with a number is known, and is not taken.
func (es *Endings) Excludes(l *log.Log, seq uint64) bool {
	closed := es.closures.Of(l)
	if seq > es.LastTaken(l) {
		return l.Closed() && closed.beyond != nil && seq <= closed.beyond.Header.Seq
	}
	return closed.unnamed != nil && l.Through < seq && seq <= closed.unnamed.Header.Seq && es.leavesOut(l, closed.unnamed.Header) && !es.walking(l)
}

// Offered returns the highest number within a sealed history that a peer has lately listed before a hash named it, or zero.
func (es *Endings) Offered(l *log.Log) uint64 {
	if e := es.closures.Of(l).unnamed; e != nil {
		return e.Header.Seq
	}
	return 0
}

// wouldExclude reports whether a block with a number would be the highest beyond its history's end.
func (es *Endings) wouldExclude(l *log.Log, seq uint64) bool {
	beyond := es.closures.Of(l).beyond
	return l.Closed() && seq > es.LastTaken(l) && (beyond == nil || seq > beyond.Header.Seq)
}

// leavesOut reports whether the node does without a body within a sealed history.
func (es *Endings) leavesOut(l *log.Log, h *block.Header) bool {
	s := es.node.Store
	return es.Sealed(l) && !l.Unlisted && h.Seq <= es.LastTaken(l) && !s.KnowsBlock(h) && !s.LatelyPruned(h) && !es.proven(l, h)
}

// NoteExcluded takes the highest of some headers that a peer has listed, if the node does not take them. It follows Prove.
func (es *Endings) NoteExcluded(l *log.Log, from *peer.Peer, entries []wire.Entry) {
	if !l.Closed() {
		return
	}
	closed := es.closures.Of(l)
	for i := range slices.Backward(entries) {
		h, slot := &entries[i].Header, &closed.beyond
		if entries[i].Bare || h.Producer != l.Key {
			continue
		}
		if !es.wouldExclude(l, h.Seq) {
			slot = &closed.unnamed
			if old := closed.unnamed; old != nil && h.Seq <= old.Header.Seq && es.leavesOut(l, old.Header) || !es.leavesOut(l, h) {
				continue
			}
		}
		if !es.node.GenuineFrom(from, h) {
			return
		}
		if closed.beyond == nil && closed.unnamed == nil {
			es.excluding = append(es.excluding, l)
		}
		*slot = &Exclusion{Header: new(*h), noted: es.node.Now()}
	}
}

// SeekExcluded asks a peer for its last header of a key that has left this node's producers, if that may be excluded.
// No claim brings a header beyond the Ceiling, and an unlisted key has none. The peer may still list it.
func (es *Endings) SeekExcluded(r *peers.Row, h wire.Head) {
	l := es.logs.Find(h.Producer)
	if key, found := es.dropped[h.Producer]; l == nil && found {
		l = es.logs.Open(key)
	}
	last := h.Through
	if h.Gapped {
		last = h.Top
	}
	if l != nil && h.Start <= last && (l.Unlisted || last > es.Ceiling(l)) && es.wouldExclude(l, last) {
		es.heads.RequestHeaders(l, r.Peer, 0, []wire.Span{{First: last, Last: last}}, false)
	}
}

// missingEnd returns a named end well above a number, if the node has seen neither its header nor its parent's, and has not pruned its number.
func (es *Endings) missingEnd(l *log.Log, seq uint64) *network.Retired {
	p := es.proofOf(l)
	for _, end := range l.Retired {
		seen := len(p.links[end.Seq-1])+len(p.links[end.Seq-2]) > 0 || slices.ContainsFunc(es.node.Store.Between(l.Key, end.Seq-1, end.Seq), linkOf(end).leadsTo)
		if end.Seq > seq+1 && !seen && !es.hasPruned(l, end.Seq) {
			return &end
		}
	}
	return nil
}

// Exclusions returns some of the exclusions that stand. One lapses with the retention window, unless a peer shows it again.
func (es *Endings) Exclusions() (some []Exclusion) {
	es.excluding = slices.DeleteFunc(es.excluding, func(l *log.Log) bool {
		closed, last := es.closures.Of(l), es.LastTaken(l)
		lapsed := func(e *Exclusion) bool { return !l.Closed() || es.node.Now()-e.noted > es.node.Store.Window() }
		if e := closed.beyond; e != nil && (lapsed(e) || e.Header.Seq <= last) {
			closed.beyond = nil
		}
		if e := closed.unnamed; e != nil && (lapsed(e) || es.node.Store.KnowsBlock(e.Header)) {
			closed.unnamed = nil
		}
		for _, e := range [...]*Exclusion{closed.beyond, closed.unnamed} {
			if e != nil && len(some) < log.MaxNamed && (e == closed.beyond || es.leavesOut(l, e.Header) && !es.walking(l)) {
				some = append(some, Exclusion{After: last, Header: e.Header, MissingEnd: es.missingEnd(l, e.Header.Seq)})
			}
		}
		return closed.beyond == nil && closed.unnamed == nil
	})
	return some
}
