package store

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Unverified is where consumers stand ahead of a full store. Their blocks stay until the header of one of these
// numbers shows that their positions are of this history, and not from before a reset.
type Unverified struct {
	Producer ident.Key
	Numbers  []uint64 // rising; never changed in place
}

// Unverified returns what the last Prune found. The caller asks peers for those headers, and passes them to Verify.
func (s *Store) Unverified() []Unverified {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.retention.unverified)
}

// Untraced returns the numbers from which a full store follows its consumers' branches down, to see whether they
// lead to its own blocks. The caller asks for those headers and the ones below, and passes them to Verify, the highest first.
func (s *Store) Untraced(producer ident.Key) []uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.retention.untraced(s.index.of(producer))
}

func (r *retention) untraced(h *history) (numbers []uint64) {
	if len(h.unverified) == 0 {
		return nil
	}
	for _, c := range r.consumers.Set {
		numbers = append(numbers, c.Untraced(h.beforeBase.Producer)...)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// AwaitsHeader reports whether a header has one of the Unverified or Untraced numbers.
func (s *Store) AwaitsHeader(header *block.Header) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(header.Producer)
	return slices.Contains(h.unverified, header.Seq) || slices.Contains(s.retention.untraced(h), header.Seq)
}

// Verify shows a header to the consumers, for the next Prune. The caller has checked the signature. The age includes downtime.
// It reports whether the Untraced numbers have moved down.
func (s *Store) Verify(header *block.Header, age time.Duration, now env.Time) (traced bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.Consumers.Set {
		traced = c.Verify(header, s.epoch+now+s.index.downtime(env.Never)-age, s.epoch+now, s.retention) || traced
	}
	return traced
}

// unverifiedOf returns the Unverified numbers of a history that is released up to a number.
func (r *retention) unverifiedOf(h *history, released uint64) (numbers []uint64) {
	producer := h.beforeBase.Producer
	for _, c := range r.consumers.Set {
		if c.Seq(producer) > released && r.space.needsRoom(h) {
			numbers = append(numbers, c.Unverified(producer, r, c.Released(producer, r))...)
			numbers = append(numbers, c.Untraced(producer)...)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
