package window

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// journal/overload.md has the measurements behind these.
const (
	// slack is how much longer than on an idle network blocks should take, unless that time itself is more. More lets nodes work in larger batches, until they
	// begin to repair what only waits. No block is held while none is half of it late.
	slack = 200 * time.Millisecond
	// starvedSlack takes its place while processors are short. The queue then stands in sockets, which drop at random once they are full.
	starvedSlack = 50 * time.Millisecond
	// blockCost is the bytes that take a node as long as a block does, whatever its size.
	blockCost = 32 << 10
	// leastBlocks may always be in flight, so that one is sent while the other is saved.
	leastBlocks = 2
	// mostBytes is what a receiver collects of one producer, and a producer keeps with its parity, less one block.
	mostBytes = 80 << 20
	// leastSilence is the shortest time without a receipt after which those are given up.
	leastSilence = time.Second
	// starvedPatience times the wait for processors is added to that. A lag is told only up to a second.
	starvedPatience = 3
	maxInFlight     = 1 << 12
)

// inFlight follows a node's blocks from the push until half of those who were asked for receipts have sent them. They
// are a random sample, so that is when the middle of the network has saved a block, whatever held it up.
type inFlight struct {
	blocks    []*pushed // oldest first
	cost      int
	arrived   tally
	delivered deliveries
	// base is how long a block takes where none queues, or zero before the first has arrived.
	base        time.Duration
	took        time.Duration // the latest block
	write       time.Duration // what this node's disk takes at least
	limitsUntil env.Time
	// heard is when the latest arrived, or the first of those in flight left if that is later.
	heard env.Time
}

type pushed struct {
	ref      block.Ref
	producer ident.Key
	at       env.Time
	cost     int
	mark     deliveryMark
	alone    bool         // it has not queued behind this node's own
	silent   []*peer.Peer // were asked, and have not answered
	spare    int          // how many of them need not
}

func (b *pushed) bytes() int { return b.cost - blockCost }

func (f *inFlight) bytes() int { return f.cost - len(f.blocks)*blockCost }

// span is the time in which all that is in flight should arrive. Drafts count from before their write, and come a group at a time.
func (f *inFlight) span(starved time.Duration) time.Duration {
	if starved > 0 {
		return f.base + max(starvedSlack, f.base) + 2*f.write
	}
	return f.base + max(slack, f.base) + 2*f.write
}

// patience is how long blocks are waited for while none arrives, or while later ones do. starved is how long a
// block and its receipt wait for processors. Silence is then likely to be the load, and more blocks would make it last.
func (f *inFlight) patience(starved time.Duration) time.Duration {
	return max(leastSilence, 2*f.span(starved)) + starvedPatience*starved
}

// full reports whether as much is in flight as arrives in a span. Where no receipts come, as in a partition, it never is.
// Nor is it for a few bytes, unless processors are short: what delays those is no load.
func (f *inFlight) full(now env.Time, next Load, starved time.Duration) bool {
	blocks, bytes := len(f.blocks)+next.Blocks, f.bytes()+next.Bytes
	cost := bytes + blocks*blockCost
	if blocks < leastBlocks || len(f.blocks) > 0 && now-f.heard > f.patience(starved) {
		return false
	}
	if len(f.blocks) > 0 && cost >= mostBytes {
		return true
	}
	// It goes on limiting while it is in use. Otherwise all that waits would leave whenever the oldest block is young.
	late := len(f.blocks) > 0 && now-f.blocks[0].at > (f.base+f.span(starved))/2
	heavy := starved > 0 || f.base > 0 && bytes >= least
	if !heavy || !late && now >= f.limitsUntil || cost < f.fits(now, f.span(starved))+leastBlocks*cost/blocks {
		return false
	}
	f.limitsUntil = now + f.patience(starved)
	return true
}

// fits returns what arrives in a span, at the recent rate. Receipts come in bunches, so that is measured over more than a block takes.
func (f *inFlight) fits(now env.Time, span time.Duration) int {
	over := min(max(span, 2*f.took), memory)
	return int(float64(f.arrived.since(now-over)) * float64(span) / float64(over))
}

func (f *inFlight) add(b *pushed) {
	if len(f.blocks) == 0 {
		f.heard = b.at
	}
	if len(f.blocks) == maxInFlight {
		f.cost, f.blocks = f.cost-f.blocks[0].cost, f.blocks[1:]
	}
	b.alone, b.mark = len(f.blocks) < leastBlocks, deliveryMark{f.delivered.bytes, f.heard}
	f.blocks, f.cost = append(f.blocks, b), f.cost+b.cost
}

// receipt reports whether a block has arrived with it. queued is how long the network says that blocks wait.
func (f *inFlight) receipt(now env.Time, from *peer.Peer, ref block.Ref, queued, starved time.Duration) bool {
	i := slices.IndexFunc(f.blocks, func(b *pushed) bool { return b.ref == ref })
	if i < 0 {
		return false
	}
	b := f.blocks[i]
	if b.silent = slices.DeleteFunc(b.silent, func(p *peer.Peer) bool { return p == from }); len(b.silent) > b.spare {
		return false
	}
	f.measure(now-b.at, max(queued, starved), b.alone)
	f.heard = now
	kept := slices.DeleteFunc(f.blocks[:i+1], func(earlier *pushed) bool {
		covered := earlier.producer == b.producer // a receipt is for the predecessors too
		if covered {
			f.arrived.add(now, earlier.producer, earlier.cost)
			f.delivered.bytes += earlier.bytes()
		} else if b.at-earlier.at < f.patience(starved) {
			return false
		}
		f.cost -= earlier.cost
		return true
	})
	f.blocks = slices.Delete(f.blocks, len(kept), i+1)
	f.delivered.sample(now, b.mark)
	return true
}

// measure takes a block's delay. The base rises only with one that has met no queue of this node's making, and
// without what the network says of others'. Otherwise it would creep up with a standing queue.
func (f *inFlight) measure(took, queued time.Duration, alone bool) {
	f.took = took
	switch idle := max(time.Nanosecond, took-queued); {
	case f.base == 0:
		f.base = idle
	case took < f.base:
		f.base = max(time.Nanosecond, took)
	case alone:
		f.base += (idle - f.base) / 2
	}
}
