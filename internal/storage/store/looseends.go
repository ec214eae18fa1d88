package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// A loose end is an expired header beyond which the key has gone, by blocks that this node has not seen to descend from
// it. It may be the only trace of a branch, or the node may just have been away. So it is kept, and is no record yet.

// maxLooseEnds is how many of a producer's are kept one by one: the latest, besides those at which a position
// above the base can have an anchor. Another leaves only by widening a range.
const maxLooseEnds = MaxExpiredEnds

// LooseEnds returns a producer's. The slice is never changed in place.
func (s *Store) LooseEnds(producer ident.Key) []*block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.of(producer).loose
}

// OlderLooseEnds returns the range that stands for a producer's other loose ends. It proves no fork, so peers are not told of it.
// Unless its Top is zero, no position from that number on has an anchor at one of them.
func (s *Store) OlderLooseEnds(producer ident.Key) (_ ExpiredEnd, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	older := s.index.of(producer).olderLoose
	return older, older.Header != nil
}

// noteLoose keeps an expired header, unless the latest one is it or follows it.
func (h *history) noteLoose(end *block.Header) {
	if h.latest != nil && (h.latest.SameBlock(end) || h.latest.Seq == end.Seq+1 && h.latest.Follows(end)) {
		return
	}
	if !slices.ContainsFunc(h.loose, end.SameBlock) {
		h.loose = append(slices.Clone(h.loose), end)
	}
	var unanchored []*block.Header
	for i, end := range h.loose {
		if !position.Anchored(end.Seq, h.beforeBase.Seq) || slices.IndexFunc(h.loose, func(other *block.Header) bool { return other.Seq == end.Seq }) < i {
			unanchored = append(unanchored, end)
		}
	}
	for _, oldest := range unanchored[:max(0, len(unanchored)-maxLooseEnds)] {
		h.mergeLoose(oldest)
	}
}

// mergeLoose moves a loose end into the range.
func (h *history) mergeLoose(end *block.Header) {
	older, base := &h.olderLoose, h.beforeBase.Seq
	if end.Seq >= base || position.Anchored(end.Seq, base) {
		older.Top = 0
	} else if older.Header == nil || older.Top != 0 {
		older.Top = max(older.Top, base)
	}
	if older.Header == nil || end.Seq < older.Header.Seq {
		older.Header, older.Rival = end, end
	}
	h.loose, older.Last = slices.DeleteFunc(slices.Clone(h.loose), end.SameBlock), max(older.Last, end.Seq)
}

// setLatest replaces the latest header.
func (h *history) setLatest(header *block.Header, in *blocklog.Segment) {
	old := h.latest
	h.latest, h.latestIn, h.largest = header, in, max(h.largest, header.Size)
	if old != nil && old.Seq <= h.beforeBase.Seq && h.find(old) == nil {
		h.noteLoose(old)
	}
}

// resolveLoose makes a record of each loose end that a header contests, and forgets those that one follows.
func (x *index) resolveLoose(h *history) {
	h.loose = slices.DeleteFunc(slices.Clone(h.loose), func(end *block.Header) bool {
		near := append(headersOf(h.entries.in(end.Seq, end.Seq+2)), h.latest)
		if slices.ContainsFunc(near, func(next *block.Header) bool { return next.Seq == end.Seq+1 && next.Follows(end) }) {
			return true
		}
		rival := slices.IndexFunc(near, func(rival *block.Header) bool { return !rival.SameBlock(end) && Contests(rival, end) })
		if rival >= 0 {
			// A stream that is open now may not have been when the block was here.
			h.ends.add(ExpiredEnd{Header: end, Rival: near[rival], Top: end.Seq, Until: end.Seq, Learned: true})
			x.touch(h)
		}
		return rival >= 0
	})
}
