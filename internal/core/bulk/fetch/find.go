package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// seek asks peers which stripes they have of a block that its known holders cannot supply.
// Neighbours hold the stripes that the last hop kept back, and contacts further off those that were lost
// on the way here.
func (f *Fetcher) seek(t *Target) {
	now := f.Env.Now()
	if now >= t.widenAt {
		others := f.Table.Within(ident.Subtree{})
		if near := f.Self.Subtree(f.Table.Depth()); t.widenAt == 0 {
			f.Env.Count("blocks_sought")
			f.addSought(t, f.Table.Within(near), f.neighboursToSeek(t))
			if f.Table.Depth() > 0 { // most contacts are neighbours, which may all be short
				others = slices.DeleteFunc(slices.Clone(others), func(p *peer.Peer) bool { return near.Contains(p.ID) })
			}
		}
		f.addSought(t, others, farSeeks)
		t.widenAt = now + max(widenEvery, (now-t.added)/2) + 4*f.NeighbourLag.SchedDelay()
	}
	f.renewSeeks(t)
}

// neighboursToSeek returns how many are sought first. While they still push the block, their uplinks have no room for pulls.
func (f *Fetcher) neighboursToSeek(t *Target) int {
	if t.kind == live && f.Table.Depth() > 0 && f.Push.Expects(t.Ref, f.Env.Now()-t.Born) > 0 {
		return busySeeks
	}
	return nearSeeks
}

// renewSeeks has each sought peer that has nothing more on offer hold a Seek.
func (f *Fetcher) renewSeeks(t *Target) {
	now := f.Env.Now()
	var lacks wire.Stripes
	for _, c := range t.claims {
		if !c.sought || c.whole || c.spent() && c.lackedAt == 0 || c.peer.Gone || now < c.seekAt {
			continue
		}
		if lacks == nil {
			lacks = t.lacks()
		}
		if c.stripes.Meets(lacks) {
			continue // it has more to give already
		}
		if !f.seeking.Take(now, 1, seekRate, seekRate/2) {
			f.Env.Count("seeks_deferred")
			return
		}
		c.seekAt = now + c.seekLasts(t)
		f.Uplink.Send(c.peer, wire.Control, &wire.Seek{Block: t.Ref, Stripes: lacks})
	}
}

// seekLasts returns how long a Seek is left with the peer. Silence means that it has nothing, or that the Seek or its
// Offer was lost. Few peers are sought for an old block, so where the path loses much the Seek is renewed early.
func (s *source) seekLasts(t *Target) time.Duration {
	if t.kind == old && s.loss > lossyPath {
		return min(s.peer.Timeout()+widenEvery, serve.SeekFor)
	}
	return serve.SeekFor
}

// lacks returns the stripes of which half or more is neither here nor asked for. If there are none, it returns those with any gap.
func (t *Target) lacks() wire.Stripes {
	most, gaps := wire.NewStripes(len(t.asked)), wire.NewStripes(len(t.asked))
	for i, asked := range t.asked {
		lacks, waiting, _ := t.parts.Lacks(i)
		if n := ((lacks | waiting) &^ asked).Count(); 2*n >= t.parts.Whole(i).Count() && (t.kind == live || i < t.parts.Layout.DataStripes()) {
			most.Add(i)
		} else if n > 0 {
			gaps.Add(i)
		}
	}
	if most.Empty() {
		return gaps
	}
	return most
}

// addSought has up to n more of the given peers sought: the best by what they have done and what they claim, and by luck.
// Where processors are short it seeks fewer, since each Seek and its Offer take some from the push.
func (f *Fetcher) addSought(t *Target, among []*peer.Peer, n int) {
	type drawn struct {
		peer *peer.Peer
		wait float64
	}
	now, draws := f.Env.Now(), make([]drawn, 0, len(among))
	for _, p := range among {
		if c := t.find(f.sources[p]); !p.Gone && (c == nil || !c.sought && !c.whole) {
			draws = append(draws, drawn{p, f.Env.Rand.ExpFloat64() * float64(p.RTT+liveSlack) / weight(p, now)})
		}
	}
	slices.SortFunc(draws, func(a, b drawn) int { return cmp.Compare(a.wait, b.wait) })
	n = max(leastSeeks, int(time.Duration(n)*seekKnee/(seekKnee+f.NeighbourLag.SchedDelay()+f.NeighbourLag.QueueDelay())))
	for _, d := range draws[:min(n, len(draws))] {
		if c := t.claim(f.source(d.peer)); c != nil {
			c.sought = true
		}
	}
}

// weight favours fast and prompt peers that do their work.
// A claim counts only up to a point, which leaves a boaster's rivals their chance.
func weight(p *peer.Peer, now env.Time) float64 {
	m := min(uplinkOf(p), 10*unknownUplink) * (p.Score(now) + 0.01) * p.Promptness()
	if p.Suspect() {
		return m / 100
	}
	return m
}

// pickExtras keeps up the extra sources while there are old blocks to fetch. Failing and slow ones are replaced,
// so the set drifts towards the peers that deliver fastest.
func (f *Fetcher) pickExtras(now env.Time) {
	if !f.pullsOld() {
		return
	}
	rotate := now/rotateEvery != f.picked/rotateEvery
	f.picked = now
	var kept []*source
	for _, s := range f.active {
		if s.extra = s.extra && s.failures < maxFailures && !s.peer.Gone; s.extra {
			kept = append(kept, s)
		} else if rotate {
			s.failures = max(0, min(s.failures, maxFailures)-1) // it gets another chance
		}
	}
	missing := extras - len(kept)
	if rotate && missing == 0 {
		slices.MinFunc(kept, func(a, b *source) int { return cmp.Compare(a.speed(), b.speed()) }).extra = false
		missing++
	}
	contacts := f.Table.Within(ident.Subtree{})
	for range min(2*missing, 2*len(contacts)) {
		p, other := contacts[f.Env.Rand.IntN(len(contacts))], contacts[f.Env.Rand.IntN(len(contacts))]
		if weight(other, now) > weight(p, now) {
			p = other
		}
		if missing == 0 || p.Gone || p.Suspect() {
			continue
		}
		if s := f.source(p); !s.extra && s.failures < maxFailures {
			s.extra, missing = true, missing-1
			f.activate(s)
		}
	}
}
