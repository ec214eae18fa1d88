package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

// A block is rationed for as long as it is held, so that requests cannot push the relays' mean upload
// over its bound. Amounts are in copies of the block, of at least block.LeastCounted bytes each.
const (
	// freeCopies go to whoever asks first.
	freeCopies = 1.25
	// grantCopies go to each sponsored asker: one copy, with what a lossy link needs again.
	grantCopies = 1.25
	// While a block is live, some of the free copies are a reserve for repair, which has no time to look for
	// a sponsor. A peer that asks beyond its credit is barred until it pauses, so a flood leaves it to others.
	reserveCopies            = 0.5
	creditCopies, creditRate = 2.0, 1.0 / 60
	barFor                   = time.Minute

	// A block that is still rare at pushOver spreads by fetching. Once commonHolders askers that can pass it
	// on are being served, the others wait for them, or a fast holder would feed everybody alone. The wait
	// comes once and ends after headStart, whatever those few do.
	pushOver, headStart = time.Second, time.Second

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
	heirs           int     // askers that are to pass a rare block on
	heirsUntil      env.Time
}

// grant is what one sponsored asker has had since a time.
type grant struct {
	lot      lot
	copies   float32
	since    env.Time
	renewals int
}

// rations has an entry for each saved block that has been served.
type rations struct {
	byRef map[block.Ref]*ration
	queue []*ration // in the order of sweeping
}

// portion is the part of a ration that one request takes.
type portion struct {
	copies   float32
	reserved bool
	heir     bool
	grant    *grant // the asker's, with these copies counted, if they are sponsored
}

// portion reports whether p may have so many copies more of a block, and on what account. Getting a
// rare block to everyone comes first: its holders sponsor as many askers as they can remember, and
// while it is young they set no limit.
func (s *Server) portion(p *peer.Peer, ref block.Ref, class wire.Class, copies float64, age time.Duration, rare bool) (portion, bool) {
	var r ration
	if known := s.rations.byRef[ref]; known != nil {
		r = *known
	}
	now, c := s.Env.Now(), s.clients[p]
	part := portion{copies: float32(copies)}
	st := s.standing(p)
	newcomer := r.granted(st.lot) < 0
	if rare && newcomer && now < r.heirsUntil {
		return part, false
	}
	part.heir = rare && newcomer && age >= pushOver && p.Reachable
	st.sponsor = st.sponsor || rare && (len(r.grants) < maxGrants || !newcomer)
	part.grant = r.sponsor(now, st, part.copies)
	free := float32(freeCopies)
	if age < keepRecent {
		free -= reserveCopies
	}
	if part.grant != nil || rare && age < watchFor || r.served+part.copies <= free {
		return part, true
	}
	if class == wire.Repair {
		if now < c.barredUntil || !c.credit.Take(now, copies, creditRate, creditCopies) {
			c.barredUntil = now + barFor
		} else if part.reserved = r.reserve+part.copies <= reserveCopies; part.reserved {
			return part, true
		}
	}
	c.wantingUntil = now + wantingFor
	return part, false
}

// sponsor returns what an asker's grant would be with so many copies more, or nil if it has no right to them.
func (r *ration) sponsor(now env.Time, st standing, copies float32) *grant {
	g := grant{lot: st.lot, since: now}
	if i := r.granted(st.lot); i >= 0 {
		g = r.grants[i]
	}
	if g.copies+copies > grantCopies && now-g.since >= st.wait(g.renewals) {
		g = grant{lot: st.lot, since: now, renewals: g.renewals + 1}
	}
	if g.copies += copies; !st.sponsor || g.copies > grantCopies {
		return nil
	}
	return &g
}

func (r *ration) granted(to lot) int {
	return slices.IndexFunc(r.grants, func(g grant) bool { return g.lot == to })
}

// spend counts a portion that is being served.
func (rs *rations) spend(now env.Time, ref block.Ref, part portion) {
	r := rs.byRef[ref]
	if r == nil {
		r = &ration{ref: ref}
		rs.byRef[ref], rs.queue = r, append(rs.queue, r)
	}
	if r.served += part.copies; part.reserved {
		r.reserve += part.copies
	}
	if part.grant == nil {
		return
	}
	if part.heir {
		if r.heirs++; r.heirs == commonHolders {
			r.heirsUntil = now + headStart
		}
	}
	if i := r.granted(part.grant.lot); i >= 0 {
		r.grants[i] = *part.grant
	} else {
		r.grants = env.AppendLatest(r.grants, maxGrants, *part.grant)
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
