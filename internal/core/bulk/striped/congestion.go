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
	// longestBusy is the most of a downlink's past that can explain a wait.
	longestBusy = time.Second
)

// downlinkLoad knows for how long pushes have kept the node's own downlink at least half full.
type downlinkLoad struct{ until env.Time }

func (d *downlinkLoad) add(now env.Time, bytes int, down float64) {
	d.until = min(max(d.until, now)+uplink.Duration(bytes, down/2), now+longestBusy)
}

// busy returns the longest that a datagram which comes now can have waited there.
func (d *downlinkLoad) busy(now env.Time) time.Duration { return max(0, d.until-now) }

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
	late, senders := make([]*member, 0, 64), 0
	for _, p := range f.senders {
		if m := f.members[p]; m != nil && m.brought > 0 {
			if senders++; m.waited > 0 {
				late = append(late, m)
			}
		}
	}
	slices.SortFunc(late, func(a, b *member) int { return cmp.Compare(b.waited, a.waited) })
	stripes := 0
	for i, m := range late {
		if stripes += m.brought; queuedOneIn*stripes > f.wanted.DataStripes() && queuedOneIn*(i+1) > senders {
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

// congested reports whether the links that pushes cross are full.
func (n *node) congested() bool { return n.NeighbourLag.QueueDelay() >= tick }

// queues returns a multiple of the queueing delay.
func (n *node) queues(times float64) time.Duration {
	return time.Duration(times * float64(n.NeighbourLag.QueueDelay()))
}
