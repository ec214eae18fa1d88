package push

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// load plays a scenario's slots as callers that do not wait for each other, and lose patience.
type load struct {
	faults.Trial
	calls []*call
}

// call is one publish. Its times are the plan's.
type call struct {
	plan.Slot
	answered time.Duration
	header   *block.Header
	err      error
	saved    []time.Duration // by node
}

func newLoad(t *testing.T, name string, settings ...string) *load {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".toml")
	for _, setting := range settings {
		if err == nil {
			err = s.Override(setting)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	l := &load{}
	if l.Plan, err = plan.New(s); err != nil {
		t.Fatal(err)
	}
	for _, slot := range l.Plan.Slots {
		l.calls = append(l.calls, &call{Slot: slot, saved: make([]time.Duration, len(l.Plan.Nodes))})
	}
	l.Plan.Slots = nil
	return l
}

func (c *call) publish(n *sim.Node) {
	origin := n.Env().Now() - c.At
	n.Core().Publish(chain.Request{Body: c.Body(), Patience: 6 * time.Second}, func(p chain.Progress) {
		if c.header == nil {
			c.answered, c.header, c.err = n.Env().Now()-origin, p.Header, p.Err
		}
	})
}

// watch notes when a node saves each block.
func (l *load) watch(n *sim.Node, now time.Duration) {
	const step = 50 * time.Millisecond
	for _, c := range l.calls {
		if c.header != nil && c.saved[n.Index()] == 0 && n.Store().Has(c.header) {
			c.saved[n.Index()] = now
		}
	}
	looked := n.Env().Now() // a timer is late on a busy machine
	n.After(step, func(n *sim.Node) { l.watch(n, now+n.Env().Now()-looked) })
}

func (l *load) run(t *testing.T) {
	t.Helper()
	l.Options.Workers = 1 // all nodes read the calls
	for _, c := range l.calls {
		l.Options.Calls = append(l.Options.Calls, sim.Call{At: c.At, Node: c.Producer, Do: c.publish})
	}
	for node := range l.Plan.Nodes {
		l.Options.Calls = append(l.Options.Calls, sim.Call{Node: node, Do: func(n *sim.Node) { l.watch(n, 0) }})
	}
	result, err := sim.Run(t.Context(), l.Plan, l.Options)
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range result.Record.Nodes {
		if len(n.Failures) > 0 {
			t.Fatal(n.Failures)
		}
	}
}

// everywhere returns when the last node saved a block.
func (c *call) everywhere(t *testing.T) (last time.Duration) {
	t.Helper()
	for node, at := range c.saved {
		if at == 0 {
			t.Fatalf("the block offered at %v has not reached node %d: %v", c.At, node, c.err)
		}
		last = max(last, at)
	}
	return last
}

func TestASurgeDelaysNoBlockByMuchMoreThanItsBacklog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	l := newLoad(t, "surge", "drain=2s")
	l.run(t)
	var worst time.Duration
	for _, c := range l.calls {
		worst = max(worst, c.everywhere(t)-c.At)
	}
	if t.Log("the slowest block took", worst); worst > 4500*time.Millisecond {
		t.Fail()
	}
}

func TestOverloadReachesTheCallerAndTheLinksStayFull(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for i, seed := range []string{"seed=1", "seed=2"} {
		t.Run(seed, func(t *testing.T) {
			if i > 0 {
				longtest.Only(t)
			}
			overload(t, seed)
		})
	}
}

func overload(t *testing.T, seed string) {
	t.Parallel()
	l := newLoad(t, "overload", "drain=11s", seed)
	l.run(t)
	const from = 5 * time.Second
	refused, carried, worst := 0, 0.0, time.Duration(0)
	for _, c := range l.calls {
		if errors.Is(c.err, chain.ErrWithdrawn) || errors.Is(c.err, chain.ErrBusy) {
			refused++
			continue
		}
		last := c.everywhere(t)
		if worst = max(worst, last-c.answered); from < last && last <= l.Plan.Duration {
			carried += float64(c.Size)
		}
	}
	share := carried / (l.Plan.Duration - from).Seconds() / (l.Plan.Classes[0].DownMbit * wire.Mbit)
	t.Logf("%d were refused; once accepted, the others took up to %v, and %.1f%% of the links", refused, worst, 100*share)
	if refused == 0 || worst > 4500*time.Millisecond || share < 0.7 {
		t.Fail()
	}
}

func TestNoMinorityOrPartitionThrottlesAProducer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	slow := func(nodes []int) plan.Fault {
		return plan.Fault{Kind: scenario.Degrade, At: 3 * time.Second, Nodes: nodes, Link: link.Conditions{DownMbit: 5}}
	}
	cutOff := func(producer int, with []int) plan.Fault {
		return plan.Fault{Kind: scenario.Partition, At: 3 * time.Second, For: time.Minute, Nodes: append([]int{producer}, with...)}
	}
	lie := func(l *load, liars []int) {
		l.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
			if seen, is := m.(*wire.Seen); is && slices.Contains(liars, node) {
				return &wire.Seen{Block: seen.Block, QueueMs: 60_000}
			}
			return m
		})
	}
	for name, suffer := range map[string]func(l *load, producer int, others []int){
		"three slow nodes": func(l *load, _ int, others []int) { l.Plan.Faults = []plan.Fault{slow(others[:3])} },
		"three liars":      func(l *load, _ int, others []int) { lie(l, others[:3]) },
		"cut off with three slow nodes": func(l *load, producer int, others []int) {
			l.Plan.Faults = []plan.Fault{cutOff(producer, others[:3]), slow(others[:3])}
		},
		"cut off with three liars": func(l *load, producer int, others []int) {
			l.Plan.Faults = []plan.Fault{cutOff(producer, others[:3])}
			lie(l, others[:3])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLoad(t, "surge", "blocks.producers=1", "blocks.interval=500ms", "blocks.surge_for=0s", "drain=1s")
			producer, others := l.calls[0].Producer, []int{}
			for node := range l.Plan.Nodes {
				if node != producer {
					others = append(others, node)
				}
			}
			suffer(l, producer, others)
			l.run(t)
			for _, c := range l.calls {
				if c.header == nil || c.answered-c.At > 100*time.Millisecond {
					t.Fatalf("the block offered at %v was answered at %v: %v", c.At, c.answered, c.err)
				}
			}
		})
	}
}

func TestBusyProcessorsReachTheCallerThoughTheLinksAreIdle(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	l := newLoad(t, "overload", "nodes=12", "blocks.producers=3", "blocks.skew=0", "blocks.interval=80ms", "duration=12s", "drain=20s")
	l.Options.Machines = sim.Machines{PerMachine: 12, Slowdown: 4}
	l.Plan.Classes[0].UpMbit, l.Plan.Classes[0].DownMbit = 10_000, 10_000
	for i := range l.Plan.Nodes {
		l.Plan.Nodes[i].UpMbit, l.Plan.Nodes[i].DownMbit = 10_000, 10_000
	}
	l.run(t)
	accepted, worst := 0, time.Duration(0)
	for _, c := range l.calls {
		if !errors.Is(c.err, chain.ErrWithdrawn) && !errors.Is(c.err, chain.ErrBusy) {
			accepted, worst = accepted+1, max(worst, c.everywhere(t)-c.answered)
		}
	}
	if t.Logf("%d of %d were accepted, and took up to %v", accepted, len(l.calls), worst); accepted == 0 || worst > 10*time.Second {
		t.Fail()
	}
}

// Each node has one slow core, which carries about 230 of these blocks a second. The links have room for a hundred times as many.
func TestSmallBlocksBeyondTheProcessorsReachTheCallerAndTheRestStayOnTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	l := newLoad(t, "overload", "nodes=6", "duration=14s", "drain=8s", "blocks.size=2000", "blocks.interval=2ms", "blocks.producers=6", "blocks.skew=0")
	l.Plan.Limits = network.DefaultLimits
	l.Plan.Limits.BlocksPerSecond = 1000
	l.Options.Slowdown = 20
	l.run(t)
	var delivered [2]int // in the two halves of the time from 4 s on
	atOnce, worst := 0, time.Duration(0)
	for _, c := range l.calls {
		if busy, ok := errors.AsType[*chain.BusyError](c.err); ok && busy.RetryAfter > 0 {
			if c.answered == c.At {
				atOnce++
			}
			continue
		}
		last := c.everywhere(t)
		if worst = max(worst, last-c.answered); 4*time.Second <= last && last < l.Plan.Duration {
			delivered[(last-4*time.Second)/(5*time.Second)]++
		}
	}
	t.Logf("%v were delivered, in up to %v once accepted, and %d refused at once", delivered, worst, atOnce)
	if atOnce == 0 || worst > 2*time.Second || 10*delivered[1] < 9*delivered[0] {
		t.Fail()
	}
}

// Each node has one processor, and the last has half the speed of the rest. See journal/behind.md.
func TestANodeAtHalfTheSpeedOfTheRestKeepsUpWithSmallBlocks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	l := newLoad(t, "overload", "nodes=8", "duration=8s", "drain=1s", "blocks.size=2000", "blocks.interval=2ms", "blocks.producers=6", "blocks.skew=0")
	l.Plan.Limits = network.DefaultLimits
	l.Plan.Limits.BlocksPerSecond = 1000
	l.Options.Machines = sim.Machines{Slowdown: 20, SlowEvery: 8}
	l.run(t)
	var saved [8]int
	for _, c := range l.calls {
		for node, at := range c.saved {
			if 0 < at && at < l.Plan.Duration {
				saved[node]++
			}
		}
	}
	if t.Log("the nodes saved", saved); saved[0] == 0 || 10*saved[7] < 9*saved[0] {
		t.Error("the slow node fell behind")
	}
}

func TestANetworkOfDisksWithSlowSyncsCarriesTwentyMegabytesASecond(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	l := newLoad(t, "overload", "nodes=4", "duration=20s", "drain=15s", "blocks.size=1500000", "blocks.interval=60ms", "blocks.producers=1")
	l.Plan.Limits = network.DefaultLimits
	l.Plan.Limits.BlocksPerSecond, l.Plan.Limits.BlockBytesPerSecond = 1000, 1e9
	l.Plan.Classes[0].UpMbit, l.Plan.Classes[0].DownMbit = 10_000, 10_000
	for i := range l.Plan.Nodes {
		l.Plan.Nodes[i].UpMbit, l.Plan.Nodes[i].DownMbit = 10_000, 10_000
	}
	l.Plan.Faults = []plan.Fault{{Kind: scenario.SlowDisk, Fsync: 400 * time.Millisecond, Nodes: []int{0, 1, 2, 3}}}
	l.run(t)
	const settled = 8 * time.Second
	bytes := 0
	for _, c := range l.calls {
		if c.header == nil {
			continue
		}
		if last := c.everywhere(t); settled <= last && last < l.Plan.Duration {
			bytes += int(c.header.Size)
		}
	}
	if rate := float64(bytes) / 1e6 / (l.Plan.Duration - settled).Seconds(); rate < 20 {
		t.Errorf("the network carried %.1f MB a second", rate)
	}
}
