package cometbft

import (
	"maps"
	"math"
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
	onArrival            map[int64]time.Time // the date that each block got when it came
	// overdueSince is since when all commits have come late, though the node was in touch. It is zero if the last came in time.
	overdueSince time.Time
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

// clockedCommit returns a stored commit, without the precommits whose times are no readings of a clock.
func (n *Node) clockedCommit(height int64) *types.Commit {
	store := n.comet.BlockStore()
	commit, meta := store.LoadSeenCommit(height), store.LoadBlockMeta(height)
	if commit == nil || meta == nil {
		return commit
	}
	return withoutClamped(commit, meta.Header.Time)
}

// withoutClamped leaves out the validators whose clocks were behind the block's time. CometBFT has those sign a millisecond after it.
func withoutClamped(commit *types.Commit, blockTime time.Time) *types.Commit {
	clamped := func(vote types.CommitSig) bool { return vote.Timestamp.Sub(blockTime) == time.Millisecond }
	return &types.Commit{Height: commit.Height, Signatures: slices.DeleteFunc(slices.Clone(commit.Signatures), clamped)}
}

// take sets the clock by the newest commit, and reports whether a node that was in touch would have had that sooner.
// Either clock may say so, since it only decides what peers are asked to judge.
//
// The blocks of a cut come in a burst. If commits keep coming late for as long as the node has been level and in touch,
// the validators' clocks have gone back. Only the newest commit of the chain begins such a run: another may have waited for the application.
func (c *chainClock) take(commit *types.Commit, inTouch time.Duration, newest bool) (late bool) {
	times := slices.SortedFunc(maps.Values(signingTimes(commit)), time.Time.Compare)
	if len(times) == 0 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = reading{commit, times[(len(times)-1)/2], time.Now()}
	if inTouch == 0 || c.last.came.Sub(c.overdueSince) > inTouch {
		c.overdueSince = time.Time{}
	}
	if c.overdueSince.IsZero() && newest && inTouch > 0 {
		c.overdueSince = c.last.came
	}
	if c.last.signed.After(c.prompt.now()) || !c.overdueSince.IsZero() && c.last.came.Sub(c.overdueSince) >= statusPause {
		c.prompt = c.last
	}
	if c.prompt.now().Sub(c.last.signed) > statusPause {
		return true
	}
	c.timely, c.decided, c.overdueSince = c.last, map[int64]time.Time{}, time.Time{}
	return time.Since(c.last.signed) > statusPause
}

// inTouchFor returns how long all peers have been heard. It is zero if the chain is beyond the block after a height.
func (n *Node) inTouchFor(height int64) time.Duration {
	span := time.Duration(math.MaxInt64)
	if n.lags() || n.chainHeight() > height+1 {
		return 0
	}
	for _, peer := range n.comet.Switch().Peers().List() {
		p := peer.(*streamPeer)
		if p.silent() {
			return 0
		}
		span = min(span, time.Since(*p.back.Load()))
	}
	return span
}

// takeCommit is take for the stored commit of a block that is about to be executed.
func (n *Node) takeCommit(height int64) (late bool) {
	commit := n.clockedCommit(height)
	if commit != nil && !n.undated.awaitsDate() {
		n.clock.noteDate(commit)
	}
	late = n.clock.take(commit, n.inTouchFor(height), n.chainHeight() <= height)
	if err := n.heights.save(arrival{height, time.Now()}); err != nil {
		n.log.Error("Cannot save the time of a commit", "err", err)
	}
	n.undated.noteCommit(height, n.chainHeight)
	return late
}

// resume sets the clock by the commit that a start finds stored. The chain may have been idle since the node had that.
// Without a record of its arrival, the wall clock tells how long.
func (c *chainClock) resume(commit *types.Commit, recorded arrival) {
	c.take(commit, 0, false)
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

// date returns when a commit was signed, on the node's clock. Each validator's clock tells how long before or after
// the reading's commit that was, and most must agree.
func (r reading) date(commit *types.Commit) (_ time.Time, ok bool) {
	var ages []time.Duration
	known := signingTimes(r.commit)
	for validator, signed := range signingTimes(commit) {
		if again, ok := known[validator]; ok {
			ages = append(ages, again.Sub(signed))
		}
	}
	if slices.Sort(ages); len(ages) == 0 {
		return time.Time{}, false
	}
	return r.came.Add(-atLeast(ages[(len(ages)-1)/2])), true
}

// noteDate dates a new commit by earlier ones, which must not be from before the start. Each came after it was signed, so the earliest date counts.
func (c *chainClock) noteDate(commit *types.Commit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	date := time.Now()
	for _, earlier := range []reading{c.prompt, c.timely} {
		if by, ok := earlier.date(commit); ok && by.Before(date) {
			date = by
		}
	}
	if c.onArrival == nil {
		c.onArrival = map[int64]time.Time{}
	}
	c.onArrival[commit.Height] = date
	delete(c.onArrival, commit.Height-maxIndexedBlocks)
}

// decidedBefore reports whether a block was precommitted before a time of the node's own, though the node may have been away then.
// The commits before and after it must both say so: a step of the clocks misleads only one of them.
func (c *chainClock) decidedBefore(height int64, then time.Time, commitOf func(int64) *types.Commit) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	decided, ok := c.decided[height]
	if !ok {
		if decided, ok = c.timely.date(commitOf(height)); !ok {
			return false
		}
		c.decided[height] = decided
	}
	return decided.Before(then) && c.onArrival[height].Before(then)
}
