package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
)

// tenWithStandby has ten nodes that hold a block of the first. The last can sign with its key.
func tenWithStandby(t *testing.T) (w *world, primary, standby *node) {
	w = idleWorld(t, 10, 1)
	primary, standby = w.nodes[0], w.nodes[9]
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(primary.publish(100))
	w.run(5 * time.Second)
	return w, primary, standby
}

func TestACutOffMinorityMakesNoNodeReady(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		pauses bool
		after  time.Duration
	}{{false, 3 * time.Second}, {false, 20 * time.Second}, {true, 20 * time.Second}} {
		w, primary, n := tenWithStandby(t)
		if n.pause(c.pauses); !c.pauses {
			n.kill()
		}
		w.isolate(6, 7, 8, 9)
		missed := primary.publish(100)
		w.run(c.after)
		if c.pauses {
			n.pause(false)
		} else {
			n.restart(nil)
		}
		w.run(time.Second)
		if n.stays(false, 3*time.Minute); n.Why() != chain.NoQuorum || !w.nodes[8].Ready() {
			t.Errorf("%+v: it says that %s, and its peer %q", c, n.Why(), w.nodes[8].Why())
		}
		w.isolate()
		w.redial()
		if w.ready(n); !n.holds(missed) {
			t.Errorf("%+v: it is ready without the block", c)
		}
	}
}

func TestAShortPauseInAMinorityNeedsNoOperator(t *testing.T) {
	t.Parallel()
	w, _, n := tenWithStandby(t)
	w.isolate(6, 7, 8, 9)
	w.run(20 * time.Second)
	n.pause(true)
	w.run(5 * time.Second)
	n.pause(false)
	w.run(time.Second)
	w.ready(n)
}

func TestANodeStartsByItselfAfterMostThatItRemembersHaveLeftOneByOne(t *testing.T) {
	t.Parallel()
	w, _, n := tenWithStandby(t)
	n.kill()
	for _, leaving := range w.nodes[:6] {
		leaving.kill()
		w.run(time.Minute)
	}
	n.restart(nil)
	w.ready(n)
}

func TestVisitorsThatHaveLeftKeepNoRestartUnready(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 11, 1)
	members, visitors := w.nodes[:5], w.nodes[5:]
	for _, group := range [][]*node{members, visitors} {
		for _, n := range group {
			n.start()
		}
		w.ready(group...)
		w.run(15 * time.Second)
	}
	for _, n := range visitors {
		n.kill()
	}
	w.run(20 * time.Second)
	members[4].kill()
	members[4].restart(nil)
	if w.run(2 * time.Minute); !members[4].Ready() {
		t.Errorf("the restarted node is not ready: %s", members[4].Why())
	}
}

func TestNodesThatComeJustAfterAStartAreVisitors(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 11, 1)
	members, visitors := w.nodes[:5], w.nodes[5:]
	for _, group := range [][]*node{members, visitors} {
		for _, n := range group {
			n.start()
		}
		w.ready(group...)
	}
	w.run(15 * time.Second)
	for _, n := range visitors {
		n.kill()
	}
	w.run(20 * time.Second)
	members[4].restart(nil)
	w.ready(members[4])
}

func TestLatecomersThatAreCutOffWithASignerAreNoVisitors(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 11, 1)
	early, late := w.nodes[:5], w.nodes[5:]
	late[0].signers = []signer.Signer{signer.Of(early[0].private)}
	for _, group := range [][]*node{early, late} {
		for _, n := range group {
			n.start()
		}
		w.ready(group...)
		w.run(15 * time.Second)
	}
	early[0].kill()
	w.isolate(0, 1, 2, 3, 4)
	w.run(time.Minute)
	early[0].restart(nil)
	early[0].stays(false, 3*time.Minute)
}

func TestAVisitorThatHasBecomeAProducerIsMissedAsSoonAsItIsCutOff(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 11, 1)
	for _, group := range [][]*node{w.nodes[:4], w.nodes[4:]} {
		for _, n := range group {
			n.start()
		}
		w.ready(group...)
		w.run(15 * time.Second)
	}
	both := network.New("test", 3, []ident.Key{w.nodes[0].key, w.nodes[4].key}, nil)
	w.network = both
	w.isolate(0, 1, 2, 3) // before the new producer has asked where its key stands
	for _, n := range w.nodes {
		n.turn(func() { n.SetNetwork(both) })
	}
	w.nodes[3].restart(nil)
	w.nodes[3].stays(false, 2*time.Minute)
}

// withVisitors has five members and six visitors, and a producer that no contact of theirs shows: it is behind the given sentry.
func withVisitors(t *testing.T, sentry int) (w *world, producer *node, visitors []*node) {
	w = idleWorld(t, 12, 1)
	producer, visitors = w.nodes[0], w.nodes[6:]
	producer.sentry = w.nodes[sentry]
	w.walled = func(a, b int) bool { return min(a, b) == 0 && max(a, b) != sentry }
	w.isolate()
	for _, group := range [][]*node{w.nodes[1:6], visitors, {producer}} {
		for _, n := range group {
			n.start()
		}
		w.ready(group...)
		w.run(2 * time.Minute)
	}
	w.spread(producer.publish(100))
	return w, producer, visitors
}

func TestVisitorsAreNotMissedOnceAHiddenProducerHasPublishedWithoutThem(t *testing.T) {
	t.Parallel()
	w, producer, visitors := withVisitors(t, 2)
	for _, n := range visitors {
		n.kill()
	}
	w.run(20 * time.Second)
	w.spread(producer.publish(100))
	w.nodes[5].restart(nil)
	w.ready(w.nodes[5])
}

func TestVisitorsThatTakeAHiddenProducerAlongAreMissed(t *testing.T) {
	t.Parallel()
	w, producer, _ := withVisitors(t, 6)
	w.isolate(1, 2, 3, 4, 5)
	w.run(20 * time.Second)
	producer.publish(100)
	w.nodes[5].restart(nil)
	w.nodes[5].stays(false, 3*time.Minute)
}

// shrinkTo stops all but the first so many nodes, and tells those that the others are gone for good.
func (w *world) shrinkTo(size int) {
	for _, n := range w.nodes[size:] {
		n.kill()
	}
	w.run(10 * time.Second)
	for _, n := range w.nodes[:size] {
		n.turn(n.ForceReady)
	}
}

func TestMinority_ThreeThatWereCutOffLongAgoMakeNoNodeReady(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "ready without the block")
	w, primary, n := tenWithStandby(t)
	n.kill()
	w.isolate(6, 7, 8, 9)
	w.run(70 * time.Minute)
	missed := primary.publish(100)
	n.restart(nil)
	if w.clock.RunUntil(time.Minute, n.Ready) && !n.holds(missed) {
		t.Error("it is ready without the block")
	}
}
