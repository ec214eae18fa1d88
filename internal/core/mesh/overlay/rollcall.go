package overlay

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxRoll bounds the addresses of one roll call. A join among 10,000 nodes learns of under 1,000.
	maxRoll = 4096
	// rollDials is how often one call dials an address that stays silent.
	rollDials = 2
	// rollAtOnce leaves half of the session layer's dials to the table.
	rollAtOnce = 256
	// From a lag of heavyLag only fewAtOnce are under way. Each answer is more work, and makes the next turn longer.
	heavyLag, fewAtOnce = 500 * time.Millisecond, 32
	// frugalQuota is how many contacts a frugal node seeks in a cell. More outlast more dead delegates
	// until the table is filled, and each costs a handshake for every cell.
	frugalQuota = 3
)

// rollCall opens a session with every node whose address this one has or is sent, so that a node that
// starts can ask them all for their blocks. The table needs only some of them.
//
// Invariant: an address is in absent from when it is first known until a session with its node has been open.
type rollCall struct {
	open     bool
	anyEnded bool // the addresses of the last run have been called, and are out of date from then on
	known    map[netip.AddrPort]*absentee
	absent   []*absentee
	overflow bool // some addresses were left out
	dialing  int
	named    env.Bucket
	timer    *env.Timer
}

type absentee struct {
	addr  netip.AddrPort
	top   uint64 // of its ID, if a peer named it
	named bool   // by a peer, who could name anybody's address
	// punchable says that it takes no call from a stranger, so it is left to the hole punching.
	punchable bool
	dials     int // that are left
	dialing   bool
	reached   bool
}

// mayBe reports whether a node that answers at the address is the one that is meant. Addresses change hands.
func (a *absentee) mayBe(id ident.ID) bool { return a.top == 0 || a.top == id.Top() }

// CallRoll begins a roll call, or has the nodes that are still absent from one dialed again. It adds
// the addresses that the overlay has to those given.
func (o *Overlay) CallRoll(also []netip.AddrPort) {
	r := &o.roll
	if !r.open {
		r.open, r.known = true, map[netip.AddrPort]*absentee{}
	}
	for _, a := range r.absent {
		a.dials = rollDials
	}
	for _, s := range o.join.seeds {
		o.enrol(absentee{addr: s.addr})
	}
	if o.behindSentries {
		return
	}
	for _, addr := range also {
		o.enrol(absentee{addr: wire.Canonical(addr)})
	}
	if !r.anyEnded { // they may be more than the list of lost peers holds
		for _, addr := range o.join.remembered {
			o.enrol(absentee{addr: addr})
		}
	}
	for _, p := range slices.Backward(o.join.lost) {
		o.enrol(absentee{addr: p.addr})
	}
	for _, p := range o.join.referrals {
		o.enrol(absentee{addr: p.addr, named: true})
	}
	for _, c := range o.cells {
		for _, h := range c.replacements {
			o.enrol(absentee{addr: h.Addr, top: h.Top, named: true})
		}
	}
}

// ResetRollCall counts every node of an open roll call as absent again.
func (o *Overlay) ResetRollCall() {
	r := &o.roll
	r.absent = nil
	for _, addr := range slices.SortedFunc(maps.Keys(r.known), netip.AddrPort.Compare) {
		old := r.known[addr]
		r.known[addr] = &absentee{addr: addr, top: old.top, named: old.named, punchable: old.punchable, dials: rollDials}
		r.absent = append(r.absent, r.known[addr])
		r.timer.Within(0)
	}
}

// EndRollCall stops the dialing. Sessions that neither end keeps then close as usual.
func (o *Overlay) EndRollCall() {
	r := &o.roll
	r.open, r.known, r.absent, r.overflow = false, nil, nil, false
	r.anyEnded = true
}

// AllPresent reports whether the roll call has reached every node, and no more addresses are on their way.
func (o *Overlay) AllPresent() bool {
	return o.join.settled && o.finder.open == 0 && len(o.roll.absent) == 0 && !o.roll.overflow
}

// Recall has a peer whose session has ended dialed again, unless it is behind NAT.
func (o *Overlay) Recall(p *peer.Peer) {
	c := contactOf(p)
	if !c.dialable() && (c.introduced || !c.dialed) {
		return
	}
	addr := c.dialAddr()
	if i := slices.IndexFunc(o.roll.absent, func(a *absentee) bool { return a.addr == addr }); i < 0 {
		delete(o.roll.known, addr)
		o.enrol(absentee{addr: addr, top: c.ID.Top(), named: true})
	}
}

// CallMissing adds to the roll call the nodes that a peer has lost touch with. It names those to nobody
// otherwise, yet they may be just back from a partition, with blocks that only they have.
func (o *Overlay) CallMissing(p *peer.Peer) {
	if !o.behindSentries {
		o.ask(contactOf(p), wire.Find{Order: wire.Missing, Limit: maxFound}, func([]wire.Contact, bool) {})
	}
}

// missing answers a Find for the nodes that this one has lost touch with, the latest first.
func (o *Overlay) missing(asker *contact, limit int) (found []wire.Contact) {
	for _, c := range o.roster.items {
		if c != asker && c.dialable() && c.Suspect() {
			found = append(found, wire.Contact{Top: c.ID.Top(), Addr: c.dialAddr()})
		}
	}
	for _, p := range slices.Backward(o.join.lost) {
		found = append(found, wire.Contact{Addr: p.addr})
	}
	found = slices.DeleteFunc(found, func(h wire.Contact) bool { return h.Addr == asker.dialAddr() || !meaningful(h.Addr, asker.Addr) })
	return found[:min(limit, len(found))]
}

// EachPeer calls each for every peer that has a session.
func (o *Overlay) EachPeer(each func(*peer.Peer)) {
	for _, c := range o.roster.items {
		each(&c.Peer)
	}
}

// IsOwn reports whether an address is known to be this node's.
func (o *Overlay) IsOwn(addr netip.AddrPort) bool {
	e := &o.endpoint
	return addr == e.listen || addr == e.configured || addr == e.advertised || slices.Contains(o.join.own, addr)
}

// FoundAt returns the key of the node that has answered at an address of Config.Remembered, or zero.
func (o *Overlay) FoundAt(addr netip.AddrPort) ident.Key { return o.join.foundAt[addr] }

func (o *Overlay) noteFound(addr netip.AddrPort, key ident.Key) {
	if _, remembered := o.join.foundAt[addr]; remembered {
		o.join.foundAt[addr] = key
	}
}

func (o *Overlay) enrol(a absentee) {
	r := &o.roll
	switch {
	case !r.open:
	case r.known[a.addr] != nil:
		r.known[a.addr].punchable = r.known[a.addr].punchable && a.punchable
	case len(r.known) >= maxRoll:
		r.overflow = true
		o.env.Count("drop_roll_full")
	default:
		a.dials = rollDials
		r.known[a.addr], r.absent = &a, append(r.absent, &a)
		r.timer.Within(0)
	}
}

// frugal reports whether the node puts off the search for more and better contacts than a broadcast needs. A roll
// call dials every address that such a search brings, and a node that lags has no time for the handshakes.
func (o *Overlay) frugal() bool { return o.roll.open || o.env.Lag() >= heavyLag }

// rollLimit returns how many dials of the roll call may be under way.
func (o *Overlay) rollLimit() int {
	if o.env.Lag() >= heavyLag {
		return fewAtOnce
	}
	return rollAtOnce
}

// RollHeldBack reports whether some nodes have yet to be dialed because this one is short of CPU.
func (o *Overlay) RollHeldBack() bool {
	return o.rollLimit() < rollAtOnce && o.roll.dialing >= fewAtOnce &&
		slices.ContainsFunc(o.roll.absent, func(a *absentee) bool { return a.dials == rollDials && !a.punchable })
}

// dialRoll strikes off the nodes that are present, and dials the others.
func (o *Overlay) dialRoll() {
	r := &o.roll
	r.absent = slices.DeleteFunc(r.absent, func(a *absentee) bool {
		there := o.roster.byAddr[a.addr]
		return a.reached || there != nil && a.mayBe(there.ID) || a.top != 0 && o.roster.get(a.top) != nil || o.IsOwn(a.addr)
	})
	for _, a := range r.absent {
		if r.dialing >= o.rollLimit() {
			break
		}
		if a.dialing || a.punchable || a.dials == 0 || a.named && !r.named.Take(o.env.Now(), 1, dialsPerSecond, dialBurst) {
			continue
		}
		a.dials--
		a.dialing = o.sessions.Dial(a.addr, session.Attempts, func(s *session.Session, err error) { o.onRollDialed(a, s, err) })
		if a.dialing {
			r.dialing++
		}
	}
	if len(r.absent) > 0 {
		r.timer.Within(planDelay)
	}
}

func (o *Overlay) onRollDialed(a *absentee, s *session.Session, err error) {
	o.roll.dialing--
	o.roll.timer.Within(0)
	a.dialing = false
	a.reached = !errors.Is(err, session.ErrSilent) && !errors.Is(err, session.ErrRefused) && (err != nil || a.mayBe(s.ID))
	if errors.Is(err, session.ErrSelf) {
		o.noteOwn(a.addr)
	} else if err == nil {
		o.noteFound(a.addr, s.Key)
	}
	// Lost and bootstrap addresses are not dialed while they have a session, so what follows that is done here.
	if err == nil && !a.named && (!o.join.located || o.lookAround()) {
		o.enterThrough(contactOf(&s.Peer))
	}
}

// noteOwn takes note that a dial has led to this very node.
func (o *Overlay) noteOwn(addr netip.AddrPort) {
	if !slices.Contains(o.join.own, addr) {
		o.join.own = env.AppendLatest(o.join.own, maxLost, addr)
	}
}
