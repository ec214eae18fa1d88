package store

import (
	"net/netip"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Peer is another node, and where it was last met.
type Peer struct {
	Key  ident.Key      `json:"key"`
	Addr netip.AddrPort `json:"addr"`
}

// SetPeers durably replaces the peers whose answers the node needs after a start. The caller must not
// change them afterwards.
func (s *Store) SetPeers(peers []Peer) error {
	return s.changeHeads(func(change *heads) { change.Peers = append([]Peer{}, peers...) })
}

// Peers returns what SetPeers recorded, which the caller must not change.
func (s *Store) Peers() []Peer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.peers
}
