package striped

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// The last hop's time is planned in steps of planStep, up to longestPlan.
	planStep, longestPlan = 10 * time.Millisecond, 5 * time.Second
	// usableBound is how much of its upload bound a relay uses before it hands stripes on.
	usableBound = 0.75
)

// fanOut is how one block's last hop is shared with the members behind NAT. A relay hands an early stripe to
// one member of each group, which pushes it over the holes that it has punched.
//
// Invariant: for each stripe a member is either pushed to by the relay, or covered by one delegate, to which
// both claim a link. If that delegate fails, the relay pushes after all. So coverage depends on no punch.
type fanOut struct {
	groups []*group
	help   help
	// time is how long the last hop takes if every relay does its share.
	time time.Duration
}

// group is members behind NAT that can all push to the same members: a subtree whose members have links to each
// other, or those with no link, which still have a session with every reachable member.
type group struct {
	route.Cell // its Relays are those members
	audience   wire.Audience
	reachable  int       // how many members that is, if the audience is the reachable ones
	shares     []float64 // how many stripes each relay has time for
	first, end int       // the stripes that go through a delegate
}

// copies returns how many members one of the group's relays pushes to.
func (g *group) copies(p *peer.Peer) int { return g.reachable + len(p.Links) }

// covers reports whether a member can count on one of the group's relays.
func (g *group) covers(delegate, p *peer.Peer) bool {
	if g.audience == wire.ReachableMembers {
		return p == delegate || p.Reachable
	}
	return p == delegate || !p.Reachable && g.Subtree.Contains(p.ID) && delegate.Reaches(p) && p.Reaches(delegate)
}

// cover is the handoff of a stripe to a member of a group.
type cover struct {
	delegate *peer.Peer
	audience wire.Audience
	members  []*peer.Peer // those that count on it
}

// groupsIn divides the members that have links as they have divided themselves.
func groupsIn(tree ident.Subtree, linked []*peer.Peer) []*group {
	if len(linked) < 2 {
		return nil
	}
	if len(linked) <= wire.GroupSize {
		return []*group{{Cell: route.Cell{Subtree: tree, Relays: linked}, audience: wire.MembersBehindNAT, shares: make([]float64, len(linked))}}
	}
	low, high := tree.Halves()
	i := sort.Search(len(linked), func(i int) bool { return high.Contains(linked[i].ID) })
	return append(groupsIn(low, linked[:i]), groupsIn(high, linked[i:])...)
}

// plan finds the shortest time in which the neighbourhood's uplinks carry the last hop, with enough relays for
// the bound on their mean. All its relays know the same claims, so they come to about the same shares.
func (f *flight) plan() *fanOut {
	if f.fan != nil {
		return f.fan
	}
	now, neighbours := f.Env.Now(), f.neighbours()
	own := f.Uplink.Sustained()
	uplinks := []float64{own}
	working := 1.0 // relays, each by its score: one that does no work is no part of the mean
	var linked, unlinked []*peer.Peer
	members := 0
	for _, p := range neighbours {
		if !p.Unanswering(now) {
			members++
		}
		switch {
		case !p.Reachable && len(p.Links) > 0:
			linked = append(linked, p)
		case !p.Reachable:
			unlinked = append(unlinked, p)
		case p.Usable(now) && !f.producing(p):
			uplinks = append(uplinks, f.believed(p)*f.reliance(p))
			working += p.Score(now)
		}
	}
	tree := f.id.Subtree(f.Table.Depth())
	// Reachable members are the witnesses of this node's own work, so only parity, which no audit asks for, reaches
	// them through others.
	f.fan = &fanOut{groups: append(groupsIn(tree, linked), &group{
		Cell: route.Cell{Subtree: tree, Relays: unlinked}, audience: wire.ReachableMembers, reachable: len(uplinks),
		shares: make([]float64, len(unlinked)), first: f.common(),
	})}

	pushed, beta := f.meanPushed(), float64(f.header.Beta)
	size := float64(max(f.layout.Size, block.LeastCounted))
	// Stripes beyond a wide push stand in for lost ones, and the silent are not pushed to.
	all := float64(members * min(pushed, advice{push: widePush}.stripes(f.layout)) * f.stripeBytes())
	bound, detour := usableBound*f.boundShare()*beta*size*float64(f.router.Buckets(f.Table.Depth())), f.farRoundTrips(0.5)
	f.fan.help = f.siblingHelp(all)
	try := func(step int) (inTime, spread bool) {
		f.fan.time = time.Duration(step) * planStep
		left, relays := all, min(working, float64(pushed))
		for _, g := range f.fan.groups {
			bytes, delegates := f.share(g, f.fan.time-detour, pushed)
			left, relays = left-bytes, relays+delegates
		}
		for _, up := range uplinks {
			left -= min(up*f.fan.time.Seconds(), bound)
		}
		// The longer a push, the less of a stripe's detour shows at its end.
		helped := min(max(0, left), mostHelped*all, f.fan.help.spare(f.fan.time-time.Duration(float64(detour)/math.Sqrt(width(f.layout))), bound))
		f.fan.help.share = helped / max(1, all)
		return left <= helped, all <= (beta+1)*size*relays
	}
	// Where even the longest time does not meet a condition, no more is asked for than time can give.
	steps := int(longestPlan / planStep)
	canBeInTime, canSpread := try(steps)
	if !canBeInTime {
		bound = math.Inf(1)
	}
	try(sort.Search(steps, func(step int) bool {
		inTime, spread := try(step)
		return inTime && (spread || !canSpread)
	}))
	return f.fan
}

// share gives each member of a group the stripes that it can push in a time, and no more than 1/beta of them,
// so that any one may be lost. It returns the bytes that this spares the relays, and how many members send any.
func (f *flight) share(g *group, within time.Duration, pushed int) (bytes, delegates float64) {
	now, most, total, copies := f.Env.Now(), max(0, pushed-g.first), 0.0, 0.0
	for i, p := range g.Relays {
		score := p.Score(now)
		share := route.Uplink(p) * score * score * p.Promptness() * within.Seconds() / float64(g.copies(p)*f.stripeBytes())
		if g.shares[i] = 0; share >= 1 && p.Usable(now) {
			g.shares[i] = min(share, max(1, float64(most)/float64(f.header.Beta)))
			total, copies = total+g.shares[i], copies+g.shares[i]*float64(g.copies(p))
		}
	}
	stripes := min(most, int(total))
	if g.end = g.first + stripes; stripes == 0 {
		return 0, 0
	}
	for _, share := range g.shares {
		delegates += min(1, share/total*float64(stripes))
	}
	return copies / total * float64(stripes*f.stripeBytes()), delegates
}

// divide returns the members to which this node pushes a stripe itself, and the handoffs that cover the others.
func (f *flight) divide(d *duty, step *route.Step, depth int) (*route.Step, []*transfer) {
	if step.Next != route.Done || !f.Table.Reachable() {
		return step, nil
	}
	var handoffs []*transfer
	direct := step.Members
	for _, g := range f.plan().groups {
		delegate := f.delegateIn(g, d)
		if delegate == nil || int(g.Subtree.Depth) < depth || !f.id.Subtree(depth).Contains(delegate.ID) {
			continue
		}
		if handoffs == nil {
			direct = slices.Clone(direct)
		}
		c := &cover{delegate: delegate, audience: g.audience}
		first := sort.Search(len(direct), func(i int) bool { return direct[i].ID.Top() >= g.Subtree.Bits })
		end := sort.Search(len(direct), func(i int) bool { return direct[i].ID.Top() > g.Subtree.Last() })
		left := slices.DeleteFunc(direct[first:end], func(p *peer.Peer) bool {
			covered := g.covers(delegate, p)
			if covered {
				c.members = append(c.members, p)
			}
			return covered
		})
		direct = slices.Delete(direct, first+len(left), end)
		handoffs = append(handoffs, &transfer{duty: d, cell: g.Cell, cover: c})
	}
	if t := f.helped(d, direct); t != nil && depth == f.Table.Depth() {
		direct, handoffs = slices.DeleteFunc(slices.Clone(direct), func(p *peer.Peer) bool { return p.Reachable }), append(handoffs, t)
	}
	return &route.Step{Members: direct, Next: route.Done}, handoffs
}

// delegateIn returns the member through which a stripe goes, or nil. Steps of the golden ratio fill the line of
// shares evenly, whichever relay each stripe has come to.
func (f *flight) delegateIn(g *group, d *duty) *peer.Peer {
	if d.index < g.first || d.index >= g.end {
		return nil
	}
	_, point := math.Modf(float64(f.ref>>32)/(1<<32) + float64(d.index)*math.Phi)
	p := g.Pick(point, 1, func(p *peer.Peer) float64 { return g.shares[slices.Index(g.Relays, p)] })
	if !p.Usable(f.Env.Now()) || f.member(p).done { // such as the producer, whose uplink is busy
		return nil
	}
	return p
}

// uncover pushes a stripe to those whom its delegate has failed.
func (f *flight) uncover(d *duty, c *cover) {
	f.Env.Count("fan_outs_failed")
	f.addLeaves(d, c.members, nil)
}

// coverGroup is the delegate's side: it pushes a stripe to one kind of member, and hands nothing on.
func (f *flight) coverGroup(d *duty, r request) {
	f.Env.Count("stripes_fanned_out")
	members := slices.Clone(f.Table.Within(f.id.Subtree(r.depth)))
	f.addLeaves(d, slices.DeleteFunc(members, func(p *peer.Peer) bool { return p.Reachable != (r.audience == wire.ReachableMembers) }), r.from)
}

// audience returns whom the transfer's delegate is to cover.
func (t *transfer) audience() wire.Audience {
	if t.cover == nil {
		return wire.AllMembers
	}
	return t.cover.audience
}
