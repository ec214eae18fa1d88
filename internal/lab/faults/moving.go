package faults

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const (
	mostMoves = 4
	// inFlight is about how long a block takes to be confirmed.
	inFlight = 400 * time.Millisecond
	// handover is how long an application that moves cleanly lets its last block settle.
	handover = 2 * time.Second
	// overlap is the longest time for which two nodes publish with one key.
	overlap = 10 * time.Second
)

// move is an application's change from one node to the other.
type move struct {
	drawing
	from, to int
	last     time.Duration // the last slot at the node that it leaves
}

// movingKey lets a producer's key sign on a second node too, and moves its application between the two.
func (d drawing) movingKey() {
	p, owner := d.Plan, d.producer()
	others := d.others(owner)
	standby := others[slices.IndexFunc(others, func(i int) bool { return !p.Nodes[i].Producer })]
	p.Standbys = map[int]int{standby: owner}
	d.Options.Unnumbered = d.Options.Unnumbered || d.IntN(2) == 0

	ways := []func(move, []*plan.Slot){move.cleanly, move.inMidBlock, move.atAHeal, move.withOverlap}
	m, count := move{drawing: d, from: owner, to: standby}, 1+d.IntN(mostMoves)
	share := (storm + longestFault - overlap) / time.Duration(count)
	for nth := range time.Duration(count) {
		slots := m.slotsFrom(nth*share + d.between(0, share))
		if len(slots) < 2 || slots[0].At > storm+longestFault-overlap {
			break
		}
		m.last = slots[0].At
		for _, slot := range slots[1:] {
			slot.Producer = m.to
		}
		ways[d.IntN(len(ways))](m, slots[1:])
		d.sortSlots()
		m.from, m.to = m.to, m.from
	}
}

// slotsFrom returns the slots of the node that is being left, from a time until the faults are over and calm has passed.
func (m move) slotsFrom(at time.Duration) (slots []*plan.Slot) {
	for i := range m.Plan.Slots {
		slot := &m.Plan.Slots[i]
		if slot.Producer == m.from && at <= slot.At && slot.At < storm+longestFault+calm {
			slots = append(slots, slot)
		}
	}
	return slots
}

// cleanly leaves out the slots that would come before the last block has settled.
func (m move) cleanly([]*plan.Slot) {
	m.Plan.Slots = slices.DeleteFunc(m.Plan.Slots, func(s plan.Slot) bool {
		return s.Producer == m.to && m.last < s.At && s.At < m.last+handover
	})
}

// inMidBlock publishes at the new node while the last block is in flight.
func (m move) inMidBlock(next []*plan.Slot) {
	next[0].At = min(next[0].At, m.last+m.between(0, inFlight))
}

// atAHeal cuts the new node off, alone or with a few others, until just before its first slot.
func (m move) atAHeal(next []*plan.Slot) {
	heal := min(next[0].At-m.between(0, inFlight/2), storm+longestFault)
	from := max(0, heal-m.between(time.Second, 15*time.Second))
	if from < heal {
		m.part(from, heal, m.IntN(2)*m.IntN(m.Plan.Confirmations()+1))
	}
}

// withOverlap has both nodes publish at about the same moments for a while, half of the time with a partition between them.
func (m move) withOverlap(next []*plan.Slot) {
	until := m.last + m.between(time.Second, overlap)
	for i := 0; i+1 < len(next) && next[i].At < until; i += 2 {
		next[i+1].Producer = m.from
		next[i+1].At = next[i].At + m.between(0, inFlight/4)
	}
	if m.IntN(2) == 0 {
		m.part(m.last, until, m.IntN(len(m.Plan.Initial())-1))
	}
}

// part cuts the new node off from the old one, together with up to so many others.
func (m move) part(from, until time.Duration, companions int) {
	others := slices.DeleteFunc(m.others(m.to), func(i int) bool { return i == m.from })
	side := slices.Concat(others[:min(companions, len(others))], []int{m.to})
	m.add(plan.Fault{Kind: scenario.Partition, At: from, For: until - from, Nodes: side})
}
