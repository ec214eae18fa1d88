package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

// Tuning of the order.
const (
	// planned is the share of the downlink that a block which has not begun counts on. More begins blocks that end up late.
	planned = 0.7
	// A chain that is outpacedBy times as fast as the link is too fast for it. Less gives up on blocks that could
	// be on time, and more wastes the link on blocks that are never finished.
	outpacedBy = 1.2
	// chainMemory is the time over which its rate is averaged. Less takes two blocks in a row for a chain that is too fast.
	chainMemory = 20 * time.Second
)

// order returns the open blocks that lack shreds, in the order in which they get the downlink. The urgent ones are
// those near their end, then live ones as far as each could be here in time behind those before it, and then the other live
// ones. Of those the nearest to its end is first, so that a link which is too slow finishes one after another.
// The rest are old, and oldest first, with the optional ones last.
func (f *Fetcher) order(now env.Time) (urgent, rest []*Target) {
	var finishing, inTime, late []*Target
	rate, at, slack := f.rate(), now, liveFor
	outpaced := min(f.link.published.Rate(now, chainMemory), f.link.latestRate) > outpacedBy*rate // a chain that has slowed down does not
	blocks := inTurns(collecting(f.lanes[live].open))
	current := furthest(blocks, now)
	for _, t := range blocks {
		took := uplink.Duration(t.lacking(), rate)
		if !t.begun() {
			took = uplink.Duration(t.lacking(), planned*rate) // if it fell behind, the link would have worked for nothing
		}
		switch {
		// On a link that the chain outpaces there is always a younger block, so one that made way would never be finished.
		case t.nearlyWhole() || outpaced && (t.arrived > t.lacking() || t == current):
			finishing = append(finishing, t)
		case at+took < t.Born+liveFor:
			inTime, slack = append(inTime, t), min(slack, t.Born+liveFor-at-took)
		default:
			late = append(late, t)
			continue
		}
		if t.Offered() {
			at += took
		}
	}
	slices.SortStableFunc(late, func(a, b *Target) int { return cmp.Compare(a.lacking(), b.lacking()) })
	// What has come of a block is of no use until it is whole, so it makes way only for one that needs the time.
	if len(late) > 0 && late[0].arrived > late[0].lacking() && uplink.Duration(late[0].lacking(), planned*rate) < slack {
		finishing, late = append(finishing, late[0]), late[1:]
	}
	// Live blocks that are pulled may fill the link for good, and leave an old one a few shreds short.
	pulling := slices.ContainsFunc(f.lanes[live].open, func(t *Target) bool { return t.asked != nil && t.collecting() })
	for _, t := range collecting(f.openOld()) {
		if pulling && t.nearlyWhole() {
			finishing = append(finishing, t)
		} else {
			rest = append(rest, t)
		}
	}
	return slices.Concat(finishing, inTime, late), rest
}

// furthest returns the block of which most has come, among those that are still arriving, or nil.
func furthest(blocks []*Target, now env.Time) (most *Target) {
	for _, t := range blocks {
		if t.arrived > 0 && now-t.progress < lackFor && (most == nil || t.arrived > most.arrived) {
			most = t
		}
	}
	return most
}

func collecting(blocks []*Target) []*Target {
	return slices.DeleteFunc(slices.Clone(blocks), func(t *Target) bool { return !t.collecting() })
}

// inTurns puts each block behind those of other producers that wait behind fewer bytes of their own. So only a greedy
// producer's blocks wait, whether this link or the holders' are too slow.
func inTurns(blocks []*Target) []*Target {
	for _, t := range blocks {
		t.producer.ahead = 0
	}
	for _, t := range blocks {
		if t.behind = t.producer.ahead; t.Offered() {
			t.producer.ahead += t.lacking()
		}
	}
	// Of equals, one waits from the end of its producer's last turn. By age alone a backlog would take every turn.
	since := func(t *Target) env.Time { return max(t.Born, t.producer.served) }
	slices.SortStableFunc(blocks, func(a, b *Target) int {
		return cmp.Or(cmp.Compare(a.behind, b.behind), cmp.Compare(since(a), since(b)))
	})
	return blocks
}
