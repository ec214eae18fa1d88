package faults_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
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

// The checker holds that every application gets both versions, and that the answer names what its node knows.
func TestANodeThatMissedItsStandbysBlocksLosesNoneOfThem(t *testing.T) {
	t.Parallel()
	for i, delay := range []time.Duration{0, 0, 10 * time.Millisecond, 50 * time.Millisecond} {
		k, standby := publishAtAHeal(uint64(i+1), delay)
		o := run(t, k.Trial)
		keeps(t, o, check.Promises)
		got := fmt.Sprint(confirmedNumbers(o.Record.Nodes[k.producer]), confirmedNumbers(o.Record.Nodes[standby]))
		if forked := got == "[1 2] [2 3]"; !forked && (delay == 0 || got != "[1 4] [2 3]") {
			t.Errorf("seed %d: the producer and its standby had these numbers confirmed: %s", i+1, got)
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

// losesBlockTwo runs a trial whose block 2 is confirmed and then lost everywhere. Slots follow from 16 s on.
// A publish must name the loss, the operator's call must be the only second use of the number, and every slot must be confirmed.
// It reports false, and holds the trial only to the promises, if the faults left the producer its copy.
func losesBlockTwo(t *testing.T, k oneKey) bool {
	t.Helper()
	k.Options.Unnumbered = true
	for at := 16 * time.Second; at < 50*time.Second; at += 3 * time.Second {
		k.publish(k.producer, at, 1000)
	}
	named := map[uint64]bool{}
	wrapClient(k.Trial, func(c sim.Client) sim.Client { return lossWatcher{c, named} })
	o := run(t, k.Trial)
	keeps(t, o, 3)
	own := o.Record.Nodes[k.producer]
	var afterFaults []record.Block
	for _, found := range own.Inventories {
		if found.At == own.Inventories[0].At { // the disk is read both before and after damage
			afterFaults = found.Blocks
		}
	}
	if slices.ContainsFunc(afterFaults, func(b record.Block) bool { return b.Seq == 2 }) {
		return false
	}
	if len(named) != 1 || !named[2] || len(own.Replacements) != 1 || own.Replacements[0].Seq != 2 {
		t.Errorf("publishes named %v as lost, and the operator replaced %+v", named, own.Replacements)
	}
	numbers := confirmedNumbers(own)
	for i, number := range numbers {
		if number != uint64(i+1) {
			t.Errorf("the slots were confirmed as %v", numbers)
			break
		}
	}
	return true
}

// The last block is most of what the disk holds, so the flipped bit is likely to fall in it.
func TestAProducerWhoseLastBlockRotsBeforeAPowerCutKeepsItsNumber(t *testing.T) {
	t.Parallel()
	const published, cut, back = 5 * time.Second, 5600 * time.Millisecond, 14 * time.Second
	hits := 0
	for seed := range uint64(4) {
		k := newOneKey(seed+1, 4, 60*time.Second)
		k.publish(k.producer, -time.Second, 100)
		k.publish(k.producer, published, 100_000)
		k.suffer(
			plan.Fault{Kind: plan.BitRot, At: cut - time.Millisecond, Nodes: []int{k.producer}},
			plan.Fault{Kind: scenario.PowerLoss, At: cut, For: back - cut, Nodes: []int{k.producer}},
			plan.Fault{Kind: scenario.PowerLoss, At: cut, For: back - cut, Nodes: k.others, Disk: scenario.Old})
		if losesBlockTwo(t, k) {
			hits++
		}
	}
	if hits == 0 {
		t.Error("no flipped bit fell in the last block")
	}
}

// All nodes but one come back without block 2, and fetch it from that one. It loses its disk when they
// have some of the shreds, which they go on offering to each other.
func TestABlockOfWhichOnlySomeShredsAreLeftIsNamedAsLost(t *testing.T) {
	t.Parallel()
	const published, rollback, loss = 3 * time.Second, 8 * time.Second, 14 * time.Second
	const size, shredsLeft = 300_000, 150
	for seed := range uint64(3) {
		k := newOneKey(seed+1, 5, 60*time.Second)
		k.publish(k.producer, -time.Second, 100)
		k.publish(k.producer, published, size)
		holder := k.Plan.Bootstrap()[0]
		rest := slices.DeleteFunc(k.Plan.Initial(), func(i int) bool { return i == holder })
		k.suffer(
			plan.Fault{Kind: scenario.Kill, At: rollback, For: time.Second, Nodes: rest, Disk: scenario.Old},
			plan.Fault{Kind: scenario.Kill, At: loss, For: time.Second, Nodes: []int{holder}, Disk: scenario.Empty})
		withholding := false
		k.Options.Calls = []sim.Call{{At: rollback, Node: holder, Do: func(*sim.Node) { withholding = true }}}
		k.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
			chunk, isChunk := m.(*wire.Chunk)
			if node == holder && withholding && isChunk && chunk.Index >= shredsLeft {
				return nil
			}
			return m
		})
		if !losesBlockTwo(t, k) {
			t.Errorf("seed %d: the producer's old disk has block 2", seed+1)
		}
	}
}
