package chain_test

import (
	"crypto/sha256"
	"strconv"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// signHint makes the header of a largest hint outside any node.
func (w *world) signHint(producer int, seq uint64, offset, beta int) *block.Header {
	h := block.NewHint(ident.KeyOf(keyOf(producer)), seq, "", offset, block.MaxHint, beta)
	h.Sig = crypto.Sign(keyOf(producer), h.Signed(w.network.Name))
	return h
}

func TestOnlyAGenuineHintForAComingBlockIsTaken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 3)
	w.nodes[0].publish(10)
	moved, asBlock := w.signHint(2, 1, 0, 3), w.signHint(2, 1, 0, 3)
	moved.Parent++
	asBlock.Version = block.V2
	asHint := w.signHint(2, 1, 0, 3)
	asHint.Sig = crypto.Sign(keyOf(2), asBlock.Signed(w.network.Name))
	for _, c := range []struct {
		name   string
		header *block.Header
		want   spread.Verdict
	}{
		{"moved to another offset", moved, spread.Forged},
		{"a block with a hint's signature", asBlock, spread.Forged},
		{"a hint with a block's signature", asHint, spread.Forged},
		{"unlisted", w.signHint(9, 1, 0, 3), spread.Refused},
		{"for a saved number", w.signHint(0, 1, 0, 3), spread.Refused},
		{"far in the future", w.signHint(2, 1<<40, 0, 3), spread.Refused},
		{"coded with more than beta", w.signHint(2, 1, 0, 4), spread.Refused},
		{"genuine, after its forgery", w.signHint(2, 1, 0, 3), spread.Wanted},
	} {
		if got := w.nodes[1].bulk.Admit(c.header); got != c.want {
			t.Errorf("%s: got verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestARelayHoldsUnsealedHintsToTheirKeysRate(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 1, 3)
	w.network.Limits.BlockBytesPerSecond = 1000 // so the producer's own burst is one largest block
	n, taken := w.nodes[0], 0.0
	n.start()
	for offset := range 30 {
		if n.bulk.Admit(w.signHint(1, 1, offset, 3)) == spread.Wanted {
			taken += block.MaxHint
		}
	}
	if burst := network.DefaultMaxBlockBytes * log.LiveBurst.Seconds() / log.OwnBurst.Seconds(); taken < network.DefaultMaxBlockBytes || taken > burst {
		t.Errorf("%.0f bytes were taken, with a burst of %.0f", taken, burst)
	}
	if got := n.bulk.Admit(w.signHint(2, 1, 0, 3)); got != spread.Wanted {
		t.Errorf("another key's hint got verdict %d", got)
	}
}

// hinting is a strategy whose peers read hints.
type hinting struct{ noPush }

func (hinting) MayList() bool { return true }

func TestAProducerHoldsItsAbandonedDraftsToItsRate(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 1, 1)
	w.network.Limits.BlockBytesPerSecond = 1000
	n, body := w.nodes[0], w.body(block.MaxHint-1000)
	n.start()
	n.pusher.Strategy = hinting{}
	w.ready(n)
	burst := network.DefaultMaxBlockBytes / len(body)
	for round := range burst + 2 {
		n.turn(func() {
			b, err := n.Begin(chain.Opening{Producer: ident.KeyOf(keyOf(0)), Label: strconv.Itoa(round), Written: func() []byte { return body }})
			if err != nil {
				t.Fatal(err)
			}
			n.env.After(time.Duration(burst+2-round)*3*time.Second, b.End)
		})
		w.run(3 * time.Second)
	}
	if sent := n.count("hints_published"); sent != uint64(burst) {
		t.Errorf("%d hints were sent, and the burst holds %d", sent, burst)
	}
}

// streamer returns a producer that sends hints.
func streamer(t *testing.T) *node {
	w := idleWorld(t, 1, 1)
	n := w.nodes[0]
	n.start()
	n.pusher.Strategy = hinting{}
	w.ready(n)
	return n
}

// hintsOf streams some drafts, and returns how many hints have left.
func (n *node) hintsOf(drafts, size int, seal bool) uint64 {
	w, before := n.world, n.count("hints_published")
	for range drafts {
		body := w.body(size)
		n.turn(func() {
			b, err := n.Begin(chain.Opening{Producer: ident.KeyOf(keyOf(0)), Written: func() []byte { return body }})
			if err != nil {
				w.t.Fatal(err)
			}
			n.env.After(time.Second, func() {
				if b.End(); seal {
					n.Publish(chain.Request{Body: body, Built: &chain.Built{Building: b, Hash: sha256.Sum256(body)}}, func(chain.Progress) {})
				}
			})
		})
		w.run(3 * time.Second)
	}
	return n.count("hints_published") - before
}

func TestHintsStopWhileTheDiskIsFull(t *testing.T) {
	t.Parallel()
	n := streamer(t)
	n.disk.SetCapacity(n.disk.Used())
	if sent := n.hintsOf(4, 300_000, true); sent != 1 {
		t.Errorf("four tries on a full disk have sent %d hints", sent)
	}
	n.disk.SetCapacity(-1)
	n.world.ready(n)
	if sent := n.hintsOf(3, 300_000, true); sent != 2 {
		t.Errorf("after a block was saved, two more have sent %d hints", sent)
	}
}

func TestAKeyThatAbandonsDraftsSendsNoHintsUntilItsBlocksMakeUpForThem(t *testing.T) {
	t.Parallel()
	n := streamer(t)
	for i, step := range []struct {
		drafts int
		seal   bool
		hints  uint64
	}{{5, true, 5}, {6, false, 2}, {2, true, 0}, {3, true, 3}} {
		if sent := n.hintsOf(step.drafts, 1_200_000, step.seal); sent != step.hints {
			t.Fatalf("step %d, %+v, sent %d hints", i, step, sent)
		}
	}
}

// A start waits for the header of a block whose shreds it sees. Nobody has one for a hint.
func TestAStartDoesNotWaitForTheLateShredsOfAHint(t *testing.T) {
	t.Parallel()
	for _, taken := range []bool{true, false} {
		w := newWorld(t, 3, 1)
		n, peer, body, hint := w.nodes[2], w.nodes[1], w.body(10), w.signHint(0, 1, 0, 3)
		w.nodes[0].alter, peer.alter = noHeads, noHeads
		n.restart(n.disk)
		w.run(500 * time.Millisecond)
		if taken {
			n.turn(func() { n.bulk.Admit(hint) })
		}
		sealed := w.sign(0, 1, ident.Hash{}, body)
		n.push(sealed, body)
		if w.spread(sealed); n.Ready() {
			t.Fatal("the start has ended too soon")
		}
		n.receive(peer, &wire.Shred{Block: hint.Ref(), Data: body})
		if !taken {
			n.receive(peer, &wire.Manifest{Proof: &wire.Proof{Header: *hint}})
		}
		w.nodes[0].alter, peer.alter = nil, nil
		if w.run(3 * time.Second); !n.Ready() {
			t.Errorf("the node is not ready (hint taken before its block: %v)", taken)
		}
	}
}

func noHeads(m wire.Message) wire.Message {
	if m.Type() == wire.TypeHeads {
		return nil
	}
	return m
}

type takesHints struct{ noPush }

func (takesHints) MayList() bool { return true }

func TestStreamedRetriesGetTheirKeysRate(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 1, 1)
	w.network.Limits.BlockBytesPerSecond = 1 << 20
	n, body, published := w.nodes[0], w.body(6<<20), 0
	n.start()
	w.ready(n)
	n.pusher.Strategy = takesHints{}
	n.publish(network.DefaultMaxBlockBytes) // the burst
	for end := w.clock.Now() + 20*time.Second; w.clock.Now() < end; w.run(time.Second) {
		built := &chain.Built{Hash: crypto.Sum(body)}
		n.turn(func() {
			built.Building, _ = n.Begin(chain.Opening{Producer: n.key, Written: func() []byte { return body }})
		})
		if w.run(1500 * time.Millisecond); n.submit(chain.Request{Body: body, Built: built}).Err == nil {
			published++
		}
	}
	if published < 2 || n.count("hints_published") == 0 {
		t.Errorf("it published %d blocks where the rate allows 3, with %d hints", published, n.count("hints_published"))
	}
}
