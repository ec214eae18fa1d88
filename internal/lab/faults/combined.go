package faults

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// DrawCombined returns a trial in which features meet: trusted nodes, sentries, spans, streamed and large blocks, judges, and votes that may be large and in groups, on links
// that are worse than the promises allow. The checker knows nothing of judges, so only the nodes' own failures count.
func DrawCombined(seed uint64) (*Trial, error) {
	d := drawing{&Trial{Options: sim.Options{Workers: 1, LeastStaged: 1 << 20}}, rand.New(plan.Source(seed, "combined"))}
	s := d.network(seed, Full)
	s.Nodes, s.Blocks.Producers, s.Drain.Duration = 6+d.IntN(7), 1+d.IntN(3), calm
	s.Duration.Duration = storm + calm
	s.Blocks.Size = []scenario.Sizes{{Min: 300_000, Max: 2_000_000}, {Min: 5_000_000, Max: 7_000_000}}[d.IntN(2)]
	if s.Blocks.Size.Min > 2_000_000 {
		s.HeaderVersion = 3
	}
	var err error
	if d.Plan, err = plan.New(s); err != nil {
		return nil, err
	}
	for range d.IntN(6) {
		d.Plan.Faults = append(d.Plan.Faults, d.fault(), d.badLink())
	}
	if seed%2 == 1 {
		d.AddTrustedNodes()
	}
	for _, add := range []func(){d.AddStreaming, d.AddMempool, d.sentries, d.judges} {
		if d.IntN(4) > 0 {
			add()
		}
	}
	if d.IntN(4) > 0 {
		d.AddVotes(Full)
		d.AddLargeVotes()
		d.AddReaders()
	}
	return d.Trial, nil
}

// badLink draws heavy loss or a slow downlink for one node.
func (d drawing) badLink() plan.Fault {
	loss := 0.1 + d.Float64()/4
	conditions := []link.Conditions{{Loss: &loss, Duplicate: d.Float64() / 5, Reorder: d.Float64() / 5}, {DownMbit: 2 + 12*d.Float64()}}
	return plan.Fault{Kind: scenario.Degrade, At: d.moment(), For: d.between(calm, longestFault), Nodes: d.victims()[:1], Link: conditions[d.IntN(2)]}
}

// sentries hides about a third of the nodes behind some of the bootstrap nodes. Half of those remember the other nodes
// from a run in the open.
func (d drawing) sentries() {
	address := func(node int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(node), 0, 1}), 7400)
	}
	addresses := func(nodes []int) (all []netip.AddrPort) {
		for _, node := range nodes {
			all = append(all, address(node))
		}
		return all
	}
	sentries := d.Plan.Bootstrap()
	sentries = sentries[:1+d.IntN(len(sentries))]
	hidden := d.Plan.Select(func(n *plan.Node) bool { return !n.Bootstrap && d.IntN(3) == 0 })
	d.Options.Address = address
	d.configure(func(node int, c *core.Config) {
		if slices.Contains(sentries, node) {
			for _, validator := range hidden {
				c.PrivatePeers = append(c.PrivatePeers, d.Plan.Nodes[validator].Key)
			}
		}
		if nth := slices.Index(hidden, node); nth >= 0 {
			c.BehindSentries, c.Bootstrap = true, chain.BootstrapAt(addresses(sentries)...)
			if nth%2 == 0 {
				c.Remembered = slices.Concat(c.Remembered, addresses(d.Plan.Initial()))
			}
		}
	})
}

// judges gives half of the nodes a judge that rejects some blocks, and puts off others a few times. In half of the trials
// nearly all nodes have one, and they agree on a third of the blocks, so that few hold those bodies. A node that claims
// the body of a block that it has passed fails.
func (d drawing) judges() {
	judging := d.Plan.Select(func(*plan.Node) bool { return d.IntN(2) == 0 })
	agree := d.IntN(2) == 0
	if agree {
		judging = d.Plan.Select(func(*plan.Node) bool { return d.IntN(8) > 0 })
	}
	stores := make([]*store.Store, len(d.Plan.Nodes))
	d.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if ref := claimedBy(m, d.Plan.Nodes[node].Key); ref != 0 && stores[node].HeaderByRef(ref) != nil && stores[node].ByRef(ref) == nil {
			panic(fmt.Sprintf("a %T claims the body of a passed block", m))
		}
		return m
	})
	d.configure(func(node int, c *core.Config) {
		if stores[node] = c.Store; !slices.Contains(judging, node) {
			return
		}
		asked := map[block.Ref]int{}
		c.JudgeBlock = func(h *block.Header) judge.Verdict {
			chance := rand.New(rand.NewPCG(uint64(h.Ref()), uint64(node)))
			asked[h.Ref()]++
			switch {
			case chance.IntN(12) == 0, agree && h.Ref()%3 == 0:
				return judge.Reject
			case chance.IntN(3) == 0 && asked[h.Ref()] <= chance.IntN(8):
				return judge.NotYet
			}
			return judge.Accept
		}
	})
}

// claimedBy returns the block that a node's message says it has saved, or zero.
func claimedBy(m wire.Message, sender ident.Key) block.Ref {
	if have, ok := m.(*wire.Have); ok {
		return have.Block
	} else if receipt, ok := m.(*wire.Receipt); ok && receipt.Replica == sender {
		return receipt.Block
	}
	return 0
}
