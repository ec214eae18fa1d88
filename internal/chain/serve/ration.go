package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

// A block is rationed for as long as it is held, so that requests cannot push the relays' mean upload
// over its bound. Amounts are in copies of the block, of at least block.LeastCounted bytes each.
const (
	// freeCopies go to whoever asks first. After that an asker gets its due from its sponsors.
	freeCopies = 1.5
	// The reserve is for live repair, which has no time to look for a sponsor, by peers that seldom need
	// it. One that asks beyond its credit is barred until it pauses, so a flood leaves the reserve to others.
	reserveCopies            = 0.5
	creditCopies, creditRate = 2.0, 1.0 / 60
	barFor                   = time.Minute

	// maxGrants is far more askers than a node sponsors at once. Beyond it the earliest is forgotten.
	maxGrants = 32
	// sweepTurns is the most calls of Expire for which the ration of a pruned block is kept.
	sweepTurns = 256
)

// ration is what has been served of one block.
type ration struct {
	ref             block.Ref
	served, reserve float32
	grants          []grant // oldest first
}

// grant is what one sponsored asker has had.
type grant struct {
	lot    lot
	copies float32
}

// rations has an entry for each saved block that has been served.
type rations struct {
	byRef map[block.Ref]*ration
	queue []*ration // in the order of sweeping
}

// portion is the part of a ration that one request takes.
type portion struct {
	grant
	sponsored, reserved bool
}

// request is a Pull, as the ration sees it.
type request struct {
	from   *peer.Peer
	ref    block.Ref
	class  wire.Class
	copies float64
	age    time.Duration
	rare   bool
}

// portion reports whether a request is within its block's ration, and on what account. Getting a rare
// block to everyone comes first: its holders sponsor all the askers that they can remember, and while it
// is young they set no limit.
func (s *Server) portion(c *client, q request) (portion, bool) {
	var r ration
	if known := s.rations.byRef[q.ref]; known != nil {
		r = *known
	}
	drawn, due, sponsor := s.draw(q.from)
	i := r.granted(drawn)
	if i >= 0 {
		due -= float64(r.grants[i].copies)
	}
	sponsor = sponsor || q.rare && (i >= 0 || len(r.grants) < maxGrants)
	part := portion{grant: grant{drawn, float32(q.copies)}, sponsored: sponsor && q.copies <= due}
	if part.sponsored || q.rare && q.age < watchFor || r.served+part.copies <= freeCopies {
		return part, true
	}
	if q.class != wire.Repair {
		return part, false
	}
	if now := s.Env.Now(); now < c.barredUntil || !c.credit.Take(now, q.copies, creditRate, creditCopies) {
		c.barredUntil = now + barFor
		return part, false
	}
	part.reserved = true
	return part, r.reserve+part.copies <= reserveCopies
}

func (r *ration) granted(to lot) int {
	return slices.IndexFunc(r.grants, func(g grant) bool { return g.lot == to })
}

// spend counts a portion that is being served.
func (rs *rations) spend(ref block.Ref, part portion) {
	r := rs.byRef[ref]
	if r == nil {
		r = &ration{ref: ref}
		rs.byRef[ref], rs.queue = r, append(rs.queue, r)
	}
	r.served += part.copies
	switch i := r.granted(part.lot); {
	case part.reserved:
		r.reserve += part.copies
	case !part.sponsored:
	case i >= 0:
		r.grants[i].copies += part.copies
	default:
		r.grants = append(slices.Delete(r.grants, 0, max(0, len(r.grants)+1-maxGrants)), part.grant)
	}
}

// sweep looks at a few rations, and drops those of blocks that are no longer held.
func (rs *rations) sweep(held func(block.Ref) bool) {
	for range (len(rs.queue) + sweepTurns - 1) / sweepTurns {
		r := rs.queue[0]
		if rs.queue[0], rs.queue = nil, rs.queue[1:]; held(r.ref) {
			rs.queue = append(rs.queue, r)
		} else {
			delete(rs.byRef, r.ref)
		}
	}
}
