package faults_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Each bug is looked for in the random schedules in which a key moves. The one that catches it must pass without it.
func TestMovingKeysCatchPlantedBugs(t *testing.T) {
	const tries = 400
	for _, bug := range []struct {
		name  string
		plant func(*faults.Trial)
		rule  check.Rule
	}{
		{"receipts for both versions", plantEagerReceipts, check.FalseReceipt},
		{"a rival ignored", plantDeafness, check.RivalIgnored},
		{"a rival made up", plantPhantom, check.FalseRival},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var tried, caught int
			for seed := *first; seed < *first+max(*schedules, tries) && (caught == 0 || *schedules > 0); seed++ {
				s := schedule{seed: seed}
				trial := s.draw()
				if trial.Plan.Standbys == nil || *schedules == 0 && len(trial.Plan.Nodes) > quickNodes {
					continue
				}
				tried++
				bug.plant(trial)
				if run(t, trial).Broken[bug.rule] > 0 && len(run(t, s.draw()).Breaking(check.Promises)) == 0 {
					caught++
				}
			}
			if caught == 0 {
				t.Fatalf("no schedule that passes without the bug broke %v with it", bug.rule)
			}
			t.Logf("caught by %d of %d schedules", caught, tried)
		})
	}
}

// With both bugs a number is confirmed twice by the same replicas.
func TestANumberThatIsConfirmedTwiceIsCaught(t *testing.T) {
	t.Parallel()
	k, _ := publishAtAHeal(1, 0)
	plantEagerReceipts(k.Trial)
	plantDeafness(k.Trial)
	if broken := run(t, k.Trial).Broken; broken[check.ConfirmedTwice] == 0 {
		t.Errorf("the broken rules are %v", broken)
	}
}

// plantEagerReceipts has a replica that holds two versions of a number give a receipt for each.
func plantEagerReceipts(t *faults.Trial) {
	nodes := handles(t)
	t.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		// A list without an end is how a replica answers a Confirm with the version that it saved first, and its latest block.
		refusal, ok := m.(*wire.Headers)
		if !ok || refusal.End || len(refusal.Entries) == 0 || len(refusal.Entries) > 2 || nodes[node] == nil {
			return m
		}
		first := &refusal.Entries[0].Header
		for _, h := range nodes[node].Store().Versions(first.Producer, first.Seq) {
			if h.Hash != first.Hash {
				return &wire.Receipt{Block: h.Ref(), Replica: t.Plan.Nodes[node].Key}
			}
		}
		return m
	})
}

// plantDeafness has a node report a block as confirmed a second after it has met a rival.
func plantDeafness(t *faults.Trial) {
	nodes := handles(t)
	t.Options.WrapClient = func(node int, c sim.Client) sim.Client {
		return misreporting{c, func(progress chain.Progress, report func(chain.Progress)) {
			if _, contested := errors.AsType[*chain.RivalError](progress.Err); !contested || progress.Header == nil {
				report(progress)
				return
			}
			nodes[node].After(time.Second, func(n *sim.Node) {
				if n.Up() {
					report(chain.Progress{Header: progress.Header, Confirmed: true})
				}
			})
		}}
	}
}

// plantPhantom has a node name its own block as the rival.
func plantPhantom(t *faults.Trial) {
	wrapClient(t, func(c sim.Client) sim.Client {
		return misreporting{c, func(progress chain.Progress, report func(chain.Progress)) {
			if rival, contested := errors.AsType[*chain.RivalError](progress.Err); contested {
				rival.Rival = rival.Hash
			}
			report(progress)
		}}
	})
}

// misreporting passes the progress of each publish through a function.
type misreporting struct {
	sim.Client
	pass func(progress chain.Progress, report func(chain.Progress))
}

func (m misreporting) Publish(request chain.Request, report func(chain.Progress)) {
	m.Client.Publish(request, func(progress chain.Progress) { m.pass(progress, report) })
}
