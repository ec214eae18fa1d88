package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// A loose end is an expired header beyond which the key has gone, by blocks that this node has not seen to descend from
// it. It may be the only trace of a branch, or the node may just have been away. So it is kept, and is no record yet.

// maxLooseEnds is how many of a producer's are kept one by one: the latest. An older one leaves only by widening a range.
const maxLooseEnds = MaxExpiredEnds

// LooseEnds returns a producer's. The slice is never changed in place.
func (s *Store) LooseEnds(producer ident.Key) []*block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.of(producer).loose
}

// OlderLooseEnds returns the range that stands for a producer's other loose ends. It proves no fork, so peers are not told of it.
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
	if len(h.loose) > maxLooseEnds {
		oldest, older := h.loose[0], &h.olderLoose
		if older.Header == nil || oldest.Seq < older.Header.Seq {
			older.Header, older.Rival = oldest, oldest
		}
		h.loose, older.Last = h.loose[1:], max(older.Last, oldest.Seq)
	}
}

// setLatest replaces the latest header.
func (h *history) setLatest(header *block.Header, in *blocklog.Segment) {
	old := h.latest
	h.latest, h.latestIn = header, in
	if old != nil && old.Seq <= h.beforeBase.Seq && h.find(old) == nil {
		h.noteLoose(old)
	}
}

// resolveLoose makes a record of each loose end that a header contests, and forgets those that one follows.
func (x *index) resolveLoose(h *history) {
	h.loose = slices.DeleteFunc(slices.Clone(h.loose), func(end *block.Header) bool {
		near := append(headersOf(h.entries[h.search(end.Seq):h.search(end.Seq+2)]), h.latest)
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
