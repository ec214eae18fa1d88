package larkcast

import (
	"errors"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/host/datadir"
)

const (
	// owedPoll is how often the record follows the votes that get out. A longer one counts more of those after a crash.
	// A sentry's record rises only then, so it must be shorter than a validator's wait for proof.
	owedPoll = 100 * time.Millisecond
	// owedPatience is how long a write of the record can hold up casts. Votes must go on beside a disk that hangs.
	owedPatience = 20 * time.Millisecond
	// A voter syncs that it may vote for votingTerm more, whenever half of that is over. No cast waits for it.
	// A longer term takes fewer syncs, and has streams told of a longer time after a power loss.
	votingTerm = 10 * time.Second
)

// owed keeps on disk how many accepted votes have yet to get out. If they die with the process, the next run counts them.
// The number is changed only on the event loop, so that an older one never replaces a newer.
type owed struct {
	// changed and rose each hold a token after a change: one for the writer, and one for the poller. cast holds one after a cast.
	changed, rose, cast chan struct{}

	mu    sync.Mutex
	votes int
	// written is closed once that number, or a later one, has been written. The writer has yet to take it while pending.
	written chan struct{}
	pending bool
	// writingSince is when the write that is under way began, or zero.
	writingSince time.Time
}

// countOwed counts the votes that the last run left, and begins this run's record. The event loop must not run yet.
func (n *Node) countOwed() {
	o, log := &n.ballots.owed, n.config.Logger
	o.changed = make(chan struct{}, 1)
	o.rose = make(chan struct{}, 1)
	o.cast = make(chan struct{}, 1)
	if until, lost := datadir.VotingUntilPowerLoss(n.config.DataDir); lost {
		n.core.Votes.InheritPowerLoss(until.Add(-votingTerm-VoteWindow), until)
	}
	_ = datadir.RemoveVoting(n.config.DataDir) // at worst streams are told again
	left, err := datadir.Owed(n.config.DataDir)
	if err == nil && datadir.WasRunning(n.config.DataDir) {
		err = errors.New("it crashed, lost power or stopped with votes owed")
	}
	if err != nil {
		log.Warn("cannot tell whether the last run left votes that reached nobody", "error", err)
		n.core.Votes.InheritUnknown()
	}
	if left > 0 {
		log.Warn("the last run ended with votes that may have reached nobody", "votes", left)
		n.core.Votes.Inherit(left)
	}
	_ = datadir.RemoveOwed(n.config.DataDir) // at worst they are counted again
}

// raise has the record cover some number of votes. It returns what to wait for.
func (o *owed) raise(votes int) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.change(max(votes, o.votes))
	signal(o.rose)
	signal(o.cast)
	return o.written
}

func (o *owed) set(votes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.change(votes)
}

func (o *owed) change(votes int) {
	if votes != o.votes && !o.pending {
		o.written = make(chan struct{})
		o.pending = true
		signal(o.changed)
	}
	o.votes = votes
}

// await waits for a write, unless the disk is slow.
func (o *owed) await(written <-chan struct{}) {
	o.mu.Lock()
	patience := owedPatience
	if !o.writingSince.IsZero() {
		patience -= time.Since(o.writingSince)
	}
	o.mu.Unlock()
	select {
	case <-written:
	case <-time.After(patience):
	}
}

// flush writes the number if it has changed.
func (o *owed) flush(write func(votes int) error) error {
	o.mu.Lock()
	if !o.pending {
		o.mu.Unlock()
		return nil
	}
	votes, written := o.votes, o.written
	o.pending = false
	o.writingSince = time.Now()
	o.mu.Unlock()

	err := write(votes)
	close(written)

	o.mu.Lock()
	o.writingSince = time.Time{}
	o.mu.Unlock()
	return err
}

func (n *Node) flushOwed() error {
	return n.ballots.owed.flush(func(votes int) error { return datadir.SetOwed(n.config.DataDir, votes) })
}

// writeOwed writes each change until the node's life ends.
func (n *Node) writeOwed() {
	if err := datadir.MarkRunning(n.config.DataDir); err != nil {
		n.config.Logger.Warn("votes that a power loss takes may go unnoticed", "error", err)
	}
	warned := false
	for {
		select {
		case <-n.ballots.owed.changed:
		case <-n.life.Done():
			return
		}
		err := n.flushOwed()
		if err != nil && !warned {
			warned = true
			n.config.Logger.Warn("votes that a crash loses may not be counted", "error", err)
		}
	}
}

// writeVoting keeps on disk until when the node votes, until its life ends.
func (n *Node) writeVoting() {
	var until time.Time
	for warned := false; ; {
		select {
		case <-n.ballots.owed.cast:
		case <-n.life.Done():
			return
		}
		now := time.Now().Round(0) // by the wall clock, as the votes' times
		if left := until.Sub(now); left > votingTerm/2 && left <= votingTerm {
			continue
		}
		until = now.Add(votingTerm)
		if err := datadir.SetVotingUntil(n.config.DataDir, until); err != nil && !warned {
			warned = true
			n.config.Logger.Warn("streams may not be told of votes that a power loss takes", "error", err)
		}
	}
}

// pollOwed has the record follow the core. It rests while a node that is no sentry owes nothing.
func (n *Node) pollOwed() {
	for {
		select {
		case <-time.After(owedPoll):
		case <-n.life.Done():
			return
		}
		if n.noteOwed() > 0 || len(n.config.PrivatePeers) > 0 {
			continue
		}
		select {
		case <-n.ballots.owed.rose:
		case <-n.life.Done():
			return
		}
	}
}

// noteOwed sets the record to the core's number, and returns that.
func (n *Node) noteOwed() (votes int) {
	_ = n.driver.Do(func() { // a closed node leaves the record as it is
		votes = n.core.Votes.Owed()
		n.ballots.owed.set(votes)
	})
	return votes
}

// closeOwed records what a node that stops still owes. The writer must have ended.
func (n *Node) closeOwed() {
	left := n.noteOwed()
	_ = n.flushOwed() // the votes that are left have been logged
	if left == 0 {    // any other number is not synced
		_ = datadir.MarkStopped(n.config.DataDir) // at worst the next run has a needless doubt
	}
}

// signal leaves a token in a channel that has room for one.
func signal(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}
