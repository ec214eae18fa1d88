package votes

import "github.com/larkcast/larkcast/internal/core/env"

// yielder decides when the votes that no other node waits for give way to blocks. They do so only on a
// node that lags, and in two ways:
//
//   - During a block they are paused. That needs nothing of the system, and works under a CPU quota.
//   - While blocks keep coming they are verified at low priority. That serves the other nodes of the
//     machine, which may be at work on a block that this one has not heard of, or has finished.
type yielder struct {
	env  *env.Env
	load *load
	// began and worked are when the node was first and last at work on the latest block, or zero.
	began, worked env.Time
}

// work notes that the node is at work on a block.
func (y *yielder) work() {
	now := y.env.Now()
	// Work that never ends counts as one block after another.
	if y.began == 0 || now >= y.done() || now >= y.began+maxPause+minResume {
		y.began = now
	}
	y.worked = now
}

// done returns when the latest block counts as finished, unless more work on it comes.
func (y *yielder) done() env.Time { return y.worked + yieldHold + y.env.Lag() }

// resume returns when the pause ends. That is in the past if there is none.
func (y *yielder) resume() env.Time {
	if y.began == 0 || y.env.Lag() == 0 {
		return 0
	}
	return min(y.done(), y.began+maxPause)
}

// background reports whether to verify at low priority.
func (y *yielder) background() bool {
	return y.env.Lag() > 0 && y.load.rate >= backgroundRate && y.env.Now() < y.worked+maxInterval
}
