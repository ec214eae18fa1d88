package main

import (
	"encoding/json"
	"testing"
)

func TestRealProcessesPlayRounds(t *testing.T) {
	t.Parallel()
	lab := newProgram(t, "run", writeScenario(t, smallBlocks+"rounds = {voters = 0.75}"), "--json", "--scratch", shortTempDir(t),
		"--set", "duration=3s", "--set", "drain=5s").start(t)
	lab.wantExit(t, 0)
	var got struct {
		Blocks int
		Round  struct {
			Median, P95 float64
			Samples     int
		} `json:"round_s"`
	}
	if err := json.Unmarshal(lab.stdout.Bytes(), &got); err != nil {
		t.Fatal(err)
	}
	if got.Round.Median <= 0 || got.Round.P95 < got.Round.Median || got.Round.Samples != 6*got.Blocks {
		t.Errorf("%+v", got)
	}
}
