package chain_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// greedyWorld has two producers within a rate limit, of which the first ignores it.
func greedyWorld(t *testing.T, blocksPerSecond float64) (w *world, greedy *node, others []*node) {
	w = idleWorld(t, 6, 2)
	w.network.Limits.BlocksPerSecond = blocksPerSecond
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	unlimited := *w.network
	unlimited.Limits.BlocksPerSecond = 1000
	w.nodes[0].turn(func() { w.nodes[0].SetNetwork(&unlimited) })
	return w, w.nodes[0], w.nodes[1:]
}

// undisturbed checks that nodes are ready, and that all get a block of the first of them.
func (w *world) undisturbed(nodes []*node) {
	w.t.Helper()
	h := nodes[0].publish(20_000)
	w.until(5*time.Second, "all have the honest block", func() bool {
		for _, n := range nodes {
			if !n.Ready() {
				w.t.Fatalf("node %d is not ready: %+v", n.index, n.Status())
			}
		}
		return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.holds(h) })
	})
}

func (n *node) limits(producer *node, limit chain.Limit) bool {
	return slices.Contains(n.Limited(), chain.Limited{Producer: producer.key, Limit: limit})
}

func TestARateLimitBindsPushedAndFetchedBlocksAlike(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const rate = 2
	w, greedy, others := greedyWorld(t, rate)
	for range 40 {
		for range 10 {
			body := w.body(100)
			if p := greedy.answer(body, 0); p.Err == nil {
				others[1].push(p.Header, body)
			}
			w.run(100 * time.Millisecond)
		}
		w.undisturbed(others)
	}
	w.run(15 * time.Second)
	others[2].kill()
	others[2].restart(nil)
	w.ready(others[2])
	w.undisturbed(others)
	// Each start brings a burst of 10 s.
	allowed := uint64(rate * (w.clock.Now() + 20*time.Second) / time.Second)
	for _, n := range others {
		if held := n.Store.Count(greedy.key); held > allowed || held < allowed/2 || !n.limits(greedy, chain.OverRate) {
			t.Errorf("node %d holds %d blocks where %d are allowed, and limits %v", n.index, held, allowed, n.Limited())
		}
	}

	n := others[0]
	held := n.Store.Count(greedy.key)
	n.disk.SetCapacity(n.disk.Used())
	n.turn(func() { n.SetNetwork(network.New(w.network.Name, w.network.Beta, []ident.Key{n.key}, nil)) })
	if w.run(time.Minute); n.Store.Count(greedy.key) != held {
		t.Errorf("after its removal a full disk holds %d of the key's %d blocks", n.Store.Count(greedy.key), held)
	}
}

func TestANodeCatchesUpAtOnceOnAProducerAtItsLimit(t *testing.T) {
	t.Parallel()
	w, producer, others := greedyWorld(t, 1)
	cutOff, down := others[3], others[4]
	w.isolate(cutOff.index)
	down.kill()
	var headers []*block.Header
	for range 120 {
		headers = append(headers, producer.answer(w.body(100), 0).Header)
		w.run(time.Second)
	}
	w.isolate()
	down.restart(nil)
	w.until(15*time.Second, "both have every block", func() bool { return cutOff.holds(headers...) && down.holds(headers...) })
}

func TestOneKeyWithinItsRateCannotFillTheDiskAndItsShareIsFreeOnceItsBlocksExpire(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const capacity = 12 << 20
	w, greedy, others := greedyWorld(t, 100)
	for _, n := range others {
		n.disk.SetCapacity(capacity)
	}
	for range 40 {
		for range 4 {
			greedy.answer(w.body(100_000), 0)
		}
		w.run(time.Second)
		w.undisturbed(others)
	}
	for _, n := range others {
		if used := n.disk.Used(); used > capacity*6/10 || !n.limits(greedy, chain.OverShare) {
			t.Errorf("node %d has used %d bytes, and limits %v", n.index, used, n.Limited())
		}
	}
	others[2].kill()
	others[2].restart(nil)
	w.ready(others[2])

	saved := others[0].Store.Between(greedy.key, 1, 20)
	without := network.New(w.network.Name, w.network.Beta, []ident.Key{others[0].key}, nil)
	for i, n := range others {
		// Some have it deleted from the file, and the others removed by the application.
		n.turn(func() { n.SetNetwork([]*network.Network{without, w.network.With(without.Members())}[i%2]) })
	}
	for range capacity / 3 / 100_000 {
		w.spread(others[0].publish(100_000))
	}
	if w.run(time.Minute); slices.ContainsFunc(others, func(n *node) bool { return !n.holds(saved...) }) {
		t.Error("its blocks went inside the window")
	}
	greedy.kill()
	w.run(2 * window)
	for range capacity * 3 / 4 / 100_000 {
		w.spread(others[0].publish(100_000))
		w.run(3 * time.Second)
	}
	if w.run(time.Minute); slices.ContainsFunc(others, func(n *node) bool { return n.Store.Count(greedy.key) > 0 }) {
		t.Error("its blocks stayed, or were fetched again")
	}
	w.undisturbed(others)
}

func TestBlocksOverTheShareAreSavedSoonAfterTheDiskHasRoom(t *testing.T) {
	t.Parallel()
	w, producer, others := greedyWorld(t, 100)
	n := others[1]
	n.disk.SetCapacity(1 << 20)
	var headers []*block.Header
	for range 10 {
		headers = append(headers, producer.publish(100_000))
	}
	w.until(5*time.Second, "it is over its share", func() bool { return n.limits(producer, chain.OverShare) })
	w.run(7 * time.Second)
	n.disk.SetCapacity(-1)
	w.spread(headers...)
}

func TestANewNodeIsReadyWithoutTheBlocksOfAKeyThatAllHaveDeleted(t *testing.T) {
	t.Parallel()
	w, deleted, others := greedyWorld(t, 100)
	joiner := others[4]
	joiner.kill()
	w.spread(deleted.publish(100))
	w.network = network.New(w.network.Name, w.network.Beta, []ident.Key{others[0].key}, nil)
	for _, n := range w.nodes {
		n.turn(func() { n.SetNetwork(w.network) })
	}
	w.run(20 * time.Second)
	joiner.restart(memfs.New())
	w.ready(joiner)
	w.run(20 * time.Second)
	w.undisturbed(others)
}

func TestHeadersWithoutBodiesOfOneKeyLeaveRoomForTheOthers(t *testing.T) {
	t.Parallel()
	w, _, others := greedyWorld(t, 1000)
	n, awaited := others[1], 0
	for seq := uint64(1); seq <= 3000; seq++ {
		n.turn(func() {
			if n.bulk.Admit(w.sign(0, seq, ident.Hash{}, w.body(10))) == spread.Wanted {
				awaited++
			}
		})
	}
	if awaited > 1024 {
		t.Errorf("it awaits %d headers of one key", awaited)
	}
	for range 15 {
		w.undisturbed(others)
		w.run(time.Second)
	}
}

func TestAFalseAgeThatComesFirstDoesNotMakeALiveBlockOld(t *testing.T) {
	t.Parallel()
	for _, pushed := range []bool{true, false} {
		w := newWorld(t, 4, 1)
		producer, n, body := w.nodes[0], w.nodes[1], w.body(5000)
		producer.publish(100)
		w.isolate(n.index)
		h := producer.answer(body, 0).Header
		announced := false
		n.alter = func(m wire.Message) wire.Message {
			announced = announced || m.Type() == wire.TypeHave && n.holds(h)
			return m
		}
		n.receive(w.nodes[2], &wire.Headers{Producer: wire.ProducerOf(h.Producer), Entries: []wire.Entry{{Header: *h, AgeMs: math.MaxUint32}}})
		if w.isolate(); pushed {
			n.push(h, body)
		}
		w.until(5*time.Second, "it announces the block", func() bool { return announced })
		if age, _ := n.Store.Age(h, n.env.Now()); age > 10*time.Second {
			t.Errorf("pushed %v: the block is saved as %v old", pushed, age)
		}
	}
}

// backlogWorld has a producer that keeps just within its limit, and a last node that has missed two minutes of its blocks.
// That node has come back while the others were out of reach, and has been declared ready.
func backlogWorld(t *testing.T) (w *world, late *node, missed []*block.Header) {
	w = idleWorld(t, 5, 1)
	w.network.Limits.BlocksPerSecond = 1
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(w.nodes[0].publish(100))
	late = w.nodes[4]
	late.kill()
	for range 120 {
		missed = append(missed, w.nodes[0].publish(100))
		w.run(time.Second)
	}
	w.isolate(late.index)
	late.restart(nil)
	late.turn(late.ForceReady)
	w.ready(late)
	return w, late, missed
}

func (w *world) catchesUpWithoutBlame(n *node, missed []*block.Header) {
	w.t.Helper()
	w.until(10*time.Second, "it has the backlog", func() bool { return n.holds(missed...) })
	if limited := n.Limited(); len(limited) > 0 {
		w.t.Errorf("it blames an honest producer: %v", limited)
	}
}

func TestTheTimeThatANodeMissedCountsAfterItsStartToo(t *testing.T) {
	t.Parallel()
	w, late, missed := backlogWorld(t)
	w.isolate()
	w.catchesUpWithoutBlame(late, missed)
}

func TestBlocksThatMostPeersHoldAreTakenWhateverAgeTheyGive(t *testing.T) {
	t.Parallel()
	w, late, missed := backlogWorld(t)
	for _, n := range w.nodes {
		n.alter = func(m wire.Message) wire.Message {
			if headers, ok := m.(*wire.Headers); ok {
				for i := range headers.Entries {
					headers.Entries[i].AgeMs = 0
				}
			}
			return m
		}
	}
	w.isolate()
	w.until(10*time.Second, "it has the backlog", func() bool { return late.holds(missed...) })
}

func TestABacklogThatAMinorityHoldsLeavesNoBlameWhateverAgeItGives(t *testing.T) {
	t.Parallel()
	w, late, missed := backlogWorld(t)
	w.meetsALyingMinority(late, missed)
}

// With no block of its own to go by, it cannot tell this from a greedy key with one accomplice.
// What a node finds of a history gets room whatever its age. Blocks that come afterwards get none of that room.
func TestTheRoomForAHistoryThatANewNodeFindsIsNotForLaterBlocks(t *testing.T) {
	t.Parallel()
	w, greedy, others := greedyWorld(t, 1)
	burst := func() {
		for range 100 {
			greedy.answer(w.body(100), 0)
		}
	}
	n := others[4]
	n.kill()
	burst()
	n.restart(memfs.New())
	w.until(10*time.Second, "it has what it found", func() bool { return n.Store.Count(greedy.key) == 100 })
	burst()
	w.run(10 * time.Second)
	// The limit allows a burst of 10 s, and a block for each second of this run.
	if held := n.Store.Count(greedy.key); held > 100+10+20 || !n.limits(greedy, chain.OverRate) {
		t.Errorf("it holds %d blocks, and limits %v", held, n.Limited())
	}
	w.until(100*time.Second, "the rest has come at the limit", func() bool { return n.Store.Count(greedy.key) == 200 })
}

func TestANewNodeTakesABacklogThatAMinorityHoldsWhateverAgeItGives(t *testing.T) {
	t.Parallel()
	w, late, missed := backlogWorld(t)
	late.restart(memfs.New())
	late.turn(late.ForceReady)
	w.meetsALyingMinority(late, missed)
}

// meetsALyingMinority has late catch up from the one node that holds a backlog, and calls all of it new.
func (w *world) meetsALyingMinority(late *node, missed []*block.Header) {
	holder := w.nodes[0]
	holder.alter = func(m wire.Message) wire.Message {
		if headers, ok := m.(*wire.Headers); ok {
			for i := range headers.Entries {
				headers.Entries[i].AgeMs = 0
			}
		}
		return m
	}
	w.isolate(holder.index)
	for _, n := range w.nodes[1:4] {
		n.restart(memfs.New())
		n.turn(n.ForceReady)
	}
	w.run(10 * time.Second)
	w.parted = func(a, b int) bool { return min(a, b) == holder.index && max(a, b) != late.index }
	w.redial()
	w.catchesUpWithoutBlame(late, missed)
}

func TestReplayedHeadersOfABacklogLeaveNoBlame(t *testing.T) {
	t.Parallel()
	w, late, missed := backlogWorld(t)
	for _, h := range missed[:30] {
		late.receive(w.nodes[1], &wire.Headers{Producer: wire.ProducerOf(h.Producer), Entries: []wire.Entry{{Header: *h}}})
	}
	w.isolate()
	w.catchesUpWithoutBlame(late, missed)
}

// Its next start, and each peer that catches up from it, go by those ages.
func TestANodeThatMeetsABacklogLateKeepsItsAges(t *testing.T) {
	t.Parallel()
	w, late, missed := backlogWorld(t)
	w.isolate()
	w.until(5*time.Minute, "it has the backlog", func() bool { return late.holds(missed...) })
	for i, h := range missed {
		age, _ := late.Store.Age(h, late.env.Now())
		if age += late.Store.Downtime(h); age < time.Duration(len(missed)-i)*time.Second {
			t.Fatalf("block %d of %d, one a second, is %v old", i+1, len(missed), age)
		}
	}
}

func TestAStoreThatHasLostItsJournalLeavesRoomForAnyDowntime(t *testing.T) {
	t.Parallel()
	w, late, missed := backlogWorld(t)
	late.kill()
	if err := late.disk.Remove("heads.log"); err != nil {
		t.Fatal(err)
	}
	w.network.Confirmations = 1
	w.isolate(0, late.index)
	for _, n := range w.nodes[1:4] {
		n.kill()
		n.restart(memfs.New())
	}
	w.parted = func(a, b int) bool { return a != late.index && b != late.index }
	late.alter = mute // the holder stays a minority
	late.timeToReady(nil)
	if !late.holds(missed...) {
		t.Errorf("it is ready with %d blocks", late.Store.Count(missed[0].Producer))
	}
}

func TestBlocksBelowTheBaseLeaveTheAllowanceToLiveOnes(t *testing.T) {
	t.Parallel()
	w, n, missed := backlogWorld(t)
	w.isolate()
	n.restartAt(memfs.New(), positionOf(missed[len(missed)-1]))
	w.ready(n)
	w.spread(w.nodes[0].publish(100))
	f := stream.Follow(n.Store, stream.Cursor{}.Advance(positionOf(missed[0])))
	for range 30 {
		events(f)
		live := w.nodes[0].publish(100)
		w.run(time.Second)
		if !n.holds(live) || len(n.Limited()) > 0 {
			t.Fatalf("it holds the live block: %v, and limits %v", n.holds(live), n.Limited())
		}
	}
	if !n.holds(missed[1:]...) {
		t.Errorf("it holds %d blocks", n.Store.Count(missed[0].Producer))
	}
}

func TestReplayedManifestsDoNotPutAProducerOverItsRate(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 1)
	w.network.Limits.BlocksPerSecond = 1
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	n := w.nodes[4]
	w.isolate(n.index)
	var missed []*block.Header
	for range 12 {
		missed = append(missed, w.nodes[0].publish(100))
		w.run(3 * time.Second)
	}
	w.isolate()
	for _, h := range missed {
		n.turn(func() { n.bulk.Admit(h) }) // as for a manifest, which any peer that has the block can send
	}
	if n.limits(w.nodes[0], chain.OverRate) {
		t.Errorf("a producer at a third of its limit counts as over its rate")
	}
}

func TestRaisingALimitStopsNoProducer(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 4, 1)
	w.network.Limits.BlockBytesPerSecond = 100_000
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.nodes[0].publish(4 << 20)
	w.setNetwork(w.nodes, func(to *network.Network) { to.Limits.BlockBytesPerSecond = 32 << 20 })
	w.nodes[0].publish(1)
}

func TestALimitThatWasLoweredDoesNotKeepEarlierBlocksOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	w.spread(w.nodes[0].publish(100))
	n.kill()
	var missed []*block.Header
	for range 200 {
		missed = append(missed, w.nodes[0].publish(100))
	}
	w.run(2 * time.Second)
	w.setNetwork(w.nodes, func(next *network.Network) { next.Limits.BlocksPerSecond = 0.01 })
	if n.timeToReady(nil); !n.holds(missed...) {
		t.Errorf("it is ready with %d blocks", n.Store.Count(missed[0].Producer))
	}
}

func TestANodeThatThrottlesAProducerGivesNoGapForItsBlocks(t *testing.T) {
	t.Parallel()
	w, producer, others := greedyWorld(t, 100)
	n := others[4]
	slower := *w.network
	slower.Limits.BlocksPerSecond = 0.2
	n.turn(func() { n.SetNetwork(&slower) })
	f := stream.FollowFromStart(n.Store)
	for range 120 {
		producer.answer(w.body(100), 0)
		w.run(time.Second)
		if slices.ContainsFunc(events(f), isGap) {
			t.Fatal("it gave a gap for blocks that all its peers hold")
		}
	}
}

func TestABacklogFromBeforeALowerLimitLeavesTheBurstToLiveBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer, n := w.nodes[0], w.nodes[4]
	w.history(1, 200, 100)
	w.setNetwork(w.nodes, func(next *network.Network) { next.Limits.BlocksPerSecond = 2 })
	w.clock.Every(50*time.Millisecond, func() { producer.offer(w.body(100), 0) })
	w.run(15 * time.Second)
	n.restart(memfs.New())
	w.ready(n)
	w.run(time.Minute)
	if limited := n.Limited(); len(limited) > 0 {
		t.Errorf("it blames an honest producer: %v", limited)
	}
}

func TestAKeyThatIsRemovedWhileOverItsRateKeepsItsSavedBlocks(t *testing.T) {
	t.Parallel()
	w, greedy, others := greedyWorld(t, 1)
	away := others[len(others)-1]
	away.kill()
	confirmed := greedy.publish(100)
	for range 30 {
		greedy.answer(w.body(100), 0)
	}
	up := others[:len(others)-1]
	w.until(10*time.Second, "it is over its rate everywhere", func() bool {
		return !slices.ContainsFunc(up, func(n *node) bool { return !n.limits(greedy, chain.OverRate) })
	})
	greedy.kill()
	w.setNetwork(up, func(n *network.Network) { n.Producers, n.Former = []ident.Key{others[0].key}, []ident.Key{greedy.key} })
	w.run(time.Minute)
	away.start()
	w.spread(confirmed)
}
