package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	natTimeout = 30 * time.Second
	// maxHoldBack is the longest that a reordered packet or a duplicate trails its place.
	maxHoldBack = 100 * time.Millisecond
	longAgo     = time.Duration(math.MinInt64 / 2)
)

// Port is one node's end of the network. A packet passes its sender's Send and then, at the time
// that this returns, its receiver's Receive; neither touches any other node's state. A Port is not
// safe for concurrent use. Its times are those of any one clock that does not go back.
type Port struct {
	topology   *Topology
	node       int
	place      Place
	class      *scenario.Link
	conditions Conditions
	up, down   pipe

	paths  []path
	pathTo map[int32]int32 // node index to index in paths
	recent int32           // packets come in runs, so this path is tried before the map
	sweep  time.Duration   // when idle paths are next forgotten

	tcpArrivals map[int]time.Duration // of the last datagram on TCP to each node

	counts    Counts
	handed    []int     // the nodes that have been handed a datagram at this moment
	block     block.Ref // likewise tried before counts.Blocks
	blockSent *Sent
}

// path is what a port remembers of a node that it has sent to.
type path struct {
	to      int32
	mtu     int32
	delay   time.Duration
	jitter  [2]float32    // of the two access links, in nanoseconds
	sent    time.Duration // keeps the NAT open
	arrival time.Duration // of the last packet, which jitter must not let the next one overtake
}

// Flight is the fate of a packet up to the far end's downlink.
type Flight struct {
	Drop  Drop          // if not Passed, the rest is void
	At    time.Duration // when to call the receiver's Receive
	Twice bool          // a duplicate arrives too,
	Again time.Duration // at this time
}

// NewPort returns a node's port, in healthy conditions.
func NewPort(t *Topology, node int) *Port {
	p := &Port{topology: t, node: node, place: t.Places[node], class: t.Class(node), pathTo: map[int32]int32{}, sweep: longAgo}
	p.up.freeAt, p.down.freeAt = longAgo, longAgo
	p.up.limiter, p.down.limiter = newLimiter(&p.class.Limits), newLimiter(&p.class.Down)
	const spreadSeeds = 0x9e3779b97f4a7c15
	p.up.rand.Seed(t.Seed, uint64(2*node+1)*spreadSeeds)
	p.down.rand.Seed(t.Seed, uint64(2*node+2)*spreadSeeds)
	p.Set(Conditions{})
	return p
}

// Set replaces the conditions. Packets that are already queued keep their times.
func (p *Port) Set(c Conditions) {
	p.conditions = c
	loss := *cmp.Or(c.Loss, &p.class.Loss)
	p.up.configure(p.class, cmp.Or(c.UpMbit, p.class.UpMbit), loss)
	p.down.configure(p.class, cmp.Or(c.DownMbit, p.class.DownMbit), loss)
}

// Take returns what was counted since the last call.
func (p *Port) Take() Counts {
	taken := p.counts
	p.counts, p.block = Counts{Flows: taken.Flows}, 0
	return taken
}

// NextMoment begins a new batch of datagrams, such as those of one turn of a node.
func (p *Port) NextMoment() { p.handed = p.handed[:0] }

// Hand notes that this moment has a datagram for a node. The first one counts as a send, and returns true.
func (p *Port) Hand(to int) (first bool) {
	for _, node := range slices.Backward(p.handed) { // datagrams come in runs
		if node == to {
			return false
		}
	}
	p.handed = append(p.handed, to)
	p.counts.Sends++
	return true
}

// Send puts a datagram with size bytes of UDP payload on the uplink.
func (p *Port) Send(now time.Duration, to Destination, size int, tag wire.Tag) Flight {
	size += wire.IPOverhead
	p.count(to.Node, size, tag)
	if size > p.class.MTU {
		return Flight{Drop: p.drop(DropMTU)}
	}
	if p.blocksUDP() || !p.up.limiter.admits(now, to.Node, size) {
		return Flight{Drop: p.drop(DropUpPolicer)}
	}
	if to.Unmapped {
		p.up.enqueue(now, size)
		return Flight{Drop: p.drop(DropNAT)}
	}
	path := p.open(now, to.Node)
	left, queued := p.up.enqueue(now, size)
	switch {
	case !queued:
		return Flight{Drop: p.drop(DropUpQueue)}
	case p.up.lose():
		return Flight{Drop: p.drop(DropUpLoss)}
	case p.cutFrom(to.Node):
		return Flight{Drop: p.drop(DropPartition)}
	case size > int(path.mtu):
		return Flight{Drop: p.drop(DropMTU)}
	}
	jitter := p.up.uniform()*float64(path.jitter[0]) + p.up.uniform()*float64(path.jitter[1])
	// Arrivals on a path differ by at least a nanosecond, so no tie-break can reorder them.
	path.arrival = max(path.arrival+1, left+path.delay+time.Duration(jitter))
	f := Flight{At: path.arrival}
	if p.up.chance(p.conditions.Reorder) {
		f.At += p.holdBack()
	}
	if f.Twice = p.up.chance(p.conditions.Duplicate); f.Twice {
		f.Again = f.At + p.holdBack()
	}
	return f
}

// Receive passes a datagram through the NAT and the downlink, and returns when the node gets it.
// Calls come in the order of arrival.
func (p *Port) Receive(now time.Duration, from, size int) (time.Duration, Drop) {
	size += wire.IPOverhead
	if p.blocksUDP() || !p.down.limiter.admits(now, from, size) {
		return 0, p.drop(DropDownPolicer)
	}
	at, queued := p.down.enqueue(now, size)
	switch {
	case !queued:
		return 0, p.drop(DropDownQueue)
	case p.down.lose():
		return 0, p.drop(DropDownLoss)
	case p.place.NAT && !p.admits(now, from): // the NAT is at the home end of the link
		return 0, p.drop(DropNAT)
	}
	return at, Passed
}

func (p *Port) holdBack() time.Duration { return time.Duration(p.up.uniform() * float64(maxHoldBack)) }

func (p *Port) drop(cause Drop) Drop {
	p.counts.Drops[cause]++
	return cause
}

func (p *Port) count(to, size int, tag wire.Tag) {
	p.counts.Packets++
	p.counts.Sent.count(size, tag)
	if tag.Block == 0 {
		return
	}
	if tag.Block != p.block {
		p.block, p.blockSent = tag.Block, p.counts.Block(tag.Block)
	}
	size, tag.Piggybacks = size-int(tag.Piggybacks), 0 // they are no part of the block
	p.blockSent.count(size, tag)
	if tag.Class == wire.Repair || tag.Class == wire.CatchUp {
		p.counts.Serve(tag.Block, to, int64(size))
	}
}

func (p *Port) cutFrom(to int) bool {
	for _, cut := range p.conditions.Cuts {
		if p.topology.Cuts[cut].Blocks(p.node, to) {
			return true
		}
	}
	return slices.Contains(p.conditions.Unreached, to)
}

func (p *Port) admits(now time.Duration, from int) bool {
	path := p.find(from)
	return path != nil && now-path.sent <= natTimeout
}

// Forget ends the NAT's mapping for a node that has moved. It was for the old address.
func (p *Port) Forget(now time.Duration, node int) {
	if path := p.find(node); path != nil {
		path.sent = min(path.sent, now-natTimeout-1)
	}
}

func (p *Port) find(node int) *path {
	if int(p.recent) >= len(p.paths) || int(p.paths[p.recent].to) != node {
		i, known := p.pathTo[int32(node)]
		if !known {
			return nil
		}
		p.recent = i
	}
	return &p.paths[p.recent]
}

// open returns the path to a node, and keeps the NAT open for it.
func (p *Port) open(now time.Duration, to int) *path {
	if path := p.find(to); path != nil {
		path.sent = now
		return path
	}
	if now >= p.sweep {
		p.forgetIdle(now)
	}
	far := p.topology.Class(to)
	p.pathTo[int32(to)] = int32(len(p.paths))
	p.paths = append(p.paths, path{
		to: int32(to), mtu: int32(far.MTU), delay: p.topology.Delay(p.node, to), sent: now, arrival: longAgo,
		jitter: [2]float32{float32(scenario.Milliseconds(p.class.JitterMs)), float32(scenario.Milliseconds(far.JitterMs))},
	})
	if p.place.NAT {
		p.counts.Flows = max(p.counts.Flows, p.flows(now))
	}
	return &p.paths[len(p.paths)-1]
}

// flows counts the mappings that the node's NAT holds.
func (p *Port) flows(now time.Duration) (count int) {
	for i := range p.paths {
		if now-p.paths[i].sent <= natTimeout {
			count++
		}
	}
	return count
}

func (p *Port) forgetIdle(now time.Duration) {
	p.sweep = now + natTimeout
	p.paths = slices.DeleteFunc(p.paths, func(old path) bool { return now-old.sent > natTimeout && old.arrival < now })
	clear(p.pathTo)
	for i, path := range p.paths {
		p.pathTo[path.to] = int32(i)
	}
}
