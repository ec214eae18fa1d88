package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// pull sends a node one Pull that says it is live, and returns the bytes that it then sent of each class.
func (n *node) pull(from *node, b sample, part wire.Part) (repair, catchUp int) {
	m := &wire.Pull{Live: true, Parts: []wire.Part{part}}
	m.Block, m.RefTail = b.LongRef()
	n.receive(from, m)
	n.rig.run(time.Second)
	sent := n.uplink.Sent()
	return int(sent[wire.Repair]), int(sent[wire.CatchUp])
}

func TestAPullForAStripeThatCannotExistIsDropped(t *testing.T) {
	r, b := newRig(t, 2), newSample(0, 1, 100_000)
	r.nodes[0].hold(b, 0)
	repair, catchUp := r.nodes[0].pull(r.nodes[1], b, wire.Part{Stripe: 0xffff, Shreds: 0xffff, Proof: true})
	if repair+catchUp > 0 || r.env.Counts()["drop_pull_malformed"] != 1 {
		t.Errorf("%d bytes were sent: %v", repair+catchUp, r.env.Counts())
	}
}

func TestAnOldBlockIsServedAsCatchUpWhateverIsAsked(t *testing.T) {
	r, b := newRig(t, 2), newSample(0, 1, 100_000)
	r.nodes[0].hold(b, history)
	if repair, catchUp := r.nodes[0].pull(r.nodes[1], b, wire.Part{Shreds: 1, Proof: true}); repair > 0 || catchUp == 0 {
		t.Errorf("%d bytes of repair and %d of catch-up", repair, catchUp)
	}
}

func TestAPeerThatOffersNoMoreOfABlockDoesNotKeepItAwaited(t *testing.T) {
	r, b := newRig(t, 3), newSample(0, 1, 100_000)
	n, holder, partial := r.nodes[0], r.nodes[1], r.nodes[2]
	holder.alter = func(wire.Message) wire.Message { return nil }
	// It has begun to fetch the block too, and gets no further.
	partial.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeLack {
			offer := &wire.Offer{Block: b.Ref(), Stripes: wire.NewStripes(b.Layout().Stripes())}
			r.env.After(oneWay+5*time.Millisecond, func() { n.receive(partial, offer) })
		}
		return m
	}
	n.want(b, history, holder)
	if !r.Drive(time.Minute, func() bool { return len(n.failed) > 0 }) {
		t.Error("it is awaited for ever")
	}
}

// A producer can make a block share its Ref with a smaller block, or with a hint.
func TestAPullBeyondAnotherBodyWithTheSameRefIsRefused(t *testing.T) {
	r, large, small := newRig(t, 2), newSample(0, 1, 1_500_000), newSample(0, 2, 10_000)
	holder, twin := r.nodes[0], assembly.Of(small.Header, &shred.Body{Tree: small.coded.Tree, Bytes: small.body})
	holder.hold(large, history)
	holder.server.Unsaved = func(block.Ref) *assembly.Assembly { return twin }
	refused := false
	holder.alter = func(m wire.Message) wire.Message {
		_, refused = m.(*wire.Lack)
		return m
	}
	r.Turn(func() {
		holder.server.Pull(holder.peers[1], &wire.Pull{Block: large.Ref(), Parts: []wire.Part{{Stripe: uint16(large.Layout().Stripes() - 1), Shreds: 1}}})
	})
	if r.run(time.Second); !refused {
		t.Error("no Lack was sent")
	}
}
