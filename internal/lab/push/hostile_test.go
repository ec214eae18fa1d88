package push

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// turn makes one in every few ordinary nodes misbehave from the start, and returns which.
func turn(trial *faults.Trial, kind scenario.Kind, every int) map[int]bool {
	turned, fault := map[int]bool{}, plan.Fault{Kind: kind}
	for i, node := range trial.Plan.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap }) {
		if i%every == 0 {
			turned[node], fault.Nodes = true, append(fault.Nodes, node)
		}
	}
	trial.Plan.Faults = append(trial.Plan.Faults, fault)
	return turned
}

// mostMemory is what a node may hold after an attack.
const mostMemory = 8e6

// runCosted is runMeasured, and holds the memory to mostMemory.
func runCosted(t *testing.T, trial *faults.Trial, hostile map[int]bool) *faults.Outcome {
	t.Helper()
	o, memory := runMeasured(t, trial, hostile)
	if memory > mostMemory {
		t.Error("that is too much memory")
	}
	return o
}

// runMeasured is runClean, and reports what the run cost the nodes that are not hostile.
func runMeasured(t *testing.T, trial *faults.Trial, hostile map[int]bool) (o *faults.Outcome, memory int) {
	t.Helper()
	trial.Options.Inspect = func(n *sim.Node) {
		if !hostile[n.Index()] {
			memory = max(memory, footprint.Of(n.Core()))
		}
	}
	o = runClean(t, trial)
	t.Logf("p95 %.2f s, upload %.2f, most memory at the end %.2f MB, CPU %.0f ms a block", o.Latency.P95, o.Upload.Mean, float64(memory)/1e6, o.Cost.CPUMsPerNodeBlock)
	return o, memory
}

func TestDelegatesThatBoastAndSwallowLoseTheirWork(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const blocks = 24
	trial := trial(t, 150, false, "blocks.size=600000", "blocks.producers=2", "blocks.interval=2s", "duration=48s")
	mute := turn(trial, scenario.Mute, 5)
	spies := spyOn(trial)
	handed := make([][blocks]int, len(spies))
	for node, s := range spies {
		began := time.Duration(0)
		s.before = func(_ *peer.Peer, m wire.Message) bool {
			if m, ok := m.(*wire.Manifest); ok {
				if began == 0 {
					began = s.parts.Env.Now()
				}
				if m.Depth != wire.Leaf {
					handed[node][min(blocks-1, (s.parts.Env.Now()-began+time.Second)/(2*time.Second))]++
				}
			}
			return true
		}
	}
	trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if mute[node] {
			return boasting(m, func(c *wire.Claims) { c.UpKbit = math.MaxUint32 })
		}
		return m
	})
	runCosted(t, trial, mute)
	share := func(from, to int) float64 {
		swallowed, all := 0, 0
		for node := range handed {
			for _, n := range handed[node][from:to] {
				if all += n; mute[node] {
					swallowed += n
				}
			}
		}
		return float64(swallowed) / float64(all)
	}
	first, last := share(0, 1), share(blocks-4, blocks)
	t.Logf("share of handoffs swallowed: %.2f at first, %.2f at last", first, last)
	if first < 0.2 || last > first/3 {
		t.Errorf("the boasters got %.2f of the handoffs at first and %.2f at last", first, last)
	}
}

func TestNoHonestNodePassesOnAnAlteredShred(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	trial := trial(t, 150, false, "blocks.size=300000", "blocks.interval=1s", "duration=6s")
	corrupt := turn(trial, scenario.Corrupt, 8)
	layout := block.LayoutOf(300_000, 3)
	proofs := make([]map[stripeID]*wire.Proof, len(trial.Plan.Nodes))
	trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Manifest:
			if proofs[node] == nil {
				proofs[node] = map[stripeID]*wire.Proof{}
			}
			proofs[node][stripeID{m.Proof.Header.Ref(), m.Proof.Stripe}] = m.Proof
		case *wire.Shred:
			stripe := layout.StripeOf(int(m.Index))
			first, _ := layout.Span(stripe)
			p := proofs[node][stripeID{m.Block, uint16(stripe)}]
			if !corrupt[node] && (p == nil || !shred.Check(p) || p.Digests[int(m.Index)-first] != shred.DigestOf(m.Data)) {
				t.Errorf("node %d sent shred %d without a proof that fits it", node, m.Index)
			}
		}
		return m
	})
	if o := runCosted(t, trial, corrupt); o.Counters["drop_forged_shred"] == 0 {
		t.Error("no altered shred was seen")
	}
}

// reinject has a few nodes hand each stripe that they see, after a delay, to several peers, with all
// or half of the ID space as its subtree.
func reinject(t *testing.T, delays ...time.Duration) *faults.Outcome {
	t.Helper()
	trial := trial(t, 150, false, "blocks.size=600000", "duration=12s", "drain=10s")
	hostile := turn(trial, scenario.Corrupt, 50) // so that the checker does not count their own bytes
	spies := spyOn(trial)
	trial.Options.Unfiltered = true
	for node := range hostile {
		s, runs := spies[node], map[*peer.Peer][]wire.Message{}
		s.before = func(from *peer.Peer, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Manifest:
				if run := runs[from]; len(run) > 1 {
					for _, delay := range delays {
						s.parts.Env.After(delay, func() { s.flood(run) })
					}
				}
				runs[from] = []wire.Message{&wire.Manifest{Depth: uint8(m.Proof.Stripe % 2), Redirects: uint8(m.Proof.Stripe / 2 % 2), Proof: m.Proof}}
			case *wire.Shred:
				runs[from] = append(runs[from], m)
			}
			return true
		}
	}
	o := runCosted(t, trial, hostile)
	t.Logf("delays %v: relays' mean %.2f", delays, o.Upload.RelayMeanWorstBlock)
	return o
}

func TestInflatedHeightsBreakNoPromiseAndReplaysCostNoUpload(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	calm, inflated := reinject(t), reinject(t, 0)
	if inflated.Upload.Mean > calm.Upload.Mean*1.2 {
		t.Errorf("inflated heights raised the upload from %.2f to %.2f", calm.Upload.Mean, inflated.Upload.Mean)
	}
	if inflated.Counters["handoffs_repeated"] == 0 {
		t.Errorf("no inflated handoff was refused: %v", inflated.Counters)
	}
	if replayed := reinject(t, 7*time.Second); replayed.Upload.Mean > calm.Upload.Mean*1.03 {
		t.Errorf("replays raised the upload from %.2f to %.2f", calm.Upload.Mean, replayed.Upload.Mean)
	}
}

func (s *spy) flood(run []wire.Message) {
	contacts := s.parts.Table.Within(ident.Subtree{})
	for range 4 {
		s.parts.Uplink.Queue(uplink.Run{To: contacts[s.parts.Env.Rand.IntN(len(contacts))], Class: wire.Live, Messages: run})
	}
}

// A tenth of the nodes ask every peer for each stripe that arrives, and never admit to having enough.
func TestAFloodOfRequestsForLiveStripesBreaksNoPromise(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	trial := trial(t, 150, false, "blocks.size=600000", "duration=12s", "drain=10s")
	hostile := turn(trial, scenario.Mute, 10)
	spies := spyOn(trial)
	for node := range hostile {
		s := spies[node]
		s.before = func(_ *peer.Peer, m wire.Message) bool {
			if m, ok := m.(*wire.Manifest); ok {
				for _, p := range s.parts.Table.Within(ident.Subtree{}) {
					ref, tail := m.Proof.Header.LongRef()
					parts := []wire.Part{{Stripe: m.Proof.Stripe, Shreds: math.MaxUint16, Proof: true}}
					s.parts.Uplink.Send(p, wire.Live, &wire.Pull{Block: ref, RefTail: tail, ID: uint16(s.parts.Env.Rand.Uint32()), Live: true, Parts: parts})
				}
			}
			return true
		}
	}
	trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if hostile[node] && (m.Type() == wire.TypeDone || m.Type() == wire.TypeHave) {
			return nil
		}
		return m
	})
	o := runCosted(t, trial, hostile)
	if t.Logf("relays' mean %.2f, repair %.2f", o.Upload.RelayMeanWorstBlock, o.Upload.RepairMean); o.Upload.RepairMean < 0.06 {
		t.Error("the requests had no effect")
	}
}

// A shred whose manifest was lost waits for a proof. The hostile nodes answer each block's
// first manifest by sending their neighbours a block's worth of such shreds, all false, again and again.
func TestFalseShredsWithNoProofSpoilNoRebuild(t *testing.T) {
	t.Parallel()
	trial := trial(t, 30, false, "blocks.size=300000", "duration=12s")
	hostile := turn(trial, scenario.Corrupt, 6)
	spies := spyOn(trial)
	trial.Options.Unfiltered = true
	for node := range hostile {
		s, attacked := spies[node], map[block.Ref]bool{}
		s.before = func(_ *peer.Peer, m wire.Message) bool {
			if m, ok := m.(*wire.Manifest); ok && !attacked[m.Proof.Header.Ref()] {
				ref, l := m.Proof.Header.Ref(), m.Proof.Header.Layout()
				attacked[ref] = true
				var junk []wire.Message
				for i := range 3 * l.Data {
					junk = append(junk, &wire.Shred{Block: ref, Index: uint16(l.Total - 1 - i%l.Data), Data: make([]byte, l.ShredSize)})
				}
				for _, p := range s.parts.Table.Within(ident.Subtree{})[:6] {
					s.parts.Uplink.Queue(uplink.Run{To: p, Class: wire.Live, Messages: junk})
				}
			}
			return true
		}
	}
	var arrived atomic.Int64
	for node, s := range spies {
		if !hostile[node] {
			s.before = func(_ *peer.Peer, m wire.Message) bool {
				if m, ok := m.(*wire.Shred); ok && !slices.ContainsFunc(m.Data, func(b byte) bool { return b != 0 }) {
					arrived.Add(1)
				}
				return true
			}
		}
	}
	o := runClean(t, trial)
	if least := o.Blocks * block.LayoutOf(300_000, 3).Data; arrived.Load() < int64(least) {
		t.Errorf("the attack missed: %d false shreds arrived", arrived.Load())
	}
	spoilt := o.Counters["drop_bad_encoding"]
	t.Logf("%d rebuilds spoilt in %d samples; p95 %.2f s", spoilt, o.Samples, o.Latency.P95)
	if spoilt > 0 {
		t.Errorf("%d rebuilds were spoilt at the 7 nodes attacked in %d blocks", spoilt, o.Blocks)
	}
}

// A tenth of the nodes boast, so as to be asked to measure, and say that every train crawled.
func TestFalseMeasurementsThrottleFewUplinks(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	trial := trial(t, 100, false, "blocks.size=300000", "warmup=20s", "duration=12s")
	liars := turn(trial, scenario.Mute, 10)
	trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if !liars[node] {
			return m
		}
		if report, ok := m.(*wire.TrainReport); ok {
			return &wire.TrainReport{ID: report.ID, LowerKbit: 1, UpperKbit: 1}
		}
		return boasting(m, func(c *wire.Claims) { c.UpKbit, c.DownKbit = math.MaxUint32, math.MaxUint32 })
	})
	throttled := 0
	trial.Options.Inspect = func(n *sim.Node) {
		if up, _ := n.Core().Uplink.Rates(); !liars[n.Index()] && up < 125_000 {
			throttled++
		}
	}
	o := run(t, trial)
	t.Logf("%d uplinks believed to be under 1 Mbit/s; p95 %.2f s, %d missed", throttled, o.Latency.P95, o.Missed)
	if throttled > 3 || o.Missed > 0 || len(o.Violations) > 0 {
		t.Errorf("too many, or a promise was broken: %+v", o.Violations[:min(3, len(o.Violations))])
	}
}

// boasting returns m with its claims changed, if it has any.
func boasting(m wire.Message, change func(*wire.Claims)) wire.Message {
	switch m := m.(type) {
	case *wire.Ping:
		boast := *m
		change(&boast.Claims)
		return &boast
	case *wire.Pong:
		boast := *m
		change(&boast.Claims)
		return &boast
	}
	return m
}
