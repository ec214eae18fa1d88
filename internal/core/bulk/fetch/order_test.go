package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// backlog returns so many old blocks of full size, which each of the holders saves.
func backlog(count int, holders ...*node) (blocks []sample) {
	for seq := range uint64(count) {
		b := newSample(0, 1+seq, 1_500_000)
		for _, h := range holders {
			h.hold(b, history)
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// mostOvertaken returns the most places by which a block was fetched after its turn.
func mostOvertaken(fetched []*block.Header) (most int) {
	for place, h := range fetched {
		most = max(most, place+1-int(h.Seq))
	}
	return most
}

func TestABlockThatIsAskedOfADeadHolderDoesNotGoLast(t *testing.T) {
	r := newRig(t, 3)
	n, alive, dead := r.nodes[0], r.nodes[1], r.nodes[2]
	alive.up = 10 * wire.Mbit
	blocks := backlog(10, alive, dead)
	for _, b := range blocks {
		n.want(b, history, alive, dead)
	}
	r.run(200 * time.Millisecond)
	dead.alter = func(wire.Message) wire.Message { return nil }
	n.await(20*time.Second, len(blocks))
	if most := mostOvertaken(n.fetched); most > 2 {
		t.Errorf("%d later blocks came before an earlier one", most)
	}
}

// The holder loses one shred of the first block near its end, when it has already been asked for the second.
func TestTheRestOfAnEarlierBlockGoesBeforeTheBlockInHand(t *testing.T) {
	r := newRig(t, 2)
	n, holder := r.nodes[0], r.nodes[1]
	holder.up = 10 * wire.Mbit
	n.peers[holder.index].UpKbit = 10_000
	blocks := backlog(4, holder)
	holder.alter = dropNth(wire.TypeChunk, blocks[0].Layout().Data-1)
	for _, b := range blocks {
		n.want(b, history, holder)
	}
	n.await(5*time.Second, 1)
	if size := int(blocks[0].Size); !slices.Contains(n.fetched, blocks[0].Header) || holder.sent > size*5/4 {
		t.Errorf("the first block came after %d bytes, and has %d", holder.sent, size)
	}
}

// The block in hand has a late deadline, since its producer has an earlier block that nobody sends.
func TestASlowLinkFinishesTheBlockInHandBeforeOneWithAnEarlierDeadline(t *testing.T) {
	r := newRig(t, 2)
	n, holder := r.nodes[0], r.nodes[1]
	n.fetcher.Cap = 3 * wire.Mbit
	inHand, newcomer := newSample(0, 2, 1_500_000), newSample(1, 1, 1_500_000)
	holder.hold(inHand, 0)
	n.want(newSample(0, 1, 3_000_000), 0)
	n.want(inHand, 0, holder)
	r.run(2 * time.Second)
	holder.hold(newcomer, 0)
	n.want(newcomer, 0, holder)
	n.await(9*time.Second, 2)
	if n.fetched[0] != inHand.Header {
		t.Error("the link left the block that it had begun")
	}
}

// Together the blocks outpace the link.
func TestASlowLinkDoesNotBeginABlockThatWillBeLateBeforeOneThatNeedNotBe(t *testing.T) {
	r := newRig(t, 2)
	n, holder := r.nodes[0], r.nodes[1]
	n.fetcher.Cap = 2 * wire.Mbit
	hopeless, fresh := newSample(0, 1, 4_000_000), newSample(0, 2, 1_500_000)
	holder.hold(hopeless, 0)
	holder.hold(fresh, 0)
	n.want(hopeless, 0, holder)
	n.want(fresh, 0, holder)
	n.want(newSample(0, 3, 8_000_000), 0)
	n.await(8*time.Second, 1)
}

// The node takes its link for a fast one at first, and asks each holder for another block. Then a block takes 4.3 s.
func TestASlowLinkFetchesOneOldBlockAtATimeFromManyHolders(t *testing.T) {
	r := newRig(t, 5)
	n, holders := r.nodes[0], r.nodes[1:]
	for _, h := range holders {
		h.up = 2 * wire.Mbit
	}
	for _, b := range backlog(4, holders...) {
		n.want(b, history, holders...)
	}
	r.run(60 * time.Millisecond)
	n.fetcher.Cap = 3 * wire.Mbit
	n.await(6*time.Second, 1)
}

// Requests wait in the holder's full downlink, whose queue grows to 250 ms and empties twice a second.
func TestAQueueBeforeTheHolderDoesNotShrinkTheWindow(t *testing.T) {
	r := newRig(t, 2)
	n, holder := r.nodes[0], r.nodes[1]
	n.alter = func(m wire.Message) wire.Message {
		wait := ((r.env.Now() % (500 * time.Millisecond)) - 250*time.Millisecond).Abs()
		r.env.After(oneWay+wait, func() { holder.receive(n, m) })
		return nil
	}
	blocks := backlog(6, holder)
	for _, b := range blocks {
		n.want(b, history, holder)
	}
	n.await(8*time.Second, len(blocks))
}

// A stream waits for the earliest block, however many later ones have come.
func TestABlockThatLostARequestDoesNotWaitForTheWholeBacklog(t *testing.T) {
	for _, loss := range []float64{0.01, 0.09} {
		r := newRig(t, 2)
		n, holder := r.nodes[0], r.nodes[1]
		r.Loss = loss
		holder.up = 20 * wire.Mbit
		blocks := backlog(60, holder)
		for _, b := range blocks {
			n.want(b, history, holder)
		}
		n.await(time.Minute, len(blocks))
		if most := mostOvertaken(n.fetched); most > 4 {
			t.Errorf("at a loss of %v, %d later blocks came before an earlier one", loss, most)
		}
	}
}

// The downlink is fast, and the holder takes 1.3 s for each block. A fifth of each greedy one was pushed.
func TestAGreedyProducersBlocksWaitAlsoWhereTheHolderIsSlow(t *testing.T) {
	r := newRig(t, 2)
	n, holder := r.nodes[0], r.nodes[1]
	holder.up, n.peers[holder.index].UpKbit = 10*wire.Mbit, 10_000
	for seq := range uint64(6) {
		b := newSample(0, 1+seq, 1_500_000)
		holder.hold(b, 0)
		n.pushed(b, func(stripe int) bool { return stripe < b.Layout().DataStripes()/5 }).Offer(n.peers[holder.index], r.env)
	}
	r.run(500 * time.Millisecond)
	modest := newSample(1, 1, 1_500_000)
	holder.hold(modest, 0)
	n.want(modest, 0, holder)
	if n.await(10*time.Second, 2); !slices.Contains(n.fetched, modest.Header) {
		t.Error("two greedy blocks came first")
	}
}

// Lists bring the newest headers first.
func TestTheOldestBlocksComeFirstThoughTheirHeadersComeLast(t *testing.T) {
	r := newRig(t, 2)
	n, holder := r.nodes[0], r.nodes[1]
	n.fetcher.Cap = 30 * wire.Mbit
	blocks := backlog(20, holder)
	for _, b := range slices.Backward(blocks) {
		n.want(b, history-time.Duration(b.Seq)*time.Second, holder)
		r.run(2 * time.Millisecond)
	}
	// The block in hand may be finished first.
	if n.await(3*time.Second, 3); !n.store.Has(blocks[0].Header) || !n.store.Has(blocks[1].Header) {
		t.Errorf("blocks %d, %d and %d came first", n.fetched[0].Seq, n.fetched[1].Seq, n.fetched[2].Seq)
	}
}

// The live blocks fill the link for 20 s.
func TestAnOldBlockThatIsNearlyWholeIsFinishedAmidLiveOnes(t *testing.T) {
	r := newRig(t, 2)
	n, holder := r.nodes[0], r.nodes[1]
	n.fetcher.Cap = 3 * wire.Mbit
	old := backlog(1, holder)[0]
	for target := n.want(old, history, holder); target.Arrived() < 1_400_000; {
		r.run(10 * time.Millisecond)
	}
	for seq := range uint64(5) {
		b := newSample(1, 1+seq, 1_500_000)
		holder.hold(b, 0)
		n.want(b, 0, holder)
	}
	if n.await(10*time.Second, 1); n.fetched[0] != old.Header {
		t.Error("a live block came first")
	}
}

// Each takes the link 4.5 s, of which the first has 2 s left.
func TestALateBlockThatIsHalfHereMakesWayOnlyForOneThatNeedsTheTime(t *testing.T) {
	for age, waits := range map[time.Duration]bool{0: true, 3800 * time.Millisecond: false} {
		r := newRig(t, 2)
		n, holder := r.nodes[0], r.nodes[1]
		n.fetcher.Cap = 3 * wire.Mbit
		late, young := newSample(0, 1, 1_500_000), newSample(1, 1, 1_500_000)
		holder.hold(late, 0)
		holder.hold(young, 0)
		n.want(late, 7*time.Second, holder)
		r.run(2400 * time.Millisecond)
		n.want(young, age, holder)
		if n.await(10*time.Second, 1); (n.fetched[0] == late.Header) != waits {
			t.Errorf("a block of age %v waited for it: %v", age, !waits)
		}
	}
}
