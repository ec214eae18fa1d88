package striped

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/assembly"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/route"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	maxDelegates = 6 // tried for one stripe and cell
	ackSlack     = 10 * time.Millisecond
	maxLateness  = 300 * time.Millisecond
	lostAfter    = time.Second
	deafAfter    = 2       // handoffs in a row
	mostCrowd    = 2 << 20 // bytes of a block that pacing lets stand in a downlink
	// lastResort scales the weight of a delegate that should be picked only when there is no other.
	lastResort = 1e-9
)

// handoff is one stripe on its way to the delegate of one cell.
type handoff struct {
	duty   *duty
	cell   route.Cell
	passes int

	to      *peer.Peer // nil when no delegate was left
	tried   []*peer.Peer
	shreds  assembly.Mask
	left    env.Time      // when it left for the current delegate
	missed  env.Time      // when the previous delegate's answer was due
	allowed time.Duration // the lateness that was allowed for then
	timer   *env.Timer
	taken   bool
}

func (f *flight) handOff(h *handoff) {
	h.duty.handoffs = append(h.duty.handoffs, h)
	f.dispatch(h)
}

// choose picks a delegate that is alive, fast and near. Stripes of different lanes fall 1/beta apart
// on the cell's line of weights, and those of one lane fill it evenly, by steps of the golden ratio.
// Senders that know the same relays thus share the stripes out among them without a word.
func (f *flight) choose(h *handoff) *peer.Peer {
	beta, now := int(f.header.Beta), f.Env.Now()
	lane, round := h.duty.index%beta, h.duty.index/beta+h.passes*f.layout.Stripes()
	_, point := math.Modf(float64(f.ref>>32)/(1<<32) + float64(lane)/float64(beta) + float64(round+len(h.tried))*math.Phi)
	near, last := f.NearUpper, h.cell.Last()
	if last {
		near = f.NearLast
	}
	ample := float64(min(f.layout.Size, mostCrowd)) / f.Ample.Seconds()
	weight := func(p *peer.Peer) float64 {
		closeness := p.Trust() * float64(near) / float64(near+p.RTT)
		up := route.Uplink(p)
		if last {
			up *= ample / (up + ample)
		}
		return up * max(closeness*closeness, lastResort)
	}
	fit := func(p *peer.Peer) bool { return !f.lost(p) && !slices.Contains(h.tried, p) }
	if p := h.cell.Pick(point, beta, func(p *peer.Peer) float64 {
		if fit(p) && p.Usable(now) && !f.deaf(p, 0) && p.Key != f.header.Producer {
			return weight(p)
		}
		return 0
	}); p != nil || h.passes > 0 {
		return p
	}
	return h.cell.Pick(point, 1, func(p *peer.Peer) float64 {
		if fit(p) {
			return weight(p)
		}
		return 0
	})
}

// lost reports whether a delegate is not worth trying even as the last one. Stripes sent to it would
// fill the uplink, which the nodes that it leaves uncovered need for their pulls.
func (f *flight) lost(p *peer.Peer) bool {
	return p.Gone || f.Reroute && p.Suspect() && f.Env.Now()-p.Heard > lostAfter || f.deaf(p, lostAfter)
}

// deaf reports whether a peer has been ignoring this block's handoffs for a given time. It need not be
// suspect: a peer that cannot hear this node may still be heard by it.
func (f *flight) deaf(p *peer.Peer, since time.Duration) bool {
	m := f.members[p]
	return m != nil && m.ignored >= deafAfter && f.Env.Now()-m.ignoredAt >= since
}

// needless reports whether a stripe is spare, the neighbourhood is the whole network, and all of its cell
// have enough. Such stripes would take most of a slow producer's uplink from catch-up. A member that
// the table lacks, for both are behind NAT, can pull from the others.
func (f *flight) needless(h *handoff) bool {
	return f.spare(h.duty) && f.Table.Depth() == 0 && !slices.ContainsFunc(f.Table.Within(h.cell.Subtree), func(p *peer.Peer) bool {
		m := f.members[p]
		return p.Key != f.header.Producer && (m == nil || !m.enough)
	})
}

func (f *flight) dispatch(h *handoff) {
	if h.to = nil; len(h.tried) < maxDelegates {
		h.to = f.choose(h)
	}
	if h.to == nil {
		f.Env.Count("drop_no_delegate")
		return
	}
	d, to := h.duty, h.to
	h.shreds = d.sent
	opening := wire.Manifest{Depth: h.cell.Subtree.Depth, Passes: uint8(h.passes), Proof: d.stripe.Proof}
	closing := opening
	closing.Closing = true
	messages := append(make([]wire.Message, 0, h.shreds.Count()+2), &opening)
	messages = append(d.stripe.Append(messages, h.shreds), &closing)
	f.pushDown(d, uplink.Run{
		To: to, Messages: messages,
		// A delegate that has gone silent while this waited is passed over at once.
		Wanted: func() bool {
			h.taken = h.taken || f.needless(h)
			return !f.over && !h.taken && !f.lost(to) && (!to.Suspect() || len(h.tried) > 0 || !f.Reroute)
		},
		Left: func(sent bool) {
			switch {
			case f.over || h.taken || !f.Reroute:
			case sent:
				h.left = f.Env.Now()
				h.timer = f.Env.After(f.patience(to), func() { f.onSilence(h) })
			default:
				h.tried = append(h.tried, nil)
				f.dispatch(h)
			}
		},
	})
}

// pushDown queues part of a stripe for a delegate. A stripe that will be pushed goes ahead of the
// last hop, for a whole subtree waits on it. The others are spare until somebody asks for more.
func (f *flight) pushDown(d *duty, r uplink.Run) {
	r.Rank = int64(f.first + time.Duration(d.index) - time.Minute)
	r.Spare = f.spare(d)
	f.push(r)
}

func (f *flight) spare(d *duty) bool { return d.index >= f.advice.stripes(f.layout) }

// patience is how long an answer from a peer may take while the block crowds both downlinks.
// The peer's is only its claim, which must not buy it unlimited time.
func (f *flight) patience(p *peer.Peer) time.Duration {
	up, down := f.Uplink.Rates()
	crowd := min(f.layout.Size, mostCrowd) / 4
	starved := 2 * min(f.Env.Late(), maxLateness) // where this node is short of CPU, its peers tend to be
	return p.RTT + p.RTT/8 + ackSlack + f.lateness + starved + uplink.Duration(2*f.stripeBytes(), up) +
		uplink.Duration(crowd, down) + min(uplink.Duration(crowd, downlink(p)), lostAfter)
}

func (f *flight) onSilence(h *handoff) {
	now := f.Env.Now()
	switch {
	case f.over:
		return
	case now-h.left > 2*f.patience(h.to):
		// This node was held up itself, so the answer may be waiting to be read.
		h.left = now
		h.timer.Reset(f.patience(h.to))
		return
	case h.to.Heard <= h.left:
		h.to.Missed(now)
	}
	m := f.member(h.to)
	if m.ignored++; m.ignored == 1 {
		m.ignoredAt = h.left
	}
	f.Env.Count("reroutes")
	h.tried, h.missed, h.allowed = append(h.tried, h.to), now, f.lateness
	f.dispatch(h)
}

func (f *flight) onTaken(from *peer.Peer, m *wire.Taken) {
	d := f.duties[int(m.Stripe)]
	if d == nil {
		return
	}
	if delegate := f.members[from]; delegate != nil {
		delegate.ignored = 0
	}
	for _, h := range d.handoffs {
		late := h.to != from
		if h.taken || late && (h.missed == 0 || !slices.Contains(h.tried, from)) {
			continue
		}
		if h.taken = true; h.timer != nil {
			h.timer.Stop()
		}
		if late {
			f.Env.Count("reroutes_needless")
			f.lateness = min(maxLateness, max(f.lateness, h.allowed+f.Env.Now()-h.missed))
		} else if lost := h.shreds &^ assembly.Mask(m.Shreds); lost != 0 && f.Reroute {
			f.pushDown(d, uplink.Run{To: from, Messages: d.stripe.Append(nil, lost)})
		}
	}
}
