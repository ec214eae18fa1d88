package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestALostDiskInAPartitionSignsNoNumberAgain(t *testing.T) {
	knownbug.Expect(t, "is signed again")
	w := newWorld(t, 9, 1)
	n := w.nodes[0]
	w.isolate(0, 1, 2, 3)
	first := n.publish(100)
	w.isolate(1, 2, 3)
	n.restart(memfs.New())
	w.run(20 * time.Second)
	if second := n.answer(w.body(100), 0); second.Header != nil && second.Header.Seq == first.Seq {
		t.Errorf("number %d is signed again", first.Seq)
	}
}

func TestTwoMachinesBehindOneDualStackNameAreNotBothAQuorum(t *testing.T) {
	knownbug.Expect(t, "both sides are ready")
	w := idleWorld(t, 4, 1)
	a, b := w.nodes[0], w.nodes[2]
	b.second = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(b.index))
	w.isolate(0, 1)
	for _, n := range w.nodes {
		n.bootstrap = []chain.BootstrapName{{Others: []netip.AddrPort{a.address(), b.second}}}
		n.start()
	}
	if w.run(time.Minute); a.Ready() && b.Ready() {
		t.Error("both sides are ready")
	}
}
