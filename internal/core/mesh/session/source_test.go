package session_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
)

var lanAddress, tunnelAddress = netip.MustParseAddr("192.168.1.2"), netip.MustParseAddr("10.8.0.2")

// routeThroughTunnel loses all that the node sends from its LAN address.
func (n *node) routeThroughTunnel() {
	n.local = tunnelAddress
	n.world.drop = func(f flight) bool { return f.from == n.addr && f.Local == lanAddress }
}

func TestASessionThatANodeDialedFollowsItsRoute(t *testing.T) {
	w, home, public := newPair()
	home.local = lanAddress
	home.dial(public)
	w.run(time.Second)
	home.routeThroughTunnel()
	mustTalk(t, home, public)
}

func TestADialGivesUpASourceThatNoLongerLeadsAnywhere(t *testing.T) {
	w, called, caller := newPair()
	called.local = lanAddress
	caller.dial(called)
	if w.run(time.Second); called.seal().Local != lanAddress {
		t.Fatal("it does not answer from the address that it was called at")
	}
	called.routeThroughTunnel()
	outcome := called.dial(caller)
	if w.run(5 * time.Second); *outcome != nil {
		t.Fatal(*outcome)
	}
	mustTalk(t, called, caller)
}

func TestARenewalKeepsASourceThatWorks(t *testing.T) {
	w, called, caller := newPair()
	called.local = lanAddress
	caller.dial(called)
	w.run(time.Second)
	called.dial(caller)
	if w.run(time.Second); called.seal().Local != lanAddress {
		t.Errorf("it sends from %v", called.seal().Local)
	}
}

func TestReservedRangesAreNotPublic(t *testing.T) {
	for ip, want := range map[string]session.Scope{
		"240.10.0.2": session.Private, "255.255.255.254": session.Private, "100.64.0.1": session.Private, "192.0.0.4": session.Private,
		"0.1.2.3": session.Private, "fec0::1": session.Private, "64:ff9b:1::1": session.Private, "::ffff:240.0.0.1": session.Private,
		"255.255.255.255": session.Unusable, "0.0.0.0": session.Unusable, "239.0.0.1": session.Unusable,
		"223.255.255.1": session.Public, "192.0.1.1": session.Public, "2001:db8::1": session.Public,
	} {
		if got := session.ScopeOf(netip.AddrPortFrom(netip.MustParseAddr(ip), 1)); got != want {
			t.Errorf("%s has scope %d, want %d", ip, got, want)
		}
	}
}
