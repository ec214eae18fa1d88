package main

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/record"
)

func TestRealProcessesRebuildBlocksFromTheirPools(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	newProgram(t, "run", writeScenario(t, smallBlocks+"mempool = {tx_size = [100, 700], private = 0.1, miss = [0.01, 0.1]}"), "--out", out,
		"--scratch", shortTempDir(t), "--set", "blocks.size=200000", "--set", "duration=3s", "--set", "drain=5s").start(t).wantExit(t, 0)
	parts, err := record.ReadDir(out)
	if err != nil {
		t.Fatal(err)
	}
	for i, node := range parts[0].Nodes {
		if c := node.Counters; c["blocks_with_head_start"] == 0 || c["drop_wrong_known_bytes"] > 0 {
			t.Errorf("node %d counted %v", i, c)
		}
	}
}
