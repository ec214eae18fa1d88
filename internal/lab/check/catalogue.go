package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// catalogue is the blocks that clients really published.
type catalogue struct {
	versions []*version // in the order of their publish calls
	measured []*version
	byName   map[record.Block]*version
	byPlace  map[position][]*version
	byRef    map[block.Ref]*version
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
	producer *node           // whose key it has
	signer   *node           // which signed it: the producer, or its standby
	publish  *record.Publish // nil for a replacement that is no slot's block
	size     int
	born     time.Duration // when it was first on any disk, or plan.Forever
	signed   time.Duration // when its header was
	replaced time.Duration // when the operator first gave it in place of a lost block, or plan.Forever
	// at is when its ten seconds begin: the publish call, unless a fault kept that call from making this block.
	at time.Duration
	// allowed is at, or if its producer was over its rate limit then, when the limit had caught up with it.
	allowed   time.Duration
	confirmed time.Duration // or plan.Forever
	headers   int           // how many: the same bytes on another branch have another
	prevs     []ident.Hash  // what its headers name; several if the same bytes were signed again
	described time.Duration // when the record first has one of them, or plan.Forever
	held      []spans       // by node: when it was on that disk
	exists    spans         // a whole copy is on some disk
	inGroup   map[int]spans // by group: an honest node in it has a whole copy
	unsealed  bool          // it is no block, but hints that never became one
	figures   *BlockFigures // if it is measured
}

func (v *version) String() string {
	if v.unsealed {
		return fmt.Sprintf("the unsealed hints for block %d of node %d (begun at %s)", v.Seq, v.producer.Index, stamp(v.at))
	}
	if v.signer != v.producer {
		return fmt.Sprintf("block %d of node %d (published on node %d at %s)", v.Seq, v.producer.Index, v.signer.Index, stamp(v.at))
	}
	return fmt.Sprintf("block %d of node %d (published at %s)", v.Seq, v.producer.Index, stamp(v.at))
}

// ownerOf returns the node whose key signs n's blocks: n itself, unless it is a standby.
func (c *checker) ownerOf(n *node) *node { return c.nodes[c.plan.Owner(n.Index)] }

// counted returns the bytes that the bounds on upload take the block for. It counts again each time that its
// application gave it to a producer which had lost it to a fault.
func (v *version) counted() float64 {
	times := 1
	if v.publish != nil {
		times += min(v.publish.Again, v.signer.diskFaults(v.publish.At))
	}
	return float64(times * max(v.size, minCounted))
}

// savedAt returns when a node first had the block, or plan.Forever.
func (v *version) savedAt(n *node) time.Duration { return v.held[n.Index].next(-plan.Forever) }

// retained reports whether every node must still keep the block at a time.
func (v *version) retained(at time.Duration) bool { return at-v.at < retention }

// catalogueBlocks finds each publish's sequence number: in its answer, or, as a producer may die
// before it answers, in what some node saved with the same bytes.
func (c *checker) catalogueBlocks() {
	c.byName, c.byPlace, c.byRef = map[record.Block]*version{}, map[position][]*version{}, map[block.Ref]*version{}
	signers := map[ident.Key][]*node{}
	for _, n := range c.nodes {
		if owner := c.ownerOf(n).spec; owner.Producer {
			signers[owner.Key] = append(signers[owner.Key], n)
		}
		for i := range n.Publishes {
			c.catalogueAnswers(n, &n.Publishes[i])
		}
	}
	found := func(b record.Block, at, calledBy time.Duration) *version {
		for _, n := range signers[b.Producer] {
			if c.byName[b] == nil {
				c.discover(b, n, calledBy)
			}
		}
		v := c.byName[b]
		if v != nil {
			v.born = min(v.born, at)
		}
		return v
	}
	for _, n := range c.nodes {
		for _, s := range n.Saves {
			if v := found(s.Block, s.At, s.At+c.record.Tolerance); v != nil {
				v.described = min(v.described, s.At)
				v.headers += one(c.byRef[s.Ref] == nil)
				if c.byRef[s.Ref] = v; !slices.Contains(v.prevs, s.Prev) {
					v.prevs = append(v.prevs, s.Prev)
				}
			}
		}
		for _, inventory := range n.Inventories {
			for _, b := range inventory.Blocks {
				found(b, inventory.At, plan.Forever)
			}
		}
	}
	c.dateVersions()
	c.traceSignatures()
	c.sortVersions()
}

func (c *checker) catalogueAnswers(n *node, p *record.Publish) {
	if !p.Confirmed && p.Answer == (record.Block{}) {
		return
	}
	for _, b := range append(slices.Clip(p.Earlier), p.Answer) {
		if b.Producer != c.ownerOf(n).spec.Key || b.Hash != p.Sent || b.Seq == 0 {
			c.violate(WrongAnswer, "%v answered the publish at %s with the name of another block", n, stamp(p.At))
			return
		}
		c.addVersion(b, n, p, p.At, c.plan.Slots[p.Slot].Size)
	}
	if v := c.byName[p.Answer]; p.Confirmed {
		v.confirmed = min(v.confirmed, p.ConfirmedAt)
	}
}

// discover looks for the call that made a block which no answer names.
func (c *checker) discover(b record.Block, n *node, calledBy time.Duration) {
	for _, r := range n.Replacements {
		if r.Block == b && r.At <= calledBy {
			c.addVersion(b, n, nil, r.At, r.Size)
			return
		}
	}
	for i, p := range slices.Backward(n.Publishes) {
		// Only a call that was cut short, and perhaps repeated, can have made an unnamed block.
		if p.Sent == b.Hash && p.At <= calledBy && c.interrupted(n, &p) {
			c.addVersion(b, n, &n.Publishes[i], p.At, c.plan.Slots[p.Slot].Size)
			return
		}
	}
}

func (c *checker) interrupted(n *node, p *record.Publish) bool {
	return !p.Confirmed || !n.running.covers(c.plan.Slots[p.Slot].At, p.ConfirmedAt)
}

func (c *checker) addVersion(b record.Block, signer *node, p *record.Publish, at time.Duration, size int) {
	if c.byName[b] == nil {
		v := &version{
			Block: b, producer: c.ownerOf(signer), signer: signer, publish: p, size: size, at: at, born: plan.Forever, confirmed: plan.Forever,
			described: plan.Forever,
			held:      make([]spans, len(c.nodes)),
		}
		c.versions, c.byName[b] = append(c.versions, v), v
	}
}

// dateVersions times a block from its first save if the first call for its slot cannot have made it.
func (c *checker) dateVersions() {
	slices.SortStableFunc(c.versions, func(a, b *version) int { return cmp.Compare(a.born, b.born) })
	made := map[*record.Publish]bool{}
	for _, v := range c.versions {
		if n := v.signer; v.born < plan.Forever && (made[v.publish] || !n.awake.without(n.full).covers(v.at, v.born) || n.lostReadiness(v.at, v.born)) {
			v.at = v.born
		}
		made[v.publish] = v.publish != nil
	}
}

// lostReadiness reports whether the node stopped being ready, and so had to stop publishing, from first to last.
func (n *node) lostReadiness(first, last time.Duration) bool {
	return n.ready.contains(first) && !n.ready.covers(first, last)
}

func (c *checker) sortVersions() {
	slices.SortStableFunc(c.versions, func(a, b *version) int { return cmp.Compare(a.at, b.at) })
	for _, v := range c.versions {
		v.allowed = v.at
		c.byPlace[positionOf(v.Block)] = append(c.byPlace[positionOf(v.Block)], v)
		if v.publish != nil && c.plan.Slots[v.publish.Slot].Measured() && !v.producer.spec.Greedy {
			c.measured = append(c.measured, v)
		}
	}
	c.traceOverruns()
	c.result.Blocks, c.result.PerBlock = len(c.measured), make([]BlockFigures, len(c.measured))
	for i, v := range c.measured {
		v.figures = &c.result.PerBlock[i]
		*v.figures = BlockFigures{At: seconds(v.at), Producer: v.signer.Index, Seq: v.Seq, Size: v.size}
	}
}

// traceOverruns finds until when each greedy producer is over its limit.
func (c *checker) traceOverruns() {
	over := map[*node]spans{}
	for _, v := range c.versions {
		if v.producer.spec.Greedy {
			used := over[v.producer]
			over[v.producer] = used.or(span{v.at, max(v.at, used.latest(v.at).to) + c.turn(v.size)})
		}
	}
	for _, v := range c.versions {
		v.allowed = max(v.at, over[v.producer].latest(v.at).to)
	}
}

// turn returns how much of its producer's time a block takes at the rate limits.
func (c *checker) turn(size int) time.Duration {
	limits := cmp.Or(c.plan.Limits, network.DefaultLimits)
	return max(transfer(1, limits.BlocksPerSecond), transfer(size, limits.BlockBytesPerSecond))
}

// transfer returns how long an amount takes at a rate a second.
func transfer(amount int, rate float64) time.Duration {
	return time.Duration(min(float64(amount)/rate*float64(time.Second), float64(plan.Forever/4)))
}

// needed reports whether every node must get this version. Of more than spreadVersions for one number it must
// get those that were confirmed, or that a later block names.
func (c *checker) needed(v *version) bool {
	return v.confirmed < plan.Forever || len(c.byPlace[positionOf(v.Block)]) <= spreadVersions ||
		slices.ContainsFunc(c.byPlace[position{v.Producer, v.Seq + 1}], func(next *version) bool { return slices.Contains(next.prevs, v.Hash) })
}
