package overlay

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// maxDeparted bounds the departed peers that are kept. One such witness is enough for a node that comes back.
const maxDeparted = 128

// departed is the unreachable peers whose sessions have ended, oldest first. A NAT's mappings outlast a session.
// A peer that comes back with an empty disk must be told of its last run, or it takes what they let in for proof.
type departed []departure

type departure struct {
	key  ident.Key
	addr netip.AddrPort
	run  uint16
	at   env.Time
}

func (d *departed) add(c *contact, now env.Time) {
	if !c.introduced {
		return
	}
	*d = slices.DeleteFunc(*d, func(old departure) bool { return old.key == c.Key || now-old.at >= youngFor })
	if !c.Reachable {
		*d = env.AppendLatest(*d, maxDeparted, departure{c.Key, c.Addr, c.run, now})
	}
}

// hasEarlierRun reports whether another run of a peer was lately at its address.
func (d departed) hasEarlierRun(c *contact, run uint16, now env.Time) bool {
	return slices.ContainsFunc(d, func(old departure) bool {
		return old.key == c.Key && old.addr == c.Addr && old.run != run && now-old.at < youngFor
	})
}
