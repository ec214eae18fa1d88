package overlay

import (
	"github.com/larkcast/larkcast/internal/core/mesh/session"
)

const (
	// A public subnet has at most subnetPlaces in the table. Its other sessions only let nodes join and ask.
	subnetPlaces, maxSubnetSessions = 128, 384
	// The node's own subnet is exempt from below fewSubnets others, until there are manySubnets.
	fewSubnets, manySubnets = 16, 24
)

// reviseExemption treats the node's own subnet like a LAN while it knows few others. A network that runs at one
// hosting provider could otherwise never know whole neighbourhoods. In a wider network the node's next-door
// neighbours gain nothing, and they cannot bring the exemption about, since that takes the absence of others.
func (o *Overlay) reviseExemption() {
	home, enough := session.SubnetOf(o.reach.endpoint.observed), fewSubnets
	if o.roster.exempt != 0 {
		enough = manySubnets
	}
	others := map[session.Subnet]bool{}
	for i := 0; i < len(o.roster.items) && home != 0; i++ {
		if subnet := session.SubnetOf(o.roster.items[i].Addr); subnet != 0 && subnet != home {
			if others[subnet] = true; len(others) == enough {
				home = 0
			}
		}
	}
	if home == o.roster.exempt {
		return
	}
	o.roster.exempt = home
	clear(o.roster.bySubnet)
	for _, c := range o.roster.items {
		c.subnet = o.roster.subnetOf(c.Addr)
		o.roster.countIn(c.subnet, 1)
	}
	o.cells.invalidateAll()
	o.replan()
}

// makeRoomIn reports whether a subnet may have one more session. If it is full, its oldest that has no place
// in the table is closed, so that the nodes that came first cannot keep the others from joining.
func (o *Overlay) makeRoomIn(subnet session.Subnet) bool {
	if o.roster.sessionsIn(subnet) < maxSubnetSessions {
		return true
	}
	var oldest *contact
	for _, c := range o.roster.items {
		if c.subnet == subnet && !o.protected(c) && (oldest == nil || c.opened < oldest.opened) {
			oldest = c
		}
	}
	return o.displace(oldest)
}
