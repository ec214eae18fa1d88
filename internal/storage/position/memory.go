package position

import (
	"hash/maphash"
	"slices"
)

// Remembered is how many blocks a Memory keeps at least, and as many versions of contested numbers besides.
// It keeps at most twice that, in about a megabyte for each generation.
const Remembered = 1 << 15

// Memory is the blocks that one stream has lately handed over, and the contested ones that it has found taken.
// A mark proves a block taken only through the headers that a node holds.
// This holds whatever the node prunes, loses or fetches again. The zero value is empty.
type Memory struct {
	numbered  recent // the blocks that took a number
	contested recent // siblings and the versions beside them, which a long run without forks must not push out
	salt      Salt   // of one of the stream's marks, since a cursor is shortest if they share it
}

// recent is a set that forgets its older half when it is full. An entry is true if its block was handed over as accepted.
type recent struct{ newer, older map[uint64]bool }

func (s *recent) has(id uint64) bool {
	_, newer := s.newer[id]
	_, older := s.older[id]
	return newer || older
}

func (s *recent) accepted(id uint64) bool { return s.newer[id] || s.older[id] }

func (s *recent) add(id uint64, accepted bool) {
	if s.newer == nil || len(s.newer) == Remembered {
		s.newer, s.older = map[uint64]bool{}, s.newer
	}
	s.newer[id] = accepted
}

// id names a block in the reader's Memory. The seed is the reader's own, so no producer can make two blocks collide,
// and a new reader of the same Memory knows only its mark.
func (r *Reader) id(p Position) uint64 { return maphash.Comparable(r.seed, p) }

// Handed reports whether the stream remembers that a block was handed over, by itself or by an earlier stream.
func (r *Reader) Handed(p Position) bool {
	id := r.id(p)
	return r.memory.numbered.has(id) || r.memory.contested.has(id)
}

// accepted reports whether this stream has handed a block over as accepted.
func (r *Reader) accepted(p Position) bool {
	id := r.id(p)
	return r.memory.numbered.accepted(id) || r.memory.contested.accepted(id)
}

// handed is Handed for a held block. The body of a correction may have come as rejected, which does not count.
func (r *Reader) handed(b *verdict) bool {
	p := Position{b.Producer, b.Seq, b.Hash}
	return r.Handed(p) && (!b.corrects || r.accepted(p))
}

// Had reports whether the stream or its mark remembers that a block was taken, whatever has expired since.
// A mark has only a checksum of it, so this may spare a search, and must never keep a held block or a conflict from the reader.
func (r *Reader) Had(p Position) bool { return r.Handed(p) || slices.Contains(r.had, p.checksum()) }

// KeepHad has the mark remember a block, if the stream does.
func (r *Reader) KeepHad(p Position) {
	if r.Had(p) {
		r.had = putFirst(r.had, p.checksum(), maxHad)
	}
}

// remember notes a block that is about to be taken.
func (r *Reader) remember(p Position, accepted bool) {
	if p.Seq > r.Seq {
		r.memory.numbered.add(r.id(p), accepted)
		return
	}
	r.memory.contested.add(r.id(p), accepted)
	r.had = slices.DeleteFunc(r.had, func(id uint32) bool { return id == ^p.checksum() }) // see Lacks
	for _, b := range r.history.Between(p.Seq, p.Seq) {
		if other := (Position{b.Producer, b.Seq, b.Hash}); r.Handed(other) {
			r.memory.contested.add(r.id(other), r.accepted(other))
		}
	}
}

// rememberProven notes the contested blocks of the view that lie on the reader's branches. Once their headers have
// expired, the mark cannot tell them from versions that the reader missed, and the stream would have them fetched again.
func (r *Reader) rememberProven() {
	for i := range r.view.blocks {
		b := &r.view.blocks[i]
		if p := (Position{b.Producer, b.Seq, b.Hash}); b.by != nil && r.view.contested(b.Seq) && !r.Handed(p) {
			r.memory.contested.add(r.id(p), false)
		}
		r.keepIfEnd(b.Block)
	}
}

// keepIfEnd has the mark remember a taken block of the view before its record exists. A later stream may never see its header.
func (r *Reader) keepIfEnd(b Block) {
	if r.view.unnamedEnd(b) {
		r.KeepHad(Position{b.Producer, b.Seq, b.Hash})
	}
}

// keepParent has the mark remember the taken parent of a sibling, while there is room to spare. No end names that any more,
// and a node that has seen only part of the branch may record it as one.
func (r *Reader) keepParent(b Block) {
	parent := Position{b.Producer, b.Seq - 1, b.Prev}
	inFork := b.Seq <= r.Seq && len(r.view.versions(parent.Seq)) > 0 && r.view.contested(parent.Seq)
	if inFork && r.Handed(parent) && len(r.had) < maxHad && !slices.Contains(r.had, parent.checksum()) {
		r.had = append(r.had, parent.checksum())
	}
}
