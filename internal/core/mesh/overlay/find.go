package overlay

import (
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
	answerShare = 0.25
	answerBurst = 512 << 10
	// One public subnet gets subnetAnswers bytes of them a second, however many identities it has.
	subnetAnswers  = 64 << 10
	bytesInAnswer  = 64
	bytesInContact = 32
	// The sessions of subnets that have used up their places share this many short answers: enough to join by.
	overflowPerSecond = 50
	// An address that did not answer is not dialed on a referral for failedFor.
	failedFor = 2 * time.Second
)

// finderHost is what a finder needs from the rest of the overlay.
type finderHost interface {
	// enrolNamed sees every list of contacts that arrives, also a late one.
	enrolNamed(from *contact, named []wire.Contact, punchable bool)
	// onFound gets the address of each node that fits a question.
	onFound(addr netip.AddrPort, doubtful bool)
	// onReferralFailed gets each address that a peer named, and at which no session opened.
	onReferralFailed(netip.AddrPort)
	// missing answers a Find for the nodes that this one has lost touch with.
	missing(asker *contact, limit int) []wire.Contact
	// onlySeed reports whether the node has no bootstrap address but its own.
	onlySeed() bool
	// replan is called when a dial for the table has ended.
	replan()
}

// finder asks peers for contacts, answers them, dials what they tell of, and runs lookups (lookup.go).
//
// Invariants:
//   - The callback of a Find, of a dial that began, or of a lookup comes once, and never from within the call.
//   - Every dial is charged to the transport's allowance, which so bounds the maps.
type finder struct {
	env       *env.Env
	self      ident.ID
	roster    *roster
	transport *transport
	asker     *ask.Asker
	live      *liveness
	headStart *headStart
	host      finderHost

	open              int                     // Finds that have yet to end
	dialing           map[netip.AddrPort]bool // for the table
	failed            map[netip.AddrPort]env.Time
	answers, overflow env.Bucket
	bySubnet          map[session.Subnet]*env.Bucket // of answers
	options           []option                       // scratch space
}

func newFinder(s shared, asker *ask.Asker, live *liveness, wait *headStart, host finderHost) *finder {
	return &finder{
		env: s.env, self: s.self, roster: s.roster, transport: s.transport, asker: asker, live: live, headStart: wait, host: host,
		dialing: map[netip.AddrPort]bool{}, failed: map[netip.AddrPort]env.Time{}, bySubnet: map[session.Subnet]*env.Bucket{},
	}
}

// referable reports whether the contact may be named to others.
func (c *contact) referable() bool { return c.dialable() && !c.Suspect() }

// newcomer reports whether the contact may have yet to find out that it is dialable.
func (c *contact) newcomer(now env.Time) bool {
	return c.introduced && !c.flags.Has(wire.Private|wire.Punchable) && !c.Suspect() && now-c.opened < testedWithin && !c.TCPCaller()
}

// ask sends a Find. It calls done once, later, with contacts that fit the question.
// Their round trips are then upper bounds from this node.
func (f *finder) ask(to *contact, find wire.Find, done func(found []wire.Contact, answered bool)) {
	if f.headStart.lasts() {
		f.headStart.hold(func() { f.ask(to, find, done) })
		return
	}
	var (
		found       []wire.Contact
		parts       uint8 // since the Find was last sent
		sent, heard bool
	)
	finish := func() {
		f.open--
		done(found, heard)
	}
	find.Nonce, to.used = f.env.Rand.Uint32(), f.env.Now()
	f.open++
	ask.Ask(f.asker, &to.Peer, ask.Question[*wire.Nodes]{
		Tries: findTries, Delay: max(to.patience()-to.Timeout(), 0), Unanswered: finish,
		Send: func() {
			if sent {
				f.live.probe(to)
			}
			sent, parts = true, 0
			f.transport.send(to, &find)
		},
		Answer: func(m *wire.Nodes) ask.Outcome {
			if m.Nonce != find.Nonce {
				return ask.Unrelated
			}
			f.host.enrolNamed(to, m.Contacts, find.Order == wire.Punchables)
			found, heard = f.appendFound(found, to, &find, m.Contacts), true
			if parts++; parts < min(m.Parts, maxParts) {
				return ask.Partial
			}
			finish()
			return ask.Complete
		},
	})
}

func (f *finder) onNodes(from *contact, m *wire.Nodes) {
	if len(m.Contacts) > wire.MaxContacts {
		f.env.Count("drop_malformed")
	} else if !f.asker.Deliver(&from.Peer, m) {
		f.env.Count("drop_stray_nodes")
		f.host.enrolNamed(from, m.Contacts, false) // a crawl takes late answers too
	}
}

// appendFound appends those of the contacts that a peer has named which are new, and fit the question.
func (f *finder) appendFound(found []wire.Contact, from *contact, find *wire.Find, named []wire.Contact) []wire.Contact {
	tree := ident.SubtreeAt(find.Target, int(find.Depth))
	found = slices.Grow(found, len(named))
	for _, h := range named {
		repeated := slices.ContainsFunc(found, func(f wire.Contact) bool { return f.Top == h.Top })
		if repeated || len(found) == int(find.Limit) || ident.SubtreeAt(h.Top, int(tree.Depth)) != tree ||
			h.Top == f.self.Top() || !meaningful(h.Addr, from.Addr) {
			continue
		}
		h.RTTMillis = millis(from.RTT + time.Duration(h.RTTMillis)*time.Millisecond)
		found = append(found, h)
		f.host.onFound(h.Addr, find.Order == wire.Punchables || find.Order == wire.Newcomers)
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

func (f *finder) onFind(from *contact, m *wire.Find) {
	if m.Depth > ident.MaxDepth || m.Limit == 0 || m.Limit > maxFound {
		f.env.Count("drop_malformed")
		return
	}
	if !f.transport.afford(from, 1+int(m.Limit-1)/wire.MaxContacts) {
		return
	}
	if !from.chosen && f.roster.sessionsIn(from.subnet) > subnetPlaces {
		if !f.overflow.Take(f.env.Now(), 1, overflowPerSecond, 2*overflowPerSecond) {
			f.env.Count("drop_overlay_rate")
			return
		}
		m = &wire.Find{Nonce: m.Nonce, Target: m.Target, Depth: m.Depth, Order: m.Order, Limit: min(m.Limit, lookupFound)}
	}
	contacts := f.found(from, m)
	if !f.affordAnswer(from.subnet, float64(bytesInAnswer+bytesInContact*len(contacts))) {
		f.env.Count("drop_overlay_rate")
		return
	}
	parts := max(1, (len(contacts)+wire.MaxContacts-1)/wire.MaxContacts)
	for i := range parts {
		part := contacts[i*wire.MaxContacts : min((i+1)*wire.MaxContacts, len(contacts))]
		f.transport.send(from, &wire.Nodes{Nonce: m.Nonce, Parts: uint8(parts), Contacts: part})
	}
}

// affordAnswer charges a list of contacts to the asker's subnet, and then to the uplink.
func (f *finder) affordAnswer(to session.Subnet, bytes float64) bool {
	if to != 0 {
		if f.bySubnet[to] == nil {
			f.bySubnet[to] = new(env.Bucket)
		}
		if !f.bySubnet[to].Take(f.env.Now(), bytes, subnetAnswers, answerBurst) {
			return false
		}
	}
	up, _ := f.transport.uplink.Rates()
	return f.answers.Take(f.env.Now(), bytes, up*answerShare, answerBurst)
}

// found returns the answer to a Find.
func (f *finder) found(from *contact, m *wire.Find) []wire.Contact {
	eligible := func(c *contact) bool { return c != from && c.referable() && meaningful(c.dialAddr(), from.Addr) }
	var chosen []*contact
	switch m.Order {
	case wire.Missing:
		return f.host.missing(from, int(m.Limit))
	case wire.Closest:
		chosen = f.roster.closest(m.Target, int(m.Depth), int(m.Limit), eligible)
	case wire.Newcomers:
		if f.host.onlySeed() {
			chosen = f.roster.closest(m.Target, 0, min(int(m.Limit), fewPeers), func(c *contact) bool {
				return c != from && c.newcomer(f.env.Now()) && meaningful(c.Addr, from.Addr)
			})
		}
	case wire.Punchables: // a member learns only of those around itself
		chosen = f.roster.closest(from.ID.Top(), int(m.Depth), min(int(m.Limit), wire.GroupSize), func(c *contact) bool {
			return from.chosen && c != from && c.chosen && c.punchable() && !c.silent() && usable(c.Addr, from.Addr)
		})
	default:
		chosen = f.sample(m, eligible)
	}
	contacts := make([]wire.Contact, len(chosen))
	for i, c := range chosen {
		contacts[i] = wire.Contact{Top: c.ID.Top(), Addr: c.dialAddr(), Run: c.run, UpKbit: c.UpKbit, RTTMillis: millis(c.RTT)}
	}
	return contacts
}

// sample draws from every session and not only from the table, and afresh for each question, so that
// this node's own favourites do not become everybody's.
func (f *finder) sample(m *wire.Find, eligible func(*contact) bool) []*contact {
	options := f.options[:0]
	pool := f.roster.within(ident.SubtreeAt(m.Target, int(m.Depth)))
	start, size := f.env.Rand.IntN(len(pool)+1), max(samplePool, int(m.Limit))
	for i := 0; i < len(pool) && len(options) < size; i++ {
		if c := pool[(start+i)%len(pool)]; eligible(c) {
			p := c.option(f.env.Now())
			p.luck, p.favour = float32(1/f.env.Rand.ExpFloat64()), 1
			if p.standing == crowded {
				p.standing, p.favour = sound, crowdedWeight
			}
			options = append(options, p)
		}
	}
	f.options = options
	limit := min(int(m.Limit), len(options))
	if m.Order == wire.Fast {
		rank(options, fast)
	} else {
		rank(options, fastAndNear)
		for i := limit - limit/4; i < limit; i++ { // and a few whatever they claim
			j := i + f.env.Rand.IntN(len(options)-i)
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
func (f *finder) worthDialing(h *wire.Contact) bool {
	if c := f.roster.visible(h.Top); c != nil {
		if !c.dialable() || c.run != h.Run || !c.flags.Has(wire.Settled) && !c.chosen {
			f.live.probe(c)
		}
		return false
	}
	if c := f.roster.visibleAt(h.Addr); c != nil {
		f.live.probe(c) // one of the two is not there any more
		return false
	}
	return f.env.Now() >= f.failed[h.Addr]
}

// connect dials a node for the table, unless that is under way. If it returns true, done is called later.
func (f *finder) connect(addr netip.AddrPort, done func(opened bool)) bool {
	started := !f.dialing[addr] && f.dialReferred(addr, func(c *contact) {
		delete(f.dialing, addr)
		done(c != nil)
		f.host.replan()
	})
	if started {
		f.dialing[addr] = true
	}
	return started
}

// dialReferred dials an address that a peer named. If it returns true, done gets the contact or nil, later.
func (f *finder) dialReferred(addr netip.AddrPort, done func(*contact)) bool {
	ended := func(s *session.Session, err error) {
		if err != nil {
			f.failed[addr] = f.env.Now() + failedFor
			f.host.onReferralFailed(addr)
			done(nil)
			return
		}
		done(contactOf(&s.Peer))
	}
	if !f.transport.affordDial() {
		return false
	}
	if c := f.roster.byAddr[addr]; c != nil && c.mayHide() { // it would be silent to anybody else
		f.env.After(f.transport.sessions.SilentAfter(session.Attempts), func() { ended(nil, session.ErrSilent) })
		return true
	}
	return f.transport.sessions.Dial(addr, session.Attempts, ended)
}

// forget drops the failures that have lapsed, and the allowances of subnets that one peer's limit covers.
func (f *finder) forget() {
	now := f.env.Now()
	maps.DeleteFunc(f.failed, func(_ netip.AddrPort, until env.Time) bool { return now >= until })
	maps.DeleteFunc(f.bySubnet, func(subnet session.Subnet, _ *env.Bucket) bool { return f.roster.sessionsIn(subnet) <= 1 })
}

// retryFailed lets every address be dialed again at once.
func (f *finder) retryFailed() { clear(f.failed) }
