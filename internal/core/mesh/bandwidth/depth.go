package bandwidth

import "github.com/larkcast/larkcast/internal/env"

// depth finds a path that takes only a few datagrams back to back. Every longer turn loses its tail there, at any rate,
// so a gauge alone would cut the rate for good. On a deeper path, whole turns come again once the rate fits.
type depth struct {
	// clipped counts the turns in a row that lost their tails. The first left at since, and most came of one.
	clipped, most int
	since         env.Time
	// Turns have at most longest datagrams, until some time. A whole one then shows whether that is still needed.
	longest int
	until   env.Time
	// deepest is the longest turn of about the last longestHold whose end came, at deepestAt.
	deepest   int
	deepestAt env.Time
}

// passed notes the length of a turn whose end came.
func (d *depth) passed(now env.Time, t *turn) {
	if sent := int(t.end - t.first); !t.lostLast && (sent >= d.deepest || now-d.deepestAt > longestHold) {
		d.deepest, d.deepestAt = sent, now
	}
}

// add takes a turn whose fate is known. If the path turns out shallow, it lifts the limit that its lost tails have set.
// It does not if a longer turn has lately passed: a deep bucket that is just empty clips turns too, and its limit is right.
func (d *depth) add(now env.Time, t *turn, limit *gauge) {
	switch came := int(t.end-t.first) - t.missing; {
	case !t.lostLast && int(t.end-t.first) > d.most:
		d.clipped, d.most = 0, 0
	case t.lostLast && came > 0 && !d.shallow(t.link.at):
		if d.clipped == 0 {
			d.since = t.link.at
		}
		if d.clipped, d.most = d.clipped+1, max(d.most, came); d.clipped >= leastClipped && t.link.at-d.since >= leastHold {
			if (d.until == 0 || now > d.until+longestHold) && d.deepest <= d.most {
				limit.until = 0
				limit.acquit(now)
			}
			d.longest, d.until = max(d.most/2, 1), now+longestHold
		}
	}
}

func (d *depth) shallow(now env.Time) bool { return now < d.until }
