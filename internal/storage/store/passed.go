package store

import (
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A passed block is a rejected one of which only the header is saved. It is held like any other for streams, consumers and
// retention, and its body may be added later.
//
// Invariant: adding the body changes nothing else that is known of a block, such as its age or its place in any order.

// ErrPassed is the answer to a read of a passed block.
var ErrPassed = errors.New("only the header of this rejected block is here")

// Passed reports whether a block is held without its body.
func (s *Store) Passed(h *block.Header) bool {
	e := s.lookup(h)
	return e != nil && e.Passed
}

// PassedBefore is Passed, also for a block whose record has been set aside since.
func (s *Store) PassedBefore(h *block.Header) bool {
	e := s.recordOf(h)
	return e != nil && e.Passed
}

// HasBody reports whether a block is held with its body.
func (s *Store) HasBody(h *block.Header) bool {
	e := s.lookup(h)
	return e != nil && !e.Passed
}

// HeaderByRef is ByRef for passed blocks too.
func (s *Store) HeaderByRef(ref block.Ref) *block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if e := s.index.withRef(ref); e != nil {
		return e.Header
	}
	return nil
}

// PassedBetween returns the lowest passed blocks from first to last, up to a count.
func (s *Store) PassedBetween(producer ident.Key, first, last uint64, most int) (headers []*block.Header) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	for _, e := range h.passed[h.passed.search(first):] {
		if e.Header.Seq > last || len(headers) == most {
			break
		}
		headers = append(headers, e.Header)
	}
	return headers
}

// PassedFrom yields the passed blocks from a number on, lowest first. It holds no lock meanwhile.
func (s *Store) PassedFrom(producer ident.Key, seq uint64) iter.Seq[*block.Header] {
	return func(yield func(*block.Header) bool) {
		for next := s.PassedBetween(producer, seq, MaxSeq, 1); len(next) > 0; next = s.PassedBetween(producer, next[0].Seq+1, MaxSeq, 1) {
			for _, h := range s.PassedBetween(producer, next[0].Seq, next[0].Seq, math.MaxInt) {
				if !yield(h) {
					return
				}
			}
		}
	}
}

// LastPassedBelow returns the highest number under seq that has a passed version, or zero.
func (s *Store) LastPassedBelow(producer ident.Key, seq uint64) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	if at := h.passed.search(seq); at > 0 {
		return h.passed[at-1].Header.Seq
	}
	return 0
}

// FirstWithoutBody returns the lowest number from first on of which all held versions are passed, or zero.
func (s *Store) FirstWithoutBody(producer ident.Key, first uint64) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	for _, e := range h.passed[h.passed.search(first):] {
		if !slices.ContainsFunc(h.versions(e.Header.Seq), func(other *entry) bool { return !other.Passed }) {
			return e.Header.Seq
		}
	}
	return 0
}

// Released returns the number up to which the consumers keep none of a producer's blocks. A late sibling puts it below their places.
func (s *Store) Released(producer ident.Key) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.retention.released(s.index.of(producer), nil)
}

// ProducersWithPassed returns those of which a passed block is held.
func (s *Store) ProducersWithPassed() []ident.Key {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return producersOf(s.index.withPassed)
}

// admitBody is admit for the body of a passed block. To lack room for it is no fault of the store's. The caller holds mu.
func (s *Store) admitBody(item *Item, own, pending int64) (needed bool, err error) {
	if !s.space.fitsBody(item.Header, own, pending) {
		return false, ErrKeptForLive
	}
	return true, nil
}

// RoomForBody reports whether a passed block's body would fit, behind the bytes of others that are awaited.
func (s *Store) RoomForBody(h *block.Header, awaited int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.space.fitsBody(h, awaited, awaited)
}

// fitsBody is fits for the body of a passed block.
func (p *space) fitsBody(header *block.Header, own, pending int64) bool {
	e := p.index.of(header.Producer).find(header)
	return e != nil && p.fits(header, publishedAt(&e.Record), own, pending) == nil
}

// addBody is add for the entry that takes a passed one's place, and reports whether it is such a one.
func (x *index) addBody(e *entry) bool {
	passed := x.of(e.Header.Producer).find(e.Header)
	if passed == nil {
		return false
	}
	e.old, e.unasked, e.alone, e.delivered = passed.old, passed.unasked, passed.alone, passed.delivered
	x.add(e)
	return true
}
