package overlay

import (
	"math"
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A rate is claimed anew when it is off by a factor of materialChange. Each time costs a ping to
	// hundreds of peers, hence the limit. A rise does not wait for it: peers withhold what a claim has no room for.
	materialChange                    = 1.4
	revisionsPerSecond, revisionBurst = 1.0 / 15, 4
	// A new rate waits so long for a datagram to a neighbour, and to another peer. One that hands the node work has it with the ack.
	nearNews, farNews = 2 * time.Second, 30 * time.Second
)

// claims is what this node says of itself.
type claims struct {
	wire.Claims
	revisions env.Bucket
}

func (o *Overlay) claimsFor(c *contact) wire.Claims {
	told := o.claims.Claims
	told.Flags |= flagIf(o.Reachable(), wire.Reachable) | flagIf(o.join.settled, wire.Settled) |
		flagIf(o.crowdedFor(c), wire.Crowded) | flagIf(o.reach.undecided(), wire.Undecided) | c.past
	told.Flags |= flagIf(o.reach.openToNewPorts(), wire.NewPorts) | flagIf(o.puncher.claimed, wire.Punchable)
	told.Flags |= flagIf(o.transport.uplink.Congestion().Filtered, wire.Filtered)
	c.toldKeep = c.chosen || o.needs(c) || o.likelyChosen(c) || o.transport.behindSentries && o.isSentry(c.Addr)
	told.Flags |= flagIf(c.toldKeep, wire.Keep) | flagIf(o.private(c), wire.Sentry) | flagIf(c.Twin && o.env.Now()-c.opened < twinFor, wire.Twin)
	told.Addr = o.reach.addressFor(c)
	c.toldAddr = told.Addr
	told.Silent = o.live.silentContacts()
	if o.self.Shared(c.ID) >= o.table.depth {
		told.Links = o.puncher.links
	}
	return told
}

// likelyChosen reports whether the table has yet to weigh a contact, and will probably take it. Telling it so at once saves a second ping.
func (o *Overlay) likelyChosen(c *contact) bool {
	return !c.weighed && (c.keptBefore || o.finder.dialing[c.Addr] || o.self.Shared(c.ID) >= o.table.wide && !o.transport.behindSentries && !c.mayHide())
}

func (o *Overlay) claimedUpKbit() uint32 { return o.claims.UpKbit }

func flagIf(set bool, flag wire.ClaimFlags) wire.ClaimFlags {
	if set {
		return flag
	}
	return 0
}

// tellKeepers sends the claims soon to the peers that have this node in their tables.
// Neighbours have them within near, and the others within far.
func (o *Overlay) tellKeepers(near, far time.Duration) {
	for _, c := range o.roster.items {
		switch {
		case !c.introduced || c.flags.Has(wire.Keep) && o.self.Shared(c.ID) >= o.table.depth:
			o.live.tellWithin(c, near)
		case c.flags.Has(wire.Keep):
			o.live.tellWithin(c, far)
		}
	}
}

func (o *Overlay) tellEverybody() {
	for _, c := range o.roster.items {
		o.live.tellWithin(c, 0)
	}
	o.replan()
}

// TellRates claims a change of the rates now, whatever the limit on revisions.
func (o *Overlay) TellRates() {
	o.claims.revisions.Refund(1)
	o.reviseRates()
	for _, c := range o.roster.items {
		if c.ping.waiting && c.ping.outdated { // its retry may be seconds away
			o.live.stopWaiting(c)
		} else if c.ping.newsBy != 0 {
			o.live.pingSoon(c)
		}
	}
}

func (o *Overlay) reviseRates() {
	kbit := func(bytesPerSecond float64) uint32 { return uint32(min(bytesPerSecond/wire.Kbit, math.MaxUint32)) }
	differs := func(a, b uint32) bool { return float64(max(a, b)) > materialChange*float64(min(a, b)) }
	upRate, downRate := o.transport.uplink.Rates()
	up, down, told := kbit(upRate), kbit(downRate), &o.claims
	changed := func() bool { return differs(up, told.UpKbit) || differs(down, told.DownKbit) }
	if changed() && !told.revisions.Take(o.env.Now(), 1, revisionsPerSecond, revisionBurst) {
		up, down = max(up, told.UpKbit), max(down, told.DownKbit)
	}
	if changed() {
		near := nearNews
		if differs(down, told.DownKbit) { // neighbours pace their pushes by it
			near = 0
		}
		told.UpKbit, told.DownKbit = up, down
		o.tellKeepers(near, farNews)
		o.replan()
	}
}

func (o *Overlay) reviseNeighbourhoodClaims() {
	digest, _ := o.digest(o.self.Subtree(o.table.depth))
	if depth := uint8(o.table.depth); depth != o.claims.Depth {
		o.claims.Depth = depth
		if o.join.settled {
			o.tellKeepers(0, 0)
		}
	}
	if digest != o.claims.Digest && o.reach.dialable() && o.join.settled {
		o.announce()
	}
	o.claims.Digest = digest
}

// reachClaims is the flags that nobody is believed in who is behind sentries, or has called by TCP.
const reachClaims = wire.Reachable | wire.Undecided | wire.Punchable

// disbelieve drops what a contact claimed of its reach before it called by TCP.
func (o *Overlay) disbelieve(c *contact) {
	if c.flags.Has(reachClaims) {
		c.flags, c.Reachable, c.advertised = c.flags&^reachClaims, false, advertisement{}
		o.table.version++
		o.replanFor(c)
	}
}

// believe takes in a peer's claims.
func (o *Overlay) believe(c *contact, told wire.Claims) {
	if told.Flags.Has(wire.Private) {
		told.Flags &^= reachClaims
	}
	if c.noteListening(told); c.TCPCaller() {
		told.Flags, told.Addr, told.Links = told.Flags&^reachClaims, netip.AddrPort{}, nil
	}
	depth, reachable := min(told.Depth, maxDepth), told.Flags.Has(wire.Reachable)
	changed := c.UpKbit != told.UpKbit || c.DownKbit != told.DownKbit || c.Depth != depth || c.Reachable != reachable
	if changed && c.chosen {
		o.table.version++
	}
	eligible := reachable || c.chosen || (told.Flags | c.flags).Has(wire.Private) || o.self.Shared(c.ID) >= o.table.depth-unreachableLevels
	if eligible && (changed || !c.introduced || c.flags != told.Flags) {
		o.replanFor(c)
	}
	if !c.introduced && !o.transport.behindSentries {
		o.reach.recall(told.Flags)
		if c.past == 0 && o.departed.hasEarlierRun(c, told.Run, o.env.Now()) {
			c.past = wire.WasUnreachable
		}
	}
	c.uplink.note(told.UpKbit)
	c.Claim(o.env.Now(), told.UpKbit, &o.cells.classes)
	c.DownKbit, c.Depth, c.Reachable = told.DownKbit, depth, reachable
	if told.Flags.Has(wire.Twin) {
		o.onTwinReported(c)
	}
	if told.Flags.Has(wire.NewPorts) {
		o.reach.notePeerOpen()
	}
	c.Links, c.Filtered = told.Links, told.Flags.Has(wire.Filtered)
	o.reach.onAdvertised(c, told.Addr)
	c.flags, c.run, c.introduced = told.Flags, told.Run, true
	o.callers.revise(c)
	o.reviseGuest(c)
	o.compareDigest(c, told.Digest)
	o.live.heedReports(told.Silent)
}
