package tcp

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
)

// Limits is how many connections of each kind a Socket may have.
type Limits struct {
	// Strangers have called and have no session yet, Callers have one, and Dialed are those that this node has made.
	Strangers, Callers, Dialed int
}

// mostLimits has room for as many callers as a node has sessions.
var mostLimits = Limits{Strangers: 256, Callers: 2048, Dialed: 1024}

// Descriptors returns how many a Socket may have open.
func (l Limits) Descriptors() int { return l.Strangers + l.Callers + l.Dialed }

// LimitsWithin returns limits that take at most a quarter of a process's descriptors.
func LimitsWithin(descriptors uint64) Limits {
	most := mostLimits.Descriptors()
	allowed := int(min(descriptors/4, uint64(most)))
	part := func(n int) int { return max(1, n*allowed/most) }
	return Limits{part(mostLimits.Strangers), part(mostLimits.Callers), part(mostLimits.Dialed)}
}

// poolKind is a kind of connection. None can take the room of another.
type poolKind uint8

const (
	strangers poolKind = iota
	callers
	dialed
	poolKinds
)

// pool is the connections of one kind, in the order in which they came.
type pool []*Conn

func (p *pool) remove(c *Conn) {
	if i := slices.Index(*p, c); i >= 0 {
		*p = slices.Delete(*p, i, i+1)
	}
}

// admit moves a connection to a pool. If that is then too full, one of it is ended, which may be the same.
func (t *Table) admit(c *Conn, kind poolKind) {
	t.pools[c.pool].remove(c)
	c.pool, t.pools[kind] = kind, append(t.pools[kind], c)
	p := t.pools[kind]
	var evicted *Conn
	switch {
	case kind == strangers && len(p) > t.limits.Strangers:
		evicted, _ = p.ofLargestSubnet() // it has had the longest to shake hands
	case kind == callers && len(p) > t.limits.Callers:
		_, evicted = p.unnamed().ofLargestSubnet() // so that a crowd cannot unseat those that were served before it came
	case kind == dialed && len(p) > t.limits.Dialed:
		evicted = slices.MinFunc(p[:len(p)-1], func(a, b *Conn) int { return a.deadline().Compare(b.deadline()) })
	default:
		return
	}
	t.stats.Evicted++
	t.Remove(evicted)
}

// unnamed returns the connections of peers whom the operator has not named, or all if there are none.
func (p pool) unnamed() pool {
	if others := slices.DeleteFunc(slices.Clone(p), func(c *Conn) bool { return c.named }); len(others) > 0 {
		return others
	}
	return p
}

// ofLargestSubnet returns the first and the last of the connections whose subnets have the most.
func (p pool) ofLargestSubnet() (oldest, newest *Conn) {
	counts, most := map[session.Subnet]int{}, 0
	for _, c := range p {
		counts[c.subnet]++
		most = max(most, counts[c.subnet])
	}
	for _, c := range p {
		if counts[c.subnet] == most {
			if newest = c; oldest == nil {
				oldest = c
			}
		}
	}
	return oldest, newest
}
