package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// loseBelowACheckpoint gives all nodes the blocks 1, 3 and 4 of node 0's key. The last node then begins at a checkpoint
// after block 4, and fetches 3 and 4 for a stream. Node 0 is down meanwhile.
func loseBelowACheckpoint(w *world) {
	producer, last := w.nodes[0], w.nodes[len(w.nodes)-1]
	first := producer.publish(100)
	w.spread(first)
	producer.kill()
	headers := []*block.Header{w.sign(0, 2, first.Hash, w.body(100))}
	for i := range 2 {
		body := w.body(100)
		headers = append(headers, w.sign(0, headers[i].Seq+1, headers[i].Hash, body))
		w.nodes[1].push(headers[i+1], body)
	}
	w.spread(headers[1:]...)
	last.restartAt(memfs.New(), positionOf(headers[2]))
	w.ready(last)
	w.handsOver(stream.Follow(last.Store, stream.Cursor{}.Advance(positionOf(headers[0]))), headers[1:]...)
	producer.restart(nil)
}

// mendsBlock2 checks that a key's node names that block as lost, and goes on once it is replaced.
func (w *world) mendsBlock2(n *node) {
	w.t.Helper()
	w.until(time.Minute, "block 2 is called lost", func() bool { return n.Lost(n.key) != nil })
	if seq := n.Lost(n.key).Seq; seq != 2 {
		w.t.Fatalf("block %d is called lost", seq)
	}
	w.confirm(n.submit(chain.Request{Seq: 2, Body: w.body(100), Replace: true}))
	n.publish(100)
}

// openOrBehindASentry has two worlds in which node 0 is the producer. Node 1 is its sentry in one.
var openOrBehindASentry = map[string]func(*testing.T) *world{
	"in the open":     func(t *testing.T) *world { return newWorld(t, 5, 1) },
	"behind a sentry": func(t *testing.T) *world { return sharedSentryWorld(t, 1, 0) },
}

func TestAKeyTakesBackItsCheckpointIfPeersWaitBelowIt(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			n, skipping := w.nodes[0], w.nodes[1]
			w.spread(n.publish(100))
			n.kill()
			lost, body := w.sign(0, 2, n.Store.Latest(n.key).Hash, w.body(100)), w.body(100)
			last := w.sign(0, 3, lost.Hash, body)
			skipping.push(last, body)
			w.spread(last)
			skipping.restartAt(memfs.New(), positionOf(lost))
			w.spread(last)
			w.walled = w.parted
			w.isolate(0, 1)
			n.restartAt(memfs.New(), positionOf(last))
			w.until(30*time.Second, "the key's node skips block 2", func() bool {
				n.turn(n.ForceReady)
				return n.Store.Base(n.key) > 2
			})
			w.isolate()
			w.redial()
			w.mendsBlock2(n)
			if h := n.Store.Replacement(n.key, 2); h.Prev != lost.Prev {
				t.Error("the replacement does not name block 1")
			}
		})
	}
}

func TestABlockIsLostThoughAPeersCheckpointLiesAboveIt(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			loseBelowACheckpoint(w)
			w.mendsBlock2(w.nodes[0])
		})
	}
}

func TestAKeysCheckpointSkipsNoBlockThatPeersWaitFor(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*world) store.Position{
		"a peer has skipped it": func(w *world) store.Position {
			loseBelowACheckpoint(w)
			return positionOf(w.nodes[1].Store.Latest(w.nodes[0].key))
		},
		"only one peer has it": func(w *world) store.Position {
			n, holder, body := w.nodes[0], w.nodes[4], w.body(100)
			first := n.publish(100)
			w.spread(first)
			holder.alter = mute
			lost := w.sign(0, 2, first.Hash, body)
			holder.push(lost, body)
			w.run(time.Second)
			w.clock.After(3*time.Second, holder.kill)
			return positionOf(lost)
		},
		"its successor is held": func(w *world) store.Position {
			first, body := w.nodes[0].publish(100), w.body(100)
			lost := w.sign(0, 2, first.Hash, w.body(100))
			next := w.sign(0, 3, lost.Hash, body)
			w.nodes[1].push(next, body)
			w.spread(first, next)
			return positionOf(lost)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 1)
			n := w.nodes[0]
			n.restartAt(memfs.New(), lose(w))
			w.mendsBlock2(n)
		})
	}
}

func TestAStreamBelowTheBaseHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	w := sharedSentryWorld(t, 1, 4)
	sentry, validator := w.nodes[1], w.nodes[4]
	headers := w.history(1, 4, 100)
	validator.restartAt(memfs.New(), positionOf(headers[3]))
	w.ready(validator)
	sentry.restartAt(memfs.New(), positionOf(headers[1]))
	w.ready(sentry)
	w.walled = w.parted
	w.isolate(validator.index)
	validator.restart(nil)
	f := stream.Follow(validator.Store, nil)
	events(f)
	w.run(2 * time.Second)
	w.isolate()
	w.redial()
	w.ready(validator)
	w.handsOver(f, headers...)
}
