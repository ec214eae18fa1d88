package cometbft

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"
)

// chainClock tells the validators' time from their precommits and the monotonic clock, so the node's wall clock may be wrong.
// A commit comes after it was signed, so each answer errs early.
type chainClock struct {
	mu                   sync.Mutex
	last, prompt, timely reading             // by the last commit, by the one that came soonest, and by the last that came in time
	decided              map[int64]time.Time // of the blocks that have been dated by timely
}

// reading is the validators' time in a commit, and when the node had that commit.
type reading struct {
	commit       *types.Commit
	signed, came time.Time
}

func (r reading) now() time.Time {
	if r.came.IsZero() {
		return time.Time{}
	}
	return r.signed.Add(atLeast(time.Since(r.came)))
}

// atLeast returns the least that another clock can have counted in a span.
func atLeast(span time.Duration) time.Duration { return span - span.Abs()/clockDrift }

// signingTimes returns when each validator of a commit has signed, by its address.
func signingTimes(commit *types.Commit) map[string]time.Time {
	times := map[string]time.Time{}
	if commit != nil {
		for _, vote := range commit.Signatures {
			if vote.BlockIDFlag == types.BlockIDFlagCommit {
				times[string(vote.ValidatorAddress)] = vote.Timestamp
			}
		}
	}
	return times
}

// take sets the clock by the newest commit, and reports whether a node that was in touch would have had that sooner.
// Either clock may say so, since it only decides what peers are asked to judge.
func (c *chainClock) take(commit *types.Commit) (late bool) {
	times := slices.SortedFunc(maps.Values(signingTimes(commit)), time.Time.Compare)
	if len(times) == 0 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = reading{commit, times[(len(times)-1)/2], time.Now()}
	if c.last.signed.After(c.prompt.now()) {
		c.prompt = c.last
	}
	if c.prompt.now().Sub(c.last.signed) > statusPause {
		return true
	}
	c.timely, c.decided = c.last, map[int64]time.Time{}
	return time.Since(c.last.signed) > statusPause
}

// takeCommit is take for the stored commit of a block that is about to be executed.
func (n *Node) takeCommit(height int64) (late bool) {
	late = n.clock.take(n.comet.BlockStore().LoadSeenCommit(height))
	if err := n.heights.save(arrival{height, time.Now()}); err != nil {
		n.log.Error("Cannot save the time of a commit", "err", err)
	}
	n.undated.noteCommit(height, n.chainHeight)
	return late
}

// resume sets the clock by the commit that a start finds stored. The chain may have been idle since the node had that.
// Without a record of its arrival, the wall clock tells how long.
func (c *chainClock) resume(commit *types.Commit, recorded arrival) {
	c.take(commit)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last.commit == nil {
		return
	}
	came := c.last.signed
	if recorded.height == commit.Height {
		came = recorded.at
	}
	c.last.came = time.Now().Add(-max(0, time.Since(came)))
}

// now returns the validators' time, or zero before the first commit.
func (c *chainClock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last.now()
}

// decidedBefore reports whether a block was precommitted before a time of the node's own, though the node may have been away then.
// Each validator's clock tells how long before or after the timely commit that was, and most must agree.
func (c *chainClock) decidedBefore(height int64, then time.Time, commitOf func(int64) *types.Commit) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	decided, ok := c.decided[height]
	if !ok {
		var ages []time.Duration
		timely := signingTimes(c.timely.commit)
		for validator, signed := range signingTimes(commitOf(height)) {
			if again, ok := timely[validator]; ok {
				ages = append(ages, again.Sub(signed))
			}
		}
		if slices.Sort(ages); len(ages) == 0 {
			return false
		}
		decided = c.timely.came.Add(-atLeast(ages[(len(ages)-1)/2]))
		c.decided[height] = decided
	}
	return decided.Before(then)
}
