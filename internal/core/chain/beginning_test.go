package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// wantSkippedBlocksDelivered asks a node for blocks that it has skipped, and makes a consumer, before their holders are in reach.
func wantSkippedBlocksDelivered(w *world, n *node, missed []*block.Header) {
	w.t.Helper()
	w.ready(n)
	if why := n.Explain(store.Position{Producer: missed[0].Producer, Seq: missed[0].Seq}); why != chain.Skipped {
		w.t.Errorf("the absence of a fresh block is %v, want Skipped", why)
	}
	origin, _ := stream.Origin(n.Store)
	if err := n.Store.Consumers.Create("app", origin); err != nil {
		w.t.Fatal(err)
	}
	w.isolate()
	w.redial()
	w.until(10*time.Second, "it has the blocks", func() bool { return n.holds(missed...) })
	got := events(stream.Follow(n.Store, origin))
	for _, h := range missed {
		if !slices.ContainsFunc(got, func(e stream.Event) bool { return e.Kind == stream.Block && e.Header.Hash == h.Hash }) {
			w.t.Errorf("fresh block %d is not delivered", h.Seq)
		}
	}
}

func TestSkippedBlocksAboveAFreshOneStayInTheHistory(t *testing.T) {
	t.Parallel()
	wantSkippedBlocksDelivered(skippingWorld(t, 4))
}

func TestARestartKeepsSkippedBlocksInTheHistory(t *testing.T) {
	t.Parallel()
	w, n, missed := skippingWorld(t, 4)
	w.isolate(n.index)
	n.restart(nil)
	w.run(5 * time.Second)
	if origin, settled := stream.Origin(n.Store); !settled || len(origin) > 0 || !n.Store.Awaits(positionOf(missed[0])) || n.holds(missed[0]) {
		t.Errorf("a stream without a cursor begins after %v, or the node does not await the blocks", origin)
	}
}

func TestSkippedBlocksStayInTheHistoryOfANodeThatHoldsNoEarlierOne(t *testing.T) {
	t.Parallel()
	wantSkippedBlocksDelivered(skippingWorld(t, 0))
}

func TestAHistoryBeginsAboveSkippedBlocksThatExpiredDuringAStop(t *testing.T) {
	t.Parallel()
	w, n, missed := skippingWorld(t, 4)
	n.kill()
	w.isolate()
	w.run(window + grace + time.Minute)
	n.restart(nil)
	w.ready(n)
	if why := n.Explain(store.Position{Producer: missed[0].Producer, Seq: missed[0].Seq}); why != chain.Expired {
		t.Errorf("the absence is %v, want Expired", why)
	}
	if origin, _ := stream.Origin(n.Store); origin.Mark(missed[5].Producer).Seq != missed[5].Seq {
		t.Errorf("a stream without a cursor begins after %v", origin)
	}
}

func TestANewStreamWaitsForOneSearchForSkippedBlocksOfUnknownAge(t *testing.T) {
	t.Parallel()
	w, n, missed := skippingWorld(t, 0)
	w.isolate(0, 1)
	f := stream.FollowFromStart(n.Store)
	if got := events(f); len(got) > 0 {
		t.Fatalf("before any search the stream says %+v", got[0])
	}
	w.until(20*time.Second, "the search has ended", n.Store.Settled)
	if got := events(f); len(got) != 1 || got[0].Origin.At(missed[5].Producer).Seq != missed[5].Seq {
		t.Errorf("with the holders out of reach the stream says %+v", got)
	}
	if why := n.Explain(positionOf(missed[0])); why != chain.Skipped {
		t.Errorf("the absence of a fresh block is %v, want Skipped", why)
	}
}

func TestANewStreamGetsTheSkippedBlocksThatTheFirstSearchFinds(t *testing.T) {
	t.Parallel()
	w, n, missed := skippingWorld(t, 0)
	f := stream.FollowFromStart(n.Store)
	w.isolate()
	w.redial()
	var got []stream.Event
	w.until(20*time.Second, "it has its start and each block", func() bool {
		got = append(got, events(f)...)
		return len(got) == 1+len(missed)
	})
}
