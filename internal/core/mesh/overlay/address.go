package overlay

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxChallenges is how often one advertised address is tried before the session's own is used for good.
const maxChallenges = 3

// endpoint is what the node knows of its own address as others see it.
type endpoint struct {
	listen     netip.AddrPort // with the address of the latest datagram, if the socket has no fixed one
	configured netip.AddrPort // by the operator or a port mapper
	observed   netip.AddrPort // what most peers see its packets come from
	called     netip.AddrPort // what most peers that opened their session dialed
	calling    netip.AddrPort // what most of the others see
	// stable says that a majority agrees on observed, so a NAT's mapping does not depend on the destination.
	stable bool
	// proxied says that most callers come from a narrower scope than the address that they dialed.
	proxied bool
	stale   bool // a peer's report has changed or left since the last count

	advertised netip.AddrPort   // zero leaves each peer with the address that it sees
	refuted    []netip.AddrPort // candidates at which dial-backs failed, since the last pause
}

// advertisement is the address at which a contact says that strangers can dial it.
type advertisement struct {
	addr       netip.AddrPort
	proven     bool
	token      uint64 // of the Challenges that were sent there
	challenges uint8
}

// Advertise tells the node that an outside address leads to its socket, or with the zero value that it no
// longer does. An unspecified IP address stands for the one that peers see. The node counts as reachable at
// once, until dial-backs to that address fail.
func (o *Overlay) Advertise(addr netip.AddrPort) { o.reach.advertise(addr) }

func (r *reachability) advertise(addr netip.AddrPort) {
	e := &r.endpoint
	if addr = wire.Canonical(addr); addr == e.configured || r.transport.behindSentries {
		return
	}
	withdrawn := e.told()
	if e.configured, e.refuted = addr, nil; addr.IsValid() {
		r.proveReachable()
	} else if withdrawn == e.advertised && !r.onTCP {
		e.refuted = append(e.refuted, withdrawn)
		r.setReach(ReachUnknown)
	}
	r.reviseEndpoint()
	r.check = check{}
	r.timer.Reset(checkWait) // by when peers have tried the address
}

// noteLocal takes the socket's own IP address from a datagram that arrived at it.
func (r *reachability) noteLocal(addr netip.Addr) {
	r.endpoint.listen = netip.AddrPortFrom(addr.Unmap(), r.endpoint.listen.Port())
}

// told returns the configured address with its IP address filled in, or the zero value.
func (e *endpoint) told() netip.AddrPort {
	if !e.configured.Addr().IsUnspecified() {
		return e.configured
	}
	if !e.observed.IsValid() {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(e.observed.Addr(), e.configured.Port())
}

// Observed returns the address that most peers see the node at, or the zero value. IPv4 peers decide if
// there are any. Behind a NAT that maps each destination apart, only the IP address means anything.
func (o *Overlay) Observed() netip.AddrPort { return o.reach.endpoint.observed }

// noteObserved takes a contact's report of where it sees this node.
func (r *reachability) noteObserved(by *contact, addr netip.AddrPort) {
	if by.TCP { // it sees an end of a connection, which says nothing of the UDP port
		r.forgetObserved(by)
		by.observed = netip.AddrPort{}
		r.widen(session.ScopeOf(by.Addr))
		return
	}
	if by.observed != addr {
		by.observed, r.endpoint.stale = addr, true
	}
	by.seesOwnAddress = addr.Addr() == r.endpoint.listen.Addr()
	if meaningful(addr, by.Addr) {
		r.widen(session.ScopeOf(by.Addr))
	}
	unasked := r.reachable() && r.seeksProof() && r.proof.checks == 0 && len(r.check.asked) == 0
	if (!r.timer.Active() || unasked) && !r.transport.behindSentries {
		r.timer.Reset(0)
	}
}

// forgetObserved has the reports counted again without that of a contact which has left.
func (r *reachability) forgetObserved(by *contact) {
	r.endpoint.stale = r.endpoint.stale || by.observed.IsValid()
}

// poll returns the address that most of some contacts report, and whether they are a majority. A public
// subnet has one vote.
func (r *reachability) poll(asked func(*contact) bool) (winner netip.AddrPort, majority bool) {
	votes, voted, total := map[netip.AddrPort]int{}, map[session.Subnet]bool{}, 0
	for _, is4 := range []bool{true, false} {
		for _, c := range r.roster.items {
			subnet := session.SubnetOf(c.Addr)
			if c.observed.Addr().Is4() != is4 || session.ScopeOf(c.Addr) < r.scope || !meaningful(c.observed, c.Addr) ||
				voted[subnet] || !asked(c) {
				continue
			}
			voted[subnet] = subnet != 0
			total++
			if votes[c.observed]++; votes[c.observed] > votes[winner] {
				winner = c.observed
			}
		}
		if total > 0 {
			break
		}
	}
	return winner, 2*votes[winner] > total
}

// reviseEndpoint counts the peers' reports, and advertises the first candidate that is not refuted.
func (r *reachability) reviseEndpoint() {
	e := &r.endpoint
	if e.stale {
		e.stale = false
		e.observed, e.stable = r.poll(func(*contact) bool { return true })
		called, agreed := r.poll(func(c *contact) bool { return !c.dialed })
		if e.called = (netip.AddrPort{}); agreed {
			e.called = called
		}
		e.calling, _ = r.poll(func(c *contact) bool { return c.dialed })
		e.proxied = r.callersAreProxied()
	}
	if best, _ := r.candidate(); best != e.advertised {
		if e.advertised = best; r.dialable() {
			r.tellWhereToDial()
		}
	}
}

// Origin returns the address that shows where a peer is. That is its session's, unless a proxy may have replaced
// it with a private one, and the peer has answered a Challenge at a public one.
func (o *Overlay) Origin(p *peer.Peer) netip.AddrPort {
	c := contactOf(p)
	if a := &c.advertised; a.proven && session.ScopeOf(c.Addr) != session.Public && session.ScopeOf(a.addr) == session.Public {
		return a.addr
	}
	return c.Addr
}

func (r *reachability) callersAreProxied() bool {
	callers, proxied := 0, 0
	for _, c := range r.roster.items {
		if !c.dialed && c.observed.IsValid() {
			if callers++; session.ScopeOf(c.Addr) < session.ScopeOf(c.observed) {
				proxied++
			}
		}
	}
	return proxied > 1 && 2*proxied > callers
}

// candidate returns the likeliest address at which strangers can dial the node, of those that are not refuted.
func (r *reachability) candidate() (addr netip.AddrPort, found bool) {
	e := &r.endpoint
	var all []netip.AddrPort
	if told := e.told(); told.IsValid() {
		all = append(all, told)
	}
	if e.called.IsValid() && r.reachable() {
		all = append(all, e.called)
	}
	switch {
	case e.stable:
		all = append(all, e.observed)
	case e.observed.IsValid(): // a router that changes outgoing ports may still forward the one that is listened on
		all = append(all, netip.AddrPort{}, netip.AddrPortFrom(e.observed.Addr(), e.listen.Port()))
	case session.ScopeOf(e.listen) == session.Public: // no peer can tell, as when the only one is behind a proxy
		all = append(all, e.listen)
	default:
		all = append(all, netip.AddrPort{})
	}
	for _, addr := range all {
		if !slices.Contains(e.refuted, addr) {
			return addr, true
		}
	}
	return netip.AddrPort{}, false
}

// refuteEndpoint gives up the advertised address. It returns false when none is left to try, and starts over.
func (r *reachability) refuteEndpoint() bool {
	e := &r.endpoint
	e.refuted = append(e.refuted, e.advertised)
	_, more := r.candidate()
	if !more {
		e.refuted = nil
	}
	r.reviseEndpoint()
	return more
}

// addressFor returns the address to advertise to a contact, or zero if the one that it sees will do.
func (r *reachability) addressFor(c *contact) netip.AddrPort {
	if addr := r.endpoint.advertised; r.dialable() && addr != c.observed && usable(addr, c.Addr) {
		return addr
	}
	return netip.AddrPort{}
}

// sendsFromElsewhere reports whether the node is dialed at one address, and its router gives what it sends another.
func (r *reachability) sendsFromElsewhere() bool {
	e := &r.endpoint
	return r.reachable() && e.advertised.IsValid() && e.calling.IsValid() && e.calling != e.advertised
}

func (r *reachability) tellWhereToDial() {
	for _, c := range r.roster.items {
		if c.toldAddr != r.addressFor(c) {
			r.live.pingSoon(c)
		}
	}
}

// usable reports whether an advertised address can stand in for that of a session.
func usable(addr, session netip.AddrPort) bool {
	return addr.Addr().Is4() == session.Addr().Unmap().Is4() && meaningful(addr, session)
}

// onAdvertised takes the address in a contact's claims. The handshake has proven the session's IP address,
// so another port on it is believed. Any other must first answer a Challenge, which is smaller than the claim
// that causes it: otherwise a peer could have this node send others to a third party.
func (r *reachability) onAdvertised(c *contact, addr netip.AddrPort) {
	a := &c.advertised
	if !usable(addr, c.Addr) {
		addr = netip.AddrPort{}
	}
	if addr != a.addr {
		*a = advertisement{addr: addr}
	}
	if !addr.IsValid() || addr.Addr() == c.Addr.Addr() || a.proven || a.challenges == maxChallenges {
		return
	}
	if a.challenges++; a.token == 0 {
		a.token = r.env.Rand.Uint64() | 1
	}
	if d, ok := r.transport.sessions.SealTo(addr, &c.Session, &wire.Challenge{Token: a.token}); ok {
		r.transport.uplink.SendRaw(d)
	}
}

func (r *reachability) onChallenge(c *contact, m *wire.Challenge) {
	if r.transport.afford(c, 1) {
		r.transport.send(c, &wire.Response{Token: m.Token})
	}
}

func (r *reachability) onResponse(c *contact, m *wire.Response) {
	if a := &c.advertised; a.token != 0 && m.Token == a.token {
		a.proven = true
	}
}

// dialAddr is where strangers should dial the contact.
func (c *contact) dialAddr() netip.AddrPort {
	if a := &c.advertised; a.proven || a.addr.Addr() == c.Addr.Addr() {
		return a.addr
	}
	return c.Addr
}
