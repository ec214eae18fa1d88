package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
)

func TestAValidatorThatRestartsAsItsSentryIsCutOffIsNotReady(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 13, 1)
	validator := w.nodes[12]
	validator.sentry = w.nodes[11]
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.run(5 * time.Second)
	validator.kill()
	w.isolate(8, 9, 10, 11, 12)
	w.nodes[0].publish(100)
	validator.restart(nil)
	validator.stays(false, time.Minute)
	w.isolate()
	w.ready(validator)
}

func TestAStartEndsAfterAnOutageThoughItsJuryIsOfOneSubnet(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 22, 1)
	joiner, dead := w.nodes[20], w.nodes[21]
	for i, n := range w.nodes {
		n.ip = netip.AddrFrom4([4]byte{198, 18, byte(max(i, 7)), 1})
	}
	for _, n := range w.nodes[:20] {
		n.start()
	}
	w.ready(w.nodes[:20]...)
	joiner.bootstrap = chain.BootstrapAt(w.nodes[0].address(), dead.address())
	dead.start()
	dead.kill()
	joiner.start()
	w.run(500 * time.Millisecond)
	w.isolate(0, 1, 2, 3, 4, 5, 6, 7, joiner.index)
	joiner.stays(false, 15*time.Second)
	w.isolate()
	w.redial()
	w.ready(joiner)
}

func TestANewNodeDoesNotRememberAMinorityThatItsJuryHasFoundOut(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 3 * time.Second} {
		w := idleWorld(t, 24, 1)
		joiner := w.nodes[23]
		for _, n := range w.nodes[:23] {
			n.start()
		}
		w.ready(w.nodes[:23]...)
		joiner.bootstrap = chain.BootstrapAt(w.nodes[0].address(), w.nodes[1].address(), w.nodes[22].address())
		w.isolate(14, 15, 16, 17, 18, 19, 20, 21, 22, 23)
		w.run(after)
		joiner.start()
		if joiner.stays(false, time.Minute); joiner.Why() != chain.NoQuorum {
			t.Errorf("it says that %s", joiner.Why())
		}
	}
}

func TestANetworkOfOneRestartsThoughItsNameHasADeadIPv4Address(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 1, 1)
	n := w.nodes[0]
	n.bootstrap = []chain.BootstrapName{{Own: []netip.AddrPort{n.address()}, Others: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")}}}
	n.start()
	w.ready(n)
	n.restart(nil)
	w.ready(n)
}
