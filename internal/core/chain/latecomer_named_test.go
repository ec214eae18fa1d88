package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A peer is met after the wait for answers, while the node is still catching up. It alone has a second block,
// and for a while only its heads get through.
func TestAStartSavesWhatALatecomerNames(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	holders, n, late := w.nodes[:3], w.nodes[3], w.nodes[4]
	w.isolate(late.index)
	n.restart(nil)
	delete(n.peers, late.index)
	w.run(time.Second)
	body, nextBody := w.body(2_000_000), w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	next := w.sign(0, 2, h.Hash, nextBody)
	for _, holder := range holders {
		holder.up = 40_000
		holder.push(h, body)
	}
	w.run(12 * time.Second)
	if n.Ready() || n.holds(h) {
		t.Fatal("the start did not last")
	}

	late.push(h, body)
	late.push(next, nextBody)
	w.run(time.Second)
	late.alter = func(m wire.Message) wire.Message {
		if m.Type() != wire.TypeHeads {
			return nil
		}
		return m
	}
	w.isolate()
	n.meet(late)
	w.until(time.Minute, "it has the first block", func() bool { return n.holds(h) })
	w.run(time.Second)
	if n.Ready() {
		t.Fatal("it was ready without waiting for the block that a first answer named")
	}
	late.alter = nil
	w.until(time.Minute, "it is ready", n.Ready)
	if !n.holds(h, next) {
		t.Errorf("it was ready with %d of the 2 blocks that a first answer named", n.Store.Count(h.Producer))
	}
}

// onlyHeads makes a node name blocks, and serve none.
func onlyHeads(m wire.Message) wire.Message {
	if m.Type() != wire.TypeHeads {
		return nil
	}
	return m
}

// One peer names a block in the last moment of the wait for answers, and another just after it. Neither serves it.
func TestALatecomersTimeToServeRunsFromItsAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, liars := w.nodes[3], w.nodes[4:]
	w.isolate(4, 5)
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	n.restart(nil)
	for _, liar := range liars {
		liar.alter = onlyHeads
		liar.push(h, body)
		delete(n.peers, liar.index)
	}
	w.run(4 * time.Second)
	w.parted = func(a, b int) bool { return max(a, b) >= 4 && min(a, b) != n.index || max(a, b) == 5 }
	n.meet(liars[0])
	w.run(3 * time.Second)
	w.parted = func(a, b int) bool { return max(a, b) >= 4 && min(a, b) != n.index }
	n.meet(liars[1])
	if w.clock.RunUntil(5*time.Second, n.Ready) {
		t.Fatal("the latecomer has not had its 5 s")
	}
	w.until(1500*time.Millisecond, "it is ready", n.Ready)
}

// A peer names a block and serves none of it, while another block keeps the start going.
func TestAStartGivesUpOnAPeerThatIsSilentWhileOthersServe(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ cutOff, heals, waits bool }{
		"it is heard":       {waits: true},
		"it is silent":      {cutOff: true},
		"it is heard again": {cutOff: true, heals: true, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 2)
			n, slow, namer := w.nodes[3], w.nodes[4], w.nodes[5]
			w.walled = func(a, b int) bool { return max(a, b) >= slow.index && min(a, b) != n.index }
			w.isolate()
			n.kill()
			large, small := w.body(1_500_000), w.body(100)
			h := w.sign(0, 1, ident.Hash{}, large)
			slow.up, namer.alter = 100_000, onlyHeads
			slow.push(h, large)
			namer.push(w.sign(1, 1, ident.Hash{}, small), small)
			w.run(time.Second)
			n.restart(nil)
			w.run(time.Second)
			if c.cutOff {
				w.isolate(namer.index)
			}
			w.run(9 * time.Second)
			if n.holds(h) {
				t.Fatal("the start did not last")
			}
			if c.heals {
				w.isolate()
			}
			w.until(time.Minute, "it has the large block", func() bool { return n.holds(h) })
			if ready := w.clock.RunUntil(2*time.Second, n.Ready); ready == c.waits {
				t.Errorf("2 s after the last block that was served, ready is %v", ready)
			}
		})
	}
}
