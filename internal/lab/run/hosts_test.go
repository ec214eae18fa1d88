package run

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/clock"
)

func TestEveryNodeHasOneMachineAndOneAddress(t *testing.T) {
	l := layout{BasePort: 9000, Nodes: 10_008}
	for host := netip.MustParseAddr("127.1.0.1"); len(l.Hosts) < 1000; host = host.Next() {
		l.Hosts = append(l.Hosts, host)
	}
	d := newDirectory(l)
	for node := range l.Nodes {
		address := l.Address(node)
		l.Self = d.machines[address.Addr()]
		if back, known := d.Node(address); !known || back != node || !l.mine(node) || int(address.Port()) >= l.BasePort+l.ports() {
			t.Fatalf("node %d is at %v, which is node %d (%v)", node, address, back, known)
		}
	}
	for _, stranger := range []netip.AddrPort{l.clocks()[999], l.Address(l.Nodes), netip.MustParseAddrPort("127.2.0.1:9001")} {
		if node, known := d.Node(stranger); known {
			t.Errorf("%v is taken for node %d", stranger, node)
		}
	}
}

func TestLabsThatStartTogetherGetDifferentPorts(t *testing.T) {
	var labs [6]Lab
	var claims sync.WaitGroup
	for i := range labs {
		l := &labs[i]
		l.clock, l.layout = clock.New(time.Now()), layout{Hosts: []netip.Addr{netip.MustParseAddr("127.0.0.1")}, Nodes: 50}
		claims.Go(func() {
			if err := l.claimPorts(); err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(func() { l.sync.Close() })
		})
	}
	claims.Wait()
	bases := map[int]bool{}
	for i := range labs {
		bases[labs[i].layout.BasePort] = true
	}
	if len(bases) != len(labs) {
		t.Errorf("%d labs took the ranges at %v", len(labs), bases)
	}
}

func TestHostsComeFromAListOrAFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(file, []byte("127.0.0.2\r\n127.0.0.1\r\n\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	want := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")}
	for _, list := range []string{"127.0.0.2, 127.0.0.1", "127.0.0.2,localhost", "@" + file} {
		if got, err := ResolveHosts(t.Context(), list); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gave %v, %v", list, got, err)
		}
	}
	for list, want := range map[string]string{",": "empty", "@" + file + "x": "no such file", "192.0.2.1,localhost": "loopback"} {
		if _, err := ResolveHosts(t.Context(), list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", list, err, want)
		}
	}
}

func TestAHostIsNamedOnlyForWhatItExceeded(t *testing.T) {
	if found := limits(check.HostLoad{LateP99: 0.003, BusyP95: 0.6, SyncP99: 0.01}); found != nil {
		t.Errorf("a host that kept up: %q", found)
	}
	if found := limits(check.HostLoad{LateP99: 0.080, Lost: 0.02}); len(found) != 2 ||
		!strings.Contains(found[0], "80 ms late") || !strings.Contains(found[1], "2.00% of the real packets") {
		t.Errorf("a late host that lost packets: %q", found)
	}
}
