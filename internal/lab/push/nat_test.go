package push

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// mostlyNAT returns a network in which the few reachable nodes alone would break the bound on the relays' mean.
func mostlyNAT(t *testing.T, settings ...string) *faults.Trial {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/mostly-nat.toml")
	if err != nil {
		t.Fatal(err)
	}
	small := []string{"nodes=100", "votes.rate=0", "churn.per_hour=0", "warmup=9s", "duration=6s", "drain=4s", "blocks.size=600000"}
	for _, setting := range append(small, settings...) {
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return &faults.Trial{Plan: p}
}

// unrepaired is a strategy under which a node never pulls.
type unrepaired struct{ spread.Strategy }

func (unrepaired) Expects(block.Ref, time.Duration) int { return math.MaxInt32 }

func withoutRepair(_ int, c *core.Config) {
	inner := c.Strategy
	c.Strategy = func(p spread.Parts) spread.Strategy { return unrepaired{inner(p)} }
}

func TestMembersBehindNATCarryTheirShareOfThePush(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	trial := mostlyNAT(t)
	trial.Options.Configure = withoutRepair
	if o := runClean(t, trial); o.Counters["stripes_fanned_out"] == 0 {
		t.Errorf("no stripe went through a group: %v", o.Counters)
	}
}

// A block of a few stripes comes to few of the reachable nodes, however many there are.
func TestTinyBlocksKeepTheRelaysMeanInALargeNeighbourhood(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	runClean(t, mostlyNAT(t, "nodes=600", "blocks.size=[5000,20000]", "blocks.interval=200ms"))
}

// The relays push in their place up to their own bound, and the rest is pulled.
func TestEverybodyGetsTheBlockWhenGroupsDelegatesDoNotAnswer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	trial := mostlyNAT(t)
	trial.Alter(func(_ int, to *peer.Peer, m wire.Message) wire.Message {
		if manifest, ok := m.(*wire.Manifest); ok && manifest.Audience != wire.AllMembers && to.Tag()%2 == 0 {
			return nil
		}
		return m
	})
	// The reachable nodes then carry more than the bound on their mean allows for.
	if o := run(t, trial); o.Missed > 0 || o.Samples == 0 || o.Latency.WorstBlockP95 > 1.5 || o.Counters["fan_outs_failed"] == 0 {
		t.Errorf("%d of %d missed: %v", o.Missed, o.Samples, o.Counters)
	}
}

func TestBlocksPassSentriesInBothDirectionsByThePushAlone(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	trial := trial(t, 60, true, "warmup=3s", "duration=12s", "blocks.producers=2", "blocks.skew=0")
	p := trial.Plan
	validator := p.Slots[0].Producer
	for i := range p.Slots {
		p.Slots[i].Producer = p.Select(func(n *plan.Node) bool { return n.Producer })[i%2]
	}
	sentries := p.Select(func(n *plan.Node) bool { return n.Bootstrap })[:2]
	address := func(node int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 1, byte(node)}), 7400)
	}
	trial.Options.Address = address
	trial.Options.Configure = func(node int, c *core.Config) {
		withoutRepair(node, c)
		if slices.Contains(sentries, node) {
			c.PrivatePeers = []ident.Key{p.Nodes[validator].Key}
		} else if node == validator {
			c.BehindSentries, c.Bootstrap = true, chain.BootstrapAt(address(sentries[0]), address(sentries[1]))
		}
	}
	trial.Alter(func(node int, to *peer.Peer, m wire.Message) wire.Message {
		if to.Key == p.Nodes[validator].Key && !slices.Contains(sentries, node) {
			t.Errorf("node %d has a session with the validator", node)
		}
		return m
	})
	if o := runClean(t, trial); o.Publishes.Confirmed != 4 {
		t.Errorf("the publishes were %+v", o.Publishes)
	}
}
