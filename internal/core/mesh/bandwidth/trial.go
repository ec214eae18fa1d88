package bandwidth

import "github.com/larkcast/larkcast/internal/env"

// trials bounds how often the node does without a limit of its downlink, to see whether the bottleneck is still there.
// A train cannot tell a link that has recovered from a policer that lets it pass. The votes can: their loss sets the limit again.
type trials struct {
	failed env.Bucket // charged with each, less the part of it that has passed
	// toPass is the bytes of data that have yet to come, of size in all, or zero if none is under way.
	toPass, size int
	// began is when the latest did. Datagrams that were sent before then say nothing of it.
	began env.Time
}

// carried takes data that has come. A policer fails a trial at once, so a loss after most of one is likelier a new fall.
func (t *trials) carried(bytes int) {
	if passed := min(bytes, t.toPass); passed > 0 {
		t.failed.Refund(float64(passed) / float64(t.size))
		t.toPass -= passed
	}
}

// withholdsVotes reports whether a direction is the downlink, and has a limit from loss for which peers may leave out votes.
// They stay well within it, so it hardly grows with use.
func (e *Estimator) withholdsVotes(d *direction) bool {
	return d == &e.down && !d.filtered && e.traffic.VoteDemand() > fullShare*d.sustained(e.env.Now())
}

// tryWithoutLimit ends such a limit if a train has come at a rate that has room for the votes.
// One that has beaten the limit, and was too slow to tell more, is soon followed by another.
func (e *Estimator) tryWithoutLimit(b bounds) {
	now, demand := e.env.Now(), e.traffic.VoteDemand()
	switch came := alikeShare * b.lower; {
	case came <= e.down.sustained(now):
	case came <= demand:
		if alikeShare*b.upper > demand {
			e.down.timer.Within(fullFor / 2)
		}
	case e.trials.failed.Take(now, 1, 1/longestHold.Seconds(), mostTries):
		t := &e.trials
		t.size, t.began = int(demand*fullFor.Seconds()), now
		e.down.until, t.toPass = 0, t.size
		e.down.acquit(now)
		e.Tell()
	}
}
