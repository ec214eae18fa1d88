package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// behind has the first node lack old blocks that all the others hold.
func behind(r *rig, blocks, size int) (n *node, holders []*node) {
	n, holders = r.nodes[0], r.nodes[1:]
	for seq := range blocks {
		b := newSample(0, uint64(1+seq), size)
		for _, h := range holders {
			h.hold(b, history)
		}
		n.want(b, history, holders...)
	}
	return n, holders
}

// pullTimes returns when each of a node's Pulls leaves from now on.
func (n *node) pullTimes() *[]env.Time {
	times := new([]env.Time)
	n.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypePull {
			*times = append(*times, n.rig.env.Now())
		}
		return m
	}
	return times
}

func TestTheLastGapOfACatchUpIsAskedOfTwoHoldersAtOnce(t *testing.T) {
	n, holders := behind(newRig(t, 4), 1, 200_000)
	lose, pulls := dropNth(wire.TypeChunk, 170), n.pullTimes()
	for _, h := range holders {
		h.alter = lose
	}
	n.await(time.Second, 1)
	if last := (*pulls)[len(*pulls)-2:]; last[1]-last[0] > time.Millisecond {
		t.Errorf("the last two Pulls left %v apart", last[1]-last[0])
	}
}

func TestAnOldBlockThatLosesNothingIsSentOnce(t *testing.T) {
	const size = 20_000
	r := newRig(t, 4)
	n, holders := behind(r, 1, size)
	n.await(time.Second, 1)
	r.run(time.Second)
	if sent := holders[0].sent + holders[1].sent + holders[2].sent; sent > size+size/10 {
		t.Errorf("%d bytes were sent", sent)
	}
}

// The first holder looks best: it is the nearest, and claims the fastest uplink.
func TestCatchUpLeavesAHolderWhoseAnswersQueue(t *testing.T) {
	const blocks = 12
	n, holders := behind(newRig(t, 4), blocks, 1_500_000)
	crowded, asked, pulls := holders[0], 0, n.pullTimes()
	n.peers[crowded.index].RTT, n.peers[crowded.index].UpKbit = oneWay/4, 1_000_000
	crowded.alter = func(m wire.Message) wire.Message {
		if chunk, is := m.(*wire.Chunk); is {
			m = &wire.Chunk{Block: chunk.Block, Fragment: chunk.Fragment, Index: chunk.Index, Data: slices.Clone(chunk.Data)}
		} else if len(n.fetched) >= blocks/3 {
			asked++
		}
		n.rig.env.After(200*time.Millisecond, func() { n.receive(crowded, m) })
		return nil
	}
	if n.await(time.Minute, blocks); asked > len(*pulls)/30 {
		t.Errorf("it got %d of %d Pulls", asked, len(*pulls))
	}
}

func TestCatchUpFillsADownlinkWhileTheChainIsIdle(t *testing.T) {
	r := newRig(t, 2)
	n, holders := behind(r, 12, 1_500_000)
	holders[0].up = linkRate / 2
	if !r.Drive(2*time.Second, n.fetcher.Full) {
		t.Error("trains would take their part of it")
	}
}
