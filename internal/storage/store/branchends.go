package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// maxKnots is how many of the highest numbers with forks or replacements BranchEnds looks at. A key can make each of its numbers one.
const maxKnots = 4096

// BranchEnds returns the highest of a producer's headers that no other header here follows, one for each lineage, and at most so many.
// The latest header is among them even if its block has expired, or never came. So is the block below each hole: its successor may be
// on no disk, as when every node has rejected it, and then nothing leads down from the latest.
func (s *Store) BranchEnds(producer ident.Key, most int) (ends []*block.Header) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	if h.latest == nil {
		return nil
	}
	add := func(headers, successors []*block.Header) {
		for _, end := range headers {
			follows := func(next *block.Header) bool { return next.Seq == end.Seq+1 && next.Follows(end) }
			same := func(other *block.Header) bool {
				return other.Seq == end.Seq && other.Hash == end.Hash && other.Prev == end.Prev && other.ParentLineage() == end.ParentLineage()
			}
			if len(ends) < most && !slices.ContainsFunc(successors, follows) && !slices.ContainsFunc(ends, same) {
				ends = append(ends, end)
			}
		}
	}
	add(append(headersOf(h.versions(h.latest.Seq)), h.latest), nil)
	for _, seq := range slices.Backward(h.knots[max(0, len(h.knots)-maxKnots):]) {
		if len(ends) == most {
			break
		}
		if versions, next := h.versions(seq), h.versions(seq+1); len(next) > 0 || len(versions) > 1 {
			add(headersOf(versions), append(headersOf(next), h.latest))
		}
	}
	for _, r := range slices.Backward(h.ranges) {
		if len(ends) == most {
			break
		}
		add(headersOf(h.versions(r.Last)), nil)
	}
	return ends
}
