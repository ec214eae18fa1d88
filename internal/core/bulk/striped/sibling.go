package striped

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The weakest neighbourhoods decide when a block has reached nearly all. But reachable nodes have sessions with those of the
// sibling too. So where the sibling's uplinks have time to spare, a relay has them push some of its stripes to the reachable
// members, and itself serves only those behind NAT. See journal/help-from-the-sibling.md.

const (
	// mostHelped is the largest share of the stripes that go through the sibling, where they depend on one relay more.
	mostHelped = 0.5
	// helpedEarly is the part of a push in which they do. Their detour must be over when the push is.
	helpedEarly = 0.8
)

// help is what the sibling can do for the last hop of one block.
type help struct {
	route.Cell           // its Relays are those that take such stripes
	uplinks    []float64 // of those relays, each by its score and worth
	// busy is the bytes of the sibling's own last hop.
	busy float64
	// share is the part of the pushed stripes that it is handed.
	share float64
}

// siblingHelp returns what the sibling has to offer, if this neighbourhood's last hop takes so many bytes.
func (f *flight) siblingHelp(lastHop float64) help {
	now, depth := f.Env.Now(), f.Table.Depth()
	if depth == 0 || f.list != nil || !f.Table.Reachable() {
		return help{}
	}
	own, sibling := f.router.Cell(f.id.Subtree(depth)), f.router.Cell(f.id.Bucket(depth-1))
	h := help{Cell: route.Cell{Subtree: sibling.Subtree}, busy: lastHop * float64(len(sibling.Relays)) / float64(1+len(own.Relays))}
	for _, p := range sibling.Relays {
		// One that is deeper does not have this neighbourhood in its table.
		if p.Usable(now) && int(p.Depth) == depth && p.Key != f.header.Producer {
			h.Relays, h.uplinks = append(h.Relays, p), append(h.uplinks, f.believed(p)*f.reliance(p)*p.Promptness())
		}
	}
	return h
}

// spare returns the bytes that the sibling can push within a time beside its own, if no relay sends more than most.
func (h *help) spare(within time.Duration, most float64) float64 {
	bytes := -h.busy
	for _, up := range h.uplinks {
		bytes += min(up*within.Seconds(), most)
	}
	return max(0, bytes)
}

// helped returns the handoff that has the sibling push a stripe to the reachable ones among some members, or nil.
func (f *flight) helped(d *duty, members []*peer.Peer) *transfer {
	h, early := &f.plan().help, helpedEarly*float64(f.wantedStripes())
	_, point := math.Modf(float64(f.ref>>32)/(1<<32) + float64(d.index)*math.Sqrt2)
	if point *= helpedEarly / h.share; h.share == 0 || point >= 1 || float64(d.index) >= early {
		return nil
	}
	helper := h.Pick(point, int(f.header.Beta), func(p *peer.Peer) float64 {
		if m := f.members[p]; !p.Usable(f.Env.Now()) || m != nil && (m.declined || m.producer) {
			return 0
		}
		closeness := float64(nearLast) / float64(nearLast+p.RTT)
		return f.lastHopWeight(f.believed(p)) * closeness * closeness * f.reliance(p) * p.Promptness()
	})
	reachable := slices.DeleteFunc(slices.Clone(members), func(p *peer.Peer) bool { return !p.Reachable })
	if helper == nil || len(reachable) < 2 {
		return nil
	}
	return &transfer{duty: d, cell: h.Cell, unaudited: true, cover: &cover{delegate: helper, audience: wire.SiblingMembers, members: reachable}}
}

// coverSibling is the helper's side: it pushes a stripe to the reachable members of the subtree beside its own at a depth.
func (f *flight) coverSibling(d *duty, r request) {
	f.Env.Count("stripes_for_sibling")
	d.helped = true
	f.widen(r.depth - 1)
	f.addLeaves(d, f.router.Cell(f.id.Bucket(r.depth-1)).Relays, r.from)
}
