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

// add takes in the block at an index of a view, unless a hole hides it or the one before has the same body.
func (s *summary) add(v *view, i int) {
	b := &v.blocks[i]
	twin := i > 0 && v.blocks[i-1].Seq == b.Seq && v.blocks[i-1].Hash == b.Hash
	if b.hidden || twin {
		return
	}
	text := binary.BigEndian.AppendUint64(make([]byte, 0, 8+Size), s.digest)
	sum := sha256.Sum256(Position{Seq: b.Seq, Hash: b.Hash}.Append(text))
	*s = summary{first: cmp.Or(s.first, b.Seq), last: placeOf(b.Block), digest: binary.BigEndian.Uint64(sum[:])}
}

// apply marks the blocks that a summary covers as taken, if the view has exactly those.
func (s *summary) apply(v *view) {
	var held summary
	first := v.search(s.first)
	end := first
	for ; end < len(v.blocks) && placeOf(v.blocks[end].Block).compare(s.last) <= 0; end++ {
		held.add(v, end)
	}
	for i := first; i < end && held == *s; i++ {
		v.blocks[i].taken = !v.blocks[i].hidden
	}
}

// extend takes in the next blocks up to a number, as far as none is owed.
func (s *summary) extend(v *view, last uint64) {
	covered := s.last
	for i := v.search(covered.seq); i < len(v.blocks) && v.blocks[i].Seq <= last; i++ {
		switch b := &v.blocks[i]; {
		case placeOf(b.Block).compare(covered) <= 0:
		case b.owed():
			return
		default:
			s.add(v, i)
		}
	}
}
