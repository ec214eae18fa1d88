package faults

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Load is the size of a schedule's blocks, and of its network.
type Load uint8

// The loads.
const (
	Small Load = iota // 1 byte to 40 KB, up to five a second
	Full              // 1.5 MB every 3 s
	// Gathered has small blocks, and enough nodes and votes for the votes to be gathered.
	Gathered
)

const (
	minNodes, maxNodes = 2, 60
	// Votes are gathered only among over 48 reachable nodes, and over a quarter of all are behind NAT.
	minGatheredNodes, maxGatheredNodes = 72, 84
	// Faults begin during storm and last up to longestFault. Blocks flow until all are over.
	storm        = 40 * time.Second
	longestFault = 25 * time.Second
	calm         = 5 * time.Second
	drain        = 35 * time.Second
	// silence outlasts retention. Only networks of up to silentNodes get one, to keep runs short.
	silence     = 100 * time.Minute
	silentNodes = 10
)

// drawing is a trial under construction.
type drawing struct {
	*Trial
	*rand.Rand
}

// Draw returns the trial that a seed stands for: a network, its blocks, and up to a
// dozen overlapping faults, which hit producers and bootstrap nodes like any other.
func Draw(seed uint64, load Load) (*Trial, error) {
	d := drawing{&Trial{Options: sim.Options{Workers: 1}}, rand.New(plan.Source(seed, "fault schedule"))}
	var err error
	d.Plan, err = plan.New(d.network(seed, load))
	if err != nil {
		return nil, err
	}
	// Real bytes and real cryptography cost about ten times as much.
	d.Options.Real = load == Small && len(d.Plan.Nodes) <= 8 && d.IntN(2) == 0
	d.Options.Ambush = time.Duration(d.IntN(2)) * time.Second
	if seed%8 == 5 { // as if the blocks were wide
		d.Options.LeastStaged = 1
	}
	for range 1 + d.IntN(12) {
		d.Plan.Faults = append(d.Plan.Faults, d.fault())
	}
	for _, rare := range []struct {
		oneIn int
		add   func()
	}{{5, d.allDown}, {4, d.headerOnly}, {4, func() { d.joiners(load) }}, {4, d.unnumbered}, {10, d.longSilence}} {
		if d.IntN(rare.oneIn) == 0 {
			rare.add()
		}
	}
	d.keepSomePeersFiles()
	if load == Gathered {
		d.someLie()
	}
	d.reread()
	d.Options.ByPositions = d.IntN(4) == 0
	return d.Trial, nil
}

// reread has the nodes that suffer bit rot read all their blocks once the faults are over, as an
// application that replays them would. Damage is promised to be found on read, and not before.
func (d drawing) reread() {
	for _, f := range d.Plan.Faults {
		for _, node := range f.Nodes {
			if f.Kind == plan.BitRot {
				d.Options.Calls = append(d.Options.Calls, sim.Call{At: storm + longestFault + calm, Node: node, Do: (*sim.Node).ReadAll})
			}
		}
	}
}

func (d drawing) network(seed uint64, load Load) *scenario.Scenario {
	s := scenario.Builtin()
	s.Seed, s.Events, s.Votes.Rate = seed, nil, 0
	s.HeaderVersion = 2                                                      // a seed keeps its run, and AddHeaderSwitches draws the other
	s.Nodes = int(minNodes * math.Pow((maxNodes+1.0)/minNodes, d.Float64())) // as many tiny networks as large
	if load == Gathered {
		s.Nodes = minGatheredNodes + d.IntN(maxGatheredNodes-minGatheredNodes+1)
	}
	s.Beta = []int{1, 2, 3, 3, 3, 4}[d.IntN(6)]
	s.Warmup.Duration, s.Duration.Duration, s.Drain.Duration = 6*time.Second, storm+longestFault+calm, drain
	s.Blocks.Producers, s.Blocks.ProducerLink = 1+d.IntN(min(5, max(1, s.Nodes-3))), nil
	if load != Full {
		s.Blocks.Size = scenario.Sizes{Min: 1, Max: []int{100, 3000, 40_000}[d.IntN(3)]}
		s.Blocks.Interval.Duration = d.between(200*time.Millisecond, 3*time.Second)
	}
	return s
}

func (d drawing) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)))
}

// victims draws one node, the producers, or any share of the network.
func (d drawing) victims() []int {
	all, producers := d.Plan.Initial(), d.Plan.Select(func(n *plan.Node) bool { return n.Producer })
	d.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	switch d.IntN(4) {
	case 0:
		return all[:1]
	case 1:
		return producers[d.IntN(len(producers)):]
	}
	return all[:1+d.IntN(len(all)-1)]
}

// moment draws a time, every other one while a block is in flight.
func (d drawing) moment() time.Duration {
	at := d.between(0, storm)
	if slot := d.slotAfter(at); d.IntN(2) == 0 {
		return slot.At + d.between(0, 400*time.Millisecond)
	}
	return at
}

func (d drawing) slotAfter(at time.Duration) plan.Slot {
	return d.Plan.Slots[slices.IndexFunc(d.Plan.Slots, func(s plan.Slot) bool { return s.At >= at })]
}

func (d drawing) disk() scenario.Disk {
	return []scenario.Disk{scenario.Keep, scenario.Keep, scenario.Old, scenario.Empty}[d.IntN(4)]
}

// keepSomePeersFiles leaves the peers file on one in three of the disks that are emptied. It has a stream
// of its own, so that the rest of a seed stays as it is.
func (d drawing) keepSomePeersFiles() {
	chance := rand.New(plan.Source(d.Plan.Seed, "peers files"))
	for i := range d.Plan.Faults {
		if f := &d.Plan.Faults[i]; f.Disk == scenario.Empty && chance.IntN(3) == 0 {
			f.Disk = scenario.PeersOnly
		}
	}
}

func (d drawing) fault() plan.Fault {
	kinds := []scenario.Kind{
		scenario.Kill, scenario.Kill, scenario.PowerLoss, scenario.PowerLoss, scenario.Pause, scenario.Partition,
		scenario.Partition, scenario.Degrade, scenario.Degrade, scenario.SlowDisk, scenario.Mute, scenario.Corrupt,
		plan.ClockJump, plan.FullDisk, plan.BitRot, plan.AppCrash,
	}
	f := plan.Fault{Kind: kinds[d.IntN(len(kinds))], At: d.moment(), For: d.between(50*time.Millisecond, longestFault), Nodes: d.victims()}
	switch f.Kind {
	case scenario.Kill, scenario.PowerLoss:
		f.Disk = d.disk()
	case scenario.Partition:
		f.OneWay = d.IntN(3) == 0
	case scenario.Degrade:
		loss := d.Float64() * 0.1
		f.Link = link.Conditions{Loss: &loss, Duplicate: d.Float64() * 0.2, Reorder: d.Float64() * 0.2}
	case scenario.SlowDisk:
		f.Fsync = d.between(10*time.Millisecond, 500*time.Millisecond)
	case scenario.Mute, scenario.Corrupt:
		f.Nodes = f.Nodes[:(len(f.Nodes)+3)/4]
	case plan.ClockJump:
		f.Offset = d.between(-48*time.Hour, 48*time.Hour)
	}
	return f
}

// allDown cuts the power of every node at once. They come back one by one.
func (d drawing) allDown() {
	at := d.moment()
	for _, node := range d.Plan.Initial() {
		d.Plan.Faults = append(d.Plan.Faults, plan.Fault{Kind: scenario.PowerLoss, At: at, For: d.between(time.Second, 10*time.Second), Nodes: []int{node}})
	}
}

// headerOnly has a producer die after it has sent a block's header and none of its bytes.
func (d drawing) headerOnly() {
	slot := d.slotAfter(d.between(0, storm))
	death := slot.At + d.between(50*time.Millisecond, 2*time.Second)
	d.Plan.Faults = append(d.Plan.Faults, plan.Fault{
		Kind: scenario.Kill, At: death, For: d.between(2*time.Second, longestFault), Nodes: []int{slot.Producer}, Disk: d.disk(),
	})
	withholding := d.during(slot.Producer, slot.At, death+1500*time.Millisecond)
	d.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if t := m.Type(); node == slot.Producer && *withholding && (t == wire.TypeShred || t == wire.TypeChunk) {
			return nil
		}
		return m
	})
}

// joiners adds a few new nodes, up to the most that the load has.
func (d drawing) joiners(load Load) {
	most := maxNodes
	if load == Gathered {
		most = maxGatheredNodes
	}
	for range min(1+d.IntN(3), most-len(d.Plan.Nodes)) {
		node := d.Plan.AddNode(d.Plan.Nodes[d.IntN(len(d.Plan.Nodes))].Place, ident.Subtree{})
		d.Plan.Nodes[node].Joiner = true
		d.Plan.Faults = append(d.Plan.Faults, plan.Fault{Kind: scenario.Join, At: d.moment(), Nodes: []int{node}})
	}
}

// longSilence appends a stretch without blocks, at whose end a producer loses its disk and then publishes.
func (d drawing) longSilence() {
	p := d.Plan
	if len(p.Nodes) > silentNodes {
		return
	}
	producer, back := p.Slots[0].Producer, p.Duration+silence
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: back - time.Minute, For: time.Minute, Nodes: []int{producer}, Disk: scenario.Empty})
	for at := back; at < back+20*time.Second; at += 2 * time.Second {
		p.Slots = append(p.Slots, plan.Slot{At: at, Producer: producer, Size: p.Slots[0].Size, Seed: d.Uint64()})
	}
	p.Duration = back + 20*time.Second
	p.End = p.Duration + drain
}

// unnumbered makes the applications leave the numbering to their nodes, so that a disk restored in a
// partition leads to conflicts.
func (d drawing) unnumbered() { d.Options.Unnumbered = true }

// someLie has half of the mute nodes claim a fast uplink and lie to audits and inquiries, which only a network of
// several neighbourhoods has. It has a stream of its own too.
func (d drawing) someLie() {
	chance := rand.New(plan.Source(d.Plan.Seed, "liars"))
	for i := range d.Plan.Faults {
		if f := &d.Plan.Faults[i]; f.Kind == scenario.Mute && chance.IntN(2) == 0 {
			f.Manner = scenario.Manner{ClaimMbit: 10_000, Covers: true, Accuses: true}
		}
	}
}
