package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Hold is a note that this node's own blocks from the number First on are to be kept until Deadline, which does not count
// the node's downtime. The store only remembers it: Prune keeps what its caller says.
type Hold struct {
	Producer ident.Key `json:"producer"`
	First    uint64    `json:"first"`
	// Pending says that block First awaits its confirmation, so that there is no deadline yet.
	Pending  bool     `json:"pending,omitempty"`
	Deadline env.Time `json:"deadline_ns"` // by the store's clock on disk, and by the caller's elsewhere
}

// SetHolds durably replaces all holds. It writes nothing if they are the same.
func (s *Store) SetHolds(holds []Hold) error {
	return s.write(func() error {
		stored := shiftHolds(holds, s.epoch)
		if slices.Equal(stored, s.holds) {
			return nil
		}
		change := s.heads()
		change.Holds = stored
		return s.writeHeads(change)
	})
}

// Holds returns what SetHolds recorded.
func (s *Store) Holds() []Hold {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return shiftHolds(s.holds, -s.epoch)
}

// shiftHolds returns a copy, never nil, with the deadlines on another clock.
func shiftHolds(holds []Hold, by env.Time) []Hold {
	shifted := make([]Hold, len(holds))
	for i, hold := range holds {
		if !hold.Pending {
			hold.Deadline += by
		}
		shifted[i] = hold
	}
	return shifted
}
