package fetch

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// review expires requests, opens blocks, gives up on what nobody delivers, and asks for more.
func (f *Fetcher) review() {
	now := f.Env.Now()
	for _, s := range f.active {
		f.expire(s)
	}
	if now-f.tended >= tendEvery {
		f.tended = now
		f.tend(now)
	}
	f.admit(&f.lanes[live])
	f.admit(&f.lanes[old])
	f.admit(&f.optional)
	if !f.pullsOld() {
		f.active = slices.DeleteFunc(f.active, func(s *source) bool {
			s.active, s.extra = len(s.requests) > 0, false
			return !s.active
		})
	}
	if len(f.targets)+len(f.active) > 0 {
		f.timer.Within(f.tended + tendEvery - now)
	}
	f.assign(now)
}

// tend offers refused bodies again, and ends the blocks for which there is nobody left to ask.
func (f *Fetcher) tend(now env.Time) {
	refused := f.refused
	f.refused = nil
	for _, t := range refused {
		if t.state != absent {
			f.changed(t)
		}
	}
	f.pickExtras(now)
	for _, t := range f.allOpen() {
		switch {
		case t.state != open || !t.collecting():
		case t.kind == live && !t.Live(now) && (!t.arriving(now) || f.exhausted(t, now)):
			f.demote(t)
		case (t.kind == old || t.Offered()) && f.exhausted(t, now):
			heard := slices.ContainsFunc(t.holders, func(p *peer.Peer) bool { return now-p.Heard < inTouch })
			f.fail(t, heard && !f.NeighbourLag.Starved()) // otherwise the fault may be this node's
		}
	}
}

// exhausted reports whether all who claim a block have been given up on, and enough others have been tried.
func (f *Fetcher) exhausted(t *Target, now env.Time) bool {
	if t.asked == nil || now-t.Born < commonAfter || t.progress != 0 && now-t.progress < lackFor {
		return false
	}
	strangers := 0
	for _, c := range t.claims {
		asked := slices.ContainsFunc(t.requests, func(r *request) bool { return r.claim == c })
		if !c.spent() && (c.whole || asked) {
			return false
		}
		if !c.whole && c.tried() {
			strangers++
		}
	}
	// Extra sources come and go, so the number tried is what ends a search.
	return t.kind == live || strangers >= extras/2 || !slices.ContainsFunc(f.active, func(s *source) bool {
		c := t.find(s)
		return s.extra && (c == nil && len(t.claims) < maxClaims || c != nil && !c.tried())
	})
}
