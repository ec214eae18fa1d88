package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// branch hands a node count new blocks of producer 0 that follow after, or begin its history if that is nil.
func (n *node) branch(after *block.Header, count int) (headers []*block.Header) {
	if after == nil {
		after = &block.Header{}
	}
	for range count {
		body := n.world.body(10)
		after = n.world.sign(0, after.Seq+1, after.Hash, body)
		n.push(after, body)
		headers = append(headers, after)
	}
	return headers
}

// forkedWorld has four nodes that hold 100 blocks of a producer, and rivals of the last 40.
func forkedWorld(t *testing.T) (w *world, trunk []*block.Header) {
	w = idleWorld(t, 5, 1)
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.ready(w.nodes[1:]...)
	trunk = w.nodes[1].branch(nil, 100)
	w.spread(slices.Concat(trunk, w.nodes[1].branch(trunk[59], 40))...)
	return w, trunk
}

func TestAConflictBelowManyLaterOnesReachesEveryone(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			w, trunk := forkedWorld(t)
			w.isolate(1)
			low := w.nodes[1].branch(trunk[4], 12)
			if w.run(15 * time.Second); restart {
				w.nodes[1].restart(nil)
			}
			w.isolate()
			w.spread(low...)
			told := events(stream.Follow(w.nodes[4].Store, stream.Cursor{}.Advance(store.Position{Producer: low[0].Producer, Seq: 100})))
			if !slices.ContainsFunc(told, func(e stream.Event) bool { return e.Kind == stream.Conflict && e.Seq == low[0].Seq }) {
				t.Error("a stream does not tell of it")
			}
		})
	}
}

func TestMoreBranchesThanOneListingHoldsSpreadAndThenCostNothing(t *testing.T) {
	t.Parallel()
	w, trunk := forkedWorld(t)
	w.isolate(1)
	var rivals []*block.Header
	for _, h := range trunk[:55] {
		rivals = append(rivals, w.nodes[1].branch(h, 1)...)
	}
	w.run(15 * time.Second)
	w.isolate()
	w.spread(rivals...)
	w.run(2 * time.Second)
	for _, n := range w.nodes {
		n.alter = func(m wire.Message) wire.Message {
			if heads, ok := m.(*wire.Heads); m.Type() != wire.TypeDigest && (!ok || len(heads.Heads) > 0) {
				t.Errorf("node %d sent %T though all hold the same", n.index, m)
			}
			return m
		}
	}
	w.run(5 * time.Second)
}

// forkShapes each give node 1, which is cut off, versions that the others lack.
var forkShapes = map[string]func(n *node, trunk []*block.Header) []*block.Header{
	"sixteen versions of each of ten numbers": func(n *node, trunk []*block.Header) (all []*block.Header) {
		for range 15 {
			all = append(all, n.slowBranch(trunk[500], 10)...)
		}
		return all
	},
	"a branch of 900": func(n *node, trunk []*block.Header) []*block.Header { return n.slowBranch(trunk[50], 900) },
	"a branch of 900 on each side": func(n *node, trunk []*block.Header) []*block.Header {
		return slices.Concat(n.slowBranch(trunk[999], 900), n.world.nodes[2].slowBranch(trunk[999], 900))
	},
	"a branch on each side above 8 lost parents": func(n *node, trunk []*block.Header) []*block.Header {
		n.world.isolate()
		last := trunk[999]
		for range 8 {
			last = n.slowBranch(&block.Header{Seq: last.Seq, Hash: ident.Hash{1}}, 10)[9]
		}
		n.world.run(5 * time.Second)
		n.world.isolate(n.index)
		return slices.Concat(n.slowBranch(last, 5), n.world.nodes[2].slowBranch(last, 5))
	},
	"900 branches": func(n *node, trunk []*block.Header) (all []*block.Header) {
		for _, h := range trunk[:900] {
			all = append(all, n.slowBranch(h, 1)...)
		}
		return all
	},
	"a sibling among 900 that all have": func(n *node, trunk []*block.Header) []*block.Header {
		n.world.isolate()
		for _, h := range trunk[:900] {
			n.slowBranch(h, 1)
		}
		n.world.run(5 * time.Second)
		n.world.isolate(n.index)
		return n.branch(trunk[300], 1)
	},
	"a sibling beside 40 forks whose named parent is lost": func(n *node, trunk []*block.Header) []*block.Header {
		n.world.isolate()
		for _, h := range trunk[100:140] {
			n.slowBranch(&block.Header{Seq: h.Seq, Hash: ident.Hash{1}}, 1)
		}
		n.world.run(5 * time.Second)
		n.world.isolate(n.index)
		return n.branch(trunk[300], 1)
	},
}

// slowBranch is branch within the producer's rate limit.
func (n *node) slowBranch(after *block.Header, count int) (headers []*block.Header) {
	for range count {
		after = n.branch(after, 1)[0]
		headers = append(headers, after)
		n.world.run(50 * time.Millisecond)
	}
	return headers
}

func TestEveryVersionWithinTheCapSpreadsUnasked(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, fork := range forkShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := relayWorld(t)
			trunk := w.nodes[1].slowBranch(nil, 1000)
			w.spread(trunk...)
			w.isolate(1)
			versions := fork(w.nodes[1], trunk)
			w.run(15 * time.Second)
			spreads := func(to string) {
				began := w.clock.Now()
				lacking := func(n *node) bool { return !n.holds(versions...) || !n.holds(trunk...) }
				for ; slices.ContainsFunc(w.nodes[1:], lacking); w.run(100 * time.Millisecond) {
					if w.clock.Now()-began > 20*time.Second {
						t.Fatalf("some versions do not spread %s", to)
					}
				}
				t.Logf("%s: %v", to, w.clock.Now()-began)
			}
			w.isolate()
			spreads("after the partition")
			w.nodes[5].restart(memfs.New())
			spreads("to a joiner")
		})
	}
}
