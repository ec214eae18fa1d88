package check

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/record"
)

// Rounds is the time from the publish call to the commit of a BFT round.
type Rounds struct {
	// Median is over the blocks, of the time until two thirds of all validators have committed.
	Median Seconds `json:"median"`
	// P95 is over every block and honest live validator.
	P95        Seconds `json:"p95"`
	Voters     int     `json:"voters"`
	Samples    int     `json:"samples"`
	Unfinished int     `json:"unfinished"`    // samples with no commit
	Refused    int     `json:"votes_refused"` // by the validators' own nodes
}

func (c *checker) timeRounds() {
	validators := c.plan.Validators()
	if len(validators) == 0 {
		return
	}
	r := &Rounds{Voters: len(validators)}
	var quorums, live []Seconds
	for _, v := range c.measured {
		var all []Seconds
		for _, i := range validators {
			n := c.nodes[i]
			took := n.committedAfter(v)
			all = append(all, took)
			if c.owedLive(v, n, v.inReach(n), v.at-settling) || n == v.signer && n.serves.covers(v.at-settling, c.dueBy(v.at)) {
				live = append(live, took)
				r.Unfinished += one(took == Never)
			}
		}
		slices.Sort(all)
		quorums = append(quorums, all[validators.Quorum()-1])
	}
	for _, n := range c.nodes {
		r.Refused += n.Rounds.Refused
	}
	r.Median, r.P95, r.Samples = percentiles(quorums).P50, percentiles(live).P95, len(live)
	c.result.Rounds = r
}

// committedAfter returns the time from a block's publish to the node's first commit of it.
func (n *node) committedAfter(v *version) Seconds {
	i := slices.IndexFunc(n.Rounds.Commits, func(c record.Commit) bool { return c.Block == v.Block })
	if i < 0 {
		return Never
	}
	return seconds(max(0, n.Rounds.Commits[i].At-v.at))
}

// roundCasts returns when each vote of a round was cast, in order.
func (c *checker) roundCasts() (times []time.Duration) {
	for _, n := range c.nodes {
		times = append(times, n.Rounds.Cast...)
	}
	slices.Sort(times)
	return times
}
