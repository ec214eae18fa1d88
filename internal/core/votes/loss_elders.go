package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// elders notices when no holder is left that a voter has known since it cast some votes. Those that took the votes may have been
// cut off with it, and their successors have no counts of that time to disagree with. So the voter shows its own again.
//
// Invariant: each period of own votes before outlived has been recalled or forwarded, as far as there was room.
type elders struct {
	// met is when each peer was first seen to be a holder in its present session.
	met      peer.Slot[env.Time]
	outlived uint64
}

// forget notes that a peer may have no counts of the past: it has started again, or is narrow.
func (e *elders) forget(p *peer.Peer) {
	if met := e.met.Find(p); met != nil {
		*met = 0
	}
}

// recallOutlived looks at the node's holders, if some keys vote through it.
func (l *losses) recallOutlived(holders []*peer.Peer, voters []uint32) {
	w, now, eldest := l.window, l.env.Now(), env.Never
	if len(voters) == 0 || l.table.BehindSentries() { // no sentry's word ends a recall
		return
	}
	for _, p := range holders {
		met := l.elders.met.Of(p)
		if *met == 0 {
			*met = now
		}
		if p.Usable(now) {
			eldest = min(eldest, *met)
		}
	}
	if eldest == env.Never {
		return
	}
	_, ended := w.periods()
	end := min(periodOf(w.timeOf(eldest)>>slotBits), ended-min(ended, recentPeriods))
	first := max(l.elders.outlived, periodOf(w.start()>>slotBits), end-min(end, keptPeriods))
	l.elders.outlived = end
	for period := end; period > first && len(w.unshown)+len(w.forwarded.order) < pagePeriods; {
		period--
		switch s := w.census.sheets[period]; {
		case s == nil || !slices.ContainsFunc(voters, func(voter uint32) bool { _, found := s.search(voter); return found }):
		case l.forwards(period): // the node is narrow, or was then
			w.forwarded.begin(period, &w.census)
		default:
			w.recall(period)
		}
	}
}
