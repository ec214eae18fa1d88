package health

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// slowCall is how long a push waits for a relay's judge before it goes around that node.
	slowCall = 100 * time.Millisecond
	// A callee is named once one in slowShare of its calls is slow, which is when it shows in a 95th percentile.
	slowShare = 20
)

// Callee is a part of the application that the node waits for.
type Callee uint8

// The callees.
const (
	BlockJudge Callee = iota
	VoteJudge
	TopicJudge
	Signer
	numCallees
)

var callees = [numCallees]struct{ name, code, title, harm string }{
	BlockJudge: {"judge_blocks", "slow_judge", "judge of blocks", "That time is added to a block's latency here."},
	VoteJudge:  {"judge_votes", "slow_judge", "judge of votes", "Votes are delivered and relayed that much later."},
	TopicJudge: {"judge_topics", "slow_judge", "judge of topics", "Messages are delivered and passed on that much later."},
	Signer:     {"signer", "slow_signer", "signer", "Its blocks and votes leave that much later. With a guard, check the disk of the guard's record too."},
}

// Calls times the node's calls to its application. It is safe for concurrent use.
type Calls struct {
	// signers is set before the first call.
	signers []*signerWatch

	sums [numCallees]struct {
		count, slow    atomic.Uint64
		took, slowTook atomic.Int64
	}
}

// CallCounts sums up the calls to one callee that have ended.
type CallCounts struct {
	Count, Slow             uint64
	SumSeconds, SlowSeconds float64
}

// Ended counts a call, whatever its outcome.
func (c *Calls) Ended(to Callee, began time.Time) {
	sums, took := &c.sums[to], time.Since(began)
	sums.count.Add(1)
	sums.took.Add(int64(took))
	if took > slowCall {
		sums.slowTook.Add(int64(took))
		sums.slow.Add(1)
	}
}

func (c *Calls) counts() map[string]CallCounts {
	counts := map[string]CallCounts{}
	for to := range numCallees {
		sums := &c.sums[to]
		counts[callees[to].name] = CallCounts{
			Slow: sums.slow.Load(), SlowSeconds: time.Duration(sums.slowTook.Load()).Seconds(),
			Count: sums.count.Load(), SumSeconds: time.Duration(sums.took.Load()).Seconds(),
		}
	}
	return counts
}

// callNotes names the callees that have been slow since an earlier report, and the signers that fail.
func callNotes(now, earlier *Report) (notes []Note) {
	for _, callee := range callees {
		to, from := now.Calls[callee.name], earlier.Calls[callee.name]
		if calls, slow := to.Count-from.Count, to.Slow-from.Slow; slow > 0 && slow*slowShare >= calls {
			notes = append(notes, Note{callee.code, fmt.Sprintf("The application's %s took over %v for %d of its last %d calls, and %.2f s for those on average. %s",
				callee.title, slowCall, slow, calls, (to.SlowSeconds-from.SlowSeconds)/float64(slow), callee.harm)})
		}
	}
	return append(notes, now.failingSigners...)
}
