package chain_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// slowStart returns a node that is down, beside four peers and a dead one, so that its start takes 5 s at least. Key 0 is active, and key 6 signs on no node.
func slowStart(t *testing.T) (*world, *node) {
	w := newWorld(t, 6, 7)
	w.spread(w.nodes[0].publish(100))
	w.nodes[4].kill()
	w.nodes[5].kill()
	return w, w.nodes[5]
}

// bursts pushes the four peers a burst of key 6 every 12 s, which takes them 14 s to serve. overdue gets the blocks that they have held for 10 s.
func (w *world) bursts(first time.Duration, count int) (overdue *[]*block.Header) {
	var (
		prev ident.Hash
		seq  uint64
	)
	overdue = new([]*block.Header)
	for _, holder := range w.nodes[:4] {
		holder.up = 50_000
	}
	for i := range count {
		w.clock.After(first+time.Duration(i)*12*time.Second, func() {
			for range 10 {
				body := w.body(260_000)
				seq++
				h := w.sign(6, seq, prev, body)
				prev = h.Hash
				for _, holder := range w.nodes[:4] {
					holder.push(h, body)
				}
				w.clock.After(10*time.Second, func() { *overdue = append(*overdue, h) })
			}
		})
	}
	return overdue
}

func TestALongStartSparesNoBacklogThatCameAfterTheFirstAnswers(t *testing.T) {
	t.Parallel()
	w, n := slowStart(t)
	overdue := w.bursts(time.Second, 4)
	if took := n.timeToReady(nil); !n.holds(*overdue...) {
		t.Errorf("it was ready after %v with only %v", took, n.Store.Ranges((*overdue)[0].Producer))
	}
}

// finishSlowly starts a node whose judge keeps it in the phase Finishing from 10 to 30 s.
func (n *node) finishSlowly() {
	w := n.world
	began := w.clock.Now()
	n.restart(nil)
	n.Validate = func(h *block.Header) judge.Verdict {
		if h.Producer == w.nodes[1].key && w.clock.Now()-began < time.Duration(20*h.Seq-10)*time.Second {
			return judge.Pending
		}
		return judge.Accept
	}
	w.clock.Every(time.Second, func() { n.turn(n.VerdictsCame) })
	w.nodes[1].publish(100)
	w.run(8 * time.Second)
	w.nodes[1].publish(100)
}

func TestALongStartSavesWhatHasBecomeOverdueDuringIt(t *testing.T) {
	t.Parallel()
	w, n := slowStart(t)
	overdue := w.bursts(12*time.Second, 3)
	n.finishSlowly()
	if w.until(2*time.Minute, "it is ready", n.Ready); len(*overdue) == 0 || !n.holds(*overdue...) {
		t.Errorf("it is ready with only %v", n.Store.Ranges(ident.KeyOf(keyOf(6))))
	}
}

func TestALongStartEndsIfOneOfTwoKeysOutrunsTheLink(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, n := slowStart(t)
	w.bursts(12*time.Second, 20)
	n.finishSlowly()
	if w.until(2*time.Minute, "it is ready", n.Ready); !slices.Contains(n.Status().Lagging, ident.KeyOf(keyOf(6))) {
		t.Errorf("the status does not name the key: %+v", n.Status())
	}
}

// The node's requests for bodies do not get out while it is short of CPU.
func TestAStarvedStartDoesNotBlameItsHolders(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		late, starved time.Duration
		oneHolder     bool
	}{
		"a confirmed block":      {late: 400 * time.Millisecond, starved: time.Minute},
		"at the longest lag":     {late: 1200 * time.Millisecond, starved: time.Minute},
		"a block of only a peer": {late: time.Second, starved: 20 * time.Second, oneHolder: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := slowStart(t)
			var missed *block.Header
			if c.oneHolder {
				missed = w.hoard(w.nodes[3], n, 6, 1, 1000)[0]
			}
			n.late = c.late
			n.alter = func(m wire.Message) wire.Message {
				if m.Type() == wire.TypeHeaders || m.Type() == wire.TypePull && n.late > 0 {
					return nil
				}
				return m
			}
			if n.restart(nil); !c.oneHolder {
				w.run(2 * time.Second)
				missed = w.nodes[1].publish(1000)
			}
			if w.clock.RunUntil(c.starved, n.Ready) {
				t.Fatalf("it is ready without the block, and lags by %v", n.env.Lag())
			}
			n.late = 0
			if w.ready(n); !n.holds(missed) {
				t.Error("it has recovered, and is ready without the block")
			}
		})
	}
}

// Each step of the search for the first unconfirmed block allocates, so allocations count its work.
func TestFirstPublish_CostIgnoresBlocksThatPassedTheWindow(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "allocations with a record")
	cost := func(recorded bool) uint64 {
		w := newWorld(t, 2, 1)
		n := w.nodes[0]
		var last *block.Header
		for range 30 {
			last = n.branch(last, 100)[99]
			w.run(time.Second)
		}
		w.spread(last)
		if recorded {
			n.confirmed = map[ident.Key]store.Position{n.key: {Producer: n.key, Seq: last.Seq, Hash: last.Hash}}
		}
		for _, down := range w.nodes {
			down.kill()
		}
		w.run(window + time.Minute)
		w.nodes[1].restart(nil)
		n.restart(nil)
		w.ready(w.nodes...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		n.publish(100)
		runtime.ReadMemStats(&after)
		return after.Mallocs - before.Mallocs
	}
	if with, without := cost(true), cost(false); without > with+3000 {
		t.Errorf("above 3,000 blocks a publish takes %d allocations with a record, and %d without", with, without)
	}
}
