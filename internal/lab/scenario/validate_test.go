package scenario

import (
	"strings"
	"testing"
)

func TestABadLimitIsNamed(t *testing.T) {
	const link = `link=[{name = "a", share = 1, up_mbit = 9, down_mbit = 9, `
	for setting, want := range map[string]string{
		`shared_link.mbit=100`:                        "shared_link.nodes: must be from 1",
		`shared_link={nodes = 4, queue = "1s"}`:       "shared_link: needs mbit or packets",
		`shared_link={nodes = 4, mbit = 10}`:          "shared_link.queue: must be from 1ms",
		`shared_link={nodes = 4, mbit_in = -1}`:       "shared_link.mbit_in: must be from",
		`shared_link={nodes = 4, mbit = nan}`:         "shared_link.mbit: must be from",
		`shared_link={nodes = 4, packets = -1}`:       "shared_link.packets: must be from",
		link + `policer_pps = 10}]`:                   "policer_pps and policer_burst: each needs the other",
		link + `down.flow_burst = 10}]`:               "down.flow_pps and flow_burst: each needs the other",
		link + `flow_pps = -1}]`:                      "flow_pps: must be from 1",
		link + `bucket_mbit = 1, bucket_bytes = 10}]`: "bucket_bytes: must be from 1500",
		link + `bucket_drops = true}]`:                "bucket_drops: needs bucket_mbit",
		`rounds.voters=1.5`:                           "rounds.voters: must be from 0 to 1",
		`mempool.cold=1`:                              "mempool.tx_size: must be from 1",
		`mempool={tx_size = 200, miss = [0.5, 0]}`:    "mempool.miss: must be from 0.5 to 1",
	} {
		s := Builtin()
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
		if err := s.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", setting, err)
		}
	}
}
