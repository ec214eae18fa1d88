package nat_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
)

func (w *world) addPublic(count int) (nodes []*node) {
	for range count {
		nodes = append(nodes, w.add("public", w.site(), nil))
	}
	return nodes
}

// awaitPeer waits until one node has a working session with another at an address that begins with prefix.
func (w *world) awaitPeer(n, other *node, prefix string) {
	w.t.Helper()
	w.await(n.kind+" has "+other.kind+" at "+prefix, time.Minute, func() bool {
		peers, _ := n.Peers(w.t.Context()) // it may not have started
		return slices.ContainsFunc(peers, func(p larkcast.Peer) bool {
			return p.Key == other.key && strings.HasPrefix(p.Address, prefix) && !p.Silent && p.Role != "guest"
		})
	})
}

func TestASeedAnswersFromItsSecondAddress(t *testing.T) {
	w := newWorld(t)
	seed := w.add("seed", w.site(), nil)
	second := strings.TrimSuffix(seed.host.address, "2") + "3"
	seed.host.sh("ip addr add %s/24 dev eth0", second)
	w.addPublic(2)
	home := w.addHome("cone", w.site().translate(cone, 30))
	w.start(second + ":7400")
	w.awaitReady()
	w.awaitPeer(home, seed, second)
	w.broadcast(seed)
}

// Such a host is called at its stable address, and would send from a temporary one that comes and goes.
func TestIPv6PrivacyAddressesComeAndGo(t *testing.T) {
	w := newWorld(t)
	var stable []string
	for range 4 {
		site := w.site()
		address := w.addIPv6(site)
		site.sh("ip -4 addr flush dev eth0; sysctl -q net.ipv6.conf.eth0.use_tempaddr=2; ip addr change %s/64 dev eth0 mngtmpaddr", address)
		w.await("the host sends from a temporary address", time.Minute, func() bool { // the kernel makes it usable in the background
			route := string(site.sh("ip -6 route get 2001:db8:ffff::1"))
			return strings.Contains(route, "src 2001:db8:") && !strings.Contains(route, "src "+address+" ")
		})
		w.add("IPv6", site, nil)
		stable = append(stable, "["+address+"]:7400")
	}
	seed, moved := w.nodes[0], w.nodes[1]
	w.start(stable[0])
	w.awaitReady()
	w.awaitPeer(moved, seed, stable[0])
	w.broadcast(seed)

	for _, n := range []*node{seed, moved} {
		n.host.sh("ip -6 addr flush dev eth0 temporary")
	}
	w.broadcast(moved)
	w.awaitPeer(seed, moved, stable[1])
}

func TestANodeWithNoPeerFollowsItsSeedsName(t *testing.T) {
	w := newWorld(t)
	seed, joiner, gone := w.add("seed", w.site(), nil), w.add("joiner", w.site(), nil, "--bootstrap=seed.test:7400"), w.site()
	hosts := filepath.Join(t.TempDir(), "hosts")
	point := func(at *host) { must(t, os.WriteFile(hosts, []byte(at.address+" seed.test\n"), 0o600)) }
	point(gone)
	// ip netns exec gives the node a mount namespace of its own.
	joiner.under = []string{"sh", "-ec", `mount --bind "$0" /etc/hosts; exec "$@"`, hosts}
	w.start()
	time.Sleep(3 * time.Second)
	if joiner.Ready(t.Context()) == nil {
		t.Fatal("it is ready without a peer")
	}
	point(seed.host)
	w.awaitPeer(joiner, seed, seed.host.address)
}

// forward makes a router send what arrives at an outside port to a host's port 7400.
func (h *host) forward(port int, to *host) {
	h.sh(`nft 'add rule inet filter pre iifname "eth0" udp dport %d dnat ip to %s:7400'`, port, to.address)
}

func TestNodesThatJoinThroughAProxyOutliveTheirSeed(t *testing.T) {
	w := newWorld(t)
	proxy := w.site().translate(cone, 120)
	seed := w.addHome("seed", proxy)
	proxy.forward(7400, seed.host)
	proxy.sh(`nft 'add rule inet filter post oifname "p1" masquerade'`)
	public := w.addPublic(5)
	w.start(proxy.address + ":7400")
	w.awaitReady()
	w.await("the seed notes the proxy", time.Minute, func() bool {
		status, err := seed.Status(t.Context())
		return err == nil && slices.ContainsFunc(status.Notes, func(n larkcast.Note) bool { return n.Code == "proxied" })
	})
	for _, n := range public[1:] {
		w.awaitPeer(public[0], n, n.host.address)
	}
	seed.stop()
	w.nodes = public
	w.broadcast(public[0])
}

func TestANodeIsDialedAtThePortThatItAdvertises(t *testing.T) {
	w := newWorld(t)
	seed := w.addPublic(3)[0]
	router := w.site().translate(symmetric, 30)
	forwarded := w.addHome("forwarded", router, "--advertise=:17400")
	router.forward(17400, forwarded.host)
	// This one can meet it only by dialing, and starts when it has joined.
	caller := w.addHome("symmetric", w.site().translate(symmetric, 30))
	caller.under = []string{"sh", "-ec", `sleep 4; exec "$@"`, "sh"}
	w.start(seed.host.address + ":7400")
	w.awaitPeer(caller, forwarded, router.address+":17400")
	w.awaitReach(forwarded, "reachable")
}
