package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSimExitCodes(t *testing.T) {
	dir := t.TempDir()
	base := []string{"sim", "../../scenarios/larkspur.toml", "--nodes=12", "--set=warmup=0s", "--set=duration=4s", "--set=votes.rate=0", "--json"}
	for want, variants := range [][][]string{
		{{"--set=blocks.size=5000", "--out", dir, "--cpu-profile", filepath.Join(dir, "cpu"), "--heap-profile", filepath.Join(dir, "heap")},
			{"--set=blocks.size=5000", "--per-machine=5", "--slow-every=2", "--slowdown=1.5", "--spike=2", "--library-verifier", "--out", t.TempDir()}},
		exitBroken: {{"--set=blocks.size=200000", "--nodes=40", "--strategy=classic"}}, // it floods
		exitCannotRun: {{"--set=votes.rat=1"}, {"--set=duration=-1s"}, {"--log-node=12"}, {"--cpu-profile", dir}, {"--workers=-1"},
			{"--per-machine=-1"}, {"--slowdown=-1"}, {"--slowdown=NaN"}, {"--spike=1e9"}, {"--spike=2", "--spike-at=1h"}, {"--spike=2", "--spike-for=0s"}},
	} {
		for _, flags := range variants {
			if got := execute(append(base, flags...)); got != want {
				t.Errorf("%q exits with %d, want %d", flags, got, want)
			}
		}
	}
	for _, name := range []string{"nodes-0.record.json.gz", "cpu", "heap"} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty", name)
		}
	}
}
