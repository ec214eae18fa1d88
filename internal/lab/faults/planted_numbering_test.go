package faults_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Each bug is looked for in the random schedules in which a key moves. The one that catches it must pass without it.
func TestMovingKeysCatchPlantedBugs(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const tries = 400
	for _, bug := range []struct {
		name  string
		plant func(*faults.Trial)
		rule  check.Rule
	}{
		{"siblings left out", plantSiblings(0), check.Undelivered},
		{"siblings twice", plantSiblings(2), check.Repeated},
		{"a sibling unnamed", plantAnswer(func(p *chain.Progress) { p.Siblings = nil }), check.SiblingUnnamed},
		{"a sibling made up", plantAnswer(func(p *chain.Progress) { p.Siblings = append(p.Siblings, p.Header.Hash) }), check.FalseSibling},
		{"an early receipt", plantEarlyReceipts, check.FalseReceipt},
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

// plantEarlyReceipts has a node give a receipt in place of its first request for a block's data.
func plantEarlyReceipts(t *faults.Trial) {
	done := make([]bool, len(t.Plan.Nodes))
	t.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if pull, ok := m.(*wire.Pull); ok && !done[node] {
			done[node] = true
			return &wire.Receipt{Block: pull.Block, Replica: t.Plan.Nodes[node].Key}
		}
		return m
	})
}

// plantSiblings has streams hand over each sibling so many times.
func plantSiblings(times int) func(*faults.Trial) {
	return func(t *faults.Trial) {
		wrapClient(t, func(c sim.Client) sim.Client { return miscounting{c, times} })
	}
}

type miscounting struct {
	sim.Client
	times int
}

func (m miscounting) Follow(after stream.Cursor) sim.Follower {
	return &miscounted{Follower: m.Client.Follow(after), times: m.times}
}

func (m miscounting) FollowFromStart() sim.Follower {
	return &miscounted{Follower: m.Client.FollowFromStart(), times: m.times}
}

type miscounted struct {
	sim.Follower
	times, left int
	sibling     stream.Event
}

func (m *miscounted) NextBody() (stream.Event, bool, error) {
	for m.left == 0 {
		e, ok, err := m.Follower.NextBody()
		if !ok || e.Kind != stream.Sibling {
			return e, ok, err
		}
		m.sibling, m.left = e, m.times
	}
	m.left--
	return m.sibling, true, nil
}

// plantAnswer changes each confirmation.
func plantAnswer(change func(*chain.Progress)) func(*faults.Trial) {
	return func(t *faults.Trial) {
		wrapClient(t, func(c sim.Client) sim.Client {
			return misreporting{c, func(progress chain.Progress, report func(chain.Progress)) {
				if progress.Confirmed {
					change(&progress)
				}
				report(progress)
			}}
		})
	}
}

// misreporting passes the progress of each publish through a function.
type misreporting struct {
	sim.Client
	pass func(progress chain.Progress, report func(chain.Progress))
}

func (m misreporting) Publish(request chain.Request, report func(chain.Progress)) {
	m.Client.Publish(request, func(progress chain.Progress) { m.pass(progress, report) })
}
