package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The chain counts ready peers by the subnets of their origins. Each of these calls from the node's LAN, says that it
// has dialed a public address, and names a public one of its own. A proxy's callers answer there, and neighbours do not.
func TestNeighboursThatClaimToHaveDialedAPublicAddressAreNoQuorum(t *testing.T) {
	for answersThere, want := range map[bool]int{false: 1, true: 3} {
		n := newNet(t)
		n.found(1)
		n.grow(3, time.Second)
		n.run(5 * time.Second)
		node, subnets := n.nodes[0], map[session.Subnet]bool{}
		for i, caller := range n.nodes[1:] {
			public := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i), 1}), 7000)
			c := node.roster.byAddr[caller.addr]
			c.dialed = false
			node.onObserved(c, netip.MustParseAddrPort("198.18.9.1:7000"))
			node.reach.onAdvertised(c, public)
			if answersThere {
				node.Handle(&c.Peer, &wire.Response{Token: c.advertised.token})
			}
			subnets[session.AnySubnetOf(node.Origin(&c.Peer))] = true
		}
		if len(subnets) != want {
			t.Errorf("they pass for %d subnets, if it is %v that they answer at their public addresses", len(subnets), answersThere)
		}
	}
}
