package plan_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func mempoolPlan(t *testing.T, surprise float64) *plan.Plan {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/mempool.toml")
	if err != nil {
		t.Fatal(err)
	}
	s.Nodes, s.Mempool.Surprise = 100, surprise
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestPoolsLackTheSharesThatTheScenarioNames(t *testing.T) {
	for surprise, seen := range map[float64]float64{0: 1, 1: 0.75} {
		p := mempoolPlan(t, surprise)
		slot, pools, cold := p.Slots[0], p.Pools(), 0
		body := slot.Body()
		public := p.Public(slot, body)
		if share := float64(len(public)) * 400 / float64(len(body)); math.Abs(share-0.9) > 0.03 {
			t.Errorf("%.2f of the block is public", share)
		}
		for i, n := range p.Nodes {
			pool, held := pools.Of(i, func() time.Duration { return slot.At }), 0
			for _, tx := range public {
				if got := pool.Get(tx.ID); got != nil && bytes.HasPrefix(body[tx.Offset:], got) {
					held++
				}
			}
			listed, share := len(slices.Collect(pool.IDs())), float64(held)/float64(len(public))
			if listed != held || math.Abs(share-seen*(1-n.Misses)) > 0.03 {
				t.Errorf("surprise %v: node %d misses %.3f, lists %d and holds %d of %d", surprise, i, n.Misses, listed, held, len(public))
			}
			if held == 0 {
				cold++
			}
		}
		if cold != 3 {
			t.Errorf("%d nodes of 100 are cold", cold)
		}
	}
}

func TestAPoolForgetsOldBlocks(t *testing.T) {
	p := mempoolPlan(t, 0)
	now := p.Slots[0].At
	pool := p.Pools().Of(p.Select(func(n *plan.Node) bool { return n.Misses < 1 })[0], func() time.Duration { return now })
	first := slices.Collect(pool.IDs())[0]
	if now += plan.PoolStay; pool.Get(first) != nil {
		t.Error("it still holds the first block's transactions")
	}
}
