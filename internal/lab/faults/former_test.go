package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// removal is a run in which a few nodes and the producer hold its block 2 when the others have removed it.
type removal struct {
	nodes, few int
	// hostile says that the few never remove the key, and that it signs the block afterwards. Otherwise it signs behind a
	// partition, and all remove it before the heal.
	hostile bool
}

// reach is how many of the other nodes hold the block at some time, and how many name it in their status instead.
type reach struct{ of, hold, name int }

func (r reach) String() string {
	return fmt.Sprintf("%d hold and %d name it of %d", r.hold, r.name, r.of)
}

// play returns the reach 10 s and 30 s after the others could first hear of the block.
func (r removal) play(t *testing.T, seed uint64) (confirmed bool, after [2]reach) {
	const heal = 20 * time.Second
	k := newOneKey(seed, r.nodes, heal+31*time.Second)
	few := append(slices.Clone(k.others[len(k.others)-r.few:]), k.producer)
	k.publish(k.producer, 0, 1000)
	if r.hostile {
		k.publish(k.producer, heal, 1000)
	} else {
		k.suffer(plan.Fault{Kind: scenario.Partition, At: 2 * time.Second, For: heal - 2*time.Second, Nodes: few})
		k.publish(k.producer, 3*time.Second, 1000)
	}
	var key ident.Key
	call := func(at time.Duration, node int, do func(*sim.Node)) {
		k.Options.Calls = append(k.Options.Calls, sim.Call{At: at, Node: node, Do: do})
	}
	call(time.Second, k.producer, func(n *sim.Node) { key = n.Core().Chain.Network().Producers[0] })
	for node := range r.nodes {
		if !r.hostile || !slices.Contains(few, node) {
			call(heal-2*time.Second, node, func(n *sim.Node) {
				network := n.Core().Chain.Network()
				members := network.Members()
				members.Producers = nil
				n.Core().SetNetwork(network.With(members))
			})
		}
		if slices.Contains(few, node) {
			continue
		}
		for i, wait := range []time.Duration{10 * time.Second, 30 * time.Second} {
			call(heal+wait, node, func(n *sim.Node) {
				after[i].of++
				if n.Store().Head(key) == 2 {
					after[i].hold++
				} else if n.Core().Chain.Status().Excluded != nil {
					after[i].name++
				}
			})
		}
	}
	// The checker does not know of former producers, so its verdict is left aside.
	return run(t, k.Trial).Record.Nodes[k.producer].Publishes[1].Confirmed, after
}

func TestAConfirmedBlockOfARemovedProducerLeavesItsPartition(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if confirmed, after := (removal{nodes: 40, few: 5}).play(t, 1); !confirmed || after[0].hold != after[0].of {
		t.Errorf("confirmed: %v; after 10 s %v", confirmed, after[0])
	}
	if _, after := (removal{nodes: 40, hostile: true}).play(t, 1); after[1].hold > 0 || after[1].name == 0 {
		t.Errorf("of a block that a removed key signed with no accomplice, %v", after[1])
	}
}

// TestTheReachOfARemovedProducersBlock checks at larger sizes that a key without accomplices gains nothing, and logs the reach.
func TestTheReachOfARemovedProducersBlock(t *testing.T) {
	if !longtest.Huge() {
		t.Skip("needs -huge")
	}
	for _, r := range []removal{
		{10, 3, false}, {100, 3, false}, {100, 10, false}, {1000, 10, false}, {1000, 50, false},
		{100, 0, true}, {1000, 0, true}, {100, 1, true}, {100, 2, true}, {100, 3, true}, {1000, 2, true}, {1000, 10, true},
	} {
		t.Run(fmt.Sprint(r), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 3; seed++ {
				confirmed, after := r.play(t, seed)
				t.Logf("%+v: confirmed: %v; after 10 s %v; after 30 s %v", r, confirmed, after[0], after[1])
				if r.hostile && r.few == 0 && after[1].hold > 0 {
					t.Error("the history was extended")
				}
			}
		})
	}
}
