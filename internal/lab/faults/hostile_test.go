package faults_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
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
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// attacks are what hostile nodes send to each of their peers, twenty times a second. They also
// relay and serve nothing. own is the hostile node's plan entry: its key is a listed producer's.
var attacks = []struct {
	name string
	send func(n *sim.Node, own *plan.Node, net attacked) []wire.Message
}{
	{"none but silence", func(*sim.Node, *plan.Node, attacked) []wire.Message { return nil }},

	{"repair requests", func(n *sim.Node, _ *plan.Node, net attacked) (flood []wire.Message) {
		r := n.Env().Rand
		if h := n.Store().Latest(net.producers[r.IntN(len(net.producers))]); h != nil {
			flood = append(flood, pullOf(h, true, 0, 64), pullOf(h, false, 0, 64))
		}
		return flood
	}},

	{"header requests", func(n *sim.Node, _ *plan.Node, net attacked) []wire.Message {
		all := slices.Repeat([]wire.Span{{First: 1, Last: 1 << 60}}, 20)
		return []wire.Message{&wire.List{Producer: net.any(n), Spans: all}, &wire.Digest{Nonce: 1}}
	}},

	{"false claims to hold blocks", func(n *sim.Node, own *plan.Node, net attacked) []wire.Message {
		r := n.Env().Rand
		h := net.sign(n, own, 1+r.Uint64N(1000))
		return []wire.Message{
			&wire.Have{Block: block.Ref(r.Uint64()), Late: true},
			&wire.Headers{Producer: wire.ProducerOf(own.Key), End: true, Entries: []wire.Entry{{Header: h, AgeMs: r.Uint32N(60_000)}}},
		}
	}},

	{falseHeads, func(*sim.Node, *plan.Node, attacked) []wire.Message { return []wire.Message{&wire.Hint{}} }},

	{"far-future numbers", func(n *sim.Node, own *plan.Node, net attacked) []wire.Message {
		h := net.sign(n, own, 1<<30+n.Env().Rand.Uint64N(1<<63))
		return []wire.Message{&wire.Headers{Producer: wire.ProducerOf(own.Key), End: true, Entries: []wire.Entry{{Header: h}}}}
	}},
}

// falseHeads is the attack that begs to be asked, and answers with lies.
const falseHeads = "false heads"

// lie returns an answer like m, with heads that no producer has reached.
func (a attacked) lie(m *wire.Heads, r *rand.Rand) *wire.Heads {
	lie := &wire.Heads{Nonce: m.Nonce, Ready: true}
	for _, key := range a.producers[:min(len(a.producers), 16)] {
		top := 2 + r.Uint64N(1<<r.IntN(60))
		base := []uint64{1, top / 2}[r.IntN(2)]
		lie.Heads = append(lie.Heads, wire.Head{
			Producer: wire.ProducerOf(key), Base: base, Start: base, Settled: top, Through: top, Top: top, Tip: r.Uint32(), Forks: r.Uint32(),
		})
	}
	return lie
}

// attacked is what hostile nodes know of the network.
type attacked struct {
	name      string
	producers []ident.Key
}

func (a attacked) any(n *sim.Node) wire.Producer {
	return wire.ProducerOf(a.producers[n.Env().Rand.IntN(len(a.producers))])
}

// sign returns a genuine header for a body that does not exist.
func (a attacked) sign(n *sim.Node, own *plan.Node, seq uint64) block.Header {
	h := block.Header{Producer: own.Key, Seq: seq, Size: 1_500_000, Beta: 1}
	_, _ = n.Env().Entropy.Read(h.Hash[:])
	h.Sig = n.Suite().Sign(own.Private, h.Signed(a.name))
	return h
}

// openNetwork has 100 nodes and the reference's blocks with -huge, else few nodes and smaller blocks.
func openNetwork() *plan.Plan {
	s := reference(100, 30*time.Second)
	if !longtest.Huge() {
		s = reference(12, 12*time.Second)
		s.Blocks.Size = scenario.Sizes{Min: 100_000, Max: 100_000}
	}
	s.Blocks.ProducerLink = scenario.Names{"cloud", "vps"}
	s.Blocks.Producers = min(s.Blocks.Producers, max(1, s.Nodes/10))
	return must(plan.New(s))
}

// A tenth of the nodes are hostile, on the fastest links. One node joins amid the attack.
func TestHostilePeersCostLittleAndBreakNoPromise(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, attack := range attacks {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			p := openNetwork()
			trial, honest := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}, len(p.Nodes)+1
			joiner := addJoiner(p, "cable", 5*time.Second)
			for range honest / 10 {
				node := p.AddNode(p.Nodes[p.Bootstrap()[0]].Place, ident.Subtree{})
				p.Nodes[node].Producer = true
				p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Mute, Nodes: []int{node}})
			}
			net := attacked{p.Network().Name, p.Network().Producers}
			for node := honest; node < len(p.Nodes); node++ {
				var flood func(*sim.Node)
				flood = func(n *sim.Node) {
					for _, m := range attack.send(n, &p.Nodes[node], net) {
						for _, to := range n.Peers() {
							n.Core().Uplink.Send(to, wire.Live, m)
						}
					}
					n.After(50*time.Millisecond, flood)
				}
				trial.Options.Calls = append(trial.Options.Calls, sim.Call{Node: node, Do: flood})
			}
			if r := rand.New(plan.Source(p.Seed, falseHeads)); attack.name == falseHeads {
				trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
					if heads, ok := m.(*wire.Heads); ok && node >= honest {
						return net.lie(heads, r)
					}
					return m
				})
			}
			memory := 0
			trial.Options.Inspect = func(n *sim.Node) {
				if n.Index() < honest {
					memory = max(memory, footprint.Of(n.Core()))
				}
			}
			o := run(t, trial)
			keeps(t, o, 4)
			joined := readyAfter(t, o.Record.Nodes[joiner], 5*time.Second)
			t.Logf("p95 %.2f s, upload %.2f, relays' mean %.2f, most memory %.2f MB, CPU %.0f ms a block, joiner ready in %.1f s",
				o.Latency.P95, o.Upload.Mean, o.Upload.RelayMeanWorstBlock, float64(memory)/1e6, o.Cost.CPUMsPerNodeBlock, joined.Seconds())
			if o.Counters["became_unready"] > 0 || o.Latency.P95 > 1.5 || memory > 8e6 {
				t.Errorf("nodes became unready %d times, or the figures are out of bounds", o.Counters["became_unready"])
			}
		})
	}
}

// miscoder signs a Merkle root over shreds of which every fifth of the parity is not part of the block's encoding.
type miscoder struct{ suite.Suite }

func (m miscoder) Encode(body []byte, beta int) *shred.Coded {
	coded := m.Suite.Encode(body, beta)
	shreds := slices.Clone(coded.Shreds)
	for i := coded.Layout.Data; i < len(shreds); i += 5 {
		shreds[i] = make([]byte, len(shreds[i]))
	}
	return shred.Commit(coded.Layout, shreds)
}

// The checker holds every node to the same bytes, in time, for this producer as for the others.
func TestAnInvalidEncodingNeitherSplitsNodesNorStallsOtherProducers(t *testing.T) {
	t.Parallel()
	p := openNetwork()
	bad := p.AddNode(p.Nodes[p.Bootstrap()[0]].Place, ident.Subtree{})
	p.Nodes[bad].Producer = true
	for i := 0; i < len(p.Slots); i += 2 {
		p.Slots[i].Producer = bad
	}
	o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1, Real: true, Configure: func(node int, config *core.Config) {
		if node == bad {
			config.Suite = miscoder{config.Suite}
		}
	}}})
	keeps(t, o, 3)
	worst := map[bool]float64{}
	for _, b := range o.PerBlock {
		worst[b.Producer == bad] = max(worst[b.Producer == bad], float64(b.P95))
	}
	t.Logf("worst p95: its blocks %.2f s, the others' %.2f s; upload %.2f, relays' mean %.2f", worst[true], worst[false], o.Upload.Mean, o.Upload.RelayMeanWorstBlock)
	if worst[false] > 1.5 || o.Counters["fetched_bytes"] == 0 {
		t.Error("the others' blocks were late, or the invalid encoding had no effect")
	}
}

func TestTheChainsControlTrafficIsSmall(t *testing.T) {
	t.Parallel()
	p := openNetwork()
	trial, sent := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}, make([]int, len(p.Nodes))
	for node := range p.Nodes {
		trial.Options.Calls = append(trial.Options.Calls, sim.Call{Node: node, Do: func(*sim.Node) { sent[node] = 0 }})
	}
	trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if f := m.Type().Family(); f == wire.FamilyChain || f == wire.FamilyPull && m.Type() != wire.TypeChunk && m.Type() != wire.TypeProofs {
			sent[node] += uplink.WireSize(m)
		}
		return m
	})
	o, total := run(t, trial), 0
	for _, bytes := range sent {
		total += bytes
	}
	each := total / len(sent) / o.Blocks
	if t.Logf("%d bytes for each node and block", each); each > 15_000 {
		t.Error("that is over 1% of a full-size block")
	}
}

func TestEveryoneEndsWholeAfterTheOutagesScenario(t *testing.T) {
	if !longtest.Huge() {
		t.Skip("needs -huge")
	}
	s := must(scenario.Load("../../../scenarios/outages.toml"))
	s.Nodes, s.Seed = 300, *first
	o := run(t, &faults.Trial{Plan: must(plan.New(s))})
	keeps(t, o, 5)
	t.Logf("p95 %.2f s, %d missed", o.Latency.P95, o.Missed)
}
