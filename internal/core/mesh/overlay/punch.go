package overlay

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Tuning of hole punching. Shorter waits mend a link sooner, and cost more where no punch can succeed.
const (
	// The group is asked for again after firstListing, then twice as late each time.
	firstListing, lastListing = time.Second, 2 * time.Minute
	// A member is invited again after firstInvite, then three times as late each time.
	firstInvite, lastInvite = 2 * time.Second, 10 * time.Minute
)

// puncher opens sessions between nodes behind NAT, so that they can share the last hop. Nothing else depends
// on them: every member also has a session with each reachable node of its neighbourhood.
//
// A group is the largest subtree of the neighbourhood with at most wire.GroupSize punchable nodes.
//
// Invariant: a Hello goes only to an address that two neighbours of this node's own choosing have named for
// a member (or the one, if it has no other), and only once that member has agreed. An Introduction holds no address.
type puncher struct {
	group   ident.Subtree
	members []*groupMember
	listing bool
	wait    time.Duration
	listed  env.Time
	listAt  env.Time
	links   []uint32 // as last claimed
}

type groupMember struct {
	top  uint64
	addr netip.AddrPort
	via  *contact      // a neighbour that has a session with it
	path time.Duration // the round trip to it through via

	wait     time.Duration
	inviteAt env.Time
	invited  bool // an answer to this node's invitation is awaited
	failed   bool // a punch has, since the last session
	acceptAt env.Time
}

// punchable reports whether the node has found a NAT in front of it, and one that a punch may pass.
func (o *Overlay) punchable() bool {
	r := &o.reach
	return (r.state == ReachNAT || r.state == ReachUnknown && r.failedOnce || o.undecided()) && o.endpoint.stable && o.join.settled
}

func (c *contact) punchable() bool { return c.flags.Has(wire.Punchable) && !c.Reachable }

// introducer reports whether a contact is a reachable neighbour that answers.
func (o *Overlay) introducer(c *contact) bool {
	return c.Reachable && c.chosen && !c.Suspect() && o.self.Shared(c.ID) >= int(c.Depth)
}

// punch keeps the group's sessions open, and the reachable neighbours told of them.
func (o *Overlay) punch() {
	p, now := &o.puncher, o.env.Now()
	o.reviseLinks()
	if !o.punchable() || o.live.cutOff {
		return
	}
	if !p.listing && now >= p.listAt {
		o.listGroup()
	}
	o.invite()
}

func (o *Overlay) reviseLinks() {
	p := &o.puncher
	var links []uint32
	zone := o.roster.within(o.self.Subtree(o.table.depth))
	for _, c := range zone {
		if !o.Reachable() && !c.Reachable && c.chosen && !c.silent() && len(links) < wire.MaxLinks {
			links = append(links, c.Tag())
		}
	}
	punchable := flagIf(o.punchable(), wire.Punchable)
	if slices.Sort(links); slices.Equal(links, p.links) && punchable == o.claims.Flags&wire.Punchable {
		return
	}
	if len(links) >= wire.GroupSize {
		p.listSoon() // the group has grown, and must split
	}
	p.links, o.claims.Flags = links, o.claims.Flags&^wire.Punchable|punchable
	for _, c := range zone {
		if c.Reachable {
			o.pingSoon(c)
		}
	}
}

func (p *puncher) listSoon() { p.listAt = min(p.listAt, p.listed+firstListing) }

// listGroup asks two neighbours, in different subnets if it can, for the punchable members closest to this node.
func (o *Overlay) listGroup() {
	p := &o.puncher
	first := o.randomIntroducer(func(*contact) bool { return true })
	if first == nil {
		return
	}
	second := o.randomIntroducer(func(c *contact) bool { return c != first && (c.subnet == 0 || c.subnet != first.subnet) })
	if second == nil {
		second = o.randomIntroducer(func(c *contact) bool { return c != first })
	}
	p.wait = min(max(2*p.wait, firstListing), lastListing)
	p.listing, p.listed, p.listAt = true, o.env.Now(), o.env.Now()+o.around(p.wait)
	find := wire.Find{Target: o.self.Top(), Depth: uint8(o.table.depth), Order: wire.Punchables, Limit: wire.GroupSize}
	o.ask(first, find, func(named []wire.Contact, answered bool) {
		finish := func(confirmed []wire.Contact, answeredToo bool) {
			if p.listing = false; answered && answeredToo {
				o.setGroup(first, named, confirmed)
			} else {
				p.listSoon()
			}
		}
		if second == nil || !answered {
			finish(named, answered)
		} else {
			o.ask(second, find, finish)
		}
	})
}

// randomIntroducer returns one of the introducers that pass a test, each as likely as any other, or nil.
func (o *Overlay) randomIntroducer(pass func(*contact) bool) (drawn *contact) {
	seen := 0
	for _, c := range o.roster.within(o.self.Subtree(o.table.depth)) {
		if o.introducer(c) && pass(c) {
			if seen++; o.env.Rand.IntN(seen) == 0 {
				drawn = c
			}
		}
	}
	return drawn
}

// setGroup takes the members on whose addresses two answers agree.
func (o *Overlay) setGroup(via *contact, named, confirmed []wire.Contact) {
	p, depth := &o.puncher, o.table.depth
	shallowest := func(answer []wire.Contact) int { // at which the subtree has too few to fill an answer
		if len(answer) < wire.GroupSize {
			return 0
		}
		least := ident.MaxDepth
		for _, h := range answer {
			least = min(least, bits.LeadingZeros64(h.Top^o.self.Top())+1)
		}
		return least
	}
	group := o.self.Subtree(max(depth, min(shallowest(named), shallowest(confirmed))))
	old := p.members
	p.members = nil
	for _, h := range named {
		agrees := func(other wire.Contact) bool { return other.Top == h.Top && other.Addr == h.Addr }
		if ident.SubtreeAt(h.Top, int(group.Depth)) != group || !slices.ContainsFunc(confirmed, agrees) {
			continue
		}
		m := &groupMember{top: h.Top, addr: h.Addr}
		if i := slices.IndexFunc(old, func(o *groupMember) bool { return o.top == m.top && o.addr == m.addr }); i >= 0 {
			m = old[i]
		}
		m.via, m.path = via, min(time.Duration(h.RTTMillis)*time.Millisecond, longestRTT)
		p.members = append(p.members, m)
	}
	if group != p.group {
		p.group = group
		o.replan()
	}
	o.invite()
}

// invite asks the members that have no working session for one.
func (o *Overlay) invite() {
	now := o.env.Now()
	for _, m := range o.puncher.members {
		if c := o.roster.get(m.top); c != nil && !c.silent() {
			m.wait, m.invited, m.failed = 0, false, false
			continue
		}
		if m.via.Gone || m.via.Suspect() {
			o.puncher.listSoon()
		} else if now >= m.inviteAt {
			m.wait = min(max(3*m.wait, firstInvite), lastInvite)
			m.inviteAt, m.invited = now+o.around(m.wait), true
			o.send(m.via, &wire.Introduce{Top: m.top})
		}
	}
}

// onIntroduce passes an invitation or its answer from one punchable member to another.
func (o *Overlay) onIntroduce(from *contact, m *wire.Introduce) {
	if to := o.roster.get(m.Top); o.afford(from, 1) && to != nil && to != from && to.chosen && to.punchable() && from.chosen && from.punchable() {
		o.send(to, &wire.Introduction{Top: from.ID.Top(), Accepted: m.Accepted})
	}
}

func (o *Overlay) onIntroduction(from *contact, m *wire.Introduction) {
	p, now := &o.puncher, o.env.Now()
	if !o.afford(from, 1) || !o.punchable() || !o.introducer(from) {
		return
	}
	i := slices.IndexFunc(p.members, func(member *groupMember) bool { return member.top == m.Top })
	if i < 0 {
		p.listSoon() // which will invite it in turn, if it belongs
		return
	}
	switch member := p.members[i]; {
	case m.Accepted && member.invited:
		member.invited = false
		o.dialMember(member)
	case !m.Accepted && now >= member.acceptAt:
		// The Hellos should cross on their way. One that comes early makes some routers give the answer another port.
		member.acceptAt = now + firstInvite/2
		o.send(member.via, &wire.Introduce{Top: member.top, Accepted: true})
		o.env.After(member.path/2, func() { o.dialMember(member) })
	}
}

func (o *Overlay) dialMember(m *groupMember) {
	if !o.affordDial() {
		return
	}
	o.sessions.Punch(m.addr, func(_ *session.Session, err error) {
		if c := o.roster.get(m.top); c != nil && !c.silent() { // by this dial or by the member's
			o.env.Count("punches")
			return
		}
		if o.env.Count("punches_failed"); !m.failed {
			m.failed = true
			o.puncher.listSoon() // it may have moved
		}
	})
}
