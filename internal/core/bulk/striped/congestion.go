package striped

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Where delegates are missing, whole stripes never come, and the others come on time. Where links are full, the stripes
// of many relays come late, or after a gap in the sender's datagrams. Only the first is mended by more copies.

const (
	// usualQueue is the wait that jitter and a relay's own modem explain.
	usualQueue = 30 * time.Millisecond
	// overflowQueue stands for the wait in a queue that has dropped a stripe.
	overflowQueue = 150 * time.Millisecond
	// A block has met the delay that the relays of over one in queuedOneIn of its stripes show, if they are as large a
	// part of its senders. The fullest links deliver last, so a larger part is known too late.
	queuedOneIn = 4
	// From earlyWitnesses such relays on, the stripes that have come so far stand for the block. More finds a queue only after
	// it has drawn copies, and fewer takes a few relays' own modems for one.
	earlyWitnesses = 3
	// From a delay of saturatedQueue on, a push draws no more copies. Less saves upload, and waits for slow machines: see journal/first-block.md.
	saturatedQueue = 200 * time.Millisecond
	// On full links the last hop leaves in roundsPerQueue rounds for each queueing delay. Fewer save packets, and let a link run dry.
	roundsPerQueue = 5
	// longestBusy is the most of a downlink's past that can explain a wait.
	longestBusy = time.Second
)

// downlinkLoad knows for how long pushes have kept the node's own downlink at least half full.
type downlinkLoad struct{ pacer env.Pacer }

func (d *downlinkLoad) add(now env.Time, bytes int, down float64) {
	d.pacer.Book(now, uplink.Duration(bytes, down/2))
	d.pacer.Limit(now + longestBusy)
}

// busy returns the longest that a datagram which comes now can have waited there.
func (d *downlinkLoad) busy(now env.Time) time.Duration { return d.pacer.Wait(now) }

func (s *strategy) Queued(from *peer.Peer, ref block.Ref, wait time.Duration) {
	if f := s.flights[ref]; f != nil {
		f.noteWait(from, wait)
	}
}

func (f *flight) noteWait(from *peer.Peer, wait time.Duration) {
	if wait -= usualQueue + f.intake.busy(f.Env.Now()); wait > 0 {
		m := f.member(from)
		m.waited = max(m.waited, wait)
		f.NeighbourLag.ObserveQueue(f.queueDelay())
	}
}

// noteGap takes a manifest's sender, whose datagrams before it may have been lost.
func (f *flight) noteGap(from *peer.Peer) {
	if int(from.Skipped) >= max(f.layout.StripeLen, block.MaxStripe/2) {
		f.gaps++
		f.noteWait(from, overflowQueue)
	}
}

// queueDelay returns the wait that much of the block has met. A peer counts by the new, verified stripes that it has brought.
func (f *flight) queueDelay() time.Duration {
	late, senders, brought := make([]*member, 0, 64), 0, 0
	for _, p := range f.senders {
		if m := f.members[p]; m != nil && m.brought > 0 {
			brought += m.brought
			if senders++; m.waited > 0 {
				late = append(late, m)
			}
		}
	}
	slices.SortFunc(late, func(a, b *member) int { return cmp.Compare(b.waited, a.waited) })
	stripes := 0
	for i, m := range late {
		stripes += m.brought
		whole := f.wanted.DataStripes()
		if i+1 >= earlyWitnesses {
			whole = min(whole, brought)
		}
		if queuedOneIn*stripes > whole && queuedOneIn*(i+1) > senders {
			return m.waited
		}
	}
	return 0
}

// settleQueue passes on, once, what delay the block has met in the end.
func (f *flight) settleQueue() {
	if f.own || f.settled {
		return
	}
	f.settled = true
	if f.NeighbourLag.SettleQueue(f.queueDelay()); f.congested() {
		f.Env.Count("pushes_congested")
	}
}

// congested reports whether pushes stand in queues on their way.
func (n *node) congested() bool { return n.NeighbourLag.QueueDelay() >= tick }

// saturated reports whether more copies would only lengthen the queues. A shorter delay is mostly that of a few slow
// machines, and the others have room for more. But in a first block, a queue is likely to be growing still.
func (f *flight) saturated() bool {
	return f.NeighbourLag.QueueDelay() >= saturatedQueue || f.NeighbourLag.Jammed() || f.congested() && f.leastQueue > 0
}

// spareWait is how long a producer keeps its spare stripes back. Where pushes queue and yet arrive, they would stand in the
// same queues, and relays would top up with them what is only late. So they follow when the push and a top-up have had their
// time, and reach only the members that are still not done. See journal/spare-stripes-wait.md.
func (f *flight) spareWait() time.Duration {
	if f.Table.Depth() == 0 || f.NeighbourLag.QueueDelay() == 0 || f.stripesGoMissing() {
		return 0
	}
	if width(f.layout) > 1 || f.firstSpare() >= f.layout.Stripes() { // a wide block draws few top-ups, and would only be later
		return 0
	}
	return min(f.farRoundTrips(pathSpread+topUpWait)+f.queues(spreadQueues), settle)
}

// stripesGoMissing reports whether the latest pushes have come short, to this node or to most of its neighbours.
func (n *node) stripesGoMissing() bool {
	members, short := n.neighbours(), 0
	for _, p := range members {
		if n.advisor.of(p).push > wantArrived/calmYield {
			short++
		}
	}
	return n.advisor.yield < calmYield || 2*short > len(members)
}

// thrifty reports whether processors are short, and the block so small that its datagrams cost more than its bytes. Its spare
// stripes would be a third of the work or more, and it is pushed before any Done could stop a part.
func (f *flight) thrifty() bool { return f.layout.DataStripes() <= 2*spareStripes && f.crowded() }

// stripesFor returns how many stripes an advice gets of a layout.
func (f *flight) stripesFor(a advice, l block.Layout) int {
	if f.thrifty() {
		return min(a.stripes(l), l.DataStripes()+1)
	}
	return a.stripes(l)
}

// untilRound puts a leaf push off to the next round, if links are full. Stripes that wait here and not in the link's queue
// leave in fewer packets, and handoffs pass them. The first round is early, since the link is idle until then.
func (f *flight) untilRound(wait time.Duration) time.Duration {
	if !f.congested() {
		return wait
	}
	first, round := f.first+tick/2-f.Env.Now(), f.NeighbourLag.QueueDelay()/roundsPerQueue
	return first + (max(wait, first, 0) - first + round - 1).Truncate(round)
}

// usefulUplink is the rate at which a relay sends the most that the mean allows within the queueing delay, and infinite if there is none.
// A faster one only loads the link that it shares more than others are loaded.
func (f *flight) usefulUplink() float64 {
	return max(spareUplink, float64(f.blockSizes(f.header.Beta+1))/f.NeighbourLag.QueueDelay().Seconds())
}

// initialQueue is the queueing delay that a block's waits allow for if no recent one has shown the real one: the time of one copy
// on an ordinary link. A queue can grow faster than stamps cross it, so shorter waits end before the first word of it.
// The few nodes of one neighbourhood do without.
func (n *node) initialQueue(l block.Layout) time.Duration {
	if n.Table.Depth() == 0 || !n.NeighbourLag.QueueUnknown() {
		return 0
	}
	return uplink.Duration(min(l.Size, maxQueued), unknownDownlink)
}

// queues returns a multiple of the queueing delay.
func (f *flight) queues(times float64) time.Duration {
	return time.Duration(times * float64(max(f.NeighbourLag.QueueDelay(), f.leastQueue)))
}
