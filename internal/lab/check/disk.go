package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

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
		changes = append(changes, change{at, func() { n.reportsSaved(v, at) }})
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
	for producer, unlisted := range n.unlisted {
		for _, part := range unlisted.and(n.full).and(n.running) {
			changes = append(changes, change{part.from, func() { c.yieldRoom(n, producer, part.from) }})
			// A full disk cannot note what the node has given up, so an inventory may still find it.
			for _, inventory := range n.Inventories {
				if part.from <= inventory.At && inventory.At < part.to {
					changes = append(changes, change{inventory.At, func() { c.yieldRoom(n, producer, inventory.At) }})
				}
			}
		}
	}
	for _, r := range n.Reads {
		changes = append(changes, change{r.At, func() { c.findDamage(n, r) }})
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

func (n *node) startsAt(at time.Duration) bool {
	return slices.ContainsFunc(n.History, func(a plan.Action) bool { return a.Do == plan.Start && a.At == at })
}

func losesDisk(a plan.Action) bool { return a.Disk != "" && a.Disk != scenario.Keep }

func (c *checker) replaceDisk(n *node, a plan.Action) {
	for _, v := range c.versions {
		if damaged := n.damaged[v]; damaged != nil {
			damaged.set(a.At, false)
		}
		if v.held[n.Index].set(a.At, false); a.Disk == scenario.Old && v.held[n.Index].contains(-c.record.Tolerance-1) {
			n.gains(v, a.At)
		}
	}
}

// yieldRoom notes that a full disk may drop the blocks of a producer that is not listed.
func (c *checker) yieldRoom(n *node, producer int, at time.Duration) {
	for _, v := range c.versions {
		if v.producer.Index == producer && v.held[n.Index].contains(at) {
			n.damages(v, at)
		}
	}
}

func (c *checker) compareDisk(n *node, inventory record.Inventory) {
	at := inventory.At
	found := map[*version]bool{}
	for _, b := range inventory.Blocks {
		if v := c.byName[b]; v != nil {
			found[v] = true
		} else {
			c.violate(SavedFalse, "%v holds a block %d at %s that was never published", n, b.Seq, stamp(at))
		}
	}
	for _, v := range c.versions {
		held, excuse := &v.held[n.Index], Excuse("")
		switch {
		case !held.covers(at-c.record.Tolerance, at): // not saved, or saved during the reading
			// A killed process may have left it unsynced. The next start saves it.
			if found[v] && (n.running.meets(at-c.record.Tolerance, at+c.record.Tolerance) || n.startsAt(at)) {
				n.gains(v, at)
			} else if n.startsAt(at) && slices.Contains(inventory.Damaged, v.Block) && n.explainsDamage(v, at) {
				held.set(at, true) // the node takes it for saved, until a read finds the damage
				n.damages(v, at)
			}
			continue
		case found[v]:
			n.gains(v, at)
		case n.damaged[v] != nil && n.damaged[v].open():
			excuse = DiskFailing
		case n.blameRot(n.kept(v).latest(at).from, at) || n.unlisted[v.producer.Index].and(n.full).meets(held.latest(at).from, at):
			n.damages(v, at)
			excuse = DiskFailing
		case !v.retained(at):
			held.set(at, false)
			excuse = DiskFailing
		default:
			if held.set(at, false); c.needed(v) {
				c.violate(SavedLost, "%v saved %v, but it is not on its disk at %s", n, v, stamp(at))
			}
		}
		c.result.Excused.count(Saves, excuse)
	}
}

// findDamage notes that a read has met a rotten copy. From then on the node lacks the block, and knows it.
func (c *checker) findDamage(n *node, r record.Read) {
	for _, v := range c.byPlace[positionOf(r.Block)] {
		if damaged := n.damaged[v]; damaged != nil && damaged.open() && r.Answer != record.Several && r.Answer != record.Found &&
			(r.Hash == v.Hash || r.Hash == ident.Hash{}) {
			v.held[n.Index].set(r.At, false)
		}
	}
}

// explainsDamage reports whether a fault can have damaged a copy that the record has not seen whole since.
func (n *node) explainsDamage(v *version, at time.Duration) bool {
	return n.damaged[v] != nil && n.damaged[v].open() || n.blameRot(v.called(), at)
}

// reportsSaved notes the node's word that it has saved a block. If it takes a damaged copy for whole, and the disk
// shows the damage still, that is only the late or repeated report of the save that made the copy.
func (n *node) reportsSaved(v *version, at time.Duration) {
	unnoticed := n.damaged[v] != nil && n.damaged[v].open() && v.held[n.Index].open()
	if !unnoticed || !slices.ContainsFunc(n.Inventories, func(i record.Inventory) bool { return i.At == at && !slices.Contains(i.Blocks, v.Block) }) {
		n.gains(v, at)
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

// kept returns the times at which the node has a whole copy of a block.
func (n *node) kept(v *version) spans {
	if damaged := n.damaged[v]; damaged != nil {
		return v.held[n.Index].without(*damaged)
	}
	return v.held[n.Index]
}

// offers reports whether the node has a whole copy of a block, and lists its producer, from first to last.
func (n *node) offers(v *version, first, last time.Duration) bool {
	return n.kept(v).covers(first, last) && !n.unlisted[v.producer.Index].meets(first, last)
}

// recorded reports whether the disk that the node has at a time was ever given the block.
func (n *node) recorded(v *version, at time.Duration) bool {
	return len(n.kept(v).and(n.diskAt(at))) > 0
}
