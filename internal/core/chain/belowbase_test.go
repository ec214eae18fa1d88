package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// unpublishedChain signs blocks of node 0's key from 1 on.
func (w *world) unpublishedChain(length uint64) (items []store.Item) {
	var prev ident.Hash
	for seq := range length {
		body := w.body(100)
		h := w.sign(0, seq+1, prev, body)
		items, prev = append(items, store.Item{Header: h, Body: body}), h.Hash
	}
	return items
}

// restartHolding gives a node a new disk with some blocks. Its history begins after a block, or for nil at 1.
func (w *world) restartHolding(t *testing.T, n *node, after *block.Header, items ...store.Item) {
	disk := memfs.New()
	s := st.Open(t, disk)
	if st.Must(t, s.BeginAfter()); after != nil {
		st.Must(t, s.BeginAfter(idOf(after)))
	}
	st.Save(t, s, 0, items...)
	st.Must(t, s.Close())
	n.restart(disk)
}

// The producer's history begins at block 2. The replicas have no hole to keep them from vouching, and the only holder of block 1 is slow to serve it.
func TestAPredecessorBelowTheProducersBaseNeedsItsCopies(t *testing.T) {
	t.Parallel()
	for name, holder := range map[string]int{"the producer holds it": 0, "a contact holds it": 5} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 1)
			own, sibling := w.unpublishedChain(2), w.unpublishedChain(1)[0]
			for _, n := range w.nodes[1:] {
				w.restartHolding(t, n, nil, sibling, own[1])
			}
			w.restartHolding(t, w.nodes[0], own[0].Header, own[min(holder, 1):]...)
			w.nodes[0].alter = withoutChunksOf(own[0].Header)
			if w.ready(w.nodes[0]); holder != 0 {
				w.nodes[holder].alter = mute
				w.nodes[holder].push(own[0].Header, own[0].Body)
			}
			next := w.nodes[0].answer(w.body(100), 3)
			w.clock.After(time.Second, func() { w.nodes[holder].alter = nil })
			w.wantCopiesWhenConfirmed(next, own[0].Header)
		})
	}
}

func TestAPredecessorBelowTheProducersBaseThatIsLostStopsNoKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	own, sibling := w.unpublishedChain(2), w.unpublishedChain(1)[0]
	w.restartHolding(t, w.nodes[0], own[0].Header, own[1])
	for _, n := range w.nodes[1:] {
		w.restartHolding(t, n, nil, sibling, own[1])
	}
	w.ready(w.nodes...)
	w.nodes[5].kill()
	next := w.nodes[0].answer(w.body(100), 3)
	w.nodes[0].wantLostBelow(next, 1)
	w.nodes[0].turn(w.nodes[0].ForceReady)
	next = w.nodes[0].answer(w.body(100), 0)
	w.until(10*time.Second, "block 3 is confirmed", func() bool { return next.Confirmed })
}

func TestReplicasAtACheckpointFetchWhatTheProducerHoldsBelowItsBase(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	own := w.unpublishedChain(2)
	w.restartHolding(t, w.nodes[0], own[0].Header, own...)
	for _, n := range w.nodes[1:] {
		n.checkpoint = []store.Position{idOf(own[1].Header)}
		n.restart(memfs.New())
	}
	w.ready(w.nodes...)
	w.wantCopiesWhenConfirmed(w.nodes[0].answer(w.body(100), 3), own[0].Header)
}

// The producer and its replicas all begin at a block that was never confirmed, and one other node has its predecessors.
func TestACheckpointOnEveryReplicaAndTheProducerExcusesNoPredecessor(t *testing.T) {
	t.Parallel()
	for name, holderDies := range map[string]bool{"its holder answers": false, "its holder dies": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 1)
			own := w.unpublishedChain(40)
			for _, n := range w.nodes[:4] {
				n.kill()
			}
			w.restartHolding(t, w.nodes[4], nil, own...)
			for _, n := range w.nodes[:4] {
				n.checkpoint = []store.Position{idOf(own[39].Header)}
				n.restart(memfs.New())
			}
			if w.ready(w.nodes...); holderDies {
				w.nodes[4].kill()
			}
			began, next := w.clock.Now(), w.nodes[0].answer(w.body(100), 41)
			if holderDies {
				w.nodes[0].wantLostBelow(next, 40)
				w.nodes[0].turn(w.nodes[0].ForceReady)
			}
			w.until(10*time.Second, "block 41 is confirmed", func() bool { return next.Confirmed })
			if t.Log("confirmed after", w.clock.Now()-began); !holderDies {
				w.wantCopiesWhenConfirmed(next, own[0].Header)
			}
		})
	}
}
