package fetch

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// hedge has more holders asked for the last shreds of a block: twice as many after each round that did not bring them, within
// endgame shreds in all. So few cannot be shared out, and each dead holder or lost datagram would cost a timeout of its own.
func (f *Fetcher) hedge(t *Target, now env.Time) {
	// At the end of a catch-up the link is idle, so the answer that left a gap counts as the first round.
	last := t.kind == old && t.lost && f.link.spare && t.urgent()
	first := slices.IndexFunc(t.claims, func(c *claim) bool { return c.drafted >= t.missing() || last && c.drafted > 0 })
	if first < 0 || len(t.requests) > 0 && !last {
		return
	}
	asked := t.claims[first]
	if last {
		t.copies = max(t.copies, 1)
	}
	t.copies = max(1, min(2*t.copies, endgame/asked.drafted))
	if t.copies == 1 {
		return
	}
	others := slices.DeleteFunc(f.bids(t, now), func(b bid) bool { return !b.whole || b.drafted > 0 })
	slices.SortStableFunc(others, func(a, b bid) int {
		return cmp.Or(cmp.Compare(b.odds, a.odds), cmp.Compare(b.peer.Heard, a.peer.Heard))
	})
	for _, b := range others[:min(t.copies-1, len(others))] {
		if b.peer.Spend(peer.Useful) {
			b.draft, b.drafted, b.hedges = asked.draft, asked.drafted, true
		}
	}
}
