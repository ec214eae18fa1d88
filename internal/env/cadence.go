package env

import (
	"slices"
	"time"
)

// keptGaps is how many times between two blocks a Cadence goes by.
const keptGaps = 5

// Cadence learns when blocks are due, from when the latest ones were published.
type Cadence struct {
	noted  bool
	latest Time
	gaps   []time.Duration
	period time.Duration
}

// Note takes the time at which a block was published. One that comes after its successor is ignored.
func (c *Cadence) Note(published Time) {
	if c.noted && published <= c.latest {
		return
	}
	if c.noted {
		c.gaps = AppendLatest(c.gaps, keptGaps, published-c.latest)
		c.period = slices.Sorted(slices.Values(c.gaps))[(len(c.gaps)-1)/2]
	}
	c.latest, c.noted = published, true
}

// Period returns the median time between the latest blocks, or zero until there have been two.
func (c *Cadence) Period() time.Duration { return c.period }

// Next returns when the block after the latest is due.
func (c *Cadence) Next() Time { return c.latest + c.period }

// Pauses bounds how long some work gives way to other work. After a pause it runs for at least half as long.
// A pause that would follow sooner is part of the last.
type Pauses struct{ began, ends Time }

// Until returns when the pause ends that is wanted until a time, and may last for so long. That is in the past if there is none.
func (p *Pauses) Until(now, wanted Time, longest time.Duration) Time {
	if wanted <= now {
		return 0
	}
	if now >= p.ends+(p.ends-p.began)/2 {
		p.began = now
	}
	p.ends = min(wanted, p.began+longest)
	return p.ends
}
