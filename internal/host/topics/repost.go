package topics

import "time"

// A node declines what it has accepted before, so a repost would never get beyond it. A Repost frame has it fetch such a message
// and offer it again. The application sees nothing of that.
const (
	// Each node passes a repost on with one hop less, and only for repostWithin, so that it cannot circle.
	repostHops, repostWithin = 16, stageTime / 3
	// Any peer can ask for it, and no judge can refuse. So a node spends only this many bytes a second on it, after a burst.
	repostRate, repostBurst = 64 << 10, maxUnsent
)

// onRepost opens a pull for each message that the node has accepted and offers no longer.
func (t *Topic) onRepost(l *link, f frame) {
	now := time.Now()
	for _, name := range f.tags {
		e := t.store.held[name]
		if t.store.seen[name] && (e == nil || !e.fresh) && t.pulls.open[name] == nil &&
			t.pulls.reposts.Take(now.Sub(t.began), float64(name.cost()), repostRate, repostBurst) {
			p := &pull{rank: f.rank, at: now, hops: min(f.hops, repostHops)}
			t.pulls.open[name] = p
			t.neighbours.add(&p.holders, l)
			t.askAnother(name, p, now)
		}
	}
}

// appendRepost adds what must go before the offer of a message, if that is a repost.
func appendRepost(b []byte, e *entry) []byte {
	if e.hops == 0 || lasted(e.since, repostWithin) {
		return b
	}
	return frame{kind: kindRepost, rank: e.rank, hops: e.hops - 1, tags: []tag{e.tag}}.appendTo(b)
}
