package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// A hidden validator's first block is rejected, and a node starts at the checkpoint that includes it.
func TestCheckpointAtARejectedBlockMovesNoOtherBase(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	validator, sentry, joiner := w.nodes[0], w.nodes[1], w.nodes[5]
	w.seed, validator.sentry, validator.nat = sentry, sentry, true
	w.parted = func(a, b int) bool { return min(a, b) == validator.index && max(a, b) != sentry.index }
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	for _, n := range w.nodes[1:] {
		n.Validate = rejectBad
	}
	first := validator.submit(chain.Request{Body: w.body(100), Label: "bad"}).Header
	w.run(5 * time.Second)
	joiner.checkpoint = []store.Position{idOf(first)}
	joiner.restart(memfs.New())
	w.run(time.Minute)
	for _, n := range w.nodes[1:5] {
		if base := n.Store.Base(validator.key); base != 1 || !n.Store.Settled() {
			t.Errorf("node %d has the base %d, and new streams start: %v", n.index, base, n.Store.Settled())
		}
	}
}

// The node skips the block while its only holder is away, and then rejects it.
func TestSkippedBlockThatIsRejectedStopsNoNewStream(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 2)
	producer, late := w.nodes[0], w.nodes[5]
	late.kill()
	first := w.confirm(producer.submit(chain.Request{Body: w.body(100), Label: "bad"}))
	w.run(5 * time.Second)
	for _, n := range w.nodes[1:5] {
		n.checkpoint = []store.Position{idOf(first)}
		n.restart(memfs.New())
		w.ready(n)
	}
	w.stopWhile([]*node{producer}, func() {
		late.restart(nil)
		late.Validate = rejectBad
		w.until(time.Minute, "the node has skipped the block", func() bool { return late.Store.Base(producer.key) == 2 })
	})
	w.until(30*time.Second, "new streams start", late.Store.Settled)
	if at := late.Store.Beginning(); len(at) > 0 {
		t.Errorf("they begin after %v, which a peer offers", at)
	}
}
