package bandwidth

import "github.com/larkcast/larkcast/internal/env"

// trials bounds how often the node does without a limit of its downlink, to see whether the bottleneck is still there.
// A train cannot tell a link that has recovered from a policer that lets it pass. The votes can: their loss sets the limit again.
type trials struct {
	failed env.Bucket // charged with each until it has passed
	// toPass is the bytes of data that have yet to come for that, or zero if none is under way.
	toPass int
}

// carried takes data that has come.
func (t *trials) carried(bytes int) {
	if t.toPass > 0 && bytes >= t.toPass {
		t.failed.Refund(1)
	}
	t.toPass = max(t.toPass-bytes, 0)
}

// withholdsVotes reports whether a direction is the downlink, and has a limit from loss for which peers may leave out votes.
// They stay well within it, so it hardly grows with use.
func (e *Estimator) withholdsVotes(d *direction) bool {
	return d == &e.down && !d.filtered && e.traffic.VoteDemand() > fullShare*d.sustained(e.env.Now())
}

// tryWithoutLimit ends such a limit if a train has come at a rate that has room for the votes.
func (e *Estimator) tryWithoutLimit(came float64) {
	now, demand := e.env.Now(), e.traffic.VoteDemand()
	if alikeShare*came > max(demand, e.down.sustained(now)) && e.trials.failed.Take(now, 1, 1/longestHold.Seconds(), mostTries) {
		e.down.until, e.trials.toPass = 0, int(demand*fullFor.Seconds())
		e.Tell()
	}
}
