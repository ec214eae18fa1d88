package sim

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const second = time.Second

// small returns the plan of the built-in scenario, lightened and without its events.
func small(settings ...string) *plan.Plan {
	s := scenario.Builtin()
	light := []string{"nodes=10", "warmup=1s", "duration=10s", "blocks.interval=1s", "blocks.size=[1,40000]", "votes.rate=10", "event=[]"}
	for _, setting := range append(light, settings...) {
		must(0, s.Override(setting))
	}
	return must(plan.New(s))
}

// relays returns the nodes that neither produce nor are bootstrap nodes.
func relays(p *plan.Plan) []int {
	return p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap })
}

func simulate(t *testing.T, p *plan.Plan, options Options) (*record.Record, *check.Result) {
	t.Helper()
	result := must(Run(t.Context(), p, options))
	if len(result.Unready) > 0 {
		t.Fatalf("nodes %v did not get ready", result.Unready)
	}
	return result.Record, must(check.Run(p, result.Record))
}

func simulateClean(t *testing.T, p *plan.Plan, options Options) (*record.Record, *check.Result) {
	t.Helper()
	r, verdict := simulate(t, p, options)
	if len(verdict.Violations) > 0 || verdict.Samples == 0 {
		t.Fatalf("%d samples, and the violations %+v", verdict.Samples, verdict.Violations)
	}
	return r, verdict
}

// stormy returns a plan with every kind of fault.
func stormy() *plan.Plan {
	p := small("nodes=24", "drain=20s", "churn.per_hour=80")
	nodes := relays(p)
	for i, f := range []plan.Fault{
		{Kind: scenario.Kill, Disk: scenario.Old},
		{Kind: scenario.Kill, Disk: scenario.Empty},
		{Kind: scenario.PowerLoss},
		{Kind: scenario.Pause},
		{Kind: scenario.Partition, OneWay: true},
		{Kind: scenario.Degrade, Link: link.Conditions{UpMbit: 2, Duplicate: 0.2, Reorder: 0.2}},
		{Kind: scenario.SlowDisk, Fsync: 100 * time.Millisecond},
		{Kind: scenario.Mute},
		{Kind: scenario.Corrupt},
		{Kind: plan.ClockJump, Offset: time.Hour},
		{Kind: plan.FullDisk},
		{Kind: plan.BitRot},
		{Kind: plan.AppCrash},
	} {
		f.At, f.For, f.Nodes = second+time.Duration(i)*300*time.Millisecond, 3*second, nodes[i:i+1]
		p.Faults = append(p.Faults, f)
	}
	return p
}

func TestTheRecordIsTheSameOnAnyNumberOfWorkers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	alone, _ := simulate(t, stormy(), Options{Workers: 1, Ambush: second})
	for _, workers := range []int{2, 7} {
		if r, _ := simulate(t, stormy(), Options{Workers: workers, Ambush: second}); !reflect.DeepEqual(r, alone) {
			t.Errorf("%d workers give another record than one", workers)
		}
	}
}

func TestAnotherSeedGivesAnotherRun(t *testing.T) {
	t.Parallel()
	_, one := simulateClean(t, small("seed=1"), Options{})
	_, two := simulateClean(t, small("seed=2"), Options{})
	if one.Latency.P50 == two.Latency.P50 {
		t.Errorf("both have a median of %v", one.Latency.P50)
	}
}

func TestStandInsGiveTheRecordThatRealCryptographyDoes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	p := stormy()
	p.Faults = append(p.Faults, plan.Fault{At: 8 * second, For: second, Kind: scenario.Corrupt, Nodes: p.Initial()})
	forge := []Call{{Node: p.Bootstrap()[0], Do: func(n *Node) {
		for _, to := range n.Peers() { // a vote without its ID may not be shared
			vote := &wire.Vote{Voter: p.Network().Voters[0], Time: uint64(n.Env().Wall().UnixMicro()), Data: []byte("unsigned")}
			n.Core().Uplink.Send(to, wire.Votes, &wire.VoteBatch{Votes: []*wire.Vote{vote}})
		}
	}}}
	actual, figures := simulate(t, p, Options{Real: true, Ambush: second, Calls: forge})
	if figures.Publishes.Confirmed == 0 || figures.Counters["drop_forged_shred"] == 0 || figures.Counters["drop_vote_forged"] == 0 {
		t.Errorf("the run proves too little: %+v, and the counters %v", figures.Publishes, figures.Counters)
	}
	standIn, _ := simulate(t, p, Options{Ambush: second, Calls: forge})
	for i := range p.Nodes {
		if !reflect.DeepEqual(standIn.Nodes[i], actual.Nodes[i]) {
			t.Errorf("node %d has another record with stand-ins", i)
		}
	}
}

func TestANetworkWithoutDelayRuns(t *testing.T) {
	t.Parallel()
	p := small(`link=[{name="cloud", share=1, up_mbit=1000, down_mbit=1000}]`, `region=[{name="here", share=1, rtt_ms=[0]}]`)
	alone, verdict := simulateClean(t, p, Options{Workers: 1})
	if verdict.Latency.P50 <= 0 || verdict.Latency.P50 > 0.05 {
		t.Errorf("the median is %v s", verdict.Latency.P50)
	}
	if r, _ := simulate(t, p, Options{Workers: 4}); !reflect.DeepEqual(r, alone) {
		t.Error("four workers give another record than one")
	}
}

func TestACallCanSendAnythingAndInspectSeesTheEffect(t *testing.T) {
	t.Parallel()
	p := small()
	var stray, quiet uint64
	simulateClean(t, p, Options{
		Calls: []Call{{At: second, Node: 0, Do: func(n *Node) {
			n.After(second, func(n *Node) {
				for _, to := range n.Peers() {
					n.Core().Uplink.Send(to, wire.Live, &wire.Shred{Block: 1, Data: []byte("of no block")})
				}
			})
		}}},
		Inspect: func(n *Node) { stray += n.Env().Counts()["drop_shred_of_unknown_block"] },
	})
	simulateClean(t, p, Options{Inspect: func(n *Node) { quiet += n.Env().Counts()["drop_shred_of_unknown_block"] }})
	if stray <= quiet {
		t.Errorf("%d stray shreds were counted with the call, and %d without", stray, quiet)
	}
}

func TestAPanicIsOneNodesFailure(t *testing.T) {
	t.Parallel()
	p := small()
	node := relays(p)[0]
	r, verdict := simulate(t, p, Options{Calls: []Call{{At: second, Node: node, Do: func(*Node) { panic("planted") }}}})
	if failures := r.Nodes[node].Failures; len(failures) != 1 || !strings.Contains(failures[0].Reason, "planted") {
		t.Errorf("the failures are %v", failures)
	}
	if verdict.Broken[check.NodeFailed] != 1 || verdict.Publishes.Confirmed != 10 {
		t.Errorf("broken: %v; publishes: %+v", verdict.Broken, verdict.Publishes)
	}
}

func TestOneNodeLogsInThePlansTime(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	hello := func(n *Node) { n.Env().Log.Info("hello", "from", n.Index()) }
	simulateClean(t, small(), Options{
		Log:   func(node int) slog.Handler { return map[int]slog.Handler{3: slog.NewTextHandler(&log, nil)}[node] },
		Calls: []Call{{At: 1500 * time.Millisecond, Node: 3, Do: hello}, {Node: 4, Do: hello}},
	})
	if text := log.String(); !strings.Contains(text, "msg=hello at=1.5") || strings.Contains(text, "from=4") {
		t.Errorf("the log is:\n%s", text)
	}
}

func TestBadOptionsAndCancellingAreErrors(t *testing.T) {
	t.Parallel()
	if _, err := Run(t.Context(), small(), Options{Calls: []Call{{Node: 10}}}); err == nil {
		t.Error("a call on a node that does not exist was taken")
	}
	if _, err := Run(t.Context(), small(), Options{Address: func(int) netip.AddrPort { return privateAddress(0) }}); err == nil {
		t.Error("one address was taken for all nodes")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stop := func(p Progress) {
		if !p.Joining {
			cancel()
		}
	}
	if _, err := Run(ctx, small(), Options{Progress: stop}); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled run returns %v", err)
	}
}
