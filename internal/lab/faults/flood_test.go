package faults_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// siege is a network in which hostile nodes on the fastest links pull blocks that they have already.
type siege struct {
	faults.Trial
	honest int // the nodes that it began with
	// wave is how many hostile nodes come at once.
	wave int
	// every is the time between a hostile node's requests to each of its peers.
	every time.Duration
	// minKbit is the uplink below which a peer is left alone.
	minKbit uint32
}

// newSiege has 100 nodes and blocks of 300 KB with -huge, else 40 and 70 KB. The given number of
// blocks are published, one every 3 s from the start.
func newSiege(duration time.Duration, blocks int) *siege {
	nodes, size := 40, 70_000
	if longtest.Huge() {
		nodes, size = 100, 300_000
	}
	s := reference(nodes, duration)
	s.Seed, s.Blocks.Size, s.Blocks.Producers = *first, scenario.Sizes{Min: size, Max: size}, 2
	p := must(plan.New(s))
	p.Slots = slices.DeleteFunc(p.Slots, func(slot plan.Slot) bool { return slot.At >= time.Duration(blocks)*s.Blocks.Interval.Duration })
	return &siege{Trial: faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}, honest: nodes, wave: nodes / 10, every: 250 * time.Millisecond}
}

// attack adds a wave of hostile nodes that come at one time and stay for
// another, or for good if that is zero. Each asks each of its peers for all blocks, so many times over.
func (s *siege) attack(at, stay time.Duration, times int) {
	p := s.Plan
	for range s.wave {
		node := p.AddNode(p.Nodes[p.Bootstrap()[0]].Place, ident.Subtree{})
		p.Nodes[node].Joiner = true
		p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Mute, Nodes: []int{node}}, plan.Fault{Kind: scenario.Join, At: at, Nodes: []int{node}})
		if stay > 0 {
			p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: at + stay, Nodes: []int{node}})
		}
		var (
			round []*wire.Pull
			done  int
			id    uint16
			pull  func(*sim.Node)
		)
		pull = func(n *sim.Node) {
			if !n.Up() || len(round) == 0 && done == times {
				return
			}
			if n.After(s.every, pull); !n.Core().Chain.Ready() {
				return
			}
			if len(round) == 0 {
				round, done = requestsForAll(n), done+1
				return
			}
			id++
			round[0].ID = id
			for _, to := range n.Peers() {
				if to.UpKbit >= s.minKbit {
					n.Core().Uplink.Send(to, wire.Live, round[0])
				}
			}
			round = round[1:]
		}
		s.Options.Calls = append(s.Options.Calls, sim.Call{At: at + time.Second, Node: node, Do: pull})
	}
}

const endlessly = -1

// requestsForAll names every chunk that a node holds, in a random order of small requests.
func requestsForAll(n *sim.Node) (pulls []*wire.Pull) {
	const piece = 64
	var held []*block.Header
	for _, producer := range n.Store().Producers() {
		for seq := range n.Store().Latest(producer).Seq {
			held = append(held, n.Store().Headers(producer, seq+1)...)
		}
	}
	for _, h := range held {
		l := h.Layout()
		for first := 0; first < l.DataStripes(); first += piece / l.StripeLen {
			pulls = append(pulls, pullOf(h, true, first, piece))
		}
	}
	n.Env().Rand.Shuffle(len(pulls), func(i, j int) { pulls[i], pulls[j] = pulls[j], pulls[i] })
	return pulls
}

// pullOf asks for about so many data shreds, from one stripe on.
func pullOf(h *block.Header, live bool, first, shreds int) *wire.Pull {
	l, pull := h.Layout(), &wire.Pull{Live: live}
	pull.Block, pull.RefTail = h.LongRef()
	for stripe := first; stripe < min(first+shreds/l.StripeLen, l.DataStripes()); stripe++ {
		pull.Parts = append(pull.Parts, wire.Part{Stripe: uint16(stripe), Shreds: 1<<l.StripeLen - 1, Proof: true})
	}
	return pull
}

// endure runs the siege, and fails unless the promises up to last were kept.
func (s *siege) endure(t *testing.T, last int) *faults.Outcome {
	t.Helper()
	memory := 0
	s.Options.Inspect = func(n *sim.Node) {
		if n.Index() < s.honest && n.Up() {
			memory = max(memory, footprint.Of(n.Core()))
		}
	}
	slices.SortStableFunc(s.Plan.Faults, func(a, b plan.Fault) int { return int(a.At - b.At) })
	o := run(t, &s.Trial)
	keeps(t, o, last)
	t.Logf("relays' mean %.2f in the worst block, most memory %.2f MB, %d requests over the budget",
		o.Upload.RelayMeanWorstBlock, float64(memory)/1e6, o.Counters["drop_pull_budget"])
	return o
}

// caughtUp fails unless the nodes end with every block. It returns how long after a time the last was saved.
func caughtUp(t *testing.T, o *faults.Outcome, since time.Duration, nodes ...int) (took time.Duration) {
	t.Helper()
	saved := map[record.Block]bool{}
	for _, n := range o.Record.Nodes {
		for _, s := range n.Saves {
			saved[record.Block{Producer: s.Producer, Seq: s.Seq}] = true
		}
	}
	for _, node := range nodes {
		n := o.Record.Nodes[node]
		if held := len(n.Inventories[len(n.Inventories)-1].Blocks); held != len(saved) {
			t.Fatalf("node %d ends with %d of %d blocks", node, held, len(saved))
		}
		took = max(took, n.Saves[len(n.Saves)-1].At-since)
	}
	return took
}

// With -huge the flood lasts for as long as blocks are kept.
func TestAFloodOfRequestsForOldBlocksBreaksNoPromise(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const old = 150 * time.Second
	duration, every := 6*time.Minute, 250*time.Millisecond
	if longtest.Huge() {
		duration, every = 89*time.Minute, time.Second
	}
	for name, attack := range map[string]func(*siege){
		"again and again":      func(s *siege) { s.attack(0, 0, endlessly) },
		"once from every node": func(s *siege) { s.attack(old, 0, 1) },
		"only from fast nodes": func(s *siege) { s.minKbit = 50_000; s.attack(0, 0, endlessly) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiege(duration, 5)
			s.every = every
			attack(s)
			s.endure(t, 4)
		})
	}
}

// A new identity cannot be told from a node that joins, so it is served. The bound on the whole run's
// upload holds all the same, and a joiner from another subnet is not kept waiting.
func TestFreshIdentitiesFromEightSubnetsBreakNoPromise(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const waves, stay, subnets = 10, 12 * time.Second, 8
	for _, identities := range []int{80, 800} {
		t.Run(fmt.Sprint(identities), func(t *testing.T) {
			if t.Parallel(); identities > 80 && !longtest.Huge() {
				t.Skip("needs -huge")
			}
			const begin, at = time.Minute, time.Minute + (waves-2)*stay
			s := newSiege(begin+(waves+1)*stay, 40)
			s.wave = identities / waves
			for wave := range time.Duration(waves) {
				s.attack(begin+wave*stay, stay, endlessly)
			}
			joiner := addJoiner(s.Plan, "cable", at)
			s.Options.Address = func(node int) netip.AddrPort {
				subnet, host := subnets+node, 1
				if hostile := node - s.honest; hostile >= 0 && node != joiner {
					subnet, host = hostile%subnets, 1+hostile/subnets
				}
				return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18 + byte(subnet>>8), byte(subnet), byte(host)}), 7400)
			}
			o := s.endure(t, 4)
			t.Logf("the run's mean is %.2f; a joiner took %v", o.Upload.RunMean, caughtUp(t, o, at, joiner))
			if o.Counters["drop_pull_budget"] == 0 {
				t.Error("the flood never met the budget")
			}
		})
	}
}

// The flood has used up what is free for all before the honest nodes begin to ask.
func TestNodesCatchUpAmidAFloodOfRequests(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const at, duration = 5 * time.Minute, 8 * time.Minute
	for name, behind := range map[string]func(*siege) []int{
		"a joiner": func(s *siege) []int { return []int{addJoiner(s.Plan, "cable", at)} },
		"as many joiners as nodes": func(s *siege) (joiners []int) {
			for range s.honest {
				joiners = append(joiners, addJoiner(s.Plan, "cable", at))
			}
			return joiners
		},
		"a node wiped three times": func(s *siege) []int {
			node := []int{addJoiner(s.Plan, "cable", 0)}
			for i := range time.Duration(3) {
				s.Plan.Faults = append(s.Plan.Faults, plan.Fault{Kind: scenario.Kill, At: at - i*45*time.Second - time.Second, For: time.Second, Nodes: node, Disk: scenario.Empty})
			}
			return node
		},
		"all but the three that a partition left with the blocks": func(s *siege) []int {
			p := s.Plan
			few := p.Select(func(n *plan.Node) bool { return n.Producer })
			few = append(few, p.Select(func(n *plan.Node) bool { return !n.Producer && !n.NAT })[1])
			p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Partition, For: at, Nodes: few})
			all := make([]int, s.honest)
			for node := range all {
				all[node] = node
			}
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiege(duration, 20)
			s.attack(0, 0, endlessly)
			nodes := behind(s)
			t.Logf("caught up in %v", caughtUp(t, s.endure(t, 4), at, nodes...))
		})
	}
}

func TestANodeAwayFor59MinutesCatchesUpAmidAFloodOfRequests(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const away = 59 * time.Minute
	s := newSiege(away+5*time.Minute, 20)
	s.every = 2 * time.Second
	s.attack(0, 0, endlessly)
	node := addJoiner(s.Plan, "dsl", 0)
	s.Plan.Faults = append(s.Plan.Faults, plan.Fault{Kind: scenario.Kill, At: 5 * time.Second, For: away, Nodes: []int{node}})
	t.Logf("caught up in %v", caughtUp(t, s.endure(t, 4), 5*time.Second+away, node))
}
