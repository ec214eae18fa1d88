package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// confirmedByTwoOfFive has trusted nodes 1 to 5. Block 2 is confirmed without 3, 4 and 5, and then only those are up, with the sentry 6.
func confirmedByTwoOfFive(t *testing.T, hidden bool) (w *world, producer *node) {
	w = idleWorld(t, 9, 1)
	producer, w.seed = w.nodes[0], w.nodes[3]
	if hidden {
		producer.sentry, producer.nat = w.nodes[6], true
		w.walled = func(a, b int) bool { return min(a, b) == 0 && max(a, b) != 6 }
		w.isolate()
	}
	w.trust(w.nodes[1:6]...)
	for _, n := range slices.Backward(w.nodes) {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(producer.publish(100))
	for _, n := range w.nodes[3:6] {
		n.kill()
	}
	producer.publish(100)
	for _, i := range []int{0, 1, 2, 6, 7, 8} {
		w.nodes[i].kill()
	}
	w.run(time.Second) // so that nothing is in flight
	w.nodes[6].disk = memfs.New()
	for _, n := range w.nodes[3:7] {
		n.start()
	}
	return w, producer
}

func TestLostDisk_SignsOnceAllButOneTrustedNodeAnswer(t *testing.T) {
	t.Parallel()
	for _, hidden := range []bool{false, true} {
		w, producer := confirmedByTwoOfFive(t, hidden)
		for _, disk := range []*memfs.FS{memfs.New(), nil} { // the hold outlives a restart
			producer.restart(disk)
			w.ready(producer)
			if p := producer.offer(w.body(100), 0); !w.clock.RunUntil(10*time.Second, func() bool { return p.Err != nil }) || !errors.Is(p.Err, chain.ErrNotReady) {
				t.Fatalf("behind a sentry %v: the publish gave %+v", hidden, p)
			}
			if why := producer.Explain(store.Position{Producer: producer.key, Seq: 2}); why != chain.Surveying {
				t.Errorf("the confirmed block is absent with the cause %v", why)
			}
			if held := producer.Status().Held; len(held) != 1 || held[0].Why != publish.TrustedSilent {
				t.Errorf("the status has %v", held)
			}
		}
		w.nodes[1].start()
		w.until(20*time.Second, "the key may sign", func() bool { return producer.MayPublish(producer.key) == nil })
		if h := producer.publish(100); h.Seq != 3 {
			t.Errorf("number %d is signed again", h.Seq)
		}
	}
}

func TestFailover_AStandbysOldAnswersDoNotCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	primary, standby := w.nodes[0], w.nodes[9]
	w.trust(w.nodes[1:6]...)
	w.spread(primary.publish(100))
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	standby.restart(nil)
	w.ready(standby)
	w.run(time.Minute)
	w.isolate(0, 1, 2, 6)
	confirmed := primary.publish(100)
	primary.kill()
	w.run(12 * time.Second)
	if p := standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}); !errors.Is(p.Err, chain.ErrNotReady) {
		t.Errorf("after the confirmed block %d, the standby's publish gave %+v", confirmed.Seq, p)
	}
}

func TestLostDisk_ForceReadyEndsTheHold(t *testing.T) {
	t.Parallel()
	w, producer := confirmedByTwoOfFive(t, false)
	producer.restart(memfs.New())
	w.run(20 * time.Second)
	producer.turn(producer.ForceReady)
	producer.publish(100)
}

func TestKeptDisk_SignsWithTwoTrustedNodesDown(t *testing.T) {
	t.Parallel()
	w, producer := confirmedByTwoOfFive(t, false)
	producer.restart(nil)
	w.ready(producer)
	if h := producer.publish(100); h.Seq != 3 {
		t.Errorf("the next block has number %d", h.Seq)
	}
}

func TestLostDisk_OneSilentTrustedNodeHoldsNobody(t *testing.T) {
	t.Parallel()
	w, producer := confirmedByTwoOfFive(t, false)
	w.nodes[1].start()
	w.nodes[2].start()
	w.nodes[3].alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeWord {
			return nil
		}
		return m
	}
	producer.restart(memfs.New())
	w.ready(producer)
	if h := producer.publish(100); h.Seq != 3 {
		t.Errorf("the next block has number %d", h.Seq)
	}
}

func TestStatus_NamesAKeyWithoutAReadySentry(t *testing.T) {
	t.Parallel()
	w, validator, sentry := guardedWorld(t, 7)
	w.trust(w.nodes[2:]...)
	sentry.alter = func(m wire.Message) wire.Message {
		if heads, ok := m.(*wire.Heads); ok {
			unready := *heads
			unready.Ready = false
			return &unready
		}
		return m
	}
	validator.restart(nil)
	w.ready(validator)
	for ; validator.Ready() && w.clock.Now() < time.Minute; w.run(time.Second) {
		if held := validator.Status().Held; len(held) != 1 || held[0].Why != publish.SentriesSilent {
			t.Fatalf("the status has %v", held)
		}
	}
}

// It counts allocations, so it runs alone.
func TestStatus_CostIgnoresPendingBlocks(t *testing.T) {
	w := newWorld(t, 5, 1)
	w.trust(w.nodes[1:4]...)
	w.nodes[1].kill()
	w.nodes[2].kill()
	w.network.Confirmations = 2
	cost := func(more int) float64 {
		for range more {
			w.nodes[0].answer(w.body(100), 0)
			w.run(200 * time.Millisecond)
		}
		w.run(15 * time.Second)
		return testing.AllocsPerRun(10, func() { w.nodes[0].Status() })
	}
	if few, many := cost(3), cost(100); many > 2*few {
		t.Errorf("a status takes %v allocations with 3 pending blocks, and %v with 103", few, many)
	}
}

// The only holder of block 2 gets one Heads through to the node that signs, and nothing else.
func TestLostDisk_OneAnswerProvesTheTop(t *testing.T) {
	t.Parallel()
	for _, signs := range []int{0, 4} { // with its own key, and as a standby
		w := newWorld(t, 5, 1)
		w.network.Confirmations = 1
		primary, holder, n := w.nodes[0], w.nodes[1], w.nodes[signs]
		w.spread(primary.publish(100))
		w.isolate(0, 1)
		primary.publish(100)
		primary.kill()
		holder.alter = func(wire.Message) wire.Message { return nil }
		w.run(time.Second)
		w.isolate()
		answered := false
		holder.alter = func(m wire.Message) wire.Message {
			if heads, ok := m.(*wire.Heads); ok && !answered && len(heads.Tops) > 0 {
				answered = true
				return m
			}
			return nil
		}
		n.signers = []signer.Signer{signer.Of(primary.private)}
		n.restart(memfs.New())
		w.ready(n)
		p := n.submit(chain.Request{Producer: primary.key, Body: w.body(100)})
		if w.run(20 * time.Second); !answered || p.Header != nil && p.Header.Seq <= 2 {
			t.Errorf("node %d: answered %v, and the publish gave %+v", signs, answered, p)
		}
	}
}

func TestFailover_AStandbyThatHasSignedOwesNoSurvey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	primary, standby := w.nodes[0], w.nodes[9]
	w.trust(w.nodes[1:6]...)
	w.spread(primary.publish(100))
	primary.kill()
	standby.signers = []signer.Signer{signer.Of(primary.private)}
	standby.restart(nil)
	w.ready(standby)
	signs := func() bool {
		p := standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)})
		return w.clock.RunUntil(10*time.Second, func() bool { return p.Header != nil })
	}
	if !signs() {
		t.Fatal("the standby does not take over")
	}
	w.run(time.Second)
	standby.pause(true)
	w.nodes[4].kill()
	w.nodes[5].kill()
	w.run(time.Minute)
	standby.pause(false)
	w.run(time.Second)
	if w.ready(standby); !signs() {
		t.Errorf("after its pause the standby does not sign: %v", standby.Status().Held)
	}
}
