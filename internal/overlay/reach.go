package overlay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/session"
	"github.com/larkcast/larkcast/internal/wire"
)

// Reach is what a node knows about whether strangers can open a session with it.
type Reach string

// The states of Reach. A node acts the same in ReachUnknown as in ReachNAT.
const (
	ReachUnknown Reach = "unknown"
	ReachOpen    Reach = "reachable"
	ReachNAT     Reach = "nat"
)

const (
	// knockers is how many peers are asked to knock for one Check.
	knockers = 3
	// checkCost is what a Check takes from a peer's allowance of requests.
	checkCost = 5
	// failedChecks in a row, in which strangers knocked and nothing arrived, mean NAT.
	failedChecks = 3
	checkWait    = 1500 * time.Millisecond
	// A check that proves nothing is repeated ever later, up to slowestCheck.
	slowestCheck = 30 * time.Second
	recheckAfter = 5 * time.Minute
	// In its first youngFor a node may be reached through mappings that its last run left in a NAT.
	youngFor = 45 * time.Second
)

type reachability struct {
	state   Reach
	timer   *env.Timer
	address netip.AddrPort // as the peers of the widest scope see it
	scope   session.Scope

	// The present check.
	asked            *contact
	knocked, arrived bool

	failures int
	wait     time.Duration
}

// Visited takes a datagram from a stranger as proof. One from the node's own LAN proves nothing about
// the peers that it has beyond.
func (h host) Visited(from netip.AddrPort, stranger bool) {
	h.reach.arrived = true
	if stranger && (h.reach.scope < session.Public || session.ScopeOf(from) == session.Public) {
		h.proveReachable()
	}
}

// presumeReachable takes the word of the operator, or of the last run, that the node's address is open.
func (o *Overlay) presumeReachable() {
	if o.reach.state == ReachUnknown {
		o.proveReachable()
	}
}

func (o *Overlay) proveReachable() {
	r := &o.reach
	r.asked, r.failures, r.wait = nil, 0, 0
	if age := o.env.Now() - o.join.started; age < youngFor {
		r.timer.Reset(youngFor - age)
	} else {
		r.timer.Reset(recheckAfter)
	}
	o.setReach(ReachOpen)
}

func (o *Overlay) setReach(state Reach) {
	was := o.Reachable()
	if o.reach.state = state; was == o.Reachable() {
		return
	}
	o.table.version++
	for _, c := range o.roster.items {
		o.pingSoon(c)
	}
	for _, c := range o.cells {
		c.searchSoon()
	}
	o.replan()
}

func (o *Overlay) observed(by *contact, addr netip.AddrPort) {
	r := &o.reach
	if scope := session.ScopeOf(by.Addr); scope >= r.scope && meaningful(addr, by.Addr) {
		r.address, r.scope = addr, scope
	}
	if !r.timer.Active() {
		r.timer.Reset(0)
	}
}

func (o *Overlay) askForKnocks(c *contact) {
	o.reach.asked = c
	o.reach.timer.Reset(checkWait)
	o.send(c, &wire.Check{})
}

// checkReach judges the present check, which brought no proof, or starts the next.
func (o *Overlay) checkReach() {
	r := &o.reach
	if r.asked == nil {
		r.knocked, r.arrived = false, false
		if c := o.randomContact(func(c *contact) bool { return !c.Suspect() && session.ScopeOf(c.Addr) >= r.scope }); c != nil {
			o.askForKnocks(c)
		} else {
			r.timer.Reset(slowestCheck)
		}
		return
	}
	r.asked = nil
	failed := r.knocked && !r.arrived
	if failed {
		r.failures++
	}
	switch {
	case r.failures >= failedChecks:
		r.failures = 0
		o.setReach(ReachNAT)
		r.timer.Reset(recheckAfter)
	case failed:
		r.timer.Reset(0)
	case o.Reachable() && r.wait == slowestCheck:
		r.timer.Reset(recheckAfter)
	default:
		r.timer.Reset(r.wait)
		r.wait = min(2*r.wait+checkWait, slowestCheck)
	}
}

func (o *Overlay) onCheck(from *contact) {
	if !o.afford(from, checkCost) {
		return
	}
	var asked [knockers]*contact
	for i := range asked {
		asked[i] = o.randomContact(func(c *contact) bool {
			return c != from && !c.Suspect() && !slices.Contains(asked[:i], c) &&
				c.Addr.Addr().Is4() == from.Addr.Addr().Is4() && meaningful(from.Addr, c.Addr)
		})
		if asked[i] == nil {
			return
		}
		o.send(asked[i], &wire.Knock{Addr: from.Addr})
	}
}

func (o *Overlay) onKnock(from *contact, m *wire.Knock) {
	if o.afford(from, 1) && meaningful(m.Addr, from.Addr) && o.sessions.Knock(m.Addr) {
		o.send(from, &wire.Knocked{Addr: m.Addr})
	}
}

func (o *Overlay) onKnocked(from *contact, m *wire.Knocked) {
	if c := o.roster.byAddr[m.Addr]; c != nil && c != from {
		if o.afford(from, 1) {
			o.send(c, m)
		}
	} else if from == o.reach.asked {
		o.reach.knocked = true
	}
}
