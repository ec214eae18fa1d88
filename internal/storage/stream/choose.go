package stream

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// lookAhead is how far the branches of a fork are compared: as many blocks as a key can have pending.
// It bounds the work for each block of a producer that forks at every number.
const lookAhead = 4096

// choose picks the version to deliver after a position: one that is not rejected, then one that extends it, then one
// that a successor names, then the one on the longest branch, then the first that was saved.
func (f *Follower) choose(at store.Position) *block.Header {
	versions := f.store.Headers(at.Producer, at.Seq+1)
	switch len(versions) {
	case 0:
		return nil
	case 1:
		return versions[0]
	}
	successors := f.store.Headers(at.Producer, at.Seq+2)
	versions = prefer(versions, f.accepted)
	versions = prefer(versions, func(h *block.Header) bool { return h.Prev == at.Hash })
	versions = prefer(versions, func(h *block.Header) bool {
		return slices.ContainsFunc(successors, func(s *block.Header) bool { return s.Prev == h.Hash })
	})
	return f.onLongestBranches(versions)[0]
}

func (f *Follower) accepted(h *block.Header) bool { return !f.store.Rejected(h) }

// acceptedTwin returns an accepted header with the body of a rejected one, whose label may have been corrected, or else h.
func (f *Follower) acceptedTwin(h *block.Header) *block.Header {
	if f.accepted(h) {
		return h
	}
	isTwin := func(other *block.Header) bool { return other.Hash == h.Hash && f.accepted(other) }
	return append(matching(f.store.Headers(h.Producer, h.Seq), isTwin), h)[0]
}

// matching returns the headers that match, in their order.
func matching(headers []*block.Header, match func(*block.Header) bool) []*block.Header {
	return slices.DeleteFunc(slices.Clone(headers), func(h *block.Header) bool { return !match(h) })
}

// prefer returns the versions that match, or all if none does.
func prefer(versions []*block.Header, match func(*block.Header) bool) []*block.Header {
	if found := matching(versions, match); len(found) > 0 {
		return found
	}
	return versions
}

// branch is a version, and the held blocks of one later number that descend from it.
type branch struct {
	root *block.Header
	tips []*block.Header
}

// onLongestBranches returns those of some versions of one number whose held descendants reach highest.
func (f *Follower) onLongestBranches(versions []*block.Header) (roots []*block.Header) {
	var branches []branch
	for _, h := range versions {
		branches = append(branches, branch{root: h, tips: []*block.Header{h}})
	}
	apart := func(b branch) bool { return !slices.Equal(b.tips, branches[0].tips) }
	producer, fork := versions[0].Producer, versions[0].Seq
	for seq := fork + 1; seq <= fork+lookAhead && slices.ContainsFunc(branches, apart); seq++ {
		longer := extend(branches, f.store.Headers(producer, seq))
		if len(longer) == 0 {
			break
		}
		branches = longer
	}
	for _, b := range branches {
		roots = append(roots, b.root)
	}
	return roots
}

// extend returns the branches that go on in some versions of the next number.
func extend(branches []branch, successors []*block.Header) (longer []branch) {
	for _, b := range branches {
		tips := matching(successors, func(next *block.Header) bool { return slices.ContainsFunc(b.tips, next.Follows) })
		if len(tips) > 0 {
			longer = append(longer, branch{root: b.root, tips: tips})
		}
	}
	return longer
}
