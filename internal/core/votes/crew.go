package votes

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/core/tree/handoff"
	"github.com/larkcast/larkcast/internal/core/tree/route"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// crew is the fewest fast nodes that can do a neighbourhood's last hop: one, unless votes are many, or links
// or processors slow. Each of them wakes every member once a tick. Members draw it alike, by a lottery that is seeded
// with the time; where two differ, that costs only some wake-ups.
type crew struct {
	others       []*peer.Peer
	includesSelf bool
	// rest are the other members that could relay, for when the crew fails or is over its budget.
	rest  []*peer.Peer
	until env.Time
}

// crews keeps the present crew for each depth.
type crews struct {
	env     *env.Env
	self    ident.ID
	table   peer.Table
	out     *sender
	window  *window
	load    *load
	byDepth map[uint8]*crew
}

func newCrews(c Config, out *sender, w *window, l *load) *crews {
	return &crews{env: c.Env, self: c.Self, table: c.Table, out: out, window: w, load: l, byDepth: map[uint8]*crew{}}
}

// of returns the crew for the node's own subtree of a depth, or for its neighbourhood if that is smaller.
func (cs *crews) of(depth uint8) *crew {
	depth = max(depth, uint8(cs.table.Depth()))
	c := cs.byDepth[depth]
	if c == nil || cs.env.Now() >= c.until || slices.ContainsFunc(c.others, func(p *peer.Peer) bool { return !cs.fit(p) }) {
		c = cs.draw(depth)
		cs.byDepth[depth] = c
	}
	return c
}

func (cs *crews) fit(p *peer.Peer) bool {
	return p.Usable(cs.env.Now()) && p.Score(cs.env.Now()) >= crewScore
}

// pick returns a member to pass votes to, from the crew if it can. It leaves out those that are slower
// than this node, and for whom some bytes of work would be too long a backlog.
func (cs *crews) pick(depth uint8, tried []*peer.Peer, bytes int) *peer.Peer {
	c, least := cs.of(depth), min(cs.out.up(), float64(bytes)/relayBacklog.Seconds())
	weight := func(p *peer.Peer) float64 {
		if up := route.Uplink(p); up >= least {
			return up
		}
		return 0
	}
	if p := pick(cs.env, c.others, tried, weight); p != nil {
		return p
	}
	return pick(cs.env, c.rest, tried, weight)
}

func (cs *crews) draw(depth uint8) *crew {
	type ticket struct {
		*peer.Peer
		place float64
	}
	self := &peer.Peer{ID: cs.self, UpKbit: uint32(cs.out.up() / wire.Kbit), Reachable: cs.table.Reachable()}
	members, term := cs.table.Within(cs.self.Subtree(int(depth))), cs.window.now()/micros(crewTerm)
	// With no tick there is nothing to gather, so whoever has votes sends them.
	c := &crew{includesSelf: cs.load.tick() == 0, until: cs.env.Now() + loadPeriod}
	var tickets []ticket
	for _, p := range append(slices.Clip(members), self) {
		if p.Reachable && cs.fit(p) {
			// The chance to come first goes with the square of the uplink, which is rounded so that a
			// learnt rate's wobble does not change the order.
			speed, luck := math.Exp2(math.Round(math.Log2(route.Uplink(p)))), rand.NewPCG(p.ID.Top(), term).Uint64()
			tickets = append(tickets, ticket{p, -math.Log1p(-float64(luck>>11)/(1<<53)) / (speed * speed)})
		} else if p.Reachable {
			c.rest = append(c.rest, p)
		}
	}
	slices.SortFunc(tickets, func(a, b ticket) int { return cmp.Compare(a.place, b.place) })
	// Where processors are short, the last hop would be too much for one, whatever its uplink.
	late := float64(cs.load.crowd.Holdup()) / float64(crewLateness)
	lacking := cs.load.peakBytes * float64(len(members)) * (1 + late*late)
	for i, t := range tickets {
		switch needed := i == 0 || lacking > 0; {
		case t.Peer == self:
			c.includesSelf = c.includesSelf || needed
		case needed:
			c.others = append(c.others, t.Peer)
		default:
			c.rest = append(c.rest, t.Peer)
		}
		lacking -= min(route.Uplink(t.Peer)*crewShare, maxBacklogBytes/4/maxTick.Seconds())
	}
	return c
}

func pick(e *env.Env, among, tried []*peer.Peer, weight func(*peer.Peer) float64) *peer.Peer {
	return handoff.Pick(e.Now(), handoff.Draw{Among: among, Tried: tried, Point: e.Rand.Float64(), Weight: weight})
}

func fastAndNear(p *peer.Peer) float64 {
	distance := (p.RTT + nearEnough).Seconds()
	return route.Uplink(p) / (distance * distance)
}
