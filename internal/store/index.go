package store

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
)

// Conflict says that a further body was saved under one sequence number.
type Conflict struct {
	Serial   uint64 // rises with each conflict, and starts again at Open
	Producer ident.Key
	Seq      uint64
	// Named says that the other body is not held, and is known only as the one that a held successor names.
	Named bool
}

// of returns a producer's history for reading.
func (s *Store) of(producer ident.Key) *history {
	if h := s.histories[producer]; h != nil {
		return h
	}
	return &noHistory
}

// edit returns a producer's history for changing.
func (s *Store) edit(producer ident.Key) *history {
	h := s.histories[producer]
	if h == nil {
		h = &history{floor: Position{Producer: producer}}
		s.histories[producer] = h
		at, _ := slices.BinarySearchFunc(s.producers, producer, ident.Key.Compare)
		s.producers = slices.Insert(slices.Clone(s.producers), at, producer)
	}
	return h
}

// add lists a block that is durable. It replaces an earlier record of the same block, which can
// only have been saved again because that record was damaged or pruned.
func (s *Store) add(e *entry) {
	header := e.header
	h := s.edit(header.Producer)
	if old := h.find(header); old != nil {
		h.delete(old)
		s.release(old)
	} else if len(h.versions(header.Seq)) > 0 && h.withHash(header.Seq, header.Hash) == nil {
		s.noteConflict(header, false)
	} else if len(h.versions(header.Seq)) == 0 && slices.ContainsFunc(h.versions(header.Seq+1), func(next *entry) bool {
		return next.header.Prev != header.Hash
	}) {
		s.noteConflict(header, true)
	}
	h.insert(e)
	h.noteLatest(header, e.segment)
	if ref := header.Ref(); s.byRef[ref] == nil {
		s.byRef[ref] = e
	}
	e.segment.live++
	s.stats.Blocks++
}

func (s *Store) noteConflict(h *block.Header, named bool) {
	s.serial++
	s.conflicts = append(s.conflicts, Conflict{Serial: s.serial, Producer: h.Producer, Seq: h.Seq, Named: named})
}

// release undoes add for an entry that its history drops.
func (s *Store) release(e *entry) {
	if ref := e.header.Ref(); s.byRef[ref] == e {
		delete(s.byRef, ref)
	}
	e.segment.live--
	s.stats.Blocks--
}

// ByRef returns the header of a held block, or nil.
func (s *Store) ByRef(ref block.Ref) *block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if e := s.byRef[ref]; e != nil {
		return e.header
	}
	return nil
}

func (s *Store) lookup(h *block.Header) *entry {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.of(h.Producer).find(h)
}

// Has reports whether the block with exactly this header is held.
func (s *Store) Has(h *block.Header) bool { return s.lookup(h) != nil }

// Age returns how long ago a held block was published, at the least.
func (s *Store) Age(h *block.Header, now env.Time) (age time.Duration, held bool) {
	if e := s.lookup(h); e != nil {
		return e.ageAt(s.epoch + now), true
	}
	return 0, false
}

// Versions returns the held headers with one sequence number, in the order of their saving.
// Two of them may have the same body.
func (s *Store) Versions(producer ident.Key, seq uint64) []*block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return headersOf(s.of(producer).versions(seq))
}

// Find returns a held version of a block that has the given body, or nil.
func (s *Store) Find(producer ident.Key, seq uint64, hash ident.Hash) *block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if e := s.of(producer).withHash(seq, hash); e != nil {
		return e.header
	}
	return nil
}

// Accepts reports whether a block is held, or the bound on versions lets it be saved.
func (s *Store) Accepts(h *block.Header) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	of := s.of(h.Producer)
	return storable(h) && (of.find(h) != nil || of.accepts(h, false))
}

// Producers returns, sorted, every producer that has a block, a header or a floor here.
func (s *Store) Producers() []ident.Key {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.producers
}

// Latest returns the highest header that was ever saved, or nil. It may lie above a hole, and its
// body may be gone.
func (s *Store) Latest(producer ident.Key) *block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.of(producer).latest
}

// Ranges returns the sequence numbers that are held, in order. Some may lie below the floor.
func (s *Store) Ranges(producer ident.Key) []Range {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.of(producer).ranges)
}

// Base returns the position after which this node's history begins.
func (s *Store) Base(producer ident.Key) Position {
	s.mu.RLock()
	defer s.mu.RUnlock()
	floor := s.of(producer).floor
	return Position{producer, floor.Seq, floor.Hash}
}

// Floor returns the sequence number at which this node's history begins.
func (s *Store) Floor(producer ident.Key) uint64 { return s.Base(producer).Seq + 1 }

// Head returns the number up to which every block from the floor on is held.
func (s *Store) Head(producer ident.Key) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.of(producer)
	return h.firstLacking(h.floor.Seq+1) - 1
}

// Window returns the age up to which blocks are promised to every node.
func (s *Store) Window() time.Duration { return s.opts.Window }

// WindowStart returns where a joiner should start: the first number from the floor on that is missing,
// or has a version inside the window. Blocks below it stay only for those who are catching up.
func (s *Store) WindowStart(producer ident.Key, now env.Time) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.of(producer)
	start := h.floor.Seq + 1
	for _, e := range h.entries[h.search(start):] {
		if e.header.Seq > start || e.ageAt(s.epoch+now) <= s.opts.Window {
			return min(start, e.header.Seq)
		}
		start = e.header.Seq + 1
	}
	return start
}

// MissingNamed returns the versions that a held block names as its predecessor, where the store
// holds only others. They are to be fetched, and will be accepted.
func (s *Store) MissingNamed(producer ident.Key) (missing []Position) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.of(producer)
	if len(h.forks) == 0 {
		return nil
	}
	for _, seq := range slices.Sorted(maps.Keys(h.forks)) {
		missing = append(missing, h.missingNamed(seq)...)
	}
	return missing
}

// NextConflict returns the first conflict among retained blocks whose serial is above after.
func (s *Store) NextConflict(after uint64) (Conflict, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	i := sort.Search(len(s.conflicts), func(i int) bool { return s.conflicts[i].Serial > after })
	if i == len(s.conflicts) {
		return Conflict{}, false
	}
	return s.conflicts[i], true
}
