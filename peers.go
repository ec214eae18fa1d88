package larkcast

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/bootstrap"
	"github.com/larkcast/larkcast/internal/datadir"
	"github.com/larkcast/larkcast/internal/network"
)

// Peers are written to disk soon after the start, in case of an early crash, and then ever less often.
const (
	firstRemembering = 2 * time.Second
	lastRemembering  = 5 * time.Minute
)

// resolve returns the bootstrap addresses, and whether every name had some.
func (n *Node) resolve(ctx context.Context, r *bootstrap.Resolver, nw *network.Network) ([]netip.AddrPort, bool) {
	addresses, err := r.Resolve(ctx, slices.Concat(n.config.Bootstrap, nw.Bootstrap))
	if err != nil && ctx.Err() == nil {
		n.config.Logger.Warn("cannot resolve a bootstrap name", "error", err, "retry_in", r.Pause())
	}
	return addresses, err == nil
}

// keepResolving tells the core of new bootstrap addresses until the node is closed.
func (n *Node) keepResolving(r *bootstrap.Resolver) {
	for {
		select {
		case <-n.life.Done():
			return
		case <-n.reloaded:
		case <-time.After(r.Pause()):
		}
		var nw *network.Network
		_ = n.driver.Do(func() { nw = n.network }) // the driver outlives this goroutine
		addresses, _ := n.resolve(n.life, r, nw)
		_ = n.driver.Do(func() { n.core.Overlay.SetBootstrap(addresses) })
	}
}

// keepRemembering saves good peers, so that a restart does not depend on the bootstrap nodes.
func (n *Node) keepRemembering() {
	var saved []netip.AddrPort
	for pause := firstRemembering; n.life.Err() == nil; pause = min(2*pause, lastRemembering) {
		select {
		case <-n.life.Done():
		case <-time.After(pause):
		}
		var peers []netip.AddrPort
		_ = n.driver.Do(func() { peers = n.core.Overlay.Remember() }) // the driver outlives this goroutine
		if len(peers) == 0 || slices.Equal(peers, saved) {
			continue
		}
		if err := datadir.SavePeers(n.config.DataDir, peers); err != nil {
			n.config.Logger.Warn("cannot remember peers", "error", err)
			continue
		}
		saved = peers
	}
}
