package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// A producer behind NAT reaches only one node, and needs receipts from two.
func TestReceipts_SignedOnesPassOneRelay(t *testing.T) {
	longtest.Only(t)
	sweep(t, named("25000012s"))
}

// largeStreamed runs streamed blocks of 12 MB. The first comes too soon after the start to have hints.
func largeStreamed(t *testing.T, seed uint64) *faults.Outcome {
	s := must(scenario.Load("../../../scenarios/streamed.toml"))
	s.Seed, s.Nodes, s.Votes.Rate = seed, 300, 0
	s.Blocks.Size = scenario.Sizes{Min: 12_000_000, Max: 12_000_000}
	s.Warmup.Duration, s.Duration.Duration = 6*time.Second, 15*time.Second
	return run(t, &faults.Trial{Plan: must(plan.New(s))})
}

func TestLargeStreamedBlocksDoNotMakeAPlainOneLate(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(1+seed), func(t *testing.T) {
			t.Parallel()
			keeps(t, largeStreamed(t, 1+seed), check.Promises)
		})
	}
}
