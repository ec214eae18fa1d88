package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
)

func TestWhatALANHasShownOfTheReachDoesNotOutlastTheFirstPublicPeer(t *testing.T) {
	for caller, stays := range map[string]bool{"240.10.0.2:7000": false, "10.244.0.2:7000": false, "198.18.9.2:7000": true} {
		n := newNet(t)
		node := n.addAt(netip.MustParseAddrPort("198.18.2.2:7000"), true).start()
		host{node.Overlay}.Visited(netip.MustParseAddrPort(caller), session.StrangerHello)
		if !node.Reachable() {
			t.Fatalf("a call from %s proved nothing", caller)
		}
		public := n.addAt(netip.MustParseAddrPort("198.18.1.2:7000"), false).start()
		node.Turn(func() { node.SetBootstrap([]netip.AddrPort{public.addr}) })
		if n.run(3 * time.Second); node.peerFor(public) == nil || node.Reachable() != stays {
			t.Errorf("after a call from %s it has %+v", caller, node.Status())
		}
	}
}
