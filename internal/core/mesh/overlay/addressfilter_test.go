package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

func TestAHomeWhoseNATFiltersByAddressDoesNotCountItself(t *testing.T) {
	knownbug.Expect(t, "it counts itself as reachable")
	n := newNet(t)
	n.found(1)
	node := n.add(true)
	node.anyPort = true
	node.configure = func(c *Config) { c.Listen = netip.MustParseAddrPort("192.168.1.2:7000") }
	node.start()
	if n.run(time.Minute); node.Proven() {
		t.Error("it counts itself as reachable")
	}
}
