package fetch_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestBareManifestsDoNotKeepALivePushOut(t *testing.T) {
	r, b := newRig(t, 2), newSample(0, 1, 1_500_000)
	n := r.nodes[0]
	for seq := range uint64(100) {
		h := *b.Header
		h.Seq = 1 + seq
		n.fetcher.Collect(n.want(sample{Header: &h}, 0))
	}
	r.run(time.Second)
	live := newSample(0, 101, 1_500_000)
	if n.fetcher.Collect(n.want(live, 0)) == nil {
		t.Fatal("the push of a new block was declined")
	}
}

// The holder needs a minute to send each block once, and refuses most requests.
func TestManyAskersOfOneSlowHolderGetTheFirstBlockEarly(t *testing.T) {
	r := newRig(t, 9)
	holder, askers := r.nodes[0], r.nodes[1:]
	holder.up = 2 * wire.Mbit
	blocks := oldBlocks(30, holder)
	for _, n := range askers {
		n.peers[holder.index].UpKbit = 2000
		for _, b := range blocks {
			n.want(b, history, holder)
		}
	}
	lacksFirst := func(n *node) bool { return !n.store.Has(blocks[0].Header) }
	if !r.Drive(30*time.Second, func() bool { return !slices.ContainsFunc(askers, lacksFirst) }) {
		t.Errorf("an asker lacks the first block after the holder has sent %d bytes", holder.sent)
	}
}

// The peer has scraps of each stripe of the first block, whose holder is gone, and all of the second.
func TestAPeerWithScrapsOfOneBlockIsAskedForAnotherThatItHasWhole(t *testing.T) {
	r := newRig(t, 3)
	n, other, gone := r.nodes[0], r.nodes[1], r.nodes[2]
	gone.alter = func(wire.Message) wire.Message { return nil }
	scraps, whole := newSample(0, 1, 1_500_000), newSample(0, 2, 1_500_000)
	other.hold(whole, history)
	parts, l := other.fetcher.Collect(other.want(scraps, history, gone)), scraps.Layout()
	for i, data := range scraps.coded.Shreds[:l.Data] {
		if i%4 == 0 {
			parts.AddProof(scraps.coded.Prove(scraps.Header, l.StripeOf(i)))
			parts.Add(new(peer.Peer), i, data)
		}
	}
	n.want(scraps, history, gone)
	r.run(300 * time.Millisecond)
	n.want(whole, history, other)
	n.await(1500*time.Millisecond, 1)
}

func TestALateBlockThatIsNearlyWholeIsFinishedBeforeAYoungerOne(t *testing.T) {
	r, late, young := newRig(t, 2), newSample(0, 1, 2_400_000), newSample(0, 2, 1_200_000)
	holder, n := r.nodes[0], r.nodes[1]
	n.fetcher.Cap = 2 * wire.Mbit
	holder.hold(late, 0)
	n.want(late, 0, holder)
	r.run(9500 * time.Millisecond)
	holder.hold(young, 0)
	n.want(young, 0, holder)
	if !r.Drive(2*time.Second, func() bool { return n.store.Has(late.Header) }) {
		t.Error("the late block waits for the younger one")
	}
	n.await(8*time.Second, 2)
}

// The holder needs 10 s to send the blocks once.
func TestASlowHolderSendsLittleTwiceToAskersThatServeEachOther(t *testing.T) {
	r := newRig(t, 13)
	holder, askers := r.nodes[0], r.nodes[1:]
	holder.up = 10 * wire.Mbit
	blocks := backlog(8, holder)
	for _, n := range askers {
		n.peers[holder.index].UpKbit = 10_000
		for _, b := range blocks {
			n.want(b, history, holder)
		}
	}
	for _, n := range askers {
		n.await(time.Minute, len(blocks))
	}
	if copies := float64(holder.sent) / float64(len(blocks)*int(blocks[0].Size)); copies > 1.4 {
		t.Errorf("it sent %.2f copies", copies)
	}
}

func TestThePushesOfManyProducersTakeAQuarterOfANodesMemory(t *testing.T) {
	const size = 1 << 20
	r, b, collected := newRig(t, 2), newSample(0, 1, size), map[block.Ref]bool{}
	n := r.nodes[0]
	for i := range 400 {
		h := *b.Header
		h.Producer[1], h.Seq = byte(i%4), uint64(1+i/4)
		n.fetcher.Collect(n.want(sample{Header: &h}, 0))
		collected[h.Ref()] = true
	}
	maps.DeleteFunc(collected, func(ref block.Ref, _ bool) bool { return n.fetcher.Parts(ref) == nil })
	if len(collected) == 0 || len(collected)*size > 128<<20 {
		t.Errorf("%d blocks of 1 MiB are being collected", len(collected))
	}
}
