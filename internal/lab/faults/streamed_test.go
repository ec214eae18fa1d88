package faults_test

import (
	"maps"
	"strconv"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// The open schedules whose blocks are streamed.
func init() {
	maps.Copy(openSchedules, map[string]check.Kind{
		// A producer behind NAT reaches only one node, and needs receipts from two.
		"25000012s": check.Slow,
		// A key has forked in a partition. When that heals, nodes with slow disks are unready while they fetch the other branch.
		"25000170s": check.Slow,
		// Of 25 nodes, 19 lose their blocks and catch up at once.
		"25000314fs": check.Slow,
	})
}

// The first block comes too soon after the start to have hints.
func TestLargeStreamedBlocksDoNotMakeAPlainOneLate(t *testing.T) {
	onlyIfLong(t)
	someFail(t, []string{"1", "2", "3", "4"}, isSlow, func(t *testing.T, seed string) []check.Violation {
		s := must(scenario.Load("../../../scenarios/streamed.toml"))
		s.Seed, s.Nodes, s.Votes.Rate = must(strconv.ParseUint(seed, 10, 64)), 300, 0
		s.Blocks.Size = scenario.Sizes{Min: 12_000_000, Max: 12_000_000}
		s.Warmup.Duration, s.Duration.Duration = 6*time.Second, 15*time.Second
		return counted(run(t, &faults.Trial{Plan: must(plan.New(s))}))
	})
}
