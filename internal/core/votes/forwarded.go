package votes

import (
	"maps"
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// recentPeriods is how far back the periods of a usual poll reach, if its sender's clock is up to a Window behind.
const recentPeriods = pollPeriods + 2

// recalls reports whether a tally is a poll that shows a period out of turn: one with votes that did not get out, or one beside it.
// Its sender was cut off then or did not run, so it does not vouch for the period.
func (w *window) recalls(tally *wire.VoteTally, period uint64) bool {
	return tally.Poll && !w.recent(period)
}

// recent reports whether usual polls may still show a period.
func (w *window) recent(period uint64) bool {
	_, end := w.periods()
	return period >= end-min(end, recentPeriods)
}

// forwarded is the censuses of periods before the node's start that peers' polls have recalled. The node recalls them in its own polls,
// so a voter's count passes through any number of nodes that have restarted since. The zero value is empty.
//
// Invariant: they are kept apart from the node's own census, and add nothing to its losses.
type forwarded struct {
	censuses map[uint64]*census // by period, each with one sheet
	// order is the periods in the order in which they were begun. There are at most pagePeriods.
	order []uint64
}

// sheet returns a period's sheet, which is empty if there is none.
func (f *forwarded) sheet(period uint64) *sheet {
	if c := f.censuses[period]; c != nil {
		return c.sheet(period)
	}
	return &sheet{}
}

// begin returns a period's census. A new one takes the place of the oldest, and starts from the node's own counts.
func (f *forwarded) begin(period uint64, own *census) *census {
	if c := f.censuses[period]; c != nil {
		return c
	}
	if f.censuses == nil {
		f.censuses = map[uint64]*census{}
	}
	if len(f.order) == pagePeriods {
		delete(f.censuses, f.order[0])
		f.order = f.order[1:]
	}
	c := new(census)
	f.censuses[period], f.order = c, append(f.order, period)
	if s := own.sheets[period]; s != nil {
		for _, r := range s.rows {
			c.merge(c.sheet(period), wire.VoterCount{Voter: r.voter, Count: r.cast})
		}
	}
	return c
}

// keep forgets the periods for which wanted is false.
func (f *forwarded) keep(wanted func(period uint64) bool) {
	f.order = slices.DeleteFunc(f.order, func(period uint64) bool { return !wanted(period) })
	maps.DeleteFunc(f.censuses, func(period uint64, _ *census) bool { return !wanted(period) })
}

// show puts up to pollPeriods in a poll, from one on. It stops at an empty one, which a peer would take for a time without votes.
func (f *forwarded) show(poll *wire.VoteTally, first uint64) {
	poll.FirstPeriod, poll.Periods, poll.Digests = first, nil, nil
	for period := first; period < first+pollPeriods && f.sheet(period).digest != 0; period++ {
		s, votes := f.sheet(period), uint64(0)
		for _, r := range s.rows {
			votes += uint64(r.cast)
		}
		poll.Periods, poll.Digests = append(poll.Periods, uint32(min(votes, math.MaxUint32))), append(poll.Digests, s.digest)
	}
}

// censusOf returns the census from which peers are told of a period.
func (w *window) censusOf(period uint64) *census {
	if c := w.forwarded.censuses[period]; c != nil {
		return c
	}
	return &w.census
}
