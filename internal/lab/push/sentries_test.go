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
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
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
	sentries, validators := hideBehindSentries(trial, count, 4)
	for _, i := range sentries {
		p.Nodes[i].Class = 1
	}
	for i := range p.Slots {
		p.Slots[i].Build = build
	}
	return trial, validators
}

// hideBehindSentries gives every node the first class of link and one region, and puts some behind some others.
func hideBehindSentries(trial *faults.Trial, count, hidden int) (sentries, validators []int) {
	p := trial.Plan
	plain := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap })
	sentries, validators = plain[:count], plain[count:count+hidden]
	for i := range p.Nodes {
		n := &p.Nodes[i]
		n.UpMbit, n.DownMbit, n.NAT, n.Region, n.Class = 0, 0, false, 0, 0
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
	return sentries, validators
}

var builds = []time.Duration{0, 1500 * time.Millisecond, 2900 * time.Millisecond}

func TestTwoSentriesCarryTogetherWhatNeitherCouldAlone(t *testing.T) {
	longtest.Only(t)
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
	longtest.Only(t)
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
	longtest.Only(t)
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

// wantValidatorToKeepUp has three producers offer 40 Mbit/s to nodes that all have 30 each way. The validator may be paused early on.
func wantValidatorToKeepUp(t *testing.T, pause time.Duration) {
	trial := trial(t, 10, true, "warmup=3s", "duration=40s", "blocks.producers=3", "blocks.size=500000", "blocks.interval=100ms")
	p := trial.Plan
	p.Classes[0].UpMbit, p.Classes[0].DownMbit, p.Classes[0].QueueMs = 30, 30, 100
	sentries, validators := hideBehindSentries(trial, 2, 1)
	if pause > 0 {
		p.Faults = []plan.Fault{{Kind: scenario.Pause, At: time.Second, For: pause, Nodes: validators}}
	}
	o := run(t, trial)
	if has, want := savedUnderLoad(trial, o, validators[0]), savedUnderLoad(trial, o, sentries[0]); has < want*3/4 {
		t.Errorf("the validator has %d blocks, and its sentry %d", has, want)
	}
}

func TestAValidatorKeepsUpWithItsSentriesInAnOverloadedNetwork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	wantValidatorToKeepUp(t, 0)
}

func TestAPausedValidatorCatchesUpWhileAnOverloadLasts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "the validator has")
	wantValidatorToKeepUp(t, 20*time.Second)
}
