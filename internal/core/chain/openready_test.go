package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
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

// All of the node's peers trail, and have all that it has. It reaches none of the eight holders.
func TestANodeThatKnowsNoHolderIsBehindIfItsPeersTrail(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15, 1)
	n, body := w.nodes[1], w.body(100)
	n.strangers = 8
	w.parted = func(a, b int) bool { return min(a, b) == n.index && max(a, b) >= 7 }
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, lacking := range w.nodes[:7] {
		lacking.Validate = always(judge.NotYet)
	}
	for _, holder := range w.nodes[7:] {
		holder.push(h, body)
	}
	if w.run(10 * time.Second); n.Ready() {
		t.Error("it is ready without a block that most nodes hold")
	}
	for _, lacking := range w.nodes[:7] {
		lacking.Validate = nil
	}
	w.spread(h)
	w.until(2*time.Second, "it is ready again", n.Ready)
}

// For its first two seconds this is TestOneHolderOfTwoPeersMakesNoNodeUnreadyWhenTheOthersAnswerIsLate.
func TestAPeerThatIsCutOffJustBeforeABlockIsDueHidesNoLag(t *testing.T) {
	knownbug.Expect(t, "it is ready")
	w := newWorld(t, 3, 1)
	n, cut := w.nodes[1], w.nodes[0]
	n.Validate, cut.Validate = always(judge.NotYet), always(judge.NotYet)
	w.nodes[2].branch(nil, 1)
	w.run(8 * time.Second)
	w.isolate(cut.index)
	if w.run(2100 * time.Millisecond); n.Ready() {
		t.Error("it is ready without a block that its only peer has held for 10 s")
	}
}
