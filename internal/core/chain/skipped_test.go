package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// skippingWorld has a last node that missed six blocks, and then moved its base over them, because it reached only
// peers that began at a checkpoint. The first two nodes hold them, and are still out of its reach.
func skippingWorld(t *testing.T, before int) (w *world, n *node, missed []*block.Header) {
	w = newWorld(t, 6, 1)
	w.history(1, before, 100)
	n = w.nodes[5]
	n.kill()
	missed = w.history(1, 6, 100)
	// Announcements that are on their way, and the last node's old head, can make the others fetch blocks below their checkpoint.
	w.nodes[0].alter, w.nodes[1].alter = mute, mute
	defer func() { w.nodes[0].alter, w.nodes[1].alter = nil, nil }()
	for _, other := range w.nodes[2:5] {
		other.restartAt(memfs.New(), positionOf(missed[5]))
		w.ready(other)
	}
	w.parted = func(a, b int) bool { return min(a, b) < 2 && max(a, b) == n.index }
	n.restart(nil)
	w.ready(n)
	w.until(20*time.Second, "its base moves", func() bool { return n.Store.Base(missed[5].Producer) > missed[5].Seq })
	return w, n, missed
}

func TestSkippedBlocksAreFetchedOnceAHolderIsInReach(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]int{"with earlier blocks": 4, "with none": 0} {
		for _, restarts := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				w, n, missed := skippingWorld(t, before)
				if restarts {
					n.restart(nil)
					w.ready(n)
				}
				w.isolate()
				w.redial()
				w.until(10*time.Second, "it has the blocks", func() bool { return n.holds(missed...) })
				if origin, _ := stream.Origin(n.Store); len(origin) > 0 {
					t.Errorf("a stream without a cursor begins after %v", origin)
				}
			})
		}
	}
}

func TestSkippedBlocksThatAreOnlyArchivedAreLeftAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	archive, n := w.nodes[1], w.nodes[5]
	if err := archive.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	n.kill()
	missed := w.history(1, 6, 100)
	w.run(window + grace + time.Minute)
	n.restart(nil)
	w.ready(n)
	w.run(time.Minute)
	if n.holds(missed[5]) {
		t.Error("it has fetched a block that is past the window, for no stream")
	}
}

func TestAStreamOfExpiredBlocksDoesNotMakeItsNodeUnready(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	archive, n := w.nodes[1], w.nodes[5]
	if err := archive.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	w.history(1, 40, 100)
	w.run(window + grace + time.Minute)
	w.setNetwork(w.nodes, removing)
	archive.alter = mute
	events(stream.Follow(n.Store, nil))
	if w.clock.RunUntil(30*time.Second, func() bool { return !n.Ready() }) {
		t.Error("it is not ready")
	}
}

func TestAValidatorDoesNotInheritItsSentrysCheckpoint(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	validator, sentry := w.nodes[5], w.nodes[4]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != sentry.index }
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.history(1, 5, 100)
	sentry.kill()
	var missed []*block.Header
	for range 50 {
		missed = append(missed, w.nodes[0].publish(100))
	}
	sentry.restartAt(memfs.New(), positionOf(missed[49]))
	w.until(time.Minute, "the validator has the blocks", func() bool { return validator.holds(missed...) })
}

func TestANewStoreFetchesWhatItSkippedForCheckpointedPeers(t *testing.T) {
	t.Parallel()
	w, n, missed := skippingWorld(t, 0)
	w.seed = w.nodes[2]
	w.nodes[3].checkpoint = nil
	w.nodes[3].restart(nil)
	n.restart(memfs.New())
	w.ready(n)
	w.isolate()
	w.redial()
	w.until(10*time.Second, "it has the blocks", func() bool { return n.holds(missed...) })
}

func TestAValidatorSeeksSkippedBlocksAgainIfTheirHoldersWereOutOfReach(t *testing.T) {
	t.Parallel()
	w, validator, missed := skippingWorld(t, 4)
	sentry := w.nodes[4]
	validator.sentry, validator.nat = sentry, true
	w.walled = func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != sentry.index }
	w.isolate(0, 1)
	validator.restart(nil)
	w.run(2 * time.Minute)
	w.isolate()
	w.until(80*time.Second, "it has the blocks", func() bool { return validator.holds(missed...) })
}

// A publish without a number or an ID is refused above blocks that were skipped, and not above expired ones.
func TestASkipSaysWhetherItsBlocksHadExpired(t *testing.T) {
	t.Parallel()
	want := func(w *world, n *node, expired bool) {
		t.Helper()
		w.run(time.Minute)
		n.restart(nil)
		if skips := n.Store.Skips(n.env.Now()); len(skips) != 1 || skips[0].Expired != expired {
			t.Errorf("the skips are %+v, want one with Expired %v", skips, expired)
		}
	}
	w, n, _ := skippingWorld(t, 4)
	want(w, n, false)

	w = newWorld(t, 6, 1)
	w.history(1, 4, 100)
	n = w.nodes[5]
	n.kill()
	w.history(1, 6, 100)
	w.run(window + grace + time.Minute)
	n.restart(nil)
	want(w, n, true)
}

func TestACheckpointThatWasSetAsideSparesNoSkippedBlock(t *testing.T) {
	t.Parallel()
	for name, seq := range map[string]uint64{"above all blocks": 50, "with another hash": 6} {
		t.Run(name, func(t *testing.T) {
			w, n, missed := skippingWorld(t, 0)
			w.seed = w.nodes[2]
			n.restartAt(memfs.New(), store.Position{Producer: missed[0].Producer, Seq: seq, Hash: ident.Hash{1}})
			w.ready(n)
			w.isolate()
			w.redial()
			w.until(20*time.Second, "it has the blocks", func() bool { return n.holds(missed...) })
			if origin, _ := w.origin(stream.FollowFromStart(n.Store)); len(origin) > 0 {
				t.Errorf("a stream without a cursor begins after %v", origin.Positions())
			}
		})
	}
}
