package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// catalogue is the blocks that clients really published.
type catalogue struct {
	versions  []*version // in the order of their publish calls
	measured  []*version
	byName    map[record.Block]*version
	byPlace   map[position][]*version
	byRef     map[block.Ref]*version
	producers []*node
}

// position is a place in a producer's chain.
type position struct {
	producer ident.Key
	seq      uint64
}

func positionOf(b record.Block) position { return position{b.Producer, b.Seq} }

// version is one published block.
type version struct {
	record.Block
	producer *node
	publish  *record.Publish
	slot     plan.Slot
	prevs    []ident.Hash // what its headers name; several if the same bytes were signed again
	held     []spans      // by node: when it was on that disk
	figures  *BlockFigures
}

func (v *version) String() string {
	return fmt.Sprintf("block %d of node %d (published at %s)", v.Seq, v.producer.Index, stamp(v.publish.At))
}

// savedAt returns when a node first had the block, or plan.Forever.
func (v *version) savedAt(n *node) time.Duration { return v.held[n.Index].next(-plan.Forever) }

// retained reports whether every node must still keep the block at a time.
func (v *version) retained(at time.Duration) bool { return at-v.publish.At < retention }

// catalogueBlocks finds each publish's sequence number: in its answer, or, as a producer may die
// before it answers, in what some node saved with the same bytes.
func (c *checker) catalogueBlocks() {
	c.byName, c.byPlace, c.byRef = map[record.Block]*version{}, map[position][]*version{}, map[block.Ref]*version{}
	producers := map[ident.Key]*node{}
	for _, n := range c.nodes {
		if n.spec.Producer {
			c.producers, producers[n.spec.Key] = append(c.producers, n), n
		}
		for i := range n.Publishes {
			p := &n.Publishes[i]
			if p.Answer.Producer == n.spec.Key && p.Answer.Hash == p.Sent && p.Answer.Seq > 0 {
				c.addVersion(p.Answer, n, p)
			} else if p.Confirmed || p.Answer != (record.Block{}) {
				c.violate(WrongAnswer, "%v answered the publish at %s with the name of another block", n, stamp(p.At))
			}
		}
	}
	discover := func(b record.Block, at time.Duration) {
		if n := producers[b.Producer]; c.byName[b] == nil && n != nil {
			for i, p := range slices.Backward(n.Publishes) {
				// Only a call that was cut short, and perhaps repeated, can have made an unnamed block.
				if p.Sent == b.Hash && p.At <= at+c.record.Tolerance && (!p.Confirmed || n.hit <= p.ConfirmedAt) {
					c.addVersion(b, n, &n.Publishes[i])
					return
				}
			}
		}
	}
	for _, n := range c.nodes {
		for _, s := range n.Saves {
			discover(s.Block, s.At)
			if v := c.byName[s.Block]; v != nil {
				if c.byRef[s.Ref] = v; !slices.Contains(v.prevs, s.Prev) {
					v.prevs = append(v.prevs, s.Prev)
				}
			}
		}
		for _, inventory := range n.Inventories {
			for _, b := range inventory.Blocks {
				discover(b, plan.Forever)
			}
		}
	}
	c.sortVersions()
}

func (c *checker) addVersion(b record.Block, producer *node, p *record.Publish) {
	if c.byName[b] == nil {
		v := &version{Block: b, producer: producer, publish: p, slot: c.plan.Slots[p.Slot], held: make([]spans, len(c.nodes))}
		c.versions, c.byName[b] = append(c.versions, v), v
	}
}

func (c *checker) sortVersions() {
	slices.SortStableFunc(c.versions, func(a, b *version) int { return cmp.Compare(a.publish.At, b.publish.At) })
	for _, v := range c.versions {
		c.byPlace[positionOf(v.Block)] = append(c.byPlace[positionOf(v.Block)], v)
		if v.slot.Measured() {
			c.measured = append(c.measured, v)
		}
	}
	c.result.Blocks, c.result.PerBlock = len(c.measured), make([]BlockFigures, len(c.measured))
	for i, v := range c.measured {
		v.figures = &c.result.PerBlock[i]
		*v.figures = BlockFigures{At: seconds(v.publish.At), Producer: v.producer.Index, Seq: v.Seq, Size: v.slot.Size}
	}
}

// supplies reports whether holder has the block and could serve it to n all the time from first to last.
func (c *checker) supplies(holder *node, v *version, n *node, first, last time.Duration) bool {
	return holder != n && holder.keeps(v, first, last) && holder.serves.covers(first, last) && c.connected(holder, n, first, last)
}

// obtainable reports whether any node supplies the block to n.
func (c *checker) obtainable(v *version, n *node, first, last time.Duration) bool {
	return slices.ContainsFunc(c.nodes, func(holder *node) bool { return c.supplies(holder, v, n, first, last) })
}

// commonKnowledge reports whether n cannot miss the block if it asks several peers between first and
// last: the network is whole, and at least nine in ten of the nodes that run at any such time supply it.
func (c *checker) commonKnowledge(v *version, n *node, first, last time.Duration) bool {
	if c.partitioned(first, last) {
		return false
	}
	holders := c.count(n, func(other *node) bool { return c.supplies(other, v, n, first, last) })
	others := c.count(n, func(other *node) bool { return other.running.next(first) <= last })
	return holders > 0 && 10*holders >= 9*others
}
