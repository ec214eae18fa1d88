package store

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/ident"
)

// Member is another node, and where it was last met.
type Member struct {
	Key  ident.Key      `json:"key"`
	Addr netip.AddrPort `json:"addr"`
}

// Crowd is what a node knows of its network's size, so that after a restart it does not take the
// nodes in reach for all that there are.
type Crowd struct {
	Size  int      `json:"crowd"` // how many other nodes it has known of
	Met   []Member `json:"met,omitempty"`
	Doubt bool     `json:"doubt,omitempty"` // a lost disk may have known of more
}

// Equal reports whether two are the same.
func (c Crowd) Equal(other Crowd) bool {
	return c.Size == other.Size && c.Doubt == other.Doubt && slices.Equal(c.Met, other.Met)
}

// SetCrowd records the crowd durably. The caller must not change it afterwards.
func (s *Store) SetCrowd(crowd Crowd) error {
	return s.write(func() error {
		state := s.heads()
		if state.Equal(crowd) {
			return nil
		}
		state.Crowd = crowd
		return s.writeHeads(state)
	})
}

// Crowd returns what SetCrowd recorded, which the caller must not change.
func (s *Store) Crowd() Crowd {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.crowd
}
