package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

// amidABlock has a node's neighbours lag, and a block be due now on a chain with one every 3 s.
func (n *node) amidABlock() {
	lag, now := peer.NewNeighbourLag(n.rig.env, func() []*peer.Peer { return n.Contacts }), n.rig.env.Now()
	for _, p := range n.Contacts {
		p.SetLag(20 * time.Millisecond)
	}
	lag.NotePublished(now - 6*time.Second)
	lag.NotePublished(now - 3*time.Second)
	n.fetcher.NeighbourLag = lag
}

func TestMissedBlocksWaitForTheLiveOneWhereProcessorsAreShort(t *testing.T) {
	n, _ := behind(newRig(t, 4), 3, 1_500_000)
	n.amidABlock()
	pulls := n.pullTimes()
	if n.rig.run(500 * time.Millisecond); len(*pulls) > 0 {
		t.Errorf("%d Pulls left", len(*pulls))
	}
	n.await(time.Second, 3)
}

func TestABacklogThatNeedsItsTimeDoesNotWaitForTheLiveBlock(t *testing.T) {
	n, _ := behind(newRig(t, 4), 45, 1_500_000)
	n.amidABlock()
	n.await(500*time.Millisecond, 1)
}

func TestTheLiveBlockIsPulledWhileUpkeepPauses(t *testing.T) {
	r, b := newRig(t, 4), newSample(0, 1, 200_000)
	r.nodes[1].hold(b, 0)
	r.nodes[0].amidABlock()
	r.nodes[0].want(b, 0, r.nodes[1])
	r.nodes[0].await(300*time.Millisecond, 1)
}

func TestANodeThatLagsAsksInOneTurnForTheTimeUntilItsNext(t *testing.T) {
	asked := func(stall time.Duration) int {
		r := newRig(t, 20)
		for range 3 {
			r.env.After(0, func() {})
			r.Stall(stall)
			r.run(time.Millisecond)
		}
		n, _ := behind(r, 1, 1_500_000)
		pulls := n.pullTimes()
		r.run(2 * time.Millisecond)
		return len(*pulls)
	}
	if prompt, lagging := asked(0), asked(200*time.Millisecond); prompt == 0 || lagging < 3*prompt {
		t.Errorf("a prompt node sent %d Pulls, and one that lags %d", prompt, lagging)
	}
}
