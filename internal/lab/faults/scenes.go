package faults

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// greedyNodes is the largest network that gets a greedy producer, whose blocks make a run long.
	greedyNodes = 16
	// randomReads is how often each node is read at moments that no fault has chosen.
	randomReads = 4
)

// AddScenes adds reads to a drawn trial, and some of the combinations of faults that chance alone seldom
// brings together. Each has a stream of its own, so the trial's nodes, blocks and faults stay as they are.
func (t *Trial) AddScenes(load Load) {
	for _, scene := range []struct {
		name  string
		oneIn int
		add   func(drawing)
	}{
		{"suspend", 4, drawing.suspend},
		{"unlisted", 6, drawing.unlisted},
		{"empty at a heal", 5, drawing.emptyAtHeal},
		{"own blocks rot", 6, drawing.ownBlocksRot},
		{"deleted segment", 6, drawing.deletedSegment},
		{"lost everywhere", 12, drawing.lostEverywhere},
		{"false age", 6, drawing.falseAge},
		{"staggered restart", 6, drawing.staggeredRestart},
		{"visitors", 5, drawing.visitors},
		{"moving key", 5, drawing.movingKey},
		{"slow link", 10, func(d drawing) { d.slowLink(load) }},
		{"greedy", 12, func(d drawing) { d.greedy(load) }},
		{"reads", 1, drawing.reads},
	} {
		if d := (drawing{t, rand.New(plan.Source(t.Plan.Seed, "scene "+scene.name))}); d.IntN(scene.oneIn) == 0 {
			scene.add(d)
		}
	}
}

func (d drawing) add(f plan.Fault) { d.Plan.Faults = append(d.Plan.Faults, f) }

func (d drawing) sortSlots() {
	slices.SortStableFunc(d.Plan.Slots, func(a, b plan.Slot) int { return cmp.Compare(a.At, b.At) })
}

// others returns the first nodes but one, in random order.
func (d drawing) others(but int) []int {
	nodes := slices.DeleteFunc(d.Plan.Initial(), func(i int) bool { return i == but })
	d.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// producer draws a producer, the busier ones more often.
func (d drawing) producer() int { return d.slotAfter(d.between(0, storm)).Producer }

// suspend stops some machines, and their monotonic clocks with them.
func (d drawing) suspend() {
	d.add(plan.Fault{Kind: plan.Suspend, At: d.moment(), For: d.between(time.Second, longestFault), Nodes: d.victims()})
}

// unlisted gives one node a network file that lacks an active producer, for long enough to be behind.
func (d drawing) unlisted() {
	producer := d.producer()
	d.add(plan.Fault{Kind: plan.Unlist, At: d.moment(), For: d.between(15*time.Second, longestFault), Nodes: d.others(producer)[:1], Producer: producer})
}

// emptyAtHeal has a producer confirm blocks with just enough nodes behind a partition, and start on an
// empty disk as that heals.
func (d drawing) emptyAtHeal() {
	producer, from := d.producer(), d.between(0, 20*time.Second)
	others, heal := d.others(producer), from+d.between(10*time.Second, 40*time.Second)
	if len(others) < 2*d.Plan.Confirmations() {
		return
	}
	down := d.between(100*time.Millisecond, 2*time.Second)
	d.add(plan.Fault{Kind: scenario.Partition, At: from, For: heal - from, Nodes: append(others[:d.Plan.Confirmations()], producer)})
	d.add(plan.Fault{Kind: scenario.Kill, At: heal - down, For: down + d.between(0, time.Second), Nodes: []int{producer}, Disk: scenario.Empty})
	d.Options.Unnumbered = d.Options.Unnumbered || d.IntN(2) == 0
}

// ownBlocksRot damages a producer's disk while it is down. Its application reads all blocks just before a slot.
func (d drawing) ownBlocksRot() {
	at := d.between(5*time.Second, storm)
	slot := d.slotAfter(at + d.between(4*time.Second, 15*time.Second))
	producer := []int{slot.Producer}
	d.add(plan.Fault{Kind: scenario.Kill, At: at, For: time.Second, Nodes: producer})
	for i := range 1 + d.IntN(3) {
		d.add(plan.Fault{Kind: plan.BitRot, At: at + time.Duration(i+1)*time.Millisecond, Nodes: producer})
	}
	for _, at := range []time.Duration{slot.At - d.between(0, 50*time.Millisecond), storm + longestFault + calm} {
		d.Options.Calls = append(d.Options.Calls, sim.Call{At: at, Node: slot.Producer, Do: (*sim.Node).ReadAll})
	}
	d.Options.Unnumbered = d.Options.Unnumbered || d.IntN(2) == 0
}

// deletedSegment deletes the segment that some nodes are writing, and cuts their power some blocks later.
func (d drawing) deletedSegment() {
	at, nodes := d.moment(), d.victims()
	d.add(plan.Fault{Kind: plan.LostFile, At: at, Nodes: nodes})
	if d.IntN(2) == 0 {
		d.add(plan.Fault{Kind: scenario.PowerLoss, At: at + d.between(0, 15*time.Second), For: d.between(time.Second, 10*time.Second), Nodes: nodes})
	}
	for _, node := range nodes {
		d.Options.Calls = append(d.Options.Calls, sim.Call{At: storm + longestFault + calm, Node: node, Do: (*sim.Node).ReadAll})
	}
}

// lostEverywhere deletes the open segment of every node, and restarts them all. The headers that they keep name blocks that nobody has.
func (d drawing) lostEverywhere() {
	at, all := d.between(0, storm/2), d.Plan.Initial()
	d.add(plan.Fault{Kind: scenario.Kill, At: at, For: d.between(time.Second, 5*time.Second), Nodes: all})
	d.add(plan.Fault{Kind: plan.LostFile, At: at + time.Second/2, Nodes: all})
}

// falseAge has a corrupt node give others' blocks the greatest age, and send such a header in place of the stripes that it should relay.
func (d drawing) falseAge() {
	liar := d.others(-1)[0]
	f := plan.Fault{Kind: scenario.Corrupt, At: d.between(0, storm), For: d.between(5*time.Second, longestFault), Nodes: []int{liar}}
	d.add(f)
	lying, own := d.during(liar, f.At, f.Until()), d.Plan.Nodes[liar].Key
	d.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if node != liar || !*lying {
			return m
		}
		var aged wire.Headers
		switch m := m.(type) {
		case *wire.Manifest:
			header := m.Proof.Header
			aged = wire.Headers{Producer: wire.ProducerOf(header.Producer), End: true, Entries: []wire.Entry{{Header: header}}}
		case *wire.Headers:
			aged = *m
			aged.Entries = slices.Clone(m.Entries)
		}
		if aged.Entries == nil || aged.Producer == wire.ProducerOf(own) {
			return m
		}
		for i := range aged.Entries {
			aged.Entries[i].AgeMs = math.MaxUint32
		}
		return &aged
	})
}

// staggeredRestart kills a few nodes, and the rest some seconds later. The few, which lack blocks, are back first.
func (d drawing) staggeredRestart() {
	nodes, at := d.others(-1), d.between(0, storm-10*time.Second)
	few, allDown := 1+d.IntN(max(1, len(nodes)/3)), at+d.between(3*time.Second, 8*time.Second)
	back := allDown + d.between(time.Second, 3*time.Second)
	d.add(plan.Fault{Kind: scenario.Kill, At: at, For: back - at, Nodes: nodes[:few]})
	for _, node := range nodes[few:] {
		d.add(plan.Fault{Kind: scenario.Kill, At: allDown, For: back - allDown + d.between(6*time.Second, 18*time.Second), Nodes: []int{node}})
	}
}

// join adds a node like one of the others, which starts at a time.
func (d drawing) join(at time.Duration) int {
	node := d.Plan.AddNode(d.Plan.Nodes[d.IntN(len(d.Plan.Nodes))].Place, ident.Subtree{})
	d.Plan.Nodes[node].Joiner = true
	d.add(plan.Fault{Kind: scenario.Join, At: at, Nodes: []int{node}})
	return node
}

// visitors adds nodes that join, and leave for good within seconds.
func (d drawing) visitors() {
	for range 1 + d.IntN(3) {
		at := d.moment()
		d.add(plan.Fault{Kind: scenario.Kill, At: at + d.between(time.Second, 10*time.Second), Nodes: []int{d.join(at)}})
	}
}

// slowLink leaves one node a downlink of half to nine tenths of the chain's rate.
func (d drawing) slowLink(load Load) {
	if load != Full {
		return
	}
	const chainMbit = 4
	f := plan.Fault{Kind: scenario.Degrade, At: d.between(0, 10*time.Second), For: d.between(30*time.Second, 55*time.Second), Nodes: d.others(-1)[:1]}
	f.Link.DownMbit = chainMbit * (0.5 + 0.4*d.Float64())
	d.add(f)
}

// greedy lowers the rate limits to a little above what honest producers need, and lists a key that
// publishes at four times those.
func (d drawing) greedy(load Load) {
	p := d.Plan
	if len(p.Nodes) > greedyNodes {
		return
	}
	p.Limits = network.DefaultLimits
	p.Limits.BlocksPerSecond, p.Limits.BlockBytesPerSecond = 8, 1e6
	size, every := p.Slots[0].Size, time.Second/32
	if load == Full {
		every = 375 * time.Millisecond
	}
	node := d.join(0)
	p.Nodes[node].Producer, p.Nodes[node].Greedy, p.Nodes[node].NAT = true, true, true
	from := d.between(3*time.Second, storm)
	for at := from; at < from+8*time.Second; at += every {
		p.Slots = append(p.Slots, plan.Slot{At: at, Producer: node, Size: size, Seed: d.Uint64()})
	}
	d.sortSlots()
}

// reads has applications ask for blocks as soon as their nodes start or wake, shortly after, and at random.
func (d drawing) reads() {
	read := func(node int, at time.Duration) {
		d.Options.Calls = append(d.Options.Calls, sim.Call{At: at, Node: node, Do: (*sim.Node).ReadAround})
	}
	for _, a := range d.Plan.Actions() {
		if a.Do == plan.Start || a.Do == plan.Resume {
			read(a.Node, a.At)
			read(a.Node, a.At+d.between(0, 2*time.Second))
		}
	}
	for node := range d.Plan.Nodes {
		for range randomReads {
			read(node, d.between(0, storm+longestFault+calm))
		}
	}
}
