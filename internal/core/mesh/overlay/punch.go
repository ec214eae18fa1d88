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
var (
	// listBackoff is when the group is asked for again.
	listBackoff = env.Backoff{First: time.Second, Last: 2 * time.Minute}
	// inviteBackoff is when a member is invited again.
	inviteBackoff = env.Backoff{First: 2 * time.Second, Last: 10 * time.Minute, Factor: 3}
)

// punchHost is what a puncher needs from the rest of the overlay.
type punchHost interface {
	Joined() bool
	// replan is called when the group has changed.
	replan()
}

// puncher opens sessions between nodes behind NAT, so that they can share the last hop. Nothing else depends
// on them: every member also has a session with each reachable node of its neighbourhood.
//
// A group is the largest subtree of the neighbourhood with at most wire.GroupSize punchable nodes.
//
// Invariant: a Hello goes only to an address that two neighbours of this node's own choosing have named for
// a member (or the one, if it has no other), and only once that member has agreed. An Introduction holds no address.
type puncher struct {
	env       *env.Env
	self      ident.ID
	roster    *roster
	table     *table
	transport *transport
	live      *liveness
	reach     *reachability
	finder    *finder
	host      punchHost

	group   ident.Subtree
	members []*groupMember
	listing bool
	wait    time.Duration
	listed  env.Time
	listAt  env.Time
	links   []uint32 // as last claimed
	claimed bool     // the node claims wire.Punchable
}

func newPuncher(s shared, live *liveness, reach *reachability, finder *finder, host punchHost) *puncher {
	return &puncher{
		env: s.env, self: s.self, roster: s.roster, table: s.table, transport: s.transport,
		live: live, reach: reach, finder: finder, host: host,
	}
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

// punchable reports whether the node has joined from behind a NAT that a punch may pass.
func (p *puncher) punchable() bool { return p.reach.behindStableNAT() && p.host.Joined() }

func (c *contact) punchable() bool { return c.flags.Has(wire.Punchable) && !c.Reachable }

// introducer reports whether a contact is a reachable neighbour that answers.
func (p *puncher) introducer(c *contact) bool {
	return c.Reachable && c.chosen && !c.Suspect() && p.self.Shared(c.ID) >= int(c.Depth)
}

// punch keeps the group's sessions open, and the reachable neighbours told of them.
func (p *puncher) punch() {
	now := p.env.Now()
	p.reviseLinks()
	if !p.punchable() || p.live.cutOff {
		return
	}
	if !p.listing && now >= p.listAt {
		p.listGroup()
	}
	p.invite()
}

func (p *puncher) reviseLinks() {
	var links []uint32
	zone := p.roster.within(p.self.Subtree(p.table.depth))
	for _, c := range zone {
		if !p.reach.reachable() && !c.Reachable && c.chosen && !c.silent() && len(links) < wire.MaxLinks {
			links = append(links, c.Tag())
		}
	}
	punchable := p.punchable()
	if slices.Sort(links); slices.Equal(links, p.links) && punchable == p.claimed {
		return
	}
	if len(links) >= wire.GroupSize {
		p.listSoon() // the group has grown, and must split
	}
	p.links, p.claimed = links, punchable
	for _, c := range zone {
		if c.Reachable {
			p.live.pingSoon(c)
		}
	}
}

func (p *puncher) listSoon() { p.listAt = min(p.listAt, p.listed+listBackoff.First) }

// listGroup asks two neighbours, in different subnets if it can, for the punchable members closest to this node.
func (p *puncher) listGroup() {
	first := p.randomIntroducer(func(*contact) bool { return true })
	if first == nil {
		return
	}
	second := p.randomIntroducer(func(c *contact) bool { return c != first && (c.subnet == 0 || c.subnet != first.subnet) })
	if second == nil {
		second = p.randomIntroducer(func(c *contact) bool { return c != first })
	}
	p.wait = listBackoff.Next(p.wait)
	p.listing, p.listed, p.listAt = true, p.env.Now(), p.env.Now()+around(p.env, p.wait)
	find := wire.Find{Target: p.self.Top(), Depth: uint8(p.table.depth), Order: wire.Punchables, Limit: wire.GroupSize}
	p.finder.ask(first, find, func(named []wire.Contact, answered bool) {
		finish := func(confirmed []wire.Contact, answeredToo bool) {
			if p.listing = false; answered && answeredToo {
				p.setGroup(first, named, confirmed)
			} else {
				p.listSoon()
			}
		}
		if second == nil || !answered {
			finish(named, answered)
		} else {
			p.finder.ask(second, find, finish)
		}
	})
}

// randomIntroducer returns one of the introducers that pass a test, each as likely as any other, or nil.
func (p *puncher) randomIntroducer(pass func(*contact) bool) (drawn *contact) {
	seen := 0
	for _, c := range p.roster.within(p.self.Subtree(p.table.depth)) {
		if p.introducer(c) && pass(c) {
			if seen++; p.env.Rand.IntN(seen) == 0 {
				drawn = c
			}
		}
	}
	return drawn
}

// setGroup takes the members on whose addresses two answers agree.
func (p *puncher) setGroup(via *contact, named, confirmed []wire.Contact) {
	depth := p.table.depth
	shallowest := func(answer []wire.Contact) int { // at which the subtree has too few to fill an answer
		if len(answer) < wire.GroupSize {
			return 0
		}
		least := ident.MaxDepth
		for _, h := range answer {
			least = min(least, bits.LeadingZeros64(h.Top^p.self.Top())+1)
		}
		return least
	}
	group := p.self.Subtree(max(depth, min(shallowest(named), shallowest(confirmed))))
	old := p.members
	p.members = nil
	for _, h := range named {
		agrees := func(other wire.Contact) bool { return other.Top == h.Top && other.Addr == h.Addr }
		if ident.SubtreeAt(h.Top, int(group.Depth)) != group || !slices.ContainsFunc(confirmed, agrees) {
			continue
		}
		m := &groupMember{top: h.Top, addr: h.Addr}
		if i := slices.IndexFunc(old, func(was *groupMember) bool { return was.top == m.top && was.addr == m.addr }); i >= 0 {
			m = old[i]
		}
		m.via, m.path = via, min(time.Duration(h.RTTMillis)*time.Millisecond, longestRTT)
		p.members = append(p.members, m)
	}
	if group != p.group {
		p.group = group
		p.host.replan()
	}
	p.invite()
}

// invite asks the members that have no working session for one.
func (p *puncher) invite() {
	now := p.env.Now()
	for _, m := range p.members {
		if c := p.roster.visible(m.top); c != nil && !c.silent() {
			m.wait, m.invited, m.failed = 0, false, false
			continue
		}
		if m.via.Gone || m.via.Suspect() {
			p.listSoon()
		} else if now >= m.inviteAt {
			m.wait = inviteBackoff.Next(m.wait)
			m.inviteAt, m.invited = now+around(p.env, m.wait), true
			p.transport.send(m.via, &wire.Introduce{Top: m.top})
		}
	}
}

// onIntroduce passes an invitation or its answer from one punchable member to another.
func (p *puncher) onIntroduce(from *contact, m *wire.Introduce) {
	if to := p.roster.get(m.Top); p.transport.afford(from, 1) && to != nil && to != from && to.chosen && to.punchable() && from.chosen && from.punchable() {
		p.transport.send(to, &wire.Introduction{Top: from.ID.Top(), Accepted: m.Accepted})
	}
}

func (p *puncher) onIntroduction(from *contact, m *wire.Introduction) {
	now := p.env.Now()
	if !p.transport.afford(from, 1) || !p.punchable() || !p.introducer(from) {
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
		p.dialMember(member)
	case !m.Accepted && now >= member.acceptAt:
		// The Hellos should cross on their way. One that comes early makes some routers give the answer another port.
		member.acceptAt = now + inviteBackoff.First/2
		p.transport.send(member.via, &wire.Introduce{Top: member.top, Accepted: true})
		p.env.After(member.path/2, func() { p.dialMember(member) })
	}
}

func (p *puncher) dialMember(m *groupMember) {
	if !p.transport.affordDial() {
		return
	}
	p.transport.sessions.Punch(m.addr, func(_ *session.Session, err error) {
		if c := p.roster.get(m.top); c != nil && !c.silent() { // by this dial or by the member's
			p.env.Count("punches")
			return
		}
		if p.env.Count("punches_failed"); !m.failed {
			m.failed = true
			p.listSoon() // it may have moved
		}
	})
}
