package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestOldHeadersDoNotKeepAFalseClaimAlive(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	liar, joiner := w.nodes[5], w.nodes[6]
	for _, n := range w.nodes[:6] {
		n.start()
	}
	w.ready(w.nodes[:6]...)
	var old []*block.Header
	for range 80 {
		old = append(old, w.nodes[0].publish(100))
	}
	w.run(window + grace + time.Minute)
	w.spread(w.nodes[0].publish(100))

	liar.alter = func(m wire.Message) wire.Message {
		if heads, ok := m.(*wire.Heads); ok {
			return w.headsOf(heads.Nonce, 1, 81)
		}
		return nil
	}
	turn := 0
	w.clock.Every(2*time.Second, func() {
		turn++
		joiner.receive(liar, &wire.Headers{Producer: wire.ProducerOf(w.nodes[0].key), Entries: []wire.Entry{{Header: *old[1+turn%79]}}})
	})
	joiner.start()
	if !w.clock.RunUntil(5*time.Minute, joiner.Ready) {
		t.Errorf("one contact of six has kept a new node unready for five minutes: %s", joiner.Why())
	}
}

func TestOneContactDoesNotMoveTheBaseAgainstFourHolders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer, n, liar := w.nodes[0], w.nodes[4], w.nodes[5]
	w.spread(producer.publish(100))
	n.kill()
	producer.publish(100)
	lastMissed := producer.publish(100)
	// Strangers can bring this about on real nodes: they use up the two budgets from which the answers are paid.
	for _, holder := range w.nodes[:4] {
		holder.alter = func(m wire.Message) wire.Message {
			if headers, ok := m.(*wire.Headers); ok && headers.End {
				return nil
			}
			return m
		}
	}
	liar.alter = func(m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Heads:
			return w.headsOf(m.Nonce, 4, 4)
		case *wire.Headers:
			return &wire.Headers{Producer: m.Producer, Nonce: m.Nonce, End: true, Entries: []wire.Entry{{Header: *lastMissed, Bare: true}}}
		}
		return nil
	}
	n.restart(nil)
	producer.publish(100)
	w.run(time.Minute)
	if base := n.Store.Base(producer.key); base != 1 {
		t.Errorf("history begins at %d, though four contacts of five say that they hold it from 1; ready is %v", base, n.Ready())
	}
}

func TestAReturnerFetchesExpiredBlocksFromAnArchiveOnlyForAReader(t *testing.T) {
	t.Parallel()
	for _, consumer := range []bool{false, true} {
		w := newWorld(t, 6, 1)
		archive, n := w.nodes[0], w.nodes[5]
		w.history(1, 1, 100)
		if err := archive.Store.Consumers.Create("archive", nil); err != nil {
			t.Fatal(err)
		}
		if consumer {
			if err := n.Store.Consumers.Create("app", nil); err != nil {
				t.Fatal(err)
			}
		}
		n.kill()
		old := w.history(1, 4, 1<<20)
		w.run(window + grace + time.Minute)
		live := w.history(1, 1, 100)
		// The archive is the first to answer.
		w.isolate(archive.index, n.index)
		n.restart(nil)
		w.run(2 * time.Second)
		w.isolate()
		w.ready(n)
		w.run(5 * time.Second)
		if !n.holds(live...) || n.holds(old...) != consumer {
			t.Errorf("with a consumer: %v; it holds the live block: %v, and the expired ones: %v", consumer, n.holds(live...), n.holds(old...))
		}
		n.wantStream(10*time.Second, 6)
	}
}

func TestNodesThatMissedALongHistoryTakeItsNextBlock(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 8, 1)
	last := w.sign(0, 1_000_000, ident.Hash{1}, w.body(100))
	for _, n := range w.nodes[:4] {
		s, err := store.Open(n.disk, store.Options{Suite: crypto, Now: w.clock.Now(), Window: window, Grace: grace})
		if err == nil {
			err = errors.Join(s.SaveHeaders(last), s.BeginAfter(positionOf(last)))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	listed := *w.network
	w.setNetwork(nil, func(to *network.Network) { to.Producers = nil })
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.setNetwork(w.nodes, func(to *network.Network) { *to = listed })
	w.run(5 * time.Second)
	w.spread(w.nodes[0].publish(100))
}

func TestNodesThatMissedExpiredBlocksTogetherGiveAGap(t *testing.T) {
	t.Parallel()
	for cutOff, within := range map[int]time.Duration{3: 30 * time.Second, 5: window + time.Minute} {
		w := newWorld(t, 4+cutOff, 1)
		w.history(1, 3, 100)
		reader := w.nodes[4]
		w.isolate(0, 1, 2, 3)
		for range 3 {
			w.nodes[0].publish(100)
		}
		f := stream.Follow(reader.Store, nil)
		events(f)
		w.run(window + grace + time.Minute)
		w.isolate()
		w.until(within, "the stream has a gap", func() bool { return slices.ContainsFunc(events(f), isGap) })
	}
}

func TestABaseMovesThoughPeersHaveAHoleThere(t *testing.T) {
	t.Parallel()
	for _, checkpointed := range []bool{false, true} {
		w, producer := judgedWorld(t, 5)
		expired := producer.publish(100)
		w.run(retention + time.Minute)
		producer.publishBad()
		w.spread(producer.answer(w.body(100), 0).Header)
		if checkpointed {
			producer.checkpoint = []store.Position{positionOf(expired)}
		}
		w.seed = w.nodes[1]
		producer.restart(memfs.New())
		w.ready(producer)
		producer.wantLost(expired.Seq + 1)
		w.confirm(producer.replace(expired.Seq + 1))
	}
}

func TestOldBlocksFromANodeThatWasDownDoNotHideThatLaterOnesHaveExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11, 1)
	producer, down, reader := w.nodes[0], w.nodes[4], w.nodes[10]
	w.isolate(0, 1, 2, 3, 4)
	producer.publish(100)
	w.run(time.Second)
	down.kill()
	producer.publish(100)
	w.run(retention + time.Minute)
	producer.publish(100)
	w.isolate(0, 1, 2, 3)
	down.restart(nil)
	w.until(time.Minute, "it has the first block", func() bool { return reader.Store.Head(producer.key) == 1 })
	w.isolate()
	w.redial()
	f := stream.Follow(reader.Store, nil)
	w.until(time.Minute, "the stream has a gap", func() bool { return slices.ContainsFunc(events(f), isGap) })
}
