package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// stop ends a node cleanly: the peers that it reaches hear of that first.
func (n *node) stop() {
	for _, other := range n.world.nodes {
		if p := other.peers[n.index]; p != nil && !n.world.parted(n.index, other.index) {
			p.Stopped = true
		}
	}
	n.kill()
}

func TestARestartNeedsNoOperatorAfterMostNodesHaveStoppedCleanly(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ apart, before time.Duration }{{0, 0}, {0, 20 * time.Second}, {10 * time.Second, 30 * time.Second}} {
		w, producer, _ := tenWithStandby(t)
		for _, leaving := range w.nodes[4:] {
			leaving.stop()
			w.run(c.apart)
		}
		w.run(c.before)
		producer.restart(nil)
		w.ready(producer)
		w.spread(producer.publish(100))
	}
}

// restartsAfterAScaleDown stops six of ten nodes for good, and a minute later restarts the other four together.
func restartsAfterAScaleDown(w *world) {
	left := w.nodes[:4]
	for _, leaving := range w.nodes[4:] {
		leaving.stop()
	}
	w.run(time.Minute)
	w.stopWhile(left, func() {})
	if !w.clock.RunUntil(time.Minute, left[0].Ready) {
		w.t.Error("it needs its operator")
	}
}

// The four would have heard the same if all ten had stopped in turn, and six were now behind a partition.
func TestAllNodesRestartSoonAfterAScaleDown(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it needs its operator")
	restartsAfterAScaleDown(newWorld(t, 10, 1))
}

func TestAllNodesRestartSoonAfterAScaleDownThatLeavesTheTrustedOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	w.trust(w.nodes[1:4]...)
	restartsAfterAScaleDown(w)
}

func TestCleanStopsMakeNoMajorityOfAnEarlierLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15, 1)
	for _, dead := range w.nodes[10:] {
		dead.kill()
	}
	w.run(20 * time.Second)
	for _, leaving := range w.nodes[4:10] {
		leaving.stop()
	}
	w.run(3 * time.Minute)
	w.nodes[0].restart(nil)
	w.ready(w.nodes[0])
}

func TestCleanStopsDoNotHideAPartition(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15, 1)
	for _, leaving := range w.nodes[10:] {
		leaving.stop()
	}
	w.run(20 * time.Second)
	w.isolate(6, 7, 8, 9)
	w.nodes[0].publish(100)
	w.run(20 * time.Second)
	w.nodes[9].restart(nil)
	w.nodes[9].stays(false, 3*time.Minute)
}

// A producer that has lost confirmed blocks publishes them again, and their refs overtake their headers.
func TestAStartWaitsForABlockWhoseRefCameWhileItCaughtUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, holder := w.nodes[4], w.nodes[0]
	w.nodes[5].kill() // so the start waits for its last answer
	n.restart(nil)
	w.run(4 * time.Second)
	var bodies [3][]byte
	var headers [3]*block.Header
	var prev ident.Hash
	for i := range bodies {
		bodies[i] = w.body(50_000)
		headers[i] = w.sign(0, uint64(i+1), prev, bodies[i])
		prev = headers[i].Hash
	}
	begin := func(i int) { n.turn(func() { n.pushShreds(headers[i], bodies[i], 1) }) }
	begin(0) // in the wait for answers
	w.run(3500 * time.Millisecond)
	begin(1)
	n.receive(holder, &wire.Have{Block: headers[2].Ref()})
	n.push(headers[0], bodies[0])
	w.run(200 * time.Millisecond) // it has caught up, and waits once more
	begin(2)
	n.push(headers[1], bodies[1])
	n.stays(false, time.Second)
	n.push(headers[2], bodies[2])
	w.ready(n)
}
