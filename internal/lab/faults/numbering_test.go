package faults_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// oneKey is a trial with one producer, whose slots the test gives.
type oneKey struct {
	*faults.Trial
	producer int
	others   []int
}

func newOneKey(seed uint64, nodes int, end time.Duration) oneKey {
	s := reference(nodes, end)
	s.Seed, s.Blocks.Producers = seed, 1
	p := must(plan.New(s))
	k := oneKey{&faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}, p.Slots[0].Producer, p.Select(func(n *plan.Node) bool { return !n.Producer })}
	p.Slots, p.End = nil, end
	return k
}

// publish adds a slot. Calls come in order of time.
func (k oneKey) publish(node int, at time.Duration, size int) {
	k.Plan.Slots = append(k.Plan.Slots, plan.Slot{At: at, Producer: node, Size: size, Seed: uint64(len(k.Plan.Slots))})
}

func (k oneKey) suffer(faults ...plan.Fault) { k.Plan.Faults = append(k.Plan.Faults, faults...) }

// confirmedNumbers returns the number under which each of a node's slots was confirmed, or zero.
func confirmedNumbers(n *record.Node) (numbers []uint64) {
	for _, p := range n.Publishes {
		if !p.Confirmed {
			p.Answer.Seq = 0
		}
		numbers = append(numbers, p.Answer.Seq)
	}
	return numbers
}

// publishAtAHeal cuts the producer off for 2 s, in which its standby has blocks 2 and 3 confirmed.
// The producer publishes a while after the heal.
func publishAtAHeal(seed uint64, delay time.Duration) (k oneKey, standby int) {
	const cut, heal = 10 * time.Second, 12 * time.Second
	k = newOneKey(seed, 8, 25*time.Second)
	standby = k.others[0]
	k.Plan.Standbys = map[int]int{standby: k.producer}
	k.Options.Unnumbered = seed%2 == 0
	k.suffer(
		plan.Fault{Kind: scenario.Kill, At: time.Second, For: time.Second, Nodes: []int{standby}}, // so that it starts after block 1
		plan.Fault{Kind: scenario.Partition, At: cut, For: heal - cut, Nodes: []int{k.producer}})
	k.publish(k.producer, 0, 1000)
	k.publish(standby, cut+100*time.Millisecond, 1000)
	k.publish(standby, cut+time.Second, 1000)
	k.publish(k.producer, heal+delay, 1000)
	return k, standby
}

func TestANodeThatMissedItsStandbysBlocksConfirmsNoneOfTheirNumbers(t *testing.T) {
	t.Parallel()
	for i, delay := range []time.Duration{0, 0, 10 * time.Millisecond, 50 * time.Millisecond} {
		k, standby := publishAtAHeal(uint64(i+1), delay)
		o := run(t, k.Trial)
		keeps(t, o, check.Promises)
		own := o.Record.Nodes[k.producer]
		got := fmt.Sprint(confirmedNumbers(own), confirmedNumbers(o.Record.Nodes[standby]))
		if got != "[1 4] [2 3]" {
			t.Errorf("seed %d: the producer and its standby had these numbers confirmed: %s", i+1, got)
		}
		if delay == 0 && (len(own.Rivalries) != 1 || own.Rivalries[0].Seq != 2) {
			t.Errorf("seed %d: the publish at the heal must fail once, for number 2. It met %+v", i+1, own.Rivalries)
		}
	}
}

// lossWatcher notes the numbers that failed publishes name as lost.
type lossWatcher struct {
	sim.Client
	named map[uint64]bool
}

func (w lossWatcher) Publish(request chain.Request, report func(chain.Progress)) {
	w.Client.Publish(request, func(progress chain.Progress) {
		if lost, ok := errors.AsType[*chain.LostError](progress.Err); ok {
			w.named[lost.Seq] = true
		}
		report(progress)
	})
}

// losesBlockTwo runs a trial whose block 2 is confirmed and then lost everywhere. It publishes two more slots afterwards.
// A publish must name the loss, the operator's call must be the only second use of the number, and both slots must be confirmed.
func losesBlockTwo(t *testing.T, k oneKey) {
	t.Helper()
	k.Options.Unnumbered = true
	k.publish(k.producer, 22*time.Second, 1000)
	k.publish(k.producer, 45*time.Second, 1000)
	named := map[uint64]bool{}
	wrapClient(k.Trial, func(c sim.Client) sim.Client { return lossWatcher{c, named} })
	o := run(t, k.Trial)
	keeps(t, o, 3)
	own := o.Record.Nodes[k.producer]
	if len(named) != 1 || !named[2] || len(own.Replacements) != 1 || own.Replacements[0].Seq != 2 {
		t.Errorf("publishes named %v as lost, and the operator replaced %+v", named, own.Replacements)
	}
	if got := confirmedNumbers(own); !slices.Equal(got, []uint64{1, 2, 3, 4}) {
		t.Errorf("the slots were confirmed as %v", got)
	}
}

// The last block is nearly all that the disk holds, so the flipped bit falls in it.
func TestAProducerWhoseLastBlockRotsBeforeAPowerCutKeepsItsNumber(t *testing.T) {
	t.Parallel()
	const published, cut, back = 5 * time.Second, 5600 * time.Millisecond, 14 * time.Second
	for seed := range uint64(3) {
		k := newOneKey(seed+1, 4, 60*time.Second)
		k.publish(k.producer, -time.Second, 100)
		k.publish(k.producer, published, 100_000)
		k.suffer(
			plan.Fault{Kind: plan.BitRot, At: cut - time.Millisecond, Nodes: []int{k.producer}},
			plan.Fault{Kind: scenario.PowerLoss, At: cut, For: back - cut, Nodes: []int{k.producer}},
			plan.Fault{Kind: scenario.PowerLoss, At: cut, For: back - cut, Nodes: k.others, Disk: scenario.Old})
		losesBlockTwo(t, k)
	}
}

// Block 2 is confirmed by just enough replicas, and the other peers get only some of its shreds. The
// replicas then come back old, and the producer without the file that held it.
func TestABlockOfWhichOnlySomeShredsAreLeftIsNamedAsLost(t *testing.T) {
	t.Parallel()
	const published, death, back = 12 * time.Second, 15 * time.Second, 16 * time.Second
	const size, shredsLeft = 300_000, 150
	for seed := range uint64(3) {
		k := newOneKey(seed+1, 10, 60*time.Second)
		k.publish(k.producer, -time.Second, 100)
		k.publish(k.producer, published, size)
		replicas := k.others[:k.Plan.Confirmations()]
		k.suffer(
			plan.Fault{Kind: scenario.Kill, At: death, For: back - death, Nodes: replicas, Disk: scenario.Old},
			plan.Fault{Kind: scenario.Kill, At: death, For: back - death, Nodes: []int{k.producer}},
			plan.Fault{Kind: plan.LostFile, At: death + time.Millisecond, Nodes: []int{k.producer}})
		k.Alter(func(_ int, to *peer.Peer, m wire.Message) wire.Message {
			isReplica := slices.ContainsFunc(replicas, func(i int) bool { return k.Plan.Nodes[i].Key == to.Key })
			if !isReplica && shredIndex(m) >= shredsLeft {
				return nil
			}
			return m
		})
		losesBlockTwo(t, k)
	}
}

// shredIndex returns the index of the shred that a message carries, or zero.
func shredIndex(m wire.Message) uint16 {
	switch m := m.(type) {
	case *wire.Shred:
		return m.Index
	case *wire.Chunk:
		return m.Index
	}
	return 0
}
