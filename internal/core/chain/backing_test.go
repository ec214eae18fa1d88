package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// oneTightWorld is newWorld with four nodes, of which the last has the room of a tightWorld.
func oneTightWorld(t *testing.T, producers int) (*world, *node) {
	w := idleWorld(t, 4, producers)
	w.network.Confirmations = 2
	w.nodes[3].disk.SetCapacity(tightDisk)
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.run(time.Second)
	return w, w.nodes[3]
}

func (n *node) publishMany(count, size int) (confirmed []*block.Header) {
	for range count {
		confirmed = append(confirmed, n.publish(size))
	}
	return confirmed
}

// eachWayToLeave runs a test with the first key deleted for the second, and with it retired.
func eachWayToLeave(t *testing.T, test func(t *testing.T, leave func(w *world, told []*node))) {
	for name, retires := range map[string]bool{"deleted": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(w *world, told []*node) {
				last := w.nodes[0].Store.Latest(w.nodes[0].key)
				w.setNetwork(told, func(n *network.Network) {
					if retires {
						n.Retired = []network.Retired{{Key: last.Producer, Seq: last.Seq, Hash: last.Hash}}
					}
					replacing(w.nodes[1])(n)
				})
			})
		})
	}
}

func TestAReturnerThatMissedAListTakesAHistoryThatFits(t *testing.T) {
	t.Parallel()
	eachWayToLeave(t, func(t *testing.T, leave func(*world, []*node)) {
		w, away := oneTightWorld(t, 2)
		w.spread(w.nodes[0].publish(tightBlock))
		away.kill()
		w.setNetwork(w.nodes[:3], replacing(w.nodes[0]))
		missed := w.nodes[0].publishMany(69, tightBlock)
		leave(w, w.nodes[:3])
		w.run(time.Second)
		away.restart(nil)
		if w.ready(away); !away.holds(missed...) {
			t.Errorf("the returner is ready with %d of 70 blocks", away.Store.Count(w.nodes[0].key))
		}
	})
}

func TestAKeyThatWasSeenToOutgrowItsShareGainsNothingByLeaving(t *testing.T) {
	t.Parallel()
	eachWayToLeave(t, func(t *testing.T, leave func(*world, []*node)) {
		w, small := oneTightWorld(t, 2)
		w.nodes[0].publishMany(70, tightBlock)
		w.run(time.Minute)
		small.kill()
		leave(w, w.nodes[:3])
		small.restart(nil)
		if w.run(time.Minute); small.Store.Count(w.nodes[0].key) > 50*5/4 || !small.Ready() {
			t.Errorf("the key has %d blocks, and the node is ready: %v", small.Store.Count(w.nodes[0].key), small.Ready())
		}
	})
}

func TestManySmallBlocksKeepOutNoLargeOnesOfAHistoryThatFits(t *testing.T) {
	t.Parallel()
	eachWayToLeave(t, func(t *testing.T, leave func(*world, []*node)) {
		w, away := oneTightWorld(t, 1)
		w.spread(w.nodes[0].publishMany(60, tightBlock)...)
		away.kill()
		missed := append(w.nodes[0].publishMany(10, tightBlock), w.nodes[0].publishMany(300, 16)...)
		leave(w, w.nodes[:3])
		w.run(15 * time.Second)
		away.restart(nil)
		if w.ready(away); !away.holds(missed...) {
			t.Errorf("the returner is ready with %d of 370 blocks", away.Store.Count(w.nodes[0].key))
		}
	})
}

func TestManySmallBlocksLetInNoHistoryThatCannotFit(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachWayToLeave(t, func(t *testing.T, leave func(*world, []*node)) {
		w, away := oneTightWorld(t, 1)
		w.spread(w.nodes[0].publishMany(300, 16)...)
		away.kill()
		w.nodes[0].publishMany(110, tightBlock)
		leave(w, w.nodes[:3])
		w.run(15 * time.Second)
		away.restart(nil)
		w.run(30 * time.Second)
		w.spread(w.nodes[1].publishMany(30, tightBlock)...)
	})
}

func TestUnconfirmedLateBlocksKeepOutNoneFromBeforeTheRemoval(t *testing.T) {
	t.Parallel()
	w, away := oneTightWorld(t, 1)
	w.spread(w.nodes[0].publish(100))
	away.kill()
	missed := w.nodes[0].publishMany(70, tightBlock)
	w.setNetwork(w.nodes[1:3], replacing(w.nodes[1]))
	w.isolate(away.index)
	away.restart(nil)
	w.run(5 * time.Second)
	for range 60 {
		w.nodes[0].answer(w.body(tightBlock), 0)
	}
	w.run(15 * time.Second)
	w.setNetwork(w.nodes[:1], func(*network.Network) {})
	w.isolate()
	w.redial()
	w.until(time.Minute, "the returner has the confirmed blocks", func() bool { return away.holds(missed...) })
}

// wantLateBlocksOfOneSurvivor has three nodes confirm most of a room in a partition after their key's removal. Two of them die.
func wantLateBlocksOfOneSurvivor(t *testing.T, survivor int, restarts bool) {
	w := tightWorld(t, 8, 1)
	w.isolate(0, 1, 2)
	w.setNetwork(w.nodes[3:], replacing(w.nodes[7]))
	confirmed := w.nodes[0].publishMany(80, tightBlock)
	w.run(time.Minute)
	w.nodes[(survivor+1)%3].kill()
	w.nodes[(survivor+2)%3].kill()
	w.isolate()
	if w.setNetwork(w.nodes[survivor:survivor+1], func(*network.Network) {}); restarts {
		w.nodes[survivor].restart(nil)
	}
	w.redial()
	if w.run(time.Minute); !w.nodes[7].holds(confirmed...) {
		t.Errorf("the large side has %d of 80 confirmed blocks from node %d", w.nodes[7].Store.Count(w.nodes[0].key), survivor)
	}
}

func TestWhatAPartitionConfirmedAfterARemovalSpreadsFromOneSurvivor(t *testing.T) {
	t.Parallel()
	for survivor := range 2 {
		wantLateBlocksOfOneSurvivor(t, survivor, false)
	}
}

func TestWhatAPartitionConfirmedAfterARemovalSpreadsFromOneSurvivorThatRestarts(t *testing.T) {
	t.Parallel()
	wantLateBlocksOfOneSurvivor(t, 1, true)
}

func TestAJoinerMeasuresOnlyTheBlocksInsideTheWindow(t *testing.T) {
	t.Parallel()
	eachWayToLeave(t, func(t *testing.T, leave func(*world, []*node)) {
		w, joiner := oneTightWorld(t, 1)
		joiner.kill()
		for _, n := range w.nodes[:3] {
			n.disk.SetCapacity(4 * tightRoom)
		}
		w.nodes[0].publishMany(70, tightBlock)
		w.run(window + 10*time.Second)
		owed := w.nodes[0].publishMany(60, tightBlock)
		leave(w, w.nodes[:3])
		disk := memfs.New()
		disk.SetCapacity(tightDisk)
		joiner.restart(disk)
		if w.ready(joiner); !joiner.holds(owed...) || joiner.Store.Count(w.nodes[0].key) != 60 {
			t.Errorf("the joiner is ready with %v", joiner.Store.Ranges(w.nodes[0].key))
		}
	})
}

// asStandby is an alter that says that the node can sign with the only key.
func asStandby(m wire.Message) wire.Message {
	if heads, ok := m.(*wire.Heads); ok && len(heads.Heads) > 0 {
		heads.Heads[0].Signs = true
	}
	return m
}

func TestJoinersGetARetiredKeysSiblingThoughAReplicaIsAStandby(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 12, 1)
	w.network.Confirmations, w.nodes[1].alter = 2, asStandby
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.ready(w.nodes[:3]...)
	first := w.nodes[0].publish(100)
	last := w.confirm(w.nodes[0].submit(chain.Request{Body: w.body(100), Seq: 1, Replace: true}))
	w.setNetwork(w.nodes[:3], retiringAt(last))
	for _, n := range w.nodes[3:] {
		n.start()
	}
	if w.run(time.Minute); !w.nodes[11].holds(first, last) {
		t.Error("a joiner lacks a confirmed version")
	}
}

func TestLateBlocksSpreadThoughAReplicaIsAStandbyOrHasMoreRoom(t *testing.T) {
	t.Parallel()
	for _, standby := range []bool{false, true} {
		w := tightWorld(t, 7, 1)
		if standby {
			w.nodes[1].alter = asStandby
		} else {
			w.nodes[1].disk.SetCapacity(2 * tightDisk)
		}
		w.setNetwork(w.nodes[3:], replacing(w.nodes[6]))
		w.run(3 * time.Second)
		confirmed := w.nodes[0].publishMany(45, tightBlock)
		w.setNetwork(w.nodes[:3], func(*network.Network) {})
		if w.run(20 * time.Second); !w.nodes[6].holds(confirmed...) {
			t.Errorf("the replica is a standby: %v; a node holds %v", standby, w.nodes[6].Store.Ranges(w.nodes[0].key))
		}
	}
}

// They look like a thief's, which must stay in the pool: see journal/changes-of-producers.md.
func TestLateBlocksThatLargerPoolsHaveConfirmedReachASmallNode(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the small node holds")
	w := tightWorld(t, 5, 1)
	for _, n := range w.nodes[:4] {
		n.disk.SetCapacity(8 * tightDisk)
	}
	w.setNetwork(w.nodes[2:], replacing(w.nodes[2]))
	w.run(time.Minute)
	var last *chain.Progress
	for range 30 {
		last = w.nodes[0].answer(w.body(tightBlock), 0)
	}
	w.until(time.Minute, "the blocks are confirmed", func() bool { return last.Confirmed })
	w.setNetwork(w.nodes[:2], func(*network.Network) {})
	if w.run(20 * time.Second); w.nodes[4].Store.Count(w.nodes[0].key) < 30 {
		t.Errorf("the small node holds %v", w.nodes[4].Store.Ranges(w.nodes[0].key))
	}
}
