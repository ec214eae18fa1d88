package main

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/record"
)

func TestRealProcessesRebuildBlocksFromTheirPools(t *testing.T) {
	t.Parallel()
	// A block can outrun its list, and one producer gets only two.
	untilARoundHas(t, "a head start on each node", runWithPools)
}

func runWithPools(t *testing.T) (eachUsed bool) {
	out := t.TempDir()
	newProgram(t, "run", writeScenario(t, smallBlocks+"mempool = {tx_size = [100, 700], private = 0.1, miss = [0.01, 0.1]}"), "--out", out,
		"--scratch", shortTempDir(t), "--set", "blocks.size=200000", "--set", "duration=3s", "--set", "drain=5s").start(t).wantExit(t, 0)
	parts, err := record.ReadDir(out)
	if err != nil {
		t.Fatal(err)
	}
	eachUsed = true
	for i, node := range parts[0].Nodes {
		if c := node.Counters; c["drop_wrong_known_bytes"] > 0 {
			t.Errorf("node %d counted %v", i, c)
		} else if c["blocks_with_head_start"] == 0 {
			t.Logf("node %d counted %v", i, c)
			eachUsed = false
		}
	}
	return eachUsed
}
