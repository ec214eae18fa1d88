package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// Node 0 remembers nine others, of which three are left, so only ready peers can give it a quorum.
func TestNeighboursOnOnePrivateSubnetAreNoQuorumOfAPublicNetwork(t *testing.T) {
	for name, c := range map[string]struct {
		left  []string
		gone  string // the address of one of the others
		ready bool
	}{
		"one behind the same provider": {[]string{"100.64.0.7", "100.64.0.7", "100.64.0.7"}, "198.18.1.1", false},
		"three on its LAN":             {[]string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, "198.18.1.1", false},
		"three LANs":                   {[]string{"10.0.1.1", "10.0.2.1", "10.0.3.1"}, "198.18.1.1", true},
		"the LAN is the network":       {[]string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, "10.0.0.4", true},
	} {
		t.Run(name, func(t *testing.T) {
			if !c.ready {
				knownbug.Expect(t, "ready is true")
			}
			w := idleWorld(t, 10, 1)
			for i, ip := range append(c.left, c.gone) {
				w.nodes[1+i].ip = netip.MustParseAddr(ip)
			}
			for _, n := range w.nodes {
				n.start()
			}
			w.ready(w.nodes...)
			w.run(2 * time.Second)
			for _, n := range w.nodes[1+len(c.left):] {
				n.kill()
			}
			w.nodes[0].restart(nil)
			if ready := w.clock.RunUntil(time.Minute, w.nodes[0].Ready); ready != c.ready {
				t.Errorf("ready is %v", ready)
			}
		})
	}
}
