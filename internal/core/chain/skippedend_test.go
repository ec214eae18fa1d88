package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node has skipped a sealed key's last block, and one peer's head shows a thief's block with that number.
func TestSkippedBlockIsSoughtEverMoreSeldom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	history, n, accomplice := w.history(1, 2, 100), w.nodes[6], w.nodes[7]
	n.kill()
	accomplice.kill()
	listed := *w.network
	end := w.nodes[0].publish(100)
	w.run(5 * time.Second)
	w.setNetwork(w.nodes[:6], sealingAt(end))
	w.run(sealedAfter + time.Minute)
	w.isolate(accomplice.index)
	sealed := w.network
	w.network = &listed
	accomplice.restart(nil)
	w.network = sealed
	w.extend(history[1], 1, []*node{accomplice})
	w.isolate()
	n.restart(nil)
	w.run(2 * time.Minute)
	const period = 5 * time.Second
	busy := map[time.Duration]bool{}
	n.alter = func(m wire.Message) wire.Message {
		if list, ok := m.(*wire.List); ok && list.Search {
			busy[w.clock.Now()/period] = true
		}
		return m
	}
	if w.run(24 * period); len(busy) == 0 || len(busy) > 15 {
		t.Errorf("the node searches in %d of 24 periods", len(busy))
	}
}
