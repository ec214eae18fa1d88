package log

import "fmt"

// Phase is how far the node has come in catching up. The first five make up an initial sync, which is the initial
// sync after the node begins to run, wakes or was cut off. In the last three the node is running.
//
//	     Restarted, from any phase
//	                |
//	                v
//	+----------- Polling
//	|               | QuorumAnswered
//	+----------- Sampling
//	|               | EnoughHeard
//	+----------- Fetching
//	|               | QuorumSaved
//	+----------- Waiting -------------+
//	|               | CaughtUp        |
//	+---------- Finishing             |
//	|               | Ended           | Ended
//	| Forced        v                 |
//	+------------> Ready <------------+
//	              ^     ^
//	             /       \      KeptUp leads to Ready, FellBehind to Behind,
//	            v         v     and DiskFailed to Unsaving, from any of the three.
//	       Behind <-----> Unsaving
type Phase uint8

const (
	// Polling asks every known peer for its heads. Too few have answered for a quorum.
	Polling Phase = iota
	// Sampling has a quorum of answers, and waits for enough more to tell where histories begin.
	Sampling
	// Fetching saves the blocks that the answers name. An answer counts once all of them are saved.
	Fetching
	// Waiting has a quorum of answers that count. It gives the other peers AnswerWait, and fetches what they name.
	Waiting
	// Finishing has all of that, and waits once more, for the blocks that were named meanwhile.
	Finishing
	// Ready may publish, vote and answer for the blocks that it lacks.
	Ready
	// Behind lacks blocks that most of its peers have long held.
	Behind
	// Unsaving has a disk that refuses blocks.
	Unsaving
)

// Event is what moves a node from one Phase to another.
type Event uint8

// The events. catchup.Tracker decides when each happens.
const (
	Restarted      Event = iota // the node has begun to run, slept or been cut off, or its peers' answers no longer stand
	QuorumAnswered              // the complete answers make a quorum
	EnoughHeard                 // all chosen peers were tried, a panel of ready ones has answered, or AnswerWait has passed
	QuorumSaved                 // the answers whose blocks are all saved make a quorum
	CaughtUp                    // the wait is over, and nothing that was named in it is still being served
	Ended                       // no peer and no block is left to wait for
	Forced                      // the operator has said not to wait
	KeptUp                      // a running node is clear of being behind, and can save
	FellBehind                  // it is behind
	DiskFailed                  // it cannot save
)

// Starting reports whether a phase is part of an initial sync.
func (p Phase) Starting() bool { return p < Ready }

// Next is the transition function. It reports false if the event cannot happen in the phase.
func (p Phase) Next(e Event) (next Phase, ok bool) {
	switch e {
	case Restarted:
		return Polling, true
	case QuorumAnswered:
		return Sampling, p == Polling
	case EnoughHeard:
		return Fetching, p == Sampling
	case QuorumSaved:
		return Waiting, p == Fetching
	case CaughtUp:
		return Finishing, p == Waiting
	case Ended:
		return Ready, p == Waiting || p == Finishing
	case Forced:
		return Ready, p.Starting()
	case KeptUp:
		return Ready, !p.Starting()
	case FellBehind:
		return Behind, !p.Starting()
	case DiskFailed:
		return Unsaving, !p.Starting()
	}
	panic(fmt.Sprint("chain: no event ", e))
}

func (p Phase) String() string {
	return [...]string{"polling", "sampling", "fetching", "waiting", "finishing", "ready", "behind", "unsaving"}[p]
}
