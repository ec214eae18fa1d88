package overlay

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
)

// proofChecks is how many checks a node that claims Reachable makes at once to get proof of it.
// More outlast more lost packets, and are in vain behind a firewall that passes no dial-back from a new port.
const proofChecks = 4

// proof is the evidence by which a node may count itself in a majority. A false claim of Reachable only delays
// some work, but a false count makes the node ready too soon. So this takes more than the claim does.
type proof struct {
	// openTo is the widest scope from which a peer's other port has reached the node.
	openTo session.Scope
	// openedBy is the last peer of that scope that was asked for it, or nil.
	openedBy *contact
	// lateStranger says that a stranger has reached the node after its first youngFor. An earlier one may have come
	// through a mapping of the last run, which neither end knows of if both have lost their disks.
	lateStranger bool
	// peersOpen says that a peer has been reached from a new port, so such dial-backs do get through this network.
	peersOpen bool
	checks    int // of the proofChecks
}

// Proven reports whether the node may count itself as reachable in a majority.
//
// A dial-back from a new port shows that no mapping for one port let a caller in. Some firewalls pass none,
// so its absence counts against a claim of Reachable only if a peer has had one.
func (o *Overlay) Proven() bool { return o.reach.proven() }

func (r *reachability) proven() bool {
	if !r.reachable() {
		return r.undecided() && r.openToNewPorts()
	}
	p, e := &r.proof, &r.endpoint
	configured := e.configured.IsValid() && !slices.Contains(e.refuted, e.told())
	noneToBeHad := p.checks >= proofChecks && !p.peersOpen
	return r.openToNewPorts() || p.lateStranger || configured || noneToBeHad
}

// openToNewPorts reports whether a dial-back from a new port has come, from as far as any peer is.
func (r *reachability) openToNewPorts() bool {
	openTo := r.proof.openTo
	return openTo != session.Unusable && openTo >= r.scope
}

// openAndUntranslated reports whether that dial-back's sender sees the node at its socket's own IP address.
func (r *reachability) openAndUntranslated() bool {
	by := r.proof.openedBy
	return r.openToNewPorts() && by != nil && by.seesOwnAddress
}

// noteAside takes note of a dial-back from a peer's other port.
func (r *reachability) noteAside(from netip.AddrPort) {
	p, scope := &r.proof, session.ScopeOf(from)
	if scope < p.openTo {
		return
	}
	if scope > p.openTo {
		p.openTo, p.openedBy = scope, nil
		r.host.tellEverybody()
	}
	asked := r.check.asked
	if i := slices.IndexFunc(asked, func(c *contact) bool { return c.Addr.Addr() == from.Addr() }); i >= 0 {
		p.openedBy = asked[i]
	}
}

// noteStranger takes note of a datagram from a stranger.
func (r *reachability) noteStranger() {
	if r.env.Now()-r.started >= youngFor {
		r.proof.lateStranger = true
	}
}

// seeksProof reports whether a node that claims Reachable is to make another check soon.
func (r *reachability) seeksProof() bool { return !r.proven() && r.proof.checks < proofChecks }

// notePeerOpen takes note that a peer has been reached from a new port.
func (r *reachability) notePeerOpen() { r.proof.peersOpen = true }
