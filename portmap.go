package larkcast

import (
	"net/netip"

	"github.com/larkcast/larkcast/internal/host/portmap"
)

// keepMapping has the home router forward the node's port until the node is closed, unless the operator
// has said how the node is reached, or that it must not be.
func (n *Node) keepMapping() {
	if c := &n.config; c.NoPortMapping || c.Advertise != "" || len(c.Sentries) > 0 || c.Transport == TransportTCP || n.addr.Addr().IsLoopback() {
		return
	}
	// The driver outlives this goroutine, so its calls cannot fail.
	mapper := portmap.Mapper{
		Port: n.addr.Port(), TCP: n.servesTCP(), Log: n.config.Logger,
		Seen: func() (seen netip.Addr) {
			_ = n.driver.Do(func() { seen = n.core.Overlay.Observed().Addr() })
			return seen
		},
		Mapped: func(outside netip.AddrPort) { _ = n.driver.Do(func() { n.core.Overlay.Advertise(outside) }) },
	}
	mapper.Run(n.life)
}
