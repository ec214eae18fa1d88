package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func (n *node) lacking(h *block.Header) chain.Absence {
	return n.Lacking(store.Position{Producer: h.Producer, Seq: h.Seq})
}

func TestNodesThatReturnFirstWaitForMostOfThoseTheyRemember(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 13, 1)
	w.run(2 * time.Second)
	first := w.nodes[11:]
	for _, n := range first {
		n.kill()
	}
	h := w.nodes[0].publish(100)
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range first {
		n.restart(nil)
	}
	if w.clock.RunUntil(time.Minute, first[0].Ready) || first[0].Why() != chain.NoQuorum || first[0].lacking(h) != chain.NotReady {
		t.Fatalf("with one peer of twelve: %+v", first[0].Status())
	}
	for _, n := range w.nodes[:5] {
		n.restart(nil)
	}
	if w.ready(first...); !first[0].holds(h) || !first[1].holds(h) {
		t.Error("they were ready too early")
	}
}

func TestTheOperatorCanEndTheWait(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	w.run(2 * time.Second)
	for _, n := range w.nodes {
		n.kill()
	}
	n := w.nodes[1]
	n.restart(memfs.New())
	if w.clock.RunUntil(time.Minute, n.Ready) {
		t.Fatal("silence made it ready")
	}
	n.turn(n.ForceReady)
	w.until(time.Second, "it is ready", n.Ready)
	if w.clock.RunUntil(time.Minute, func() bool { return !n.Ready() }) {
		t.Errorf("it did not stay ready: %s", n.Why())
	}
}

func TestOnlyANetworkThatNeedsNoConfirmationsIsReadyAlone(t *testing.T) {
	t.Parallel()
	for confirmations, want := range []bool{true, false} {
		w := idleWorld(t, 1, 1)
		w.network.Confirmations = confirmations
		w.nodes[0].start()
		if got := w.clock.RunUntil(time.Minute, w.nodes[0].Ready); got != want {
			t.Errorf("with %d confirmations, ready is %v", confirmations, got)
		}
	}
}

func TestSilenceNeverMakesTheOnlyBootstrapNodeReady(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 4, 1)
	w.seedListed = true
	seed := w.nodes[0]
	seed.start()
	if w.clock.RunUntil(time.Minute, seed.Ready) {
		t.Fatal("it was ready before anybody called")
	}
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.ready(w.nodes...)
	seed.publish(100)
	w.isolate(0)
	for name, disk := range []*memfs.FS{nil, memfs.New()} {
		seed.restart(disk)
		if w.clock.RunUntil(time.Minute, seed.Ready) {
			t.Errorf("silence made it ready at restart %d", name)
		}
	}
}

func TestASuspendedNodeDoesNotAnswerFromBeforeItsSleep(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[5]
	n.pause(true)
	h := w.nodes[0].publish(100)
	w.run(time.Minute)
	n.Slept += time.Minute
	n.pause(false)
	n.turn(func() {
		if got := n.lacking(h); got != chain.NotReady {
			t.Errorf("on waking it answers %d", got)
		}
	})
	if w.ready(n); !n.holds(h) || n.Lacking(store.Position{Producer: h.Producer, Seq: 2}) != chain.NotYetHere {
		t.Error("it was ready too early")
	}
}

func TestANodeThatFallsBehindSaysSoAndIsUnreadyUnlessItIsOneProducerOfSeveral(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		active, lagging int
		ready           bool
	}{
		"its only producer": {1, 1, false},
		"one of three":      {3, 1, true},
		"two of three":      {3, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10, 3)
			n := w.nodes[9]
			w.history(c.active, 1, 100)
			var slow []ident.Key
			n.Validate = func(h *block.Header) judge.Verdict {
				if slices.Contains(slow, h.Producer) {
					return judge.NotYet
				}
				return judge.Accept
			}
			for _, p := range w.nodes[:c.lagging] {
				slow = append(slow, p.key)
			}
			var missed []*block.Header
			for _, p := range w.nodes[:c.active] {
				missed = append(missed, p.publish(100))
			}
			if w.run(7 * time.Second); !n.Ready() {
				t.Fatal("it is unready before the blocks are overdue")
			}
			w.run(5 * time.Second)
			if s := n.Status(); s.Ready != c.ready || len(s.Lagging) != c.lagging {
				t.Fatalf("after 12 s: %+v", s)
			}
			slow = nil
			if w.ready(n); !c.ready && !n.holds(missed...) {
				t.Error("it was ready again too early")
			}
		})
	}
}

func TestANodeWhoseDiskCannotKeepUpIsBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[5]
	n.sync = 15 * time.Second
	h := w.nodes[0].publish(100)
	w.until(12*time.Second, "it says that it is behind", func() bool { return n.Why() == chain.Behind })
	if w.ready(n); !n.holds(h) {
		t.Error("it was ready again too early")
	}
}

func TestAnActiveProducerThatTheListLacksIsNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 2)
	n := w.nodes[5]
	n.turn(func() { n.SetNetwork(network.New("test", 3, []ident.Key{w.nodes[0].key}, nil)) })
	h := w.nodes[1].publish(100)
	w.until(10*time.Second, "it is named", func() bool { return slices.Equal(n.Status().Unlisted, []ident.Key{h.Producer}) })
	n.turn(func() { n.SetNetwork(w.network) })
	if w.spread(h); len(n.Status().Unlisted) > 0 || !n.Ready() {
		t.Errorf("once it is listed: %+v", n.Status())
	}
}

func TestAPushCorrectsAFalseAge(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 5)
	n, body := w.nodes[1], w.body(5000)
	h := w.sign(4, 1, ident.Hash{}, body)
	n.receive(w.nodes[2], &wire.Headers{Producer: wire.ProducerOf(h.Producer), Entries: []wire.Entry{{Header: *h, AgeMs: 1<<32 - 1}}})
	n.push(h, body)
	w.spread(h)
	if age, _ := n.Store.Age(h, n.env.Now()); age > time.Minute {
		t.Errorf("it is saved as %v old", age)
	}
}

func TestANodeAsksAPanelOnceABlockThatItAwaitsIsOld(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 1)
	// No peer will have held the block for long, as when a poll meets those that were late with it.
	n, holder, body := w.nodes[11], w.nodes[1], w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	n.sync = time.Minute
	w.isolate(n.index)
	n.push(h, body)
	w.run(4 * time.Second)
	w.isolate()
	holder.push(h, body)
	w.run(3 * time.Second)
	digests := 0
	n.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeDigest {
			digests++
		}
		return m
	}
	w.run(2 * time.Second)
	if digests < 12 {
		t.Errorf("it asked %d times in 2 s", digests)
	}
}

func TestANodeCountsItselfAsSoonAsItCanBeDialed(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 3, 1)
	n := w.nodes[2]
	n.untested = true
	for _, each := range w.nodes {
		each.start()
	}
	w.ready(w.nodes...)
	w.run(100 * time.Millisecond)
	n.untested = false
	w.run(1200 * time.Millisecond)
	w.nodes[1].kill()
	w.nodes[0].restart(nil)
	n.restart(nil)
	w.ready(n)
}

func TestANodeIsBehindInTimeWhenABareMajorityHoldsABlock(t *testing.T) {
	t.Parallel()
	const peers = 49
	w := newWorld(t, peers+1, 1)
	for _, slow := range w.nodes[peers/2+1:] {
		slow.sync = time.Minute
	}
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, each := range w.nodes {
		each.push(h, body)
	}
	w.run(10 * time.Second)
	for _, slow := range w.nodes[peers/2+1:] {
		if slow.Ready() {
			t.Errorf("node %d is still ready", slow.index)
		}
	}
}

// holdHalf gives a block to the first five nodes, whose uplinks need minutes to serve it to the others.
func (w *world) holdHalf() {
	body := w.body(8 << 20)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, holder := range w.nodes[:5] {
		holder.up = 100_000
		holder.push(h, body)
	}
}

func TestANodeStaysBehindForAWhileWhenTheMajorityNarrowsToAThird(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	n := w.nodes[9]
	w.holdHalf()
	w.until(10*time.Second, "it is behind", func() bool { return n.Why() == chain.Behind })
	w.nodes[3].kill()
	w.nodes[4].kill()
	w.run(8 * time.Second)
	if n.Ready() {
		t.Error("it is ready, though three of its seven peers still hold the block")
	}
	w.until(8*time.Second, "a minority no longer keeps it unready", n.Ready)
}

// Once the producer is listed the node awaits nothing until headers come, so only its peers' heads show the lag.
func TestANarrowlyBehindNodeStaysSoWhenTheProducerIsListedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	n := w.nodes[9]
	n.turn(func() { n.SetNetwork(network.New("test", 3, []ident.Key{w.nodes[1].key}, nil)) })
	w.holdHalf()
	w.until(10*time.Second, "it is behind", func() bool { return n.Why() == chain.StaleList })
	w.run(7 * time.Second)
	w.nodes[3].kill()
	w.nodes[4].kill()
	w.run(5 * time.Second)
	for _, other := range w.nodes[:9] {
		other.alter = withoutHeaders
	}
	n.turn(func() { n.SetNetwork(w.network) })
	w.run(500 * time.Millisecond)
	if n.Ready() {
		t.Error("it is ready, though three of its seven peers have long held the block")
	}
}

func TestSilenceThatBeginsDuringAStartCountsToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[4]
	w.nodes[5].kill() // its silence makes the start take the whole wait
	n.restart(nil)
	w.run(2 * time.Second)
	w.isolate(n.index)
	w.run(12 * time.Second)
	if w.clock.RunUntil(time.Minute, n.Ready) {
		t.Fatal("it is ready, and has heard nobody for over 10 s")
	}
	w.isolate()
	w.ready(n)
}

func TestListsThatDoNotChangeKeepNoNodeUnready(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	n.sync = 12 * time.Second
	h := w.nodes[0].publish(100_000)
	w.until(11*time.Second, "it is behind", func() bool { return !n.Ready() })
	n.sync = 0
	for range 400 {
		n.turn(func() { n.SetNetwork(w.network) })
		w.run(20 * time.Millisecond)
	}
	if !n.holds(h) || !n.Ready() {
		t.Errorf("it holds the block: %v, and is ready: %v", n.holds(h), n.Ready())
	}
}

func TestAValidatorWhoseSentryAnswersButIsNotReadyDoesNotSayThatNobodyAnswers(t *testing.T) {
	t.Parallel()
	w, validator, sentry := sentryWorld(t)
	w.isolate(validator.index, sentry.index)
	w.run(30 * time.Second)
	if why := validator.Why(); why != chain.NoQuorum {
		t.Errorf("it says that %s", why)
	}
	if why := sentry.Why(); why != chain.CutOff {
		t.Errorf("its sentry says that %s", why)
	}
}
