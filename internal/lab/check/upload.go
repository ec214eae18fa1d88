package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// minCounted is the size that a smaller block counts as in the bounds.
const minCounted = 64_000

// The stated trickle: what each node may send beyond its share of the blocks.
const (
	trickle         = 64 << 10 // bytes a second
	tricklePerStart = 8 << 20
)

// duty is what one node was handed, and what it sent, of one block.
type duty struct {
	n      *node
	sent   link.Sent
	late   int64 // of sent, the wire bytes to nodes that were not owed the block within 10 s
	handed bool
	depth  int
	// bucketsAt is when its buckets are counted: when the block is due, or if later, when the node last took on that depth.
	bucketsAt time.Duration
}

func (c *checker) checkUpload() {
	duties := map[*version][]*duty{}
	hinted, unsealed := c.attributeHints()
	blockOf := func(ref block.Ref) *version { return cmp.Or(c.byRef[ref], hinted[ref]) }
	for _, n := range c.nodes {
		if n.cheats {
			continue
		}
		of := func(v *version) *duty {
			if last := len(duties[v]) - 1; last < 0 || duties[v][last].n != n {
				duties[v] = append(duties[v], &duty{n: n, depth: ident.MaxDepth, bucketsAt: c.dueBy(v.at)})
			}
			return duties[v][len(duties[v])-1]
		}
		for ref, sent := range n.Traffic.Blocks {
			if v := blockOf(ref); v != nil && sent != nil {
				of(v).sent.Add(*sent)
			}
		}
		for ref, receivers := range n.Traffic.Served {
			for to, bytes := range receivers {
				if v := blockOf(ref); v != nil && !v.unsealed && to >= 0 && to < len(c.nodes) && !c.repairs(v, c.nodes[to]) {
					of(v).late += bytes
				}
			}
		}
		for ref, depth := range n.Handed {
			if v := blockOf(ref); v != nil {
				d := of(v)
				d.handed, d.depth = true, min(d.depth, max(0, depth))
			}
		}
		for ref, at := range n.HandedAt {
			if v := blockOf(ref); v != nil {
				d := of(v)
				d.bucketsAt = max(d.bucketsAt, at)
			}
		}
	}
	space := c.idSpace()
	for _, v := range c.measured {
		c.checkBlockUpload(v, duties[v], space)
	}
	for _, v := range unsealed {
		if v.at >= 0 {
			c.checkBounds(v, duties[v], space)
		}
	}
	c.checkRunUpload(slices.Concat(c.versions, unsealed), duties)
	c.averageUpload(hinted)
}

// repairs reports whether what n asked for of a block counts in that block's mean: it was owed the block
// within 10 s, and never had to fetch it again.
func (c *checker) repairs(v *version, n *node) bool {
	return len(v.held[n.Index]) <= 1 && c.owedLive(v, n, v.inReach(n), v.at)
}

// fewRelays reports whether, in its producer's group, one copy of a block for each receiver exceeds the mean
// of the nodes that could relay. All could that are not behind a hard NAT.
func (c *checker) fewRelays(v *version) bool {
	group, members, relays := v.signer.groupAt(v.at), 0, 0
	for _, n := range c.nodes {
		if group != noGroup && n.groupAt(v.at) == group {
			members, relays = members+1, relays+one(!n.spec.NAT || !n.spec.HardNAT)
		}
	}
	return members-1 > (c.plan.Beta+2)*relays
}

// checkRunUpload holds all block data that honest nodes sent to beta + 2 over those that sent any, plus the trickle.
func (c *checker) checkRunUpload(versions []*version, duties map[*version][]*duty) {
	var sent, blocks, allowed float64
	senders, sentOf := map[*node]bool{}, map[*version]float64{}
	for _, v := range versions {
		blocks += v.counted()
		for _, d := range duties[v] {
			if sentOf[v] += float64(total(d.sent.Wire)); total(d.sent.Payload) > 0 {
				senders[d.n] = true
			}
		}
		sent += sentOf[v]
	}
	for n := range senders {
		allowed += float64(c.plan.Beta+2) * blocks
		for _, life := range n.running.and(spans{{-c.plan.Warmup, c.plan.End}}) {
			allowed += tricklePerStart + trickle*life.length().Seconds()
		}
	}
	c.result.Upload.RunMean = ratio(sent, blocks*float64(len(senders)))
	if len(senders) == 0 {
		return
	}
	var excuse Excuse
	if sent > allowed {
		// A block with too few relays counts as if it had kept its bound.
		for _, v := range versions {
			if c.fewRelays(v) {
				sent -= max(0, sentOf[v]-float64((c.plan.Beta+2)*len(senders))*v.counted())
			}
		}
		if sent <= allowed {
			excuse = FewRelays
		} else {
			c.violate(RunMean, "the %d nodes that sent block data uploaded %.2f block sizes on average; %.2f are allowed, the trickle included",
				len(senders), c.result.Upload.RunMean, allowed/blocks/float64(len(senders)))
		}
	}
	c.result.Excused.count(Runs, excuse)
}

// checkBounds holds each node to its own bound, and returns how many relayed the block and the block sizes that they sent.
func (c *checker) checkBounds(v *version, duties []*duty, space idSpace) (relays int, sum float64) {
	unit, u := v.counted(), &c.result.Upload
	for _, d := range duties {
		rule, most := RelayBound, &u.MaxRelay
		if d.n == v.signer {
			rule, most, d.handed, d.depth = ProducerBound, &u.MaxProducer, true, 0
		}
		buckets := space.buckets(d.n, d.depth, d.bucketsAt)
		// A subtree that holds only the node itself gives it no work, and must not thin out the mean.
		if buckets == 0 && total(d.sent.Payload) == 0 {
			continue
		}
		all := float64(total(d.sent.Wire)-d.late) / unit
		relays, sum, *most = relays+1, sum+all, max(*most, all)

		pushed := unasked(d.sent.Wire)
		if c.plan.Beta == 1 {
			pushed = unasked(d.sent.Payload)
		}
		switch bound := c.plan.Beta * buckets; {
		case unasked(d.sent.Payload) == 0:
		case !d.handed:
			c.violate(UnhandedPush, "%v was handed no subtree of %v, but pushed %d bytes of it", d.n, v, pushed)
		case float64(pushed) > float64(bound)*unit:
			c.violate(rule, "%v pushed %.3f block sizes of %v; its %d non-empty buckets from depth %d allow %d",
				d.n, float64(pushed)/unit, v, buckets, d.depth, bound)
		}
	}
	return relays, sum
}

func (c *checker) checkBlockUpload(v *version, duties []*duty, space idSpace) {
	relays, sum := c.checkBounds(v, duties, space)
	mean, u := ratio(sum, float64(relays)), &c.result.Upload
	v.figures.Relays, v.figures.RelayMean, u.RelayMeanWorstBlock = relays, mean, max(u.RelayMeanWorstBlock, mean)
	var excuse Excuse
	if limit := c.plan.Beta + 2; mean > float64(limit) && c.fewRelays(v) {
		excuse = FewRelays
	} else if mean > float64(limit) {
		c.violate(RelayMean, "the %d nodes that relayed %v uploaded %.2f block sizes on average; %d are allowed", relays, v, mean, limit)
	}
	c.result.Excused.count(Means, excuse)
}

func total(bytes [wire.Classes]int64) (sum int64) {
	for _, n := range bytes {
		sum += n
	}
	return sum
}

// asked is repair as the promise defines it: whatever its receiver asked for, live or old.
func asked(bytes [wire.Classes]int64) int64   { return bytes[wire.Repair] + bytes[wire.CatchUp] }
func unasked(bytes [wire.Classes]int64) int64 { return total(bytes) - asked(bytes) }

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// load returns the measured blocks that a node had a part in: it ran at the publish, or saved them
// later. Dividing by all blocks would let the dead thin out every mean.
func (c *checker) load(n *node) (blocks int, bytes float64) {
	for _, v := range c.measured {
		if n.running.contains(v.at) || v.savedAt(n) < plan.Forever {
			blocks, bytes = blocks+1, bytes+float64(v.size)
		}
	}
	return blocks, bytes
}

func (c *checker) averageUpload(hinted map[block.Ref]*version) {
	var all link.Sent
	var load float64
	sentBy, loadOf := map[string]float64{}, map[string]float64{}
	for _, n := range c.nodes {
		if !n.cheats {
			_, bytes := c.load(n)
			sent := n.Traffic.Sent
			for ref, early := range n.Early.Blocks {
				if v := hinted[ref]; v != nil && v.figures != nil && early != nil {
					sent.Add(*early)
				}
			}
			sent.Wire[wire.Votes], sent.Wire[wire.Streams] = 0, 0
			all.Add(sent)
			sentBy[n.class] += float64(total(sent.Wire))
			load, loadOf[n.class] = load+bytes, loadOf[n.class]+bytes
		}
	}
	u := &c.result.Upload
	u.Mean, u.RepairMean = ratio(float64(total(all.Wire)), load), ratio(float64(asked(all.Wire)), load)
	u.ByLink, u.ByClass = map[string]float64{}, map[string]float64{}
	for class, sent := range sentBy {
		u.ByLink[class] = ratio(sent, loadOf[class])
	}
	for class := range wire.Classes {
		if class != wire.Votes && class != wire.Streams {
			u.ByClass[class.String()] = ratio(float64(all.Wire[class]), load)
		}
	}
}

// idSpace is every node of the run, in order of ID.
type idSpace []resident

type resident struct {
	id    ident.ID
	since time.Duration
}

func (c *checker) idSpace() idSpace {
	space := make(idSpace, len(c.nodes))
	for i, n := range c.nodes {
		space[i] = resident{n.spec.Key.ID(), n.firstUp}
	}
	slices.SortFunc(space, func(a, b resident) int { return a.id.Compare(b.id) })
	return space
}

func (s idSpace) within(subtree ident.Subtree) idSpace {
	s = s[sort.Search(len(s), func(i int) bool { return s[i].id.Top() >= subtree.Bits }):]
	return s[:sort.Search(len(s), func(i int) bool { return s[i].id.Top() > subtree.Last() })]
}

// buckets counts n's buckets, from a depth down, that hold a node which had started by a time. Dead
// nodes count, since a relay cannot know of a death at once.
func (s idSpace) buckets(n *node, depth int, by time.Duration) (count int) {
	id := n.spec.Key.ID()
	for ; depth < ident.MaxDepth; depth++ {
		if s = s.within(id.Subtree(depth)); len(s) == 1 {
			break
		}
		if slices.ContainsFunc(s.within(id.Bucket(depth)), func(r resident) bool { return r.since <= by }) {
			count++
		}
	}
	return count
}
