package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// keptVersions is how many versions of one sequence number a node must keep.
const keptVersions = 2

// traceDisk replays a node's restarts, saves and inventories, to find when it held each block and
// whether it lost any that it had saved.
func (c *checker) traceDisk(n *node) {
	type change struct {
		at    time.Duration
		apply func()
	}
	n.damaged = map[*version]*spans{}
	var changes []change
	for _, a := range n.History {
		if a.Do == plan.Start && losesDisk(a) {
			changes = append(changes, change{a.At, func() { c.replaceDisk(n, a) }})
		}
	}
	saved := map[*version]bool{}
	save := func(at time.Duration, v *version) {
		saved[v] = true
		changes = append(changes, change{at, func() { n.gains(v, at) }})
	}
	for _, s := range n.Saves {
		if v := c.byName[s.Block]; v != nil {
			save(s.At, v)
		} else {
			c.violate(SavedFalse, "%v saved a block %d at %s that was never published", n, s.Seq, stamp(s.At))
		}
	}
	for _, inventory := range n.Inventories {
		changes = append(changes, change{inventory.At, func() { c.compareDisk(n, inventory) }})
	}
	// An answer is the producer's claim that it has saved the block. It may be the answer to a repeat, so
	// the first call's time is taken only if the record has no other.
	for _, p := range n.Publishes {
		found := func(i record.Inventory) bool { return slices.Contains(i.Blocks, p.Answer) }
		if v := c.byName[p.Answer]; v != nil && !saved[v] && !slices.ContainsFunc(n.Inventories, found) {
			save(p.At, v)
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	for _, change := range changes {
		change.apply()
	}
}

func losesDisk(a plan.Action) bool { return a.Disk == scenario.Empty || a.Disk == scenario.Old }

func (c *checker) replaceDisk(n *node, a plan.Action) {
	for _, v := range c.versions {
		held := &v.held[n.Index]
		held.set(a.At, a.Disk == scenario.Old && held.contains(-c.record.Tolerance-1))
	}
}

func (c *checker) compareDisk(n *node, inventory record.Inventory) {
	at, rotten := inventory.At, n.rotted <= inventory.At
	rotsNow := slices.ContainsFunc(n.History, func(a plan.Action) bool { return a.Do == plan.Rot && a.At == at })
	found := map[*version]bool{}
	for _, b := range inventory.Blocks {
		if v := c.byName[b]; v != nil {
			found[v] = true
		} else if !rotten {
			c.violate(SavedFalse, "%v holds a block %d at %s that was never published", n, b.Seq, stamp(at))
		}
	}
	for _, v := range c.versions {
		held := &v.held[n.Index]
		switch {
		case found[v]:
			n.gains(v, at)
		case !held.covers(at-c.record.Tolerance, at): // not saved, or saved during the reading
		case rotten && (rotsNow || at+deadline > c.plan.End): // unknown to the node, or known too late to fetch it again
			n.damages(v, at)
		default:
			held.set(at, false)
			if !rotten && v.retained(at) && len(c.byPlace[positionOf(v.Block)]) <= keptVersions {
				c.violate(SavedLost, "%v saved %v, but it is not on its disk at %s", n, v, stamp(at))
			}
		}
	}
}

// gains notes that a whole copy of a block is on the node's disk.
func (n *node) gains(v *version, at time.Duration) {
	v.held[n.Index].set(at, true)
	if damaged := n.damaged[v]; damaged != nil {
		damaged.set(at, false)
	}
}

func (n *node) damages(v *version, at time.Duration) {
	if n.damaged[v] == nil {
		n.damaged[v] = new(spans)
	}
	n.damaged[v].set(at, true)
}

// keeps reports whether the node has a whole copy of a block all the time from first to last.
func (n *node) keeps(v *version, first, last time.Duration) bool {
	return v.held[n.Index].covers(first, last) && (n.damaged[v] == nil || !n.damaged[v].meets(first, last))
}

func (c *checker) findLost() {
	c.result.Lost = map[int]int{}
	for _, v := range c.versions {
		end := min(c.plan.End, v.publish.At+retention)
		kept := slices.ContainsFunc(c.byPlace[positionOf(v.Block)], func(rival *version) bool {
			// A rival carries on the chain, but is no help to an application that still repeats this block.
			return (rival == v || v.publish.Confirmed) && slices.ContainsFunc(c.nodes, func(n *node) bool { return n.keeps(rival, end, end) })
		})
		// A block whose number is still free must be taken again if its application repeats it.
		refused := !v.publish.Confirmed && v.publish.Error != "" && v.retained(c.plan.End) && len(c.byPlace[positionOf(v.Block)]) == 1
		if first, known := c.result.Lost[v.producer.Index]; !kept && !refused && (!known || v.publish.Slot < first) {
			c.result.Lost[v.producer.Index] = v.publish.Slot
		}
	}
}
