package votes

// A node that starts has three seconds to fetch the oldest of the votes that it is owed, while it also catches up on
// blocks. Each try leaves some behind, so what counts is that answers fit the link, and that there are many tries.
// Neither may rest on the downlink's rate, which is often still a guess. See journal/votes-restart.md.

// firstOwed returns the first slot that the node's last run is unlikely to have had.
func (r *recovery) firstOwed() uint64 { return before(r.window.start(), quickRestart) >> slotBits }

// hasten takes what the answer to a poll shows. While owed votes from before the start are lacking, polls follow each
// other quickly, and while many are, catch-up stops. Each answer replaces the last one's verdict, so a false one holds only until then.
func (r *recovery) hasten(shortfalls []shortfall) {
	now, first, last, lacking := r.env.Now(), r.firstOwed(), r.window.start()>>slotBits, 0
	for _, short := range shortfalls {
		if first <= short.index && short.index <= last {
			lacking += short.lacking
		}
	}
	if lacking > yieldAbove {
		r.pace.Yield(verdictHolds)
	} else {
		r.pace.Yield(0)
	}
	if lacking > 0 {
		r.hastyUntil = now + verdictHolds
		r.timer.Within(max(r.polled+hastyPoll-now, 0))
	}
}

// straggles reports whether a node that has just started lacks only the last few votes of an owed slot, and has used half
// of their window. They are asked of every peer, whatever else the downlink awaits.
func (r *recovery) straggles(short shortfall) bool {
	return r.window.filling() && 0 < short.lacking && short.lacking <= stragglers &&
		r.firstOwed() <= short.index && short.index < before(r.window.now(), Window/2)>>slotBits
}
