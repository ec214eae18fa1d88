package session

import (
	"net/netip"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestATCPCallerIsUnderTheLimitsOfItsAddress(t *testing.T) {
	for _, text := range []string{"198.51.100.7:9", "10.0.0.1:9", "100.64.0.1:9", "127.0.0.1:9", "[2001:db8::1]:9", "[fec0::1]:9", "[::1]:9"} {
		plain := netip.MustParseAddrPort(text)
		caller := wire.Canonical(wire.TCPCaller(plain))
		if caller == plain || wire.Plain(caller) != plain || ScopeOf(caller) != ScopeOf(plain) || AnySubnetOf(caller) != AnySubnetOf(plain) {
			t.Errorf("%v calls as %v, in scope %v and subnet %v", plain, caller, ScopeOf(caller), AnySubnetOf(caller))
		}
	}
}

func TestOnTCPAVoteMayOvertakeAWholeQueue(t *testing.T) {
	w := window{wide: true}
	w.mark(tcpWindowSize)
	for counter := uint32(1); counter < tcpWindowSize; counter++ {
		if !w.fresh(counter) {
			t.Fatalf("%d is refused", counter)
		}
		if w.mark(counter); w.fresh(counter) {
			t.Fatalf("%d is taken twice", counter)
		}
	}
	if w.fresh(0) || w.fresh(tcpWindowSize) {
		t.Error("a counter beyond the window, or a seen one, is taken")
	}
}
