package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestAdmitJudgesHeaders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 3)
	n, body := w.nodes[1], w.body(10)
	held := w.nodes[0].publish(10)
	forged, forgedHeld := w.sign(2, 1, ident.Hash{}, body), *held
	forged.Size++
	forgedHeld.Sig[0]++
	greedy := w.sign(2, 1, ident.Hash{}, body)
	greedy.Beta++
	for _, c := range []struct {
		name   string
		header *block.Header
		want   spread.Verdict
	}{
		{"new", w.sign(2, 1, ident.Hash{}, body), spread.Wanted},
		{"new, again", w.sign(2, 1, ident.Hash{}, body), spread.Wanted},
		{"saved", held, spread.Held},
		{"altered", forged, spread.Forged},
		{"saved, with a false signature", &forgedHeld, spread.Forged},
		{"unlisted", w.sign(9, 1, ident.Hash{}, body), spread.Refused},
		{"far in the future", w.sign(2, 1<<40, ident.Hash{}, body), spread.Refused},
		{"coded with more than beta", greedy, spread.Refused},
	} {
		if got := n.bulk.Admit(c.header); got != c.want {
			t.Errorf("%s: got verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestAProducerOverItsRateDoesNotAffectAnother(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 1, 3)
	w.network.Limits.BlocksPerSecond = 1
	n := w.nodes[0]
	n.start()
	admitted := 0
	for seq := range uint64(100) {
		if n.bulk.Admit(w.sign(1, seq+1, ident.Hash{}, w.body(1))) == spread.Wanted {
			admitted++
		}
	}
	if other := n.bulk.Admit(w.sign(2, 1, ident.Hash{}, w.body(1))); admitted != 10 || other != spread.Wanted {
		t.Errorf("%d were admitted, and the other producer's got verdict %d", admitted, other)
	}
}

func TestVersionsAreBoundedButANamedOneIsFetched(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 4)
	key := ident.KeyOf(keyOf(3))
	w.isolate(0)
	body := w.body(20)
	named := w.sign(3, 1, ident.Hash{}, body)
	w.nodes[0].push(named, body)
	for range store.MaxVersions + 14 {
		other := w.body(20)
		w.nodes[1].push(w.sign(3, 1, ident.Hash{}, other), other)
		w.run(200 * time.Millisecond)
	}
	w.isolate()
	w.run(5 * time.Second)
	if got := len(w.nodes[2].Store.Headers(key, 1)); got != store.MaxVersions || w.nodes[2].holds(named) {
		t.Fatalf("%d versions are held", got)
	}
	next := w.sign(3, 2, named.Hash, body)
	w.nodes[0].push(next, body)
	w.spread(named, next)
}

func TestARetiredProducerCanBeCaughtUpButNotExtended(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	headers := w.history(1, 3, 100)
	last := headers[2]
	w.network = network.New("test", 3, []ident.Key{w.nodes[1].key}, nil)
	w.network.Retired = []network.Retired{{Key: last.Producer, Seq: last.Seq, Hash: last.Hash}}
	for _, n := range w.nodes {
		n.SetNetwork(w.network)
	}
	n := w.nodes[4]
	n.restart(memfs.New())
	if w.ready(n); !n.holds(headers...) {
		t.Error("its history was not caught up")
	}
	for seq := uint64(2); seq <= 4; seq++ {
		if n.bulk.Admit(w.sign(0, seq, headers[seq-2].Hash, w.body(5))) != spread.Refused {
			t.Errorf("a new block %d was admitted", seq)
		}
	}
	if w.nodes[0].answer(w.body(1), 0).Err == nil {
		t.Error("it could still publish")
	}
}

func TestMuteAndCorruptPeersCostOnlyTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 1)
	n := w.nodes[8]
	n.kill()
	headers := w.history(1, 2, 300_000)
	for _, liar := range w.nodes[1:4] {
		liar.alter = func(m wire.Message) wire.Message {
			if chunk, ok := m.(*wire.Chunk); ok {
				data := slices.Clone(chunk.Data)
				data[0]++
				return &wire.Chunk{Block: chunk.Block, Fragment: chunk.Fragment, Index: chunk.Index, Data: data}
			}
			return m
		}
	}
	for _, silent := range w.nodes[4:7] {
		silent.alter = mute
	}
	w.run(5 * time.Second)
	n.restart(nil)
	if w.ready(n); !n.holds(headers...) || n.count("drop_forged_shred") == 0 {
		t.Fatalf("it is ready with %v", n.env.Counts())
	}
	for i, p := range n.peers {
		if p.OwnScore(n.env.Now()) < 0.2 && (i < 1 || i > 6) {
			t.Errorf("node %d was blamed", i)
		}
	}
}

func TestFalseHeadsNeitherHoldUpReadinessNorMoveTheBase(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 7)
	headers := w.history(1, 2, 100)
	unsent := w.sign(6, 1, ident.Hash{}, w.body(10))
	w.nodes[1].alter = func(m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Heads:
			lie := *m
			lie.Heads = []wire.Head{
				{Producer: wire.ProducerOf(w.nodes[0].key), Base: 1, Start: 1, Through: 1 << 50, Top: 1 << 50, Tip: 1, Forks: 1},
				{Producer: wire.ProducerOf(unsent.Producer), Base: 2, Start: 2, Through: 1, Top: 1},
			}
			return &lie
		case *wire.Headers:
			return &wire.Headers{Producer: m.Producer, Nonce: m.Nonce, End: true, Entries: []wire.Entry{{Header: *unsent, Bare: true}}}
		}
		return m
	}
	n := w.nodes[5]
	n.restart(memfs.New())
	if w.ready(n); !n.holds(headers...) {
		t.Error("it was ready too early")
	}
	w.run(time.Minute)
	for _, n := range w.nodes {
		if n.Store.Base(unsent.Producer) != 1 || n.Store.Latest(unsent.Producer) != nil || n.count("became_unready") > 0 {
			t.Errorf("node %d believed the lie", n.index)
		}
	}
}

func TestPeersThatTheNodeDidNotChooseHaveNoSay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 1)
	n := w.nodes[0]
	w.spread(n.publish(100))
	// Eight of the eleven are strangers, who call and say that all history is gone and much more has come.
	n.strangers = 8
	w.run(5 * time.Second)
	for _, liar := range w.nodes[4:] {
		liar.alter = func(m wire.Message) wire.Message {
			if heads, ok := m.(*wire.Heads); ok {
				lie := wire.Head{Producer: wire.ProducerOf(n.key), Base: 50, Start: 50, Settled: 90, Through: 99, Top: 99, Tip: 1}
				return &wire.Heads{Nonce: heads.Nonce, Ready: true, Listed: 1, Heads: []wire.Head{lie}}
			}
			return m
		}
	}
	for range 30 {
		for _, liar := range w.nodes[4:] {
			n.receive(liar, &wire.Hint{})
		}
		w.run(500 * time.Millisecond)
		if h := n.publish(10); n.Store.Base(n.key) != 1 || n.count("became_unready") > 0 {
			t.Fatalf("at block %d it believed them: %+v", h.Seq, n.Status())
		}
	}
}
