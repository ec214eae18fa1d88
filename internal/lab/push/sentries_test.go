package push

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// behindTightSentries returns fast, near nodes with the reference chain. Four validators, which need 16 Mbit/s
// together, are behind sentries that can each send 15.
func behindTightSentries(t *testing.T, count int, build time.Duration) (_ *faults.Trial, validators []int) {
	t.Helper()
	trial := trial(t, 14, true, "warmup=3s", "duration=60s", "drain=10s", "blocks.producers=1")
	p := trial.Plan
	p.Classes[0].QueueMs = 100
	p.Classes[1].UpMbit, p.Classes[1].QueueMs = 15, 100
	plain := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap })
	sentries, validators := plain[:count], plain[count:count+4]
	for i := range p.Nodes {
		n := &p.Nodes[i]
		n.UpMbit, n.DownMbit, n.NAT, n.Region, n.Class = 0, 0, false, 0, 0
		if slices.Contains(sentries, i) {
			n.Class = 1
		}
	}
	for i := range p.Slots {
		p.Slots[i].Build = build
	}
	trial.Options.Address = func(node int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 1, byte(node)}), 7400)
	}
	var addresses []netip.AddrPort
	for _, s := range sentries {
		addresses = append(addresses, trial.Options.Address(s))
	}
	trial.Options.Configure = func(node int, c *core.Config) {
		if slices.Contains(validators, node) {
			c.BehindSentries, c.Bootstrap = true, chain.BootstrapAt(addresses...)
		} else if slices.Contains(sentries, node) {
			for _, v := range validators {
				c.PrivatePeers = append(c.PrivatePeers, p.Nodes[v].Key)
			}
		}
	}
	return trial, validators
}

var builds = []time.Duration{0, 1500 * time.Millisecond, 2900 * time.Millisecond}

func TestTwoSentriesCarryTogetherWhatNeitherCouldAlone(t *testing.T) {
	t.Parallel()
	for _, build := range builds {
		t.Run(fmt.Sprint(build), func(t *testing.T) {
			t.Parallel()
			trial, _ := behindTightSentries(t, 2, build)
			t.Log("p99", runClean(t, trial).Latency.P99)
		})
	}
}

func TestAValidatorCatchesUpBehindTightSentries(t *testing.T) {
	t.Parallel()
	for _, build := range builds {
		t.Run(fmt.Sprint(build), func(t *testing.T) {
			t.Parallel()
			trial, validators := behindTightSentries(t, 2, build)
			trial.Plan.Faults = []plan.Fault{{Kind: scenario.Kill, At: time.Second, For: 25 * time.Second, Nodes: validators[:1]}}
			all := len(trial.Plan.Slots)
			if saved := savedUnderLoad(trial, run(t, trial), validators[0]); saved < all-2 {
				t.Errorf("it has %d of %d blocks", saved, all)
			}
		})
	}
}

func TestOneSentryThatIsTooSlowStillBringsMostBlocks(t *testing.T) {
	t.Parallel()
	for _, build := range builds {
		t.Run(fmt.Sprint(build), func(t *testing.T) {
			t.Parallel()
			trial, validators := behindTightSentries(t, 1, build)
			o, saved := run(t, trial), 0
			for _, v := range validators {
				saved += savedUnderLoad(trial, o, v)
			}
			const fit = 78 // 15 Mbit/s for 63 s
			if t.Logf("%d blocks of the %d that fit", saved, fit); saved <= fit*7/10 {
				t.Fail()
			}
		})
	}
}

func savedUnderLoad(trial *faults.Trial, o *faults.Outcome, node int) (blocks int) {
	for _, s := range o.Record.Nodes[node].Saves {
		if s.At <= trial.Plan.Duration {
			blocks++
		}
	}
	return blocks
}
