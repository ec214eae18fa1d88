package chain_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// afterAnOutage has sixteen nodes that hold a block, and are all down. The first so many are trusted.
func afterAnOutage(t *testing.T, listed int) *world {
	w := newWorld(t, 16, 1)
	w.trust(w.nodes[:listed]...)
	w.spread(w.nodes[0].publish(100))
	for _, n := range w.nodes {
		n.kill()
	}
	return w
}

func TestMostOfTheListedNodesAreAQuorum(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		listed int
		back   []int
		ready  bool
	}{
		{4, []int{0, 1, 2, 3}, true},
		{4, []int{0, 1, 2}, true},
		{5, []int{0, 1, 2, 9}, true},
		{1, []int{0, 9}, false},        // the listed node has no other listed node's answer
		{4, []int{0, 1}, false},        // half
		{4, []int{0, 1, 9, 10}, false}, // a node that is not listed does not count itself
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := afterAnOutage(t, c.listed)
			for _, i := range c.back {
				w.nodes[i].start()
			}
			w.run(time.Minute)
			for _, i := range c.back {
				if want := c.ready || c.listed == 1 && i != 0; w.nodes[i].Ready() != want {
					t.Errorf("node %d: ready is not %v: %s", i, want, w.nodes[i].Why())
				}
			}
		})
	}
}

func TestAListedMajorityStillWaitsForTheOthersAndSavesWhatTheyName(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16, 1)
	w.trust(w.nodes[1:5]...)
	for _, n := range w.nodes[1:15] {
		n.kill()
	}
	only := w.nodes[0].answer(w.body(100), 0).Header
	w.spread(only)
	w.nodes[0].kill()
	w.isolate(15)
	for _, n := range w.nodes[1:5] {
		n.start()
	}
	w.nodes[1].stays(false, 4*time.Second)
	w.isolate()
	w.redial()
	for _, n := range w.nodes[1:5] {
		if w.ready(n); !n.holds(only) {
			t.Errorf("node %d is ready without the follower's block", n.index)
		}
	}
}

// Each scene needs the operator without a list. openstart_test.go has those.
func TestTrustedNodesEndTheStartsThatHang(t *testing.T) {
	t.Parallel()
	t.Run("most nodes die", func(t *testing.T) {
		w, _, n := tenWithStandby(t)
		w.trust(w.nodes[4:9]...)
		for _, dead := range w.nodes[:6] {
			dead.kill()
		}
		w.run(20 * time.Second)
		n.restart(nil)
		w.ready(n)
	})
	t.Run("visitors leave", func(t *testing.T) {
		w, _, visitors := withVisitors(t, 2)
		w.trust(w.nodes[1:4]...)
		for _, n := range visitors {
			n.kill()
		}
		w.nodes[5].restart(nil)
		w.ready(w.nodes[5])
	})
	t.Run("killed before its first check", func(t *testing.T) {
		w := idleWorld(t, 3, 1)
		w.trust(w.nodes...)
		n := w.nodes[2]
		n.untested = true
		for _, n := range w.nodes {
			n.start()
		}
		w.ready(w.nodes...)
		w.nodes[1].kill()
		n.kill()
		n.untested = false
		n.restart(nil)
		w.ready(n)
	})
}

// listAsBootstrap lists some nodes as trusted. They are bootstrap nodes too, which package core sees to in a real node.
func (w *world) listAsBootstrap(listed ...*node) {
	w.trust(listed...)
	for _, n := range w.nodes {
		for _, other := range listed {
			n.bootstrap = append(n.bootstrap, chain.BootstrapAt(other.address())...)
		}
	}
}

func TestARestoredFirstNodeWaitsForATrustedNodeThatItsBackupDoesNotKnow(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 2, 1)
	w.network.Confirmations = 0
	w.seedListed, w.forgetful = true, true
	first := w.nodes[0]
	first.timeToReady(nil)
	backup := first.disk.Clone()
	w.nodes[1].timeToReady(nil)
	h := first.publish(100)
	w.spread(h)
	w.listAsBootstrap(w.nodes...)
	w.isolate(first.index)
	first.restart(backup)
	first.stays(false, time.Minute)
	w.isolate()
	if w.ready(first); !first.holds(h) {
		t.Error("it is ready without its block")
	}
}

func TestTwoTrustedMachinesBehindOneDualStackNameAreNotBothAQuorum(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 4, 1)
	a, b := w.nodes[0], w.nodes[2]
	b.second = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(b.index))
	w.isolate(0, 1)
	w.listAsBootstrap(a, b)
	for _, n := range w.nodes {
		n.bootstrap = append(n.bootstrap, chain.BootstrapName{Others: []netip.AddrPort{a.address(), b.second}})
		n.start()
	}
	if w.run(time.Minute); a.Ready() || b.Ready() {
		t.Error("one side is ready")
	}
	w.isolate()
	w.redial()
	w.ready(w.nodes...)
}

// The scene of TestAKeyWithSilentAccomplicesDoesNotProlongAStart.
func TestABacklogThatNoTrustedNodeCanHaveHadDoesNotProlongAStart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, silentOneListed := range []bool{false, true} {
		w := newWorld(t, 9, 10)
		holder, n := w.nodes[5], w.nodes[6]
		w.spread(w.nodes[0].publish(100))
		if w.trust(w.nodes[1:4]...); silentOneListed {
			w.trust(w.nodes[1], w.nodes[2], w.nodes[8])
		}
		for _, down := range w.nodes[6:] {
			down.kill()
		}
		headers := w.hoard(holder, n, 9, 60, 200_000)
		holder.up = 100_000
		if took := n.timeToReady(nil); n.holds(headers...) != silentOneListed || !silentOneListed && took > 65*time.Second {
			t.Errorf("with a silent listed node %v, the start took %v: %+v", silentOneListed, took, n.Status())
		}
	}
}

func TestWithAllTrustedNodesDownANodeStartsAndGetsBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 13, 1)
	w.network.TrustedConfirmations = false
	w.trust(w.nodes[8:]...)
	for _, down := range w.nodes[8:] {
		down.kill()
	}
	n := w.nodes[7]
	for _, disk := range []*memfs.FS{nil, memfs.New()} {
		n.kill()
		missed := w.nodes[0].publish(100)
		w.run(2 * time.Minute)
		if took := n.timeToReady(disk); took > 6*time.Second || !n.holds(missed) {
			t.Errorf("it is ready after %v: %+v", took, n.Status())
		}
		w.spread(w.nodes[0].publish(100))
	}
}

// behindTwoSentries has a producer, a validator, its two sentries and three listed nodes.
func behindTwoSentries(t *testing.T) (w *world, validator *node, listed []*node) {
	w = idleWorld(t, 7, 1)
	validator, listed = w.nodes[1], w.nodes[4:]
	w.network.Confirmations, w.forgetful = 2, true
	w.trust(listed...)
	validator.sentry, validator.secondSentry = w.nodes[2], w.nodes[3]
	validator.bootstrap = chain.BootstrapAt(w.nodes[2].address(), w.nodes[3].address())
	w.walled = func(a, b int) bool { return (a == 1 || b == 1) && a+b != 3 && a+b != 4 || a+b == 1 }
	w.isolate()
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	return w, validator, listed
}

func TestAValidatorAwaitsWhatTrustedNodesNameThoughItsSentriesSayNothingOfIt(t *testing.T) {
	t.Parallel()
	w, validator, _ := behindTwoSentries(t)
	validator.kill()
	missed := w.nodes[0].publish(100)
	w.run(20 * time.Second)
	honestAgain := w.clock.Now() + 3*time.Second
	for _, sentry := range w.nodes[2:4] {
		sentry.alter = alterHeads(func(m *wire.Heads) {
			if w.clock.Now() < honestAgain {
				m.Heads = nil
			}
		})
	}
	if validator.timeToReady(nil); !validator.holds(missed) {
		t.Error("it is ready without the block")
	}
}

func TestASentryFetchesForItsValidatorWhatOnlyOneTrustedNodeNames(t *testing.T) {
	t.Parallel()
	w, validator, listed := behindTwoSentries(t)
	holder := listed[2] // neither sentry keeps a session with it, or hears from it unasked
	for _, sentry := range w.nodes[2:4] {
		sentry.strangers = 1
	}
	w.parted = func(a, b int) bool {
		return w.walled(a, b) || max(a, b) == holder.index && min(a, b) != 2 && min(a, b) != 3
	}
	holder.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeHave {
			return nil
		}
		return dropping(wire.TypeHint)(m)
	}
	validator.kill()
	w.run(5 * time.Second)
	only := holder.branch(nil, 1)
	if w.run(20 * time.Second); w.nodes[2].holds(only...) {
		t.Fatal("the sentry has the block already")
	}
	if validator.timeToReady(nil); !validator.holds(only...) {
		t.Error("it is ready without the block")
	}
}

func TestRelayedAnswersAreAQuorumThoughNoSentryIsReady(t *testing.T) {
	t.Parallel()
	for _, down := range []int{1, 2} {
		w, validator, listed := behindTwoSentries(t)
		validator.kill()
		missed := w.nodes[0].publish(100)
		for _, sentry := range w.nodes[2:4] {
			sentry.alter = alterHeads(func(m *wire.Heads) { m.Ready = false })
		}
		for _, n := range listed[:down] {
			n.kill()
		}
		validator.start()
		if ready := w.clock.RunUntil(time.Minute, validator.Ready); ready != (down == 1) || ready && !validator.holds(missed) {
			t.Errorf("with %d of 3 down, ready is %v: %+v", down, ready, validator.Status())
		}
	}
}

func TestASentryCannotInventTheAnswersOfTrustedNodes(t *testing.T) {
	t.Parallel()
	w, validator, _ := behindTwoSentries(t)
	for _, sentry := range w.nodes[2:4] {
		sentry.alter = func(m wire.Message) wire.Message {
			if word, ok := m.(*wire.Word); ok {
				word.Payload = append(word.Payload, 0)
			}
			return alterHeads(func(m *wire.Heads) { m.Ready = false })(m)
		}
	}
	validator.restart(nil)
	validator.stays(false, time.Minute)
}

func TestRelayedAnswersCoverManyProducers(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 4, 300)
	validator, sentry := w.nodes[1], w.nodes[2]
	w.trust(w.nodes[0], w.nodes[3])
	validator.sentry = sentry
	w.walled = func(a, b int) bool { return (a == 1 || b == 1) && a+b != 3 }
	w.isolate()
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	validator.kill()
	for producer := 4; producer < 300; producer++ {
		body := w.body(100)
		w.nodes[0].push(w.sign(producer, 1, [32]byte{}, body), body)
	}
	w.run(20 * time.Second)
	sentry.alter = alterHeads(func(m *wire.Heads) { m.Ready = false })
	if validator.timeToReady(nil); validator.Store.Stats().Blocks != 296 {
		t.Errorf("it is ready with %d blocks", validator.Store.Stats().Blocks)
	}
}

func TestTrusted_AStartSavesAtOnceThoughAllAreDown(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it has saved nothing")
	w := newWorld(t, 9, 1)
	w.network.TrustedConfirmations = false
	w.trust(w.nodes[6:]...)
	n := w.nodes[5]
	for _, down := range w.nodes[5:] {
		down.kill()
	}
	missed := w.nodes[0].publish(100)
	n.restart(nil)
	if w.run(4 * time.Second); !n.holds(missed) {
		t.Error("after 4 s it has saved nothing")
	}
}
