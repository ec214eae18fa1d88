package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// cappedWorld has nodes that all hold as many versions of block 1 as they take unasked. Node 1 alone holds the one that it returns.
func cappedWorld(t *testing.T) (*world, *block.Header) {
	w := relayWorld(t)
	w.isolate(1)
	further := w.nodes[1].branch(nil, 1)[0]
	for range store.MaxVersions {
		w.nodes[2].branch(nil, 1)
	}
	w.run(5 * time.Second)
	w.isolate()
	if w.run(15 * time.Second); w.nodes[5].holds(further) {
		t.Fatal("a version beyond the cap has spread unasked")
	}
	return w, further
}

// readByHash repeats a read while the node says that it is fetching, and reports whether it ends with the block.
func (n *node) readByHash(p store.Position, every, limit time.Duration) (found bool) {
	w := n.world
	w.t.Helper()
	if why := n.lackingNow(p); why != chain.Fetching {
		w.t.Fatalf("the first read gets absence %d", why)
	}
	for range limit / every {
		if w.run(every); n.Store.FindHeader(p.Producer, p.Seq, p.Hash) != nil {
			return true
		} else if n.lackingNow(p) == chain.OtherHash {
			return false
		}
	}
	w.t.Fatalf("the node is still fetching after %v", limit)
	return false
}

func (n *node) lackingNow(p store.Position) (why chain.Absence) {
	n.turn(func() { why = n.Lacking(p) })
	return why
}

func TestReadingAVersionBeyondTheCapFetchesIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, arrange := range map[string]func(w *world, reader *node, h *block.Header){
		"plainly":               func(*world, *node, *block.Header) {},
		"though it is rejected": func(_ *world, reader *node, h *block.Header) { reader.Validate = rejectHeaders(h) },
		"behind a sentry": func(w *world, reader *node, _ *block.Header) {
			reader.sentry, reader.nat = w.nodes[4], true
			w.parted = func(a, b int) bool { return max(a, b) == reader.index && min(a, b) != 4 }
		},
		"when answers are lost": func(w *world, _ *node, _ *block.Header) {
			w.isolate(1)
			w.clock.After(time.Second, func() { w.isolate() })
		},
		"from peers that ignore the hash": func(_ *world, reader *node, _ *block.Header) {
			reader.alter = func(m wire.Message) wire.Message {
				if list, ok := m.(*wire.List); ok {
					list.Hash = ident.Hash{}
				}
				return m
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, h := cappedWorld(t)
			reader := w.nodes[5]
			arrange(w, reader, h)
			if !reader.readByHash(positionOf(h), 10*time.Millisecond, 5*time.Second) {
				t.Fatal("the node says that no peer has it")
			}
			reader.wantRejected(reader.Validate != nil, h)
		})
	}
}

func TestAReadOfAVersionThatNobodySuppliesEndsAndALaterOneAsksAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, fail := range map[string]func(w *world){
		"its holder is cut off": func(w *world) { w.isolate(1) },
		"its holder is mute":    func(w *world) { w.nodes[1].alter = mute },
	} {
		for _, every := range []time.Duration{100 * time.Millisecond, 70 * time.Second} {
			t.Run(name+" "+every.String(), func(t *testing.T) {
				w, h := cappedWorld(t)
				fail(w)
				began := w.clock.Now()
				if w.nodes[5].readByHash(positionOf(h), every, 70*time.Second) {
					t.Fatal("it has the block")
				}
				t.Logf("no after %v", w.clock.Now()-began)
				w.isolate()
				w.nodes[1].alter = nil
				w.run(10 * time.Second)
				if !w.nodes[5].readByHash(positionOf(h), every, 70*time.Second) {
					t.Error("the node says that no peer has it")
				}
			})
		}
	}
}

func TestAFloodOfUnknownHashesCostsBoundedTraffic(t *testing.T) {
	t.Parallel()
	w, h := cappedWorld(t)
	n, lists := w.nodes[5], 0
	n.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeList {
			lists++
		}
		return m
	}
	for i := range 10_000 {
		n.lackingNow(store.Position{Producer: h.Producer, Seq: 1, Hash: ident.Hash{1, byte(i), byte(i >> 8)}})
		w.run(time.Millisecond)
	}
	if lists > 1020 {
		t.Errorf("it sent %d Lists in 10 s", lists)
	}
	if !n.readByHash(positionOf(h), 100*time.Millisecond, 15*time.Second) {
		t.Error("the node says that no peer has a version that one has")
	}
}
