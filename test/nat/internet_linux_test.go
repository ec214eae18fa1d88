package nat_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
)

// host is a network namespace. None has a route out of the test.
type host struct {
	t       *testing.T
	name    string
	address string // on eth0
	port    int    // of its parent, to which eth0 is cabled
	ports   int
}

var hosts atomic.Int32

func newHost(t *testing.T) *host {
	h := &host{t: t, name: fmt.Sprintf("larkcast-%d-%d", os.Getpid(), hosts.Add(1))}
	run(t, exec.Command("ip", "netns", "add", h.name))
	t.Cleanup(func() { run(t, exec.Command("ip", "netns", "del", h.name)) })
	h.sh("ip link set lo up; sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0")
	return h
}

func run(t *testing.T, c *exec.Cmd) []byte {
	t.Helper()
	var complaints strings.Builder
	c.Stderr = &complaints
	out, err := c.Output()
	if err != nil {
		t.Fatalf("%v: %v: %s", c, err, &complaints)
	}
	return out
}

func (h *host) command(args ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", h.name}, args...)...)
}

func (h *host) sh(format string, args ...any) []byte {
	h.t.Helper()
	return run(h.t, h.command("sh", "-ec", fmt.Sprintf(format, args...)))
}

// start runs a program until stop is called or the test ends, whose log then shows what it printed.
func (h *host) start(args ...string) (stop func()) {
	var log strings.Builder
	c := h.command(args...)
	c.Stderr, c.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := c.Start(); err != nil {
		h.t.Fatal(err)
	}
	stop = func() {
		_ = c.Process.Signal(syscall.SIGTERM) // it may have ended
		_ = c.Wait()
	}
	h.t.Cleanup(func() {
		if stop(); h.t.Failed() && *logs {
			h.t.Logf("%s at %s:\n%s", args[0], h.address, &log)
		}
	})
	return stop
}

// attach cables a new host to this one, on the /24 that prefix begins, and routes it through here.
func (h *host) attach(prefix string) *host {
	h.ports++
	child := newHost(h.t)
	h.sh("ip link add p%[1]d type veth peer name eth0 netns %[2]s; ip link set p%[1]d up", h.ports, child.name)
	child.sh("ip link set eth0 up")
	child.port = h.ports
	h.number(child, prefix)
	return child
}

func (h *host) number(child *host, prefix string) {
	child.address = prefix + ".2"
	h.sh("ip addr add %s.1/24 dev p%d", prefix, child.port)
	child.sh("ip -4 addr flush dev eth0; ip addr add %[1]s.2/24 dev eth0; ip route replace default via %[1]s.1", prefix)
}

// internet joins the sites, and counts the bytes of full datagrams between each two addresses.
type internet struct {
	*host
	sites int
}

func newInternet(t *testing.T) *internet {
	n := &internet{host: newHost(t)}
	n.sh(`nft 'table ip traffic { set pairs { type ipv4_addr . ipv4_addr; flags dynamic; counter; };
		chain pass { type filter hook forward priority 0; meta length > 1100 add @pairs { ip saddr . ip daddr }; }; }'`)
	return n
}

// prefix is in 44.128/16, which is set aside for tests. The ranges for documentation and benchmarks
// will not do: miniupnpd takes them for a second NAT.
func (n *internet) prefix() string {
	n.sites++
	return fmt.Sprintf("44.128.%d", n.sites)
}

func (n *internet) site() *host { return n.attach(n.prefix()) }

// addIPv6 gives a site a public IPv6 address too.
func (n *internet) addIPv6(site *host) (address string) {
	prefix := fmt.Sprintf("2001:db8:%d::", site.port)
	n.sh("ip addr add %s1/64 dev p%d", prefix, site.port)
	site.sh("ip addr add %[1]s2/64 dev eth0; ip -6 route add default via %[1]s1", prefix)
	return prefix + "2"
}

// carried returns the bytes from one address to another since the last call.
func (n *internet) carried() map[[2]string]int {
	var listing struct {
		Nftables []struct {
			Set struct {
				Elem []struct {
					Elem struct {
						Val     struct{ Concat [2]string }
						Counter struct{ Bytes int }
					}
				}
			}
		}
	}
	if err := json.Unmarshal(n.sh("nft -j list set ip traffic pairs; nft flush set ip traffic pairs"), &listing); err != nil {
		n.t.Fatal(err)
	}
	bytes := map[[2]string]int{}
	for _, item := range listing.Nftables {
		for _, e := range item.Set.Elem {
			bytes[e.Elem.Val.Concat] = e.Elem.Counter.Bytes
		}
	}
	return bytes
}

// The ways in which a router picks the outside port.
const (
	cone      = "masquerade"
	symmetric = "masquerade fully-random"
)

// translate makes the host a home router with no hairpin, whose idle flows end after some seconds.
func (h *host) translate(how string, seconds int) *host {
	h.sh(`nft 'table inet filter { chain miniupnpd {}; chain prerouting_miniupnpd {}; chain postrouting_miniupnpd {};
		chain in { type filter hook input priority 0; iifname "eth0" drop; };
		chain pre { type nat hook prerouting priority -100; jump prerouting_miniupnpd; };
		chain post { type nat hook postrouting priority 100; jump postrouting_miniupnpd; oifname "eth0" %s; }; }'
		sysctl -q net.netfilter.nf_conntrack_udp_timeout=%[2]d net.netfilter.nf_conntrack_udp_timeout_stream=%[2]d`, how, seconds)
	return h
}

// limitFlows makes a router refuse new flows while it holds that many.
func (h *host) limitFlows(flows int) *host {
	h.sh(`nft 'table inet filter { chain pass { type filter hook forward priority 0; ct state new ct count over %d drop; }; }'`, flows)
	return h
}

// home returns a host behind this router.
func (h *host) home() *host { return h.attach(fmt.Sprintf("192.168.%d", hosts.Load())) }

// offer runs miniupnpd on a router's first port, with one protocol: "natpmp" or "upnp".
func (h *host) offer(protocol string) {
	dir := h.t.TempDir()
	config := filepath.Join(dir, "miniupnpd.conf")
	other := map[string]string{"natpmp": "upnp", "upnp": "natpmp"}[protocol]
	text := fmt.Sprintf("ext_ifname=eth0\nlistening_ip=p1\nenable_%s=yes\nenable_%s=no\n"+
		"secure_mode=yes\nuuid=00000000-0000-4000-8000-000000000001\n", protocol, other)
	if err := os.WriteFile(config, []byte(text), 0o600); err != nil {
		h.t.Fatal(err)
	}
	h.start("miniupnpd", "-d", "-4", "-f", config, "-P", filepath.Join(dir, "pid"))
}

func (h *host) forwards() bool {
	return strings.Contains(string(h.sh("nft list chain inet filter prerouting_miniupnpd")), "dnat")
}
