package overlay

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// roster is every session, in the table or not. All parts of the overlay read it.
//
// Invariants:
//   - No two contacts share the leading 64 bits of their IDs, and none shares them with this node.
//   - A contact comes and goes only as the session layer opens and closes its session.
type roster struct {
	sorted[*contact]
	env      *env.Env
	byAddr   map[netip.AddrPort]*contact
	bySubnet map[session.Subnet]int
	opened   uint64 // sessions so far
	// exempt is the node's own public subnet while it is most of the network, and otherwise zero.
	exempt  session.Subnet
	avoided map[uint64]env.Time // until when, by leading ID bits
}

func newRoster(e *env.Env) *roster {
	return &roster{env: e, byAddr: map[netip.AddrPort]*contact{}, bySubnet: map[session.Subnet]int{}, avoided: map[uint64]env.Time{}}
}

func (r *roster) forgetAvoided() {
	maps.DeleteFunc(r.avoided, func(_ uint64, until env.Time) bool { return r.env.Now() >= until })
}

// randomContact returns one of the contacts that pass a test, or nil.
func (r *roster) randomContact(pass func(*contact) bool) *contact {
	all := r.items
	if len(all) == 0 {
		return nil
	}
	start := r.env.Rand.IntN(len(all))
	for i := range all {
		if c := all[(start+i)%len(all)]; pass(c) {
			return c
		}
	}
	return nil
}

// closest returns up to limit eligible contacts that share depth bits with a target, closest first.
func (r *roster) closest(target uint64, depth, limit int, eligible func(*contact) bool) []*contact {
	var found []*contact
	for d := max(depth, maxDepth); ; d-- {
		if candidates := r.within(ident.SubtreeAt(target, d)); len(candidates) >= limit || d == depth {
			found = slices.DeleteFunc(append(found[:0], candidates...), func(c *contact) bool { return !eligible(c) })
		}
		if len(found) >= limit || d == depth {
			break
		}
	}
	slices.SortFunc(found, func(a, b *contact) int { return cmp.Compare(a.ID.Top()^target, b.ID.Top()^target) })
	return found[:min(limit, len(found))]
}

// nearPeer returns a random fit, reachable contact in a subtree, most likely a near one, or nil.
func (r *roster) nearPeer(tree ident.Subtree) (best *contact) {
	least := 0.0
	for _, c := range r.within(tree) {
		if !c.referable() || !c.fit(r.env.Now()) {
			continue
		}
		delay := (c.RTT + nearEnough).Seconds()
		if !c.flags.Has(wire.Settled) {
			delay++
		}
		if cost := delay * delay * delay * r.env.Rand.ExpFloat64(); best == nil || cost < least {
			best, least = c, cost
		}
	}
	return best
}

// arriving reports whether a session that was dialed in a subtree still waits for its first Pong.
func (r *roster) arriving(tree ident.Subtree) bool {
	return slices.ContainsFunc(r.within(tree), func(c *contact) bool { return c.dialed && !c.introduced })
}

// subnetOf returns the subnet whose limits apply to an address, or zero for none.
func (r *roster) subnetOf(addr netip.AddrPort) session.Subnet {
	if subnet := session.SubnetOf(addr); subnet != r.exempt {
		return subnet
	}
	return 0
}

// sessionsIn counts the sessions with a subnet that limits apply to.
func (r *roster) sessionsIn(subnet session.Subnet) int { return r.bySubnet[subnet] }

// countIn adds to those.
func (r *roster) countIn(subnet session.Subnet, sessions int) {
	if r.bySubnet[subnet] += sessions; r.bySubnet[subnet] == 0 || subnet == 0 {
		delete(r.bySubnet, subnet)
	}
}
