package session

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The latest maxOutdated peers that were refused for their release are reported, each for outdatedFor.
const maxOutdated, outdatedFor = 8, 10 * time.Minute

// outdatedPeer is a peer that was refused because it lacks an ability of wire.Oldest.
type outdatedPeer struct {
	addr    netip.AddrPort
	refused env.Time
}

// supports reports whether a peer's release is recent enough for a session, or counts a drop.
func (l *Layer) supports(addr netip.AddrPort, abilities *wire.Abilities) bool {
	l.outdated = slices.DeleteFunc(l.outdated, func(p outdatedPeer) bool { return p.addr == addr })
	if oldest := wire.Oldest(); abilities.Covers(&oldest) {
		return true
	}
	l.env.Count("drop_handshake_outdated")
	l.outdated = env.AppendLatest(l.outdated, maxOutdated, outdatedPeer{addr, l.env.Now()})
	return false
}

// Outdated returns the addresses of peers that were lately refused because their release is too old, in order.
func (l *Layer) Outdated() (addrs []netip.AddrPort) {
	for _, p := range l.outdated {
		if l.env.Now()-p.refused < outdatedFor {
			addrs = append(addrs, p.addr)
		}
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	return addrs
}
