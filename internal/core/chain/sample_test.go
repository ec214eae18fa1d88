package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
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

func TestAStartEndsAfterAnOutageThoughItsSampleIsOfOneSubnet(t *testing.T) {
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

func TestANewNodeDoesNotRememberAMinorityThatItsSampleHasFoundOut(t *testing.T) {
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

// restartOnASample restarts the last of 20 nodes so that it reaches only eight, and runs until a second before its wait ends.
func restartOnASample(t *testing.T) (w *world, n *node) {
	w = newWorld(t, 20, 1)
	n = w.nodes[19]
	w.run(5 * time.Second)
	w.walled = func(a, b int) bool { return max(a, b) == n.index && min(a, b) < 11 }
	w.isolate()
	n.restart(nil)
	n.stays(false, 4*time.Second)
	return w, n
}

func TestAStartThatLosesItsSampleInItsLastSecondWaitsForTheHeal(t *testing.T) {
	t.Parallel()
	for _, side := range [][]int{{19}, {18, 19}, {16, 17, 18, 19}, {11, 12, 13, 14, 15, 16, 17, 18, 19}} {
		w, n := restartOnASample(t)
		w.isolate(side...)
		missed := w.nodes[0].publish(100)
		n.stays(false, 30*time.Second)
		w.isolate()
		if w.ready(n); !n.holds(missed) {
			t.Errorf("among %v it is ready without the block", side)
		}
	}
}

func TestSampledPeersThatDieOrAreNeverSureDelayAStartOnlyForSeconds(t *testing.T) {
	t.Parallel()
	neverSure := func(n *node) { n.alter = alterHeads(func(m *wire.Heads) { m.Unsure = true }) }
	for _, fault := range []func(*node){(*node).kill, neverSure} {
		w, n := restartOnASample(t)
		for _, sampled := range w.nodes[11:17] {
			fault(sampled)
		}
		w.until(6*time.Second, "it is ready", n.Ready)
	}
}

func TestAValidatorWhoseSentryIsCutOffAsItsStartEndsIsNotReady(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 13, 1)
	validator := w.nodes[12]
	validator.sentry = w.nodes[11]
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	validator.kill()
	w.spread(w.nodes[0].publish(100))
	w.run(5 * time.Second)
	validator.restart(nil)
	validator.judgeAfter(3*time.Second, always(judge.Accept))
	validator.stays(false, 2*time.Second)
	w.isolate(8, 9, 10, 11, 12)
	validator.stays(false, 30*time.Second)
	w.isolate()
	w.ready(validator)
}

// Its quorum is a majority of its own, so it has no sample. It waits 5 s for the dead node.
func TestAPartitionThatBeginsAfterMostHaveAnsweredAStartKeepsTheNodeUnready(t *testing.T) {
	knownbug.Expect(t, "ready without")
	w, primary, n := tenWithStandby(t)
	w.nodes[5].kill()
	n.restart(nil)
	n.stays(false, 4*time.Second)
	w.isolate(7, 8, 9)
	missed := primary.publish(100)
	if w.run(20 * time.Second); n.Ready() && !n.holds(missed) {
		t.Error("it is ready without the block")
	}
}

func TestAPeerThatTakesASilentSampledPeersSeatMustAnswerTheFinalCheck(t *testing.T) {
	t.Parallel()
	for _, knowAtOnce := range []bool{false, true} {
		w := newWorld(t, 27, 1)
		n := w.nodes[26]
		w.run(5 * time.Second)
		w.walled = func(a, b int) bool { return max(a, b) == n.index && min(a, b) < 15 }
		w.isolate()
		n.restart(nil)
		n.stays(false, 3500*time.Millisecond)
		w.isolate(23, 24, 25, 26)
		for _, near := range w.nodes[23:26] {
			near.alter = alterHeads(func(m *wire.Heads) { m.InMinority = m.InMinority || knowAtOnce })
		}
		n.stays(false, 30*time.Second)
		w.isolate()
		w.ready(n)
	}
}

func TestTwoStartsThatLoseTheirSampleDoNotEndOnEachOthersWord(t *testing.T) {
	t.Parallel()
	for _, parted := range []time.Duration{8 * time.Second, time.Minute} {
		w := newWorld(t, 12, 1)
		w.run(5 * time.Second)
		w.walled = func(a, b int) bool { return max(a, b) >= 10 && min(a, b) < 7 }
		w.isolate()
		for _, n := range w.nodes[10:] {
			n.restart(nil)
		}
		w.run(3500 * time.Millisecond)
		w.isolate(10, 11)
		w.nodes[11].stays(false, parted)
		w.isolate()
		w.ready(w.nodes...)
	}
}
