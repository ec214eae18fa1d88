package position

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
)

// summary is a digest of the lowest blocks that a node held, all of which the reader has taken. On a node that holds
// just those it stands in for the forgotten branches. Without it a consumer could never release them, and a reader
// that often resumes would get them again and again.
type summary struct {
	first  uint64 // the lowest number; zero if the summary is empty
	last   place
	digest uint64
}

// place orders a producer's blocks in the same way on every node.
type place struct {
	seq  uint64
	hash uint32 // its first bytes
}

func placeOf(b Block) place { return place{b.Seq, binary.BigEndian.Uint32(b.Hash[:])} }

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.seq, other.seq), cmp.Compare(p.hash, other.hash))
}

// add takes in the block at an index of a view, unless the one before has the same body.
// A block's lineage stands for its ancestors, so it takes its parent's place in the digest, and folds change nothing.
func (s *summary) add(v *view, i int) {
	b := &v.blocks[i]
	twin := i > 0 && v.blocks[i-1].Seq == b.Seq && v.blocks[i-1].Hash == b.Hash
	if twin {
		return
	}
	digest := s.digest
	if i > 0 && placeOf(v.blocks[i-1].Block) == s.last && (b.Folded || b.Parent != 0 && b.Follows(v.blocks[i-1].Header)) {
		digest ^= v.sumOf(v.blocks[i-1].Block)
	} else {
		digest = sumOf(^b.Seq, digest)
	}
	if b.corrects {
		digest = sumOf(0, ^digest) // a summary from before the correction must not cover it
	}
	*s = summary{first: cmp.Or(s.first, b.Seq), last: placeOf(b.Block), digest: digest ^ v.sumOf(b.Block)}
}

func (v *view) sumOf(b Block) uint64 {
	r := v.salt.refOf(b.Lineage)
	return sumOf(b.Seq, uint64(r.low)<<32|uint64(r.high))
}

func sumOf(a, b uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), a), b))
	return binary.BigEndian.Uint64(sum[:])
}

// apply marks the blocks that a summary covers as taken, if the view has exactly those. A summary leaves out the hidden
// blocks, but has the doubtful ones if it was made after their wait.
func (s *summary) apply(v *view) {
	for _, waited := range [...]bool{false, true} {
		var held summary
		var covered []*verdict
		for i := v.search(s.first); i < len(v.blocks) && placeOf(v.blocks[i].Block).compare(s.last) <= 0; i++ {
			if b := &v.blocks[i]; !b.hidden || b.doubtful && waited {
				held.add(v, i)
				covered = append(covered, b)
			}
		}
		if held == *s {
			for _, b := range covered {
				b.taken, b.hidden = true, false
			}
			v.waited = waited
			return
		}
	}
}

// extend takes in the next blocks up to a number, as far as none is owed.
func (s *summary) extend(v *view, last uint64) {
	covered := s.last
	for i := v.search(covered.seq); i < len(v.blocks) && v.blocks[i].Seq <= last; i++ {
		switch b := &v.blocks[i]; {
		case placeOf(b.Block).compare(covered) <= 0:
		case b.owed() || b.Folded && !b.proven && !b.hidden || b.hidden && b.doubtful && v.waited:
			return
		case !b.hidden:
			s.add(v, i)
		}
	}
}
