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

// AwaitsHeader reports whether a header has one of the Unverified numbers.
func (s *Store) AwaitsHeader(header *block.Header) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, found := slices.BinarySearch(s.index.of(header.Producer).unverified, header.Seq)
	return found
}

// Verify shows a header to the consumers, for the next Prune. The caller has checked the signature. The age includes downtime.
func (s *Store) Verify(header *block.Header, age time.Duration, now env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.Consumers.Set {
		c.Verify(header, s.epoch+now+s.index.downtime(env.Never)-age)
	}
}

// unverifiedOf returns the Unverified numbers of a history that is released up to a number.
func (r *retention) unverifiedOf(h *history, released uint64) (numbers []uint64) {
	producer := h.beforeBase.Producer
	for _, c := range r.consumers.Set {
		if c.Seq(producer) > released && r.space.needsRoom(h) {
			numbers = append(numbers, c.Unverified(producer, r, c.Released(producer, r))...)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
