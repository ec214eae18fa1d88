package nat_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast"
)

// blockUDP has a host's firewall drop all UDP, until the returned function is called.
func (h *host) blockUDP() (lift func()) {
	h.sh(`nft 'table inet office { chain in { type filter hook input priority 0; meta l4proto udp drop; };
		chain out { type filter hook output priority 0; meta l4proto udp drop; }; }'`)
	return func() { h.sh("nft delete table inet office") }
}

func (w *world) awaitTransport(n *node, want larkcast.Transport) {
	w.t.Helper()
	w.await(n.kind+" is on "+string(want), time.Minute, func() bool {
		status, err := n.Status(w.t.Context())
		return err == nil && status.Transport == want
	})
}

func TestNodesWithoutUDPUseTheKernelsTCP(t *testing.T) {
	w := newWorld(t)
	var bootstrap []string
	for range 3 {
		site := w.site()
		w.add("public", site, nil)
		bootstrap = append(bootstrap, site.address+":7400", "["+w.addIPv6(site)+"]:7400")
	}
	public := w.nodes[0]
	var mapped []*node
	for _, protocol := range []string{"natpmp", "upnp"} {
		n := w.addHome(protocol, w.site().translate(symmetric, 30))
		n.router.offer(protocol)
		mapped = append(mapped, n)
	}
	office := w.addHome("office", w.site().translate(cone, 30))
	six := w.add("IPv6 only", w.site(), nil)
	w.addIPv6(six.host)
	six.host.sh("ip -4 addr flush dev eth0")
	six.host.blockUDP()
	lift := office.host.blockUDP()

	w.start(bootstrap...)
	w.awaitReady()
	w.awaitTransport(office, larkcast.TransportTCP)
	w.awaitTransport(six, larkcast.TransportTCP)
	for _, n := range mapped {
		w.awaitPeer(office, n, n.router.address)
	}
	w.broadcast(office, six, public)

	lift()
	w.awaitTransport(office, larkcast.TransportUDP)
	w.broadcast(office, public)

	office.host.blockUDP()
	w.awaitTransport(office, larkcast.TransportTCP)
	w.broadcast(office, public)
	for _, n := range mapped {
		if n.stop(); n.router.forwards() {
			t.Errorf("%s left a port forwarded", n.kind)
		}
	}
}
