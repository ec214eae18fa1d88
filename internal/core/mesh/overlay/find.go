package overlay

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	maxParts, findTries = 4, 2
	// samplePool bounds the sessions that are weighed for one answer.
	samplePool = 64
	maxFound   = maxParts * wire.MaxContacts
	// Lists of contacts take at most this share of the uplink, over all peers.
	answerShare    = 0.25
	answerBurst    = 512 << 10
	bytesInAnswer  = 64
	bytesInContact = 32
	// The sessions of subnets that have used up their places share this many short answers: enough to join by.
	overflowPerSecond = 50
	// A referral can make the node send Hellos to any address, so its dials are limited.
	dialsPerSecond, dialBurst = 50, 1000
	// An address that did not answer is not dialed on a referral for failedFor.
	failedFor = 2 * time.Second
)

// finder asks peers for contacts, answers them, and dials what they tell of. Its maps are bounded by the rate of dials.
type finder struct {
	open                     int                     // Finds that have yet to end
	dialing                  map[netip.AddrPort]bool // for the table
	failed                   map[netip.AddrPort]env.Time
	answers, dials, overflow env.Bucket
}

// referable reports whether the contact may be named to others.
func (c *contact) referable() bool { return c.dialable() && !c.Suspect() }

// ask sends a Find. It calls done once, later, with contacts that fit the question.
// Their round trips are then upper bounds from this node.
func (o *Overlay) ask(to *contact, find wire.Find, done func(found []wire.Contact, answered bool)) {
	if wait := &o.reach.headStart; wait.lasts() {
		wait.held = append(wait.held, func() { o.ask(to, find, done) })
		return
	}
	var (
		found       []wire.Contact
		parts       uint8 // since the Find was last sent
		sent, heard bool
	)
	finish := func() {
		o.finder.open--
		done(found, heard)
	}
	find.Nonce, to.used = o.env.Rand.Uint32(), o.env.Now()
	o.finder.open++
	ask.Ask(o.asker, &to.Peer, ask.Question[*wire.Nodes]{
		Tries: findTries, Delay: max(to.patience()-to.Timeout(), 0), Unanswered: finish,
		Send: func() {
			if sent {
				o.Probe(&to.Peer)
			}
			sent, parts = true, 0
			o.send(to, &find)
		},
		Answer: func(m *wire.Nodes) ask.Outcome {
			if m.Nonce != find.Nonce {
				return ask.Unrelated
			}
			o.enrolNamed(to, m.Contacts, find.Order == wire.Punchables)
			found, heard = o.appendFound(found, to, &find, m.Contacts), true
			if parts++; parts < min(m.Parts, maxParts) {
				return ask.Partial
			}
			finish()
			return ask.Complete
		},
	})
}

func (o *Overlay) onNodes(from *contact, m *wire.Nodes) {
	if len(m.Contacts) > wire.MaxContacts {
		o.env.Count("drop_malformed")
	} else if !o.asker.Deliver(&from.Peer, m) {
		o.env.Count("drop_stray_nodes")
		o.enrolNamed(from, m.Contacts, false) // a roll call takes late answers too
	}
}

// enrolNamed adds the contacts that a peer has named to the roll call.
func (o *Overlay) enrolNamed(from *contact, named []wire.Contact, punchable bool) {
	if !o.roll.open {
		return
	}
	for _, h := range named {
		if h.Top != o.self.Top() && meaningful(h.Addr, from.Addr) {
			o.enrol(absentee{addr: h.Addr, top: h.Top, named: true, punchable: punchable})
		}
	}
}

// appendFound appends those of the contacts that a peer has named which are new, and fit the question.
func (o *Overlay) appendFound(found []wire.Contact, from *contact, find *wire.Find, named []wire.Contact) []wire.Contact {
	tree := ident.SubtreeAt(find.Target, int(find.Depth))
	found = slices.Grow(found, len(named))
	for _, h := range named {
		repeated := slices.ContainsFunc(found, func(f wire.Contact) bool { return f.Top == h.Top })
		if repeated || len(found) == int(find.Limit) || ident.SubtreeAt(h.Top, int(tree.Depth)) != tree ||
			h.Top == o.self.Top() || !meaningful(h.Addr, from.Addr) {
			continue
		}
		h.RTTMillis = millis(from.RTT + time.Duration(h.RTTMillis)*time.Millisecond)
		found = append(found, h)
		if find.Order != wire.Punchables {
			o.acquaintances.add(h.Addr)
		}
	}
	return found
}

// meaningful reports whether an address means the same to this node and to a peer. So a peer on the
// internet neither learns of a private address nor gets this node to send to one.
func meaningful(addr, peer netip.AddrPort) bool {
	scope := session.ScopeOf(addr)
	return scope != session.Unusable && scope != session.Link && scope >= session.ScopeOf(peer)
}

func millis(d time.Duration) uint16 { return uint16(min(d.Milliseconds(), math.MaxUint16)) }

func (o *Overlay) onFind(from *contact, m *wire.Find) {
	if m.Depth > ident.MaxDepth || m.Limit == 0 || m.Limit > maxFound {
		o.env.Count("drop_malformed")
		return
	}
	if !o.afford(from, 1+int(m.Limit-1)/wire.MaxContacts) {
		return
	}
	if !from.chosen && o.sessionsIn(from.subnet) > subnetPlaces {
		if !o.finder.overflow.Take(o.env.Now(), 1, overflowPerSecond, 2*overflowPerSecond) {
			o.env.Count("drop_overlay_rate")
			return
		}
		m = &wire.Find{Nonce: m.Nonce, Target: m.Target, Depth: m.Depth, Order: m.Order, Limit: min(m.Limit, lookupFound)}
	}
	contacts := o.found(from, m)
	up, _ := o.uplink.Rates()
	if !o.finder.answers.Take(o.env.Now(), float64(bytesInAnswer+bytesInContact*len(contacts)), up*answerShare, answerBurst) {
		o.env.Count("drop_overlay_rate")
		return
	}
	parts := max(1, (len(contacts)+wire.MaxContacts-1)/wire.MaxContacts)
	for i := range parts {
		part := contacts[i*wire.MaxContacts : min((i+1)*wire.MaxContacts, len(contacts))]
		o.send(from, &wire.Nodes{Nonce: m.Nonce, Parts: uint8(parts), Contacts: part})
	}
}

// found returns the answer to a Find.
func (o *Overlay) found(from *contact, m *wire.Find) []wire.Contact {
	eligible := func(c *contact) bool { return c != from && c.referable() && meaningful(c.dialAddr(), from.Addr) }
	var chosen []*contact
	switch m.Order {
	case wire.Missing:
		return o.missing(from, int(m.Limit))
	case wire.Closest:
		chosen = o.closest(m.Target, int(m.Depth), int(m.Limit), eligible)
	case wire.Punchables: // a member learns only of those around itself
		chosen = o.closest(from.ID.Top(), int(m.Depth), min(int(m.Limit), wire.GroupSize), func(c *contact) bool {
			return from.chosen && c != from && c.chosen && c.punchable() && !c.silent() && usable(c.Addr, from.Addr)
		})
	default:
		chosen = o.sample(m, eligible)
	}
	contacts := make([]wire.Contact, len(chosen))
	for i, c := range chosen {
		contacts[i] = wire.Contact{Top: c.ID.Top(), Addr: c.dialAddr(), Run: c.run, UpKbit: c.UpKbit, RTTMillis: millis(c.RTT)}
	}
	return contacts
}

// closest returns up to limit eligible contacts that share depth bits with a target, closest first.
func (o *Overlay) closest(target uint64, depth, limit int, eligible func(*contact) bool) []*contact {
	var found []*contact
	for d := max(depth, maxDepth); ; d-- {
		if candidates := o.roster.within(ident.SubtreeAt(target, d)); len(candidates) >= limit || d == depth {
			found = slices.DeleteFunc(append(found[:0], candidates...), func(c *contact) bool { return !eligible(c) })
		}
		if len(found) >= limit || d == depth {
			break
		}
	}
	slices.SortFunc(found, func(a, b *contact) int { return cmp.Compare(a.ID.Top()^target, b.ID.Top()^target) })
	return found[:min(limit, len(found))]
}

// sample draws from every session and not only from the table, and afresh for each question, so that
// this node's own favourites do not become everybody's.
func (o *Overlay) sample(m *wire.Find, eligible func(*contact) bool) []*contact {
	options := o.table.options[:0]
	pool := o.roster.within(ident.SubtreeAt(m.Target, int(m.Depth)))
	start, size := o.env.Rand.IntN(len(pool)+1), max(samplePool, int(m.Limit))
	for i := 0; i < len(pool) && len(options) < size; i++ {
		if c := pool[(start+i)%len(pool)]; eligible(c) {
			p := c.option(o.env.Now())
			p.luck, p.favour = float32(1/o.env.Rand.ExpFloat64()), 1
			if c.flags.Has(wire.Crowded) {
				p.favour = crowdedWeight
			}
			options = append(options, p)
		}
	}
	o.table.options = options
	limit := min(int(m.Limit), len(options))
	if m.Order == wire.Fast {
		rank(options, fast)
	} else {
		rank(options, fastAndNear)
		for i := limit - limit/4; i < limit; i++ { // and a few whatever they claim
			j := i + o.env.Rand.IntN(len(options)-i)
			options[i], options[j] = options[j], options[i]
		}
	}
	chosen := make([]*contact, 0, limit)
	for _, p := range options[:limit] {
		if p.standing == options[0].standing {
			chosen = append(chosen, p.contact)
		}
	}
	return chosen
}

// worthDialing reports whether a referral is of a node that has no session and did not just fail. If it
// has a session, but the claims known here look out of date, they are fetched.
func (o *Overlay) worthDialing(h *wire.Contact) bool {
	if c := o.roster.get(h.Top); c != nil {
		if !c.dialable() || c.run != h.Run || !c.flags.Has(wire.Settled) && !c.chosen {
			o.Probe(&c.Peer)
		}
		return false
	}
	if c := o.roster.byAddr[h.Addr]; c != nil {
		o.Probe(&c.Peer) // one of the two is not there any more
		return false
	}
	return o.env.Now() >= o.finder.failed[h.Addr]
}

// connect dials a node for the table, unless that is under way. If it returns true, done is called later.
func (o *Overlay) connect(addr netip.AddrPort, done func(opened bool)) bool {
	f := &o.finder
	started := !f.dialing[addr] && o.dialReferred(addr, func(c *contact) {
		delete(f.dialing, addr)
		done(c != nil)
		o.replan()
	})
	if started {
		f.dialing[addr] = true
	}
	return started
}

// affordDial charges the one allowance of dials to addresses that peers have named.
func (o *Overlay) affordDial() bool {
	if o.behindSentries {
		return false
	}
	ok := o.finder.dials.Take(o.env.Now(), 1, dialsPerSecond, dialBurst)
	if !ok {
		o.env.Count("drop_dial_limit")
	}
	return ok
}

// dialReferred dials an address that a peer named. If it returns true, done gets the contact or nil, later.
func (o *Overlay) dialReferred(addr netip.AddrPort, done func(*contact)) bool {
	return o.affordDial() && o.sessions.Dial(addr, session.Attempts, func(s *session.Session, err error) {
		if err != nil {
			o.finder.failed[addr] = o.env.Now() + failedFor
			o.keepReferral(addr)
			done(nil)
			return
		}
		done(contactOf(&s.Peer))
	})
}

func (o *Overlay) forgetFailures() {
	now := o.env.Now()
	maps.DeleteFunc(o.finder.failed, func(_ netip.AddrPort, until env.Time) bool { return now >= until })
	maps.DeleteFunc(o.roster.avoided, func(_ uint64, until env.Time) bool { return now >= until })
}
