package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// listening is a strategy that notes who is said to hold a block.
type listening struct {
	noPush
	holders map[*peer.Peer]block.Ref
}

func (listening) Queued(*peer.Peer, block.Ref, time.Duration) {}
func (l listening) Announced(by *peer.Peer, ref block.Ref)    { l.holders[by] = ref }

func TestAPushThatBeginsLateLearnsWhoHadAnnouncedTheBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	w.isolate(0)
	h := w.nodes[0].answer(w.body(100), 0).Header
	n, announcer, push := w.nodes[1], w.nodes[2], listening{holders: map[*peer.Peer]block.Ref{}}
	n.receive(announcer, &wire.Have{Block: h.Ref()})
	n.turn(func() {
		n.pusher.Strategy = push
		n.bulk.Admit(h)
	})
	if w.run(time.Millisecond); push.holders[n.meet(announcer)] != h.Ref() {
		t.Error("the push has nobody to pull from")
	}
}

func TestAPushedBlockIsAnnouncedToAFewAndAPulledOneToAll(t *testing.T) {
	t.Parallel()
	const nodes = 20
	w := newWorld(t, nodes, 1)
	haves := map[int]int{}
	for _, n := range w.nodes {
		n.alter = func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeHave {
				haves[n.index]++
			}
			return m
		}
	}
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	w.nodes[1].push(h, body)
	w.spread(h)
	w.run(100 * time.Millisecond)
	if haves[1] != 4 || haves[2] != nodes-1 {
		t.Errorf("it was announced to %d where it was pushed, and to %d where it was pulled", haves[1], haves[2])
	}
}
