package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// lostBodyWorld has a confirmed block above rejected ones whose bodies no running node has.
func lostBodyWorld(t *testing.T, run int) (w *world, bad []*block.Header, idle []*node) {
	w, bad, idle = passedWorld(t, 12, run)
	for _, n := range w.keepersOf(bad) {
		n.kill()
	}
	w.seed = idle[1]
	return w, bad, idle
}

// hideBehind starts a node on a new disk, with a sentry for its only peer.
func (n *node) hideBehind(sentry *node) {
	n.sentry, n.nat, n.world.seed = sentry, true, sentry
	n.world.parted = func(a, b int) bool { return a == n.index && b != sentry.index || b == n.index && a != sentry.index }
	n.restart(memfs.New())
}

func TestPassedBlocks_LateVerdictsHoldUpNoStart(t *testing.T) {
	t.Parallel()
	for _, delay := range judgeDelays[:2] {
		w, _, idle := lostBodyWorld(t, 1)
		joiner := idle[0]
		joiner.hideBehind(idle[1])
		joiner.judgeAfter(delay, always(judge.Accept))
		w.ready(joiner)
	}
}

func TestPassedBlocks_LostBodyGivesAGap(t *testing.T) {
	t.Parallel()
	w, bad, idle := lostBodyWorld(t, 2)
	joiner := idle[0]
	joiner.restart(memfs.New())
	w.ready(joiner)
	f, got := stream.Follow(joiner.Store, nil), []stream.Event(nil)
	ends := func() bool {
		got = append(got, events(f)...)
		return len(got) > 0
	}
	if w.clock.RunUntil(30*time.Second, ends) {
		t.Fatalf("a holder may yet return, and the stream has %+v", got)
	}
	if w.until(time.Minute, "the stream ends", ends); !isGap(got[0]) || got[0].Seq != 1 || got[0].Last > 2 || !joiner.Ready() {
		t.Errorf("the stream has %+v", got)
	}
	w.nodes[0].restart(nil)
	w.until(20*time.Second, "a holder that returns still serves", func() bool { return joiner.hasBodies(bad) })
}

// The sentry has no judge, so it has neither the bodies nor their numbers.
func TestPassedBlocks_LostBodyGivesAGapBehindASentry(t *testing.T) {
	t.Parallel()
	w, _, idle := lostBodyWorld(t, 3)
	validator, sentry := idle[0], idle[2]
	sentry.restart(memfs.New())
	w.ready(sentry)
	validator.hideBehind(sentry)
	w.ready(validator)
	f, got := stream.Follow(validator.Store, nil), []stream.Event(nil)
	w.until(2*time.Minute, "the stream ends", func() bool {
		got = append(got, events(f)...)
		return len(got) > 0
	})
	if !isGap(got[0]) || got[0].Seq != 1 || got[0].Last > 3 || !validator.Ready() {
		t.Errorf("the stream has %+v", got)
	}
}

func TestPassedBlocks_OneGapNamesALostRun(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 12)
	var bad []*block.Header
	for _, run := range []int{10, 2} {
		bad = append(bad, producer.publishBadRun(run, 100)...)
		w.spread(append(bad, producer.publish(100))...)
	}
	w.run(15 * time.Second)
	keepers := append(w.keepersOf(bad), producer)
	idle := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(keepers, n) })
	for _, n := range keepers {
		n.kill()
	}
	n := idle[0]
	w.seed, n.checkpoint = idle[1], stream.End(n.Store).Positions()
	n.restart(memfs.New())
	w.ready(n)
	wantGap := func(after stream.Cursor, within time.Duration, first, last uint64) {
		t.Helper()
		f, got := stream.Follow(n.Store, after), []stream.Event(nil)
		w.until(within, "the stream ends", func() bool {
			got = append(got, events(f)...)
			return slices.ContainsFunc(got, isGap)
		})
		if gap := got[len(got)-1]; gap.Seq != first || gap.Last != last {
			t.Fatalf("the gap is from %d to %d", gap.Seq, gap.Last)
		}
	}
	wantGap(nil, 90*time.Second, 1, 10)
	wantGap(stream.Cursor{{Position: store.Position{Producer: producer.key, Seq: 10, Hash: bad[9].Hash}}}, 30*time.Second, 12, 13)
}

func TestPassedBlocks_BodiesWaitForMissedBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 2)
	w.setNetwork(w.nodes, withConfirmations(1))
	n := w.nodes[3]
	n.Validate = rejectBad
	w.isolate(n.index) // so that it is no replica
	bad := w.nodes[0].publishBadRun(24, 1<<20)
	good := w.nodes[0].publish(100)
	w.run(10 * time.Second)
	w.isolate()
	w.spread(append(bad, good)...)
	for _, other := range w.nodes[:3] {
		other.up = 250_000 // so the bodies take half a minute
	}
	if err := n.Store.Consumers.Create("app", nil); err != nil {
		t.Fatal(err)
	}
	w.until(time.Minute, "a rejected body has come", func() bool { return slices.ContainsFunc(bad, n.Store.HasBody) })
	w.isolate(n.index)
	missed := []*block.Header{w.nodes[0].publish(20_000), w.nodes[1].publish(20_000)}
	w.run(15 * time.Second)
	w.isolate()
	if n.hasBodies(bad) {
		t.Fatal("no body is left to fetch")
	}
	w.until(5*time.Second, "the missed blocks have come", func() bool { return n.holds(missed...) })
	w.until(2*time.Minute, "the bodies follow", func() bool { return n.hasBodies(bad) })
}

// deferring has a node defer one number of a producer, while the returned flag is set.
func (n *node) deferring(producer *node, seq uint64) *bool {
	defers := new(true)
	n.Validate = func(h *block.Header) judge.Verdict {
		if *defers && h.Producer == producer.key && h.Seq == seq {
			return judge.NotYet
		}
		return judge.Accept
	}
	return defers
}

func TestSaver_ProducersTakeTurnsAfterARefusal(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 2)
	w.setNetwork(w.nodes, withConfirmations(1))
	first, second, n := w.nodes[0], w.nodes[1], w.nodes[3]
	n.limit = 20 << 20
	n.restart(nil)
	if err := n.Store.Consumers.Create("app", nil); err != nil {
		t.Fatal(err)
	}
	n.deferring(first, 10)
	for range 9 {
		w.spread(first.publish(1_100_000), second.publish(1_100_000))
	}
	first.publish(1000)
	first.publish(1000) // it must leave room for the deferred one
	w.until(5*time.Second, "the store refuses it", func() bool { return n.count("save_failed") > 0 })
	w.spread(second.publish(100_000), second.publish(100_000))
}

func TestSaver_UnsavedBlocksLeaveAPlaceForTheNext(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	w.setNetwork(w.nodes, withConfirmations(1))
	producer, n := w.nodes[0], w.nodes[3]
	if err := n.Store.Consumers.Create("app", nil); err != nil {
		t.Fatal(err)
	}
	n.kill()
	history := producer.publishMany(40, 1<<20)
	for _, holder := range w.nodes[:3] {
		holder.up = 1e6 // so that few blocks fill the producer's share of the fetcher
	}
	w.run(15 * time.Second)
	n.limit = 8 << 20
	n.restart(nil)
	defers := n.deferring(producer, 2)
	w.until(time.Minute, "the store is full", func() bool { return n.Why() == chain.CannotSave })
	*defers = false
	w.until(5*time.Second, "the deferred block has come", func() bool { return n.holds(history[1]) })
}

func withConfirmations(count int) func(*network.Network) {
	return func(n *network.Network) { n.Confirmations = count }
}

func TestPassedBlocks_BodyOutlivesItsFirstReplicas(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a node without a judge has the body")
	w, bad, idle := lostBodyWorld(t, 1)
	joiner := idle[0]
	joiner.restart(memfs.New())
	w.ready(joiner)
	w.until(2*time.Minute, "a node without a judge has the body", func() bool { return joiner.hasBodies(bad) })
}
