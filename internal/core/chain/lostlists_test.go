package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestANodeIsBehindWhileTheHeadersBelowItsNewestBlockAreLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	holder, n := w.nodes[0], w.nodes[1]
	w.isolate(n.index)
	old := holder.branch(nil, 3)
	w.run(7 * time.Second)

	holder.alter = func(m wire.Message) wire.Message {
		if _, listed := m.(*wire.Headers); listed {
			return nil
		}
		return m
	}
	w.isolate()
	body := w.body(10)
	newest := w.sign(0, 4, old[2].Hash, body)
	holder.push(newest, body)
	n.push(newest, body)
	if w.run(3 * time.Second); n.Ready() {
		t.Error("it is ready without blocks that its peer has held for 10 s")
	}

	holder.alter = nil
	w.until(5*time.Second, "it is ready with them", func() bool { return n.Ready() && n.holds(old...) })
}
