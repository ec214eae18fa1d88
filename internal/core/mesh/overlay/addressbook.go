package overlay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A table holds only a part of a large network, and no node that was down when it was named.
// So a partition can take all of a node's contacts, and leave it
// beside nodes that it has no session with. It then calls the addresses that it has come across.
// So does a node that restarts and finds few of its peers.
const (
	addressBookSize = 128
	// Each address gets callHellos in a round.
	callHellos = 2
)

// callBackoff is the pause between rounds. It grows, because anybody can name any address.
var callBackoff = env.Backoff{First: 3 * time.Second, Last: 10 * time.Minute}

// addressBook is the addresses of nodes that peers have named, or whose sessions ended in good standing or
// with the last run. They are only dialed, and count in no quorum.
type addressBook struct {
	addrs []netip.AddrPort // oldest first
	// needed says that some may be in no other list: they are from the last run, or the node has had a contact.
	// Until then its join is dialing all that it is told of.
	needed bool
	pause  time.Duration
	next   env.Time
	// The same for fillAddressBook.
	fillPause time.Duration
	fillAt    env.Time
}

func (a *addressBook) add(addr netip.AddrPort) {
	if !slices.Contains(a.addrs, addr) {
		a.addrs = env.AppendLatest(a.addrs, addressBookSize, addr)
	}
}

// addIfFew is add for a node that is said to be behind NAT, and may only lack proof that it is not.
// That chance is worth a call only if few others are known, and it is the first to go.
func (a *addressBook) addIfFew(addr netip.AddrPort) {
	if len(a.addrs) < fewPeers && !slices.Contains(a.addrs, addr) {
		a.addrs = slices.Insert(a.addrs, 0, addr)
	}
}

// recall takes the addresses of the last run. If it has remembered peers too, those get the first pause to answer.
func (a *addressBook) recall(c Config) {
	for _, addr := range c.AddressBook {
		a.add(wire.Canonical(addr))
	}
	a.needed = len(a.addrs) > 0
	if len(c.Remembered) > 0 {
		a.next = c.Env.Now() + callBackoff.First
	}
}

// AddressBook returns addresses for Config.AddressBook. Those of the present sessions are the last to be left out,
// however briefly their peers were met, and of those the dialable ones.
func (o *Overlay) AddressBook() []netip.AddrPort {
	all := addressBook{addrs: slices.Clone(o.dialer.addressBook.addrs)}
	for _, dialable := range []bool{false, true} {
		for _, c := range o.roster.items {
			if addr := c.dialAddr(); c.dialable() == dialable && !c.flags.Has(wire.Private) && !wire.IsTCPCaller(addr) {
				all.addrs = slices.DeleteFunc(all.addrs, func(old netip.AddrPort) bool { return old == addr })
				all.add(addr)
			}
		}
	}
	return all.addrs
}

// askForNewcomers gets some known addresses for a new node that depends on the only bootstrap node alone.
// They may be behind NAT, so a restart would wait for them in vain.
func (o *Overlay) askForNewcomers(seed *contact) {
	if !o.reach.restarted && !o.reach.listed && len(o.dialer.seeds) <= 2 && len(o.roster.items) == 1 { // it may have an address of each family
		o.finder.ask(seed, wire.Find{Target: o.self.Top(), Order: wire.Newcomers, Limit: fewPeers}, func([]wire.Contact, bool) {})
	}
}

// fillAddressBook has the members of the whole cells named, while there is room for them. A cell that is content is searched
// no more, so an early node would never hear of later ones. A large network fills the book by itself.
func (o *Overlay) fillAddressBook() {
	a, now := &o.dialer.addressBook, o.env.Now()
	if now < a.fillAt || len(a.addrs) == addressBookSize || len(o.cells.all) == 0 || o.live.cutOff || o.frugal() {
		return
	}
	first := a.fillPause == 0 // the cells' own searches are still under way
	a.fillPause = callBackoff.Next(a.fillPause)
	a.fillAt = now + a.fillPause
	for _, c := range o.cells.all {
		if first || !c.whole {
			continue
		}
		if member := o.roster.nearPeer(c.tree); member != nil && member.Spend(peer.Routine) {
			find := wire.Find{Target: c.tree.Bits, Depth: c.tree.Depth, Order: wire.Closest, Limit: maxFound}
			o.finder.ask(member, find, func(_ []wire.Contact, answered bool) {
				if answered {
					member.Repay()
				}
			})
		}
	}
}

// deserted reports whether no contact answers, or few do and as many do not. After a restart the table
// lacks those that do not.
func (d *dialer) deserted() bool {
	answering := 0
	for _, c := range d.table.items {
		if !c.Suspect() {
			answering++
		}
	}
	return d.live.cutOff || answering == 0 || answering < fewPeers && (2*answering <= len(d.table.items) || d.reach.justRestarted())
}

// dialAddressBook dials all that have no session, if the node is deserted and a round is due.
func (d *dialer) dialAddressBook() {
	a, now := &d.addressBook, d.env.Now()
	a.needed = a.needed || len(d.table.items) > 0
	if !a.needed || d.transport.behindSentries || !d.deserted() {
		a.pause, a.next = 0, min(a.next, now+callBackoff.First)
		return
	}
	if now < a.next {
		return
	}
	firstRound := a.pause == 0
	a.pause = callBackoff.Next(a.pause)
	a.next = now + a.pause
	for _, addr := range a.addrs {
		if d.roster.byAddr[addr] != nil || !d.transport.affordDial() {
			continue
		}
		d.transport.sessions.Dial(addr, callHellos, func(s *session.Session, err error) {
			if err == nil {
				d.onKnownNodeFound(contactOf(&s.Peer))
			} else if firstRound {
				d.keepReferral(addr) // the rounds are soon further apart than a block may wait
			}
		})
	}
}

// onKnownNodeFound takes an answer where the contacts give none. The fault is then not in the node's own link,
// so it does not wake: that would clear the silent contacts, and let them keep their places.
func (d *dialer) onKnownNodeFound(c *contact) {
	d.live.noteStranger()
	if d.host.lookAround() {
		d.host.enterThrough(c)
	}
}
