package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A consumer that stands ahead of a full store keeps the blocks that no header proves taken. The store has no room for
// the blocks in between, so it follows the consumer's branches down through the headers that peers show.

// Tracing returns the producers for which the last Prune found such a consumer.
func (s *Store) Tracing() []ident.Key {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.retention.tracing
}

// Untraced returns, rising, the numbers to which the branches have been followed. The caller asks for those headers and
// the ones below, and passes them to Trace, the highest first.
func (s *Store) Untraced(producer ident.Key) []uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.retention.untraced(s.index.of(producer))
}

func (r *retention) untraced(h *history) (numbers []uint64) {
	if !h.tracing {
		return nil
	}
	for _, c := range r.consumers.Set {
		numbers = append(numbers, c.Untraced(h.beforeBase.Producer)...)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// AwaitsHeader reports whether a header has one of the Untraced numbers.
func (s *Store) AwaitsHeader(header *block.Header) bool {
	return slices.Contains(s.Untraced(header.Producer), header.Seq)
}

// Trace shows a header to the consumers, for the next Prune. The caller has checked the signature.
// It reports whether the Untraced numbers have moved down.
func (s *Store) Trace(header *block.Header) (traced bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.Consumers.Set {
		traced = c.Follow(header, s.retention) || traced
	}
	return traced
}

// beginTraces does so for a history that is released up to a number, and reports whether any awaits a header.
func (r *retention) beginTraces(h *history, released uint64) (awaits bool) {
	producer := h.beforeBase.Producer
	for _, c := range r.consumers.Set {
		if c.Seq(producer) > released && r.space.needsRoom(h) {
			c.Trace(producer, r)
			awaits = awaits || len(c.Untraced(producer)) > 0
		}
	}
	return awaits
}
