package chain

import (
	"slices"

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

// lastTaken returns the highest number that the node takes of a producer that may not publish any more.
func (l *log) lastTaken() uint64 {
	switch {
	case l.unlisted:
		return l.through
	case l.retired != nil && l.through < l.retired.Seq && l.misretired == *l.retired:
		return l.retired.Seq - 1 // peers hold that number with another hash than the network file gives
	case l.retired != nil:
		return l.retired.Seq
	}
	return max(l.end, l.through)
}

// excludes reports whether a block with a number is known, and is not taken.
func (l *log) excludes(seq uint64) bool {
	return l.closed() && l.excluded != nil && l.lastTaken() < seq && seq <= l.excluded.Header.Seq
}

// wouldExclude reports whether a block with a number would be the highest such.
func (l *log) wouldExclude(seq uint64) bool {
	return l.closed() && seq > l.lastTaken() && (l.excluded == nil || seq > l.excluded.Header.Seq)
}

// misnamed reports whether a header has the number that its producer is retired at, which is not held, and another hash.
func (l *log) misnamed(h *block.Header) bool {
	r := l.retired
	return r != nil && h.Seq == r.Seq && h.Hash != r.Hash && l.through < r.Seq && l.misretired != *r
}

// noteExcluded takes the highest of some headers that a peer has listed, if it is beyond the end of its producer's history.
func (c *Chain) noteExcluded(l *log, from *peer.Peer, entries []wire.Entry) {
	for i := range slices.Backward(entries) {
		h := &entries[i].Header
		if entries[i].Bare || h.Producer != l.key || !l.wouldExclude(h.Seq) && !l.misnamed(h) {
			continue
		}
		if !c.genuineFrom(from, h) {
			return
		}
		if l.misnamed(h) {
			l.misretired = *l.retired
		}
		if !l.wouldExclude(h.Seq) {
			continue
		}
		if l.excluded == nil {
			c.producers.excluding = append(c.producers.excluding, l)
		}
		l.excluded = &Exclusion{Header: new(*h), noted: c.Env.Now()}
	}
}

// seekExcluded asks a peer for its last header of a key that has left this node's lists, if that may be excluded.
// Such a key has no claims, which would bring the header. The peer may still list it.
func (c *Chain) seekExcluded(r *row, h wire.Head) {
	l := c.producers.byName[h.Producer]
	if removed, found := c.producers.removed[h.Producer]; l == nil && found {
		l = c.newLog(removed.key)
	}
	if l != nil && h.Start <= h.Through && l.wouldExclude(h.Through) {
		c.requestHeaders(l, r.peer, 0, []wire.Span{{First: h.Through, Last: h.Through}}, false)
	}
}

// exclusions returns some of the exclusions that stand. One lapses with the retention window, unless a peer shows it again.
func (c *Chain) exclusions() (some []Exclusion) {
	ps := &c.producers
	ps.excluding = slices.DeleteFunc(ps.excluding, func(l *log) bool {
		if !l.excludes(l.excluded.Header.Seq) || c.Env.Now()-l.excluded.noted > c.Store.Window() {
			l.excluded = nil
		}
		return l.excluded == nil
	})
	for _, l := range ps.excluding[:min(len(ps.excluding), maxNamed)] {
		some = append(some, Exclusion{After: l.lastTaken(), Header: l.excluded.Header})
	}
	return some
}
