package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const kindDialBack, flagVouched, flagAside = 7, 1, 2

func forgeDialBack(by *testNode, from netip.AddrPort, to *testNode, flags byte) {
	packet := []byte{kindDialBack, 0, 0, 0, flags}
	by.net.carryFrom(by, from, wire.Datagram{Addr: to.addr, Size: len(packet), Bytes: packet})
	by.net.run(time.Second)
}

// publicPair returns a reachable node, and one behind NAT that has been its peer for a minute.
func publicPair(t *testing.T) (n *testNet, seed, home *testNode) {
	n = newNet(t)
	n.bootstrap = []netip.AddrPort{publicAddr(1, 1)}
	seed, home = n.addAt(publicAddr(1, 1), false).start(), n.addAt(publicAddr(2, 1), true).start()
	n.run(time.Minute)
	return n, seed, home
}

func TestADialBackThroughASessionsMappingIsFromNoNewPort(t *testing.T) {
	_, liar, home := publicPair(t)
	if forgeDialBack(liar, liar.addr, home, flagAside); home.Proven() {
		t.Error("the home counts itself as reachable")
	}
}

func TestADialBackThroughAChallengesMappingIsFromNoStranger(t *testing.T) {
	n, liar, home := publicPair(t)
	second := publicAddr(3, 1)
	liar.Advertise(second)
	liar.flush()
	n.run(2 * time.Second)
	if forgeDialBack(liar, second, home, flagVouched); home.reach.proof.lateStranger {
		t.Error("the home takes it for proof")
	}
}

// The liar's other port has a mapping in the home's NAT, of which the home's new run knows nothing.
func TestADialBackThroughTheLastRunsMappingIsNoProof(t *testing.T) {
	knownbug.Expect(t, "counts itself")
	n, liar, home := publicPair(t)
	other := netip.AddrPortFrom(liar.addr.Addr(), asidePort)
	n.lastSent[[2]netip.AddrPort{home.addr, other}] = n.Clock.Now()
	remembered := home.Remember()
	home.Crash()
	home.start(remembered...)
	n.run(5 * time.Second)
	if forgeDialBack(liar, other, home, flagAside); home.Proven() {
		t.Error("the home counts itself as reachable")
	}
}
