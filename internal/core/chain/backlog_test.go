package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// claimMore has a holder claim a producer's blocks up to top, and list further headers, whose bodies it lacks, with its own.
func (n *node) claimMore(producer ident.Key, top uint64, further []wire.Entry) {
	n.alter = func(m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Heads:
			more := *m
			more.Heads = slices.Clone(m.Heads)
			for i, h := range more.Heads {
				if h.Producer == wire.ProducerOf(producer) {
					more.Heads[i].Through, more.Heads[i].Top = top, top
				}
			}
			return &more
		case *wire.Headers:
			if m.Producer == wire.ProducerOf(producer) && len(m.Entries) == 0 && len(further) > 0 {
				more := *m
				more.Entries = further[:4]
				further = further[4:]
				return &more
			}
		}
		return m
	}
}

// largestBlocks signs twenty headers of the greatest size, 320 MiB in all, from a number on.
func (w *world) largestBlocks(producer int, first uint64) (entries []wire.Entry) {
	for seq := first; seq < first+20; seq++ {
		h := w.sign(producer, seq, ident.Hash{}, w.body(10))
		h.Size = block.MaxSize
		h.Sig = crypto.Sign(keyOf(producer), h.Signed(w.network.Name))
		entries = append(entries, wire.Entry{Header: *h, AgeMs: 60_000})
	}
	return entries
}

func TestABacklogIsSparedOnlyByListedSizesAndBesideAnActiveProducer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		other, listed bool
		down          time.Duration
		spared        bool
	}{
		"one of several":                     {other: true, listed: true, spared: true},
		"the only active producer":           {listed: true},
		"the other was active before a stop": {other: true, listed: true, down: 11 * time.Minute},
		"many numbers, of unknown size":      {other: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 7, 8)
			holder, n := w.nodes[5], w.nodes[6]
			if c.other {
				w.spread(w.nodes[0].publish(100))
			}
			n.kill()
			w.run(c.down)
			headers := w.hoard(holder, n, 7, 20, 200_000)
			var further []wire.Entry
			if c.listed {
				further = w.largestBlocks(7, 21)
			}
			holder.up = 100_000
			holder.claimMore(headers[0].Producer, 2000, further)
			took := n.timeToReady(nil)
			if n.holds(headers...) == c.spared || c.spared && (took > 7*time.Second || len(n.Status().Spared) != 1) {
				t.Errorf("it was ready after %v: %+v", took, n.Status())
			}
		})
	}
}

func TestAStartWaitsForALargeBacklogThatMayBeConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 10)
	holder, n := w.nodes[5], w.nodes[6]
	w.spread(w.nodes[0].publish(100))
	for _, down := range w.nodes[6:] { // the last two may be replicas
		down.kill()
	}
	headers := w.hoard(holder, n, 9, 20, 200_000)
	holder.up = 100_000
	holder.claimMore(headers[0].Producer, 2000, w.largestBlocks(9, 21))
	if took := n.timeToReady(nil); !n.holds(headers...) {
		t.Errorf("it was ready after %v without the blocks", took)
	}
}

// backlogOfSmallBlocks restarts a node that lacks 1,500 blocks, which two peers have.
func backlogOfSmallBlocks(t *testing.T) (w *world, n *node, headers []*block.Header) {
	w = newWorld(t, 3, 1)
	n = w.nodes[2]
	n.kill()
	var (
		items []store.Item
		prev  ident.Hash
	)
	for seq := range uint64(1500) {
		body := w.body(100)
		h := w.sign(0, seq+1, prev, body)
		prev, headers, items = h.Hash, append(headers, h), append(items, store.Item{Header: h, Body: body, Age: 30 * time.Second})
	}
	for _, holder := range w.nodes[:2] {
		holder.Store.SaveAll(items, holder.env.Now())
		holder.restart(nil)
	}
	w.ready(w.nodes[:2]...)
	n.restart(nil)
	w.until(5*time.Second, "the first block comes", func() bool { return n.holds(headers[0]) })
	return w, n, headers
}

func TestSmallBlocksAreListedAndPulledByTheHundredInARoundTrip(t *testing.T) {
	t.Parallel()
	w, n, headers := backlogOfSmallBlocks(t)
	w.until(12*2*oneWay, "it has them all", func() bool { return n.holds(headers...) })
}

func TestAPeerThatIgnoresTheListsSentAheadHoldsUpNoBlock(t *testing.T) {
	t.Parallel()
	w, n, headers := backlogOfSmallBlocks(t)
	for _, holder := range w.nodes[:2] {
		holder.alter = func(m wire.Message) wire.Message {
			if listed, ok := m.(*wire.Headers); ok && listed.Nonce == 0 {
				return nil
			}
			return m
		}
	}
	oneListARoundTrip := time.Duration(len(headers)/48+4) * 2 * oneWay
	w.until(oneListARoundTrip+time.Second/2, "it has them all", func() bool { return n.holds(headers...) })
}

// The node itself may have given a receipt, on a disk that it no longer has.
func TestAStartSparesNoBacklogThatItMayHaveConfirmedItself(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{true, false} {
		w := newWorld(t, 7, 8)
		holder, n := w.nodes[5], w.nodes[6]
		w.spread(w.nodes[0].publish(100))
		var disk *memfs.FS
		producer := 7
		if w.network.Confirmations = 2; listed {
			disk, producer = memfs.New(), holder.index
			w.trust(holder, n)
		}
		n.kill()
		headers := w.hoard(holder, n, producer, 20, 200_000)
		holder.up = 100_000
		holder.claimMore(headers[0].Producer, 2000, w.largestBlocks(producer, 21))
		if took := n.timeToReady(disk); !n.holds(headers...) {
			t.Errorf("listed %v: it was ready after %v without the blocks", listed, took)
		}
	}
}
