package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// No answer tells the node that the bootstrap node misses its peers, and is not the first of a new network.
func TestANodeThatRemembersNobodyIsNotReadyBesideOneStaleBootstrapNode(t *testing.T) {
	knownbug.Expect(t, "ready without")
	w := newWorld(t, 7, 2)
	seed, n := w.nodes[0], w.nodes[6]
	seed.kill()
	n.kill()
	confirmed := w.nodes[1].publish(100)
	w.isolate(seed.index, n.index)
	seed.restart(nil)
	if n.restart(memfs.New()); w.clock.RunUntil(time.Minute, n.Ready) && !n.holds(confirmed) {
		t.Error("it is ready without the confirmed block")
	}
}

func TestTwoListedMachinesBehindOneDualStackNameAreNotBothAQuorum(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 4, 1)
	a, b := w.nodes[0], w.nodes[2]
	b.second = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(b.index))
	w.trust(a, b)
	w.isolate(0, 1)
	for _, n := range w.nodes {
		n.bootstrap = []chain.BootstrapName{{Others: []netip.AddrPort{a.address(), b.second}}}
		n.start()
	}
	if w.run(time.Minute); a.Ready() || b.Ready() {
		t.Error("one side of the partition is ready")
	}
	w.isolate()
	w.redial()
	w.ready(w.nodes...)
}
