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

// SetCrowd durably records how many other nodes this node has known of, and those that it has met,
// so that after a restart it does not take the nodes in reach for the whole network.
func (s *Store) SetCrowd(n int, met ...Member) error {
	return s.write(func() error {
		state := s.heads()
		if state.Crowd == n && slices.Equal(state.Met, met) {
			return nil
		}
		state.Crowd, state.Met = n, met
		return s.writeHeads(state)
	})
}

// Crowd returns what SetCrowd recorded. The caller must not change met.
func (s *Store) Crowd() (n int, met []Member) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.crowd, s.met
}
