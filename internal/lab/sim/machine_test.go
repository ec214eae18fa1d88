package sim

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// At this speed blocks and votes take most of the processor, so work done twice tips it over.
func TestStarvedNodesDoNotCollapse(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	p := small("nodes=60", "warmup=3s", "duration=15s", "blocks.interval=3s", "blocks.size=1500000", "votes.rate=500")
	if _, verdict := simulateClean(t, p, Options{Machines: Machines{Slowdown: 50, LibraryVerifier: true}}); verdict.Votes.Upload > 1.6 {
		t.Errorf("the votes' upload was %.2f", verdict.Votes.Upload)
	}
}

func TestSharedMachinesGiveOneRecordOnAnyNumberOfWorkersThroughEveryFault(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	options := Options{Workers: 1, Ambush: second, Machines: Machines{
		PerMachine: 4, Slowdown: 8, LibraryVerifier: true, Spike: Spike{At: second, For: 2 * second, Slowdown: 10},
	}}
	alone, _ := simulateClean(t, stormy(), options)
	options.Workers = 5
	together, _ := simulate(t, stormy(), options)
	if !reflect.DeepEqual(alone, together) {
		t.Error("five workers give another record than one")
	}
}

// oneMachine is two cores at the speed of the cost table, for all ten nodes of a small plan.
var oneMachine = Machines{PerMachine: 10, SlowEvery: 2}

// hog is a job that begins at one second, and needs a second of a core.
type hog struct {
	node int
	work env.Work
}

// runHogs returns how long each hog took, or zero if it never ended.
func runHogs(t *testing.T, p *plan.Plan, machines Machines, hogs ...hog) []time.Duration {
	t.Helper()
	took := make([]time.Duration, len(hogs))
	options := Options{Machines: machines}
	for i, hog := range hogs {
		units := int(float64(second) / sharedJobFactor / jobCosts[hog.work].perUnit)
		options.Calls = append(options.Calls, Call{At: second, Node: hog.node, Do: func(n *Node) {
			began := n.Env().Now()
			n.Env().Start(env.Job{Work: hog.work, Units: units, Run: func() {}, Done: func() { took[i] = n.Env().Now() - began }})
		}})
	}
	simulate(t, p, options)
	return took
}

func TestTheLibraryVerifierSlowsOnlyVotes(t *testing.T) {
	t.Parallel()
	library := oneMachine
	library.LibraryVerifier = true
	p := small("votes.rate=0", "duration=12s")
	got := runHogs(t, p, library, hog{0, env.VerifyVotes}, hog{1, env.Read})
	wantSeconds(t, got, libraryVerifier.perUnit/vectorVerifier.perUnit, 1)
}

func wantSeconds(t *testing.T, got []time.Duration, want ...float64) {
	t.Helper()
	for i := range want {
		if math.Abs(got[i].Seconds()-want[i]) > 0.1*want[i] {
			t.Fatalf("the jobs took %v, want about %v s", got, want)
		}
	}
}

func quiet() *plan.Plan { return small("votes.rate=0", "duration=1s") }

func TestAMachineSharesItsCoresByWeight(t *testing.T) {
	t.Parallel()
	slower, spiking := oneMachine, oneMachine
	slower.SlowEvery, slower.Slowdown = 1, 1.5
	spiking.Spike = Spike{At: second, For: second, Slowdown: 2}
	for name, c := range map[string]struct {
		machines Machines
		hogs     []hog
		want     []float64
	}{
		"a core each":              {oneMachine, []hog{{0, env.Read}, {1, env.Read}}, []float64{1, 1}},
		"four nodes on two cores":  {oneMachine, []hog{{0, env.Read}, {1, env.Read}, {2, env.Read}, {3, env.Read}}, []float64{2, 2, 2, 2}},
		"a node has one thread":    {oneMachine, []hog{{0, env.Read}, {0, env.Rebuild}}, []float64{2, 2}},
		"slowdowns multiply":       {slower, []hog{{0, env.Read}}, []float64{3}},
		"a spike ends":             {spiking, []hog{{0, env.Read}}, []float64{1.5}},
		"low priority gives way":   {oneMachine, []hog{{0, env.Read}, {1, env.Read}, {2, env.VerifyBackground}}, []float64{1.05, 1.05, 1.95}},
		"and takes an unused core": {oneMachine, []hog{{0, env.Read}, {0, env.VerifyBackground}}, []float64{1, 1}},
	} {
		t.Run(name, func(t *testing.T) { wantSeconds(t, runHogs(t, quiet(), c.machines, c.hogs...), c.want...) })
	}
}

func TestKilledAndPausedNodesLeaveTheCoresToTheOthers(t *testing.T) {
	t.Parallel()
	p := quiet()
	nodes := relays(p)
	at := second + 20*time.Millisecond
	p.Faults = []plan.Fault{
		{Kind: scenario.Kill, At: at, For: 3 * second, Nodes: nodes[:1]},
		{Kind: scenario.Pause, At: at, For: 3 * second, Nodes: nodes[1:2]},
	}
	took := runHogs(t, p, oneMachine, hog{nodes[0], env.Read}, hog{nodes[1], env.Read}, hog{nodes[2], env.Read}, hog{nodes[3], env.Read})
	wantSeconds(t, took, 0, 4, 1, 1)
}

func TestBusyNeighboursMakeTimersLate(t *testing.T) {
	t.Parallel()
	lateness := func(neighbours int) (worst time.Duration) {
		options := Options{Machines: oneMachine}
		for node := 1; node <= neighbours; node++ {
			options.Calls = append(options.Calls, Call{At: second, Node: node, Do: func(n *Node) {
				n.Env().Start(env.Job{Work: env.Read, Units: 1e9, Run: func() {}})
			}})
		}
		options.Calls = append(options.Calls, Call{At: second, Do: func(n *Node) {
			for i := range 50 {
				wait := time.Duration(i+1) * 17 * time.Millisecond
				due := n.Env().Now() + wait
				n.Env().After(wait, func() { worst = max(worst, n.Env().Now()-due) })
			}
		}})
		simulate(t, quiet(), options)
		return worst
	}
	idle, busy := lateness(0), lateness(9)
	if idle > kernelSlice || busy < 2*kernelSlice {
		t.Errorf("timers fired up to %v late beside idle nodes, and %v beside busy ones", idle, busy)
	}
}

func TestOnlyPacketsBetweenMachinesAreCharged(t *testing.T) {
	t.Parallel()
	// outside returns the time that the machines worked and no node did, and what all sends would cost.
	outside := func(perMachine int) (got, tolls float64) {
		r, _ := simulateClean(t, small("votes.rate=100"), Options{Machines: Machines{PerMachine: perMachine, SlowEvery: 100}})
		for _, h := range r.Hosts {
			for _, busy := range h.Load.Busy {
				got += sharedCores * float64(busy)
			}
		}
		for _, n := range r.Nodes {
			got -= n.Cost.CPU.Seconds()
			tolls += float64(n.Traffic.Sends) * packetCost.Seconds()
			for _, bytes := range n.Traffic.Sent.Wire {
				tolls += float64(bytes) / 1e6 * megabyteCost.Seconds()
			}
		}
		return got, tolls
	}
	got, tolls := outside(1)
	if math.Abs(got-tolls) > 0.1*tolls {
		t.Errorf("with a machine each, %.3f s were spent outside the nodes, want about %.3f", got, tolls)
	}
	got, tolls = outside(10)
	if math.Abs(got) > 0.02*tolls {
		t.Errorf("on one machine, %.3f s were spent outside the nodes", got)
	}
}

func TestSharedMachinesDifferInSpeedByAFactorOfTwo(t *testing.T) {
	t.Parallel()
	var slowdowns []float64
	for i := range 20 {
		slowdowns = append(slowdowns, (&Machines{PerMachine: 20}).slowdownOf(i))
	}
	spread := slices.Max(slowdowns) / slices.Min(slowdowns)
	if spread < 0.9*speedSpread || spread > speedSpread {
		t.Errorf("the slowdowns are %.2f", slowdowns)
	}
}

func TestSendsByMessageTypeAddUp(t *testing.T) {
	t.Parallel()
	r, verdict := simulateClean(t, small(), Options{CountSends: true})
	var sends, datagrams, byType int64
	for _, n := range r.Nodes {
		sends += n.Traffic.Sends
		datagrams += n.Traffic.Packets
	}
	for name, count := range verdict.Counters {
		if strings.HasPrefix(name, "sends_") {
			byType += int64(count)
		}
	}
	if sends == 0 || sends >= datagrams || byType != sends || verdict.Counters["sends_VoteBatch"] == 0 {
		t.Errorf("%d sends of %d datagrams, and %d in the counters %v", sends, datagrams, byType, verdict.Counters)
	}
	want := float64(sends) / float64(len(r.Nodes)) / verdict.Plan.End.Seconds()
	if math.Abs(verdict.Cost.SendsPerNodeSecond-want) > 1e-6 {
		t.Errorf("%v sends a node and second, want %v", verdict.Cost.SendsPerNodeSecond, want)
	}
	for _, rate := range verdict.Cost.SendsByType {
		want -= rate
	}
	if math.Abs(want) > 1e-6 {
		t.Errorf("the types %v leave out %v sends a node and second", verdict.Cost.SendsByType, want)
	}
}
