package push

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var everyNode = flag.Bool("every-node", false, "make every node the origin, and the lost delegate, in turn")

// some returns how many of a network's nodes take their turn.
func some(nodes int) int {
	if *everyNode {
		return nodes
	}
	return min(nodes, 20)
}

type stripeID struct {
	block block.Ref
	index uint16
}

// A relay that redirects a stripe within its own subtree gives up its duty, and is then a member like
// any other. So each redirect excuses one more arrival at that relay. So does one over a punched hole,
// of which the relay may not have heard yet, for one arrival in 200 at most. Nothing else does.
func TestWithNoParityAndNoRepairEveryNodeGetsEachStripeOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, nodes := range []int{2, 3, 4, 7, 20, 66, 130, 300} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			if nodes > 130 {
				longtest.Only(t)
			}
			origins := some(nodes)
			trial := trial(t, nodes, true, "beta=1", "blocks.size=[1,60000]", "blocks.interval=100ms", fmt.Sprintf("duration=%dms", 100*origins))
			for i := range trial.Plan.Slots {
				trial.Plan.Slots[i].At += time.Second // tables lag the last join, which only repair makes up for
				trial.Plan.Nodes[i].Producer, trial.Plan.Slots[i].Producer = true, i
			}
			spies := spyOn(trial)
			got, redirected := make([]map[stripeID]int, nodes), make([]map[stripeID]int, nodes)
			inGroup := make([]map[stripeID]int, nodes)
			for i, s := range spies {
				s.pushOnly = true
				s.patient = true
				got[i], redirected[i] = map[stripeID]int{}, map[stripeID]int{}
				inGroup[i] = map[stripeID]int{}
				s.before = func(from *peer.Peer, m wire.Message) bool {
					if m, ok := m.(*wire.Manifest); ok {
						id := stripeID{m.Proof.Header.Ref(), m.Proof.Stripe}
						if got[i][id]++; !from.Reachable && !s.parts.Table.Reachable() {
							inGroup[i][id] = 1
						}
					}
					return true
				}
			}
			trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
				if m, ok := m.(*wire.Manifest); ok && m.Redirects > 0 {
					redirected[node][stripeID{m.Proof.Header.Ref(), m.Proof.Stripe}]++
				}
				return m
			})
			runClean(t, trial)
			arrivals, excused := 0, 0
			for origin, s := range spies[:origins] {
				if len(s.own) != 1 {
					t.Fatalf("node %d published %d blocks", origin, len(s.own))
				}
				for stripe := range s.own[0].Layout().Stripes() {
					id := stripeID{s.own[0].Ref(), uint16(stripe)}
					for node := range nodes {
						if n := got[node][id]; node != origin && (n == 0 || n > 1+redirected[node][id]+inGroup[node][id]) {
							t.Fatalf("node %d got stripe %d from node %d %d times, and redirected it %d times", node, stripe, origin, n, redirected[node][id])
						}
						if arrivals++; node != origin && got[node][id] > 1+redirected[node][id] {
							excused++
						}
					}
				}
			}
			if t.Logf("%d of %d came twice over a new hole", excused, arrivals); excused*200 > arrivals {
				t.Error("that is more than lagging claims explain")
			}
		})
	}
}

// The first delegate of each redirect loses its score while the stripe is queued. Left to chance, that happens in about one run of a hundred.
func TestARedirectThatIsWithdrawnUnsentGoesToAnotherRelay(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "redirects found no other delegate")
	trial := trial(t, 66, true, "beta=1", "blocks.size=[1,60000]", "blocks.interval=100ms", "duration=2s")
	for _, s := range spyOn(trial) {
		withdrawn := map[stripeID]bool{}
		s.handing = func(to *peer.Peer, m *wire.Manifest) {
			if id := (stripeID{m.Proof.Header.Ref(), m.Proof.Stripe}); m.Redirects > 0 && !withdrawn[id] {
				withdrawn[id] = true
				to.Blame(s.parts.Env.Now())
				to.Blame(s.parts.Env.Now())
			}
		}
	}
	if o := run(t, trial); o.Counters["drop_no_delegate"] > 0 {
		t.Errorf("%v of %v redirects found no other delegate", o.Counters["drop_no_delegate"], o.Counters["stripes_redirected"])
	}
}

func TestWithNoReroutingAndNoPullLosingAnyOneDelegateCutsOffNobody(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		nodes int
		size  string
		seed  int
	}{{8, "1", 1}, {8, "1500000", 1}, {8, "1500000", 6}, {40, "[1,4000]", 1}, {40, "200000", 1}, {160, "[1,60000]", 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if c.nodes > 40 {
				longtest.Only(t)
			}
			interval := max(200, 8000/c.nodes)
			trial := trial(t, c.nodes, true, "blocks.size="+c.size, "blocks.producers=1", fmt.Sprint("seed=", c.seed),
				fmt.Sprintf("blocks.interval=%dms", interval), fmt.Sprintf("duration=%dms", interval*some(c.nodes)))
			spies := spyOn(trial)
			for node, s := range spies { // node i acks and swallows what it is handed of block i+1, and no audit finds out
				s.pushOnly = true
				s.before = func(from *peer.Peer, m wire.Message) bool {
					if m, ok := m.(*wire.Manifest); ok && m.Proof.Header.Seq == uint64(node+1) {
						s.parts.Uplink.Send(from, wire.Control, &wire.Ack{Block: m.Proof.Header.Ref(), Stripe: m.Proof.Stripe, Shreds: m.Shreds})
						return false
					}
					return m.Type() != wire.TypeSeen
				}
			}
			run(t, trial)
			producer := trial.Plan.Select(func(n *plan.Node) bool { return n.Producer })[0]
			if len(spies[producer].own) != some(c.nodes) {
				t.Fatalf("%d blocks were published", len(spies[producer].own))
			}
			for lost, h := range spies[producer].own {
				for node, s := range spies {
					if node != lost && node != producer && !s.rebuilt[h.Ref()] {
						t.Errorf("without node %d, node %d could not rebuild %d bytes", lost, node, h.Size)
					}
				}
			}
		})
	}
}
