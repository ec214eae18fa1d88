package votes

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// leaseAhead is how far past a vote's time the lease is taken, and so the most that a crash costs.
	// It is renewed when half is left, so a sync that takes less than that half delays no vote.
	leaseAhead = 2 * time.Second
	// leaseRetry is the pause after a renewal that failed.
	leaseRetry = 500 * time.Millisecond
	// At most maxUncovered votes wait for the disk, and only until they are uncoveredAge old.
	maxUncovered = 32 << 10
	uncoveredAge = 2 * Window
)

// Disk keeps the spans of time whose votes the node may have delivered, as *store.Lease does.
type Disk interface {
	Spans() []store.VoteSpan
	Save([]store.VoteSpan) error
}

// lease keeps one run of the node from delivering what another did, whatever the clock does between
// them. Invariant: the time of every vote of another node that was delivered is in a span on disk.
//
// Spans follow the times of genuine votes and not the clock, so an idle node writes nothing, and a
// wrong clock by itself marks nothing.
type lease struct {
	*Votes
	earlier spans  // on disk at the start
	covered spans  // on disk now
	latest  uint64 // the greatest time that this run has delivered

	uncovered []*wire.Vote // they wait for a renewal
	renewing  bool         // a renewal is under way, or waits to be tried again
	used      bool         // one was begun
	err       error        // of the latest one
}

func (l *lease) init(v *Votes) {
	l.Votes, l.earlier = v, v.Disk.Spans()
	l.covered = l.earlier
}

// pass delivers a new vote whose time has come, as soon as the disk covers it.
func (l *lease) pass(vote *wire.Vote) {
	end := l.covered.endOf(vote.Time)
	switch {
	case l.earlier.contains(vote.Time):
		l.Env.Count("drop_vote_maybe_delivered")
		return
	case end > vote.Time:
		l.release(vote)
	case len(l.uncovered) < maxUncovered:
		l.Env.Count("votes_awaited_disk")
		l.uncovered = append(l.uncovered, vote)
	default:
		l.Env.Count("drop_vote_disk")
	}
	if end < vote.Time+micros(leaseAhead/2) && !l.renewing {
		l.renew(vote)
	}
}

func (l *lease) release(vote *wire.Vote) {
	l.latest = max(l.latest, vote.Time)
	l.delivered++
	l.Deliver(vote)
}

// renew extends the lease around a vote: back over the older ones that may still come, and ahead.
func (l *lease) renew(vote *wire.Vote) {
	around := spans{{From: before(vote.Time, uncoveredAge), Until: vote.Time + micros(leaseAhead)}}
	wanted, disk := l.covered.with(around, l.window.now()), l.Disk
	l.renewing, l.used = true, true
	l.Env.Count("vote_lease_syncs")
	var err error
	l.Env.Start(env.Job{
		Work: env.Lease,
		Run:  func() { err = disk.Save(wanted) },
		Done: func() {
			if l.err = err; err != nil {
				l.Env.After(leaseRetry, l.resume)
				return
			}
			l.covered = wanted
			l.resume()
		},
	})
}

// resume follows a renewal. It delivers the votes that are covered now, and renews for the rest.
func (l *lease) resume() {
	oldest := before(l.window.now(), uncoveredAge)
	l.uncovered = slices.DeleteFunc(l.uncovered, func(vote *wire.Vote) bool {
		switch {
		case vote.Time < oldest:
			l.Env.Count("drop_vote_disk")
		case l.covered.contains(vote.Time):
			l.release(vote)
		default:
			return false
		}
		return true
	})
	if l.renewing = false; len(l.uncovered) > 0 {
		l.renew(slices.MaxFunc(l.uncovered, func(a, b *wire.Vote) int { return cmp.Compare(a.Time, b.Time) }))
	} else {
		l.uncovered = nil
	}
}

// deafFor returns how long the clock will yet be at times that an earlier run may have delivered.
func (l *lease) deafFor() time.Duration {
	now := l.window.now()
	return time.Duration(l.earlier.endOf(now)-now) * time.Microsecond
}

// Resuming reports whether the lease of a run that crashed has yet to end, so that a vote cast now
// would not be delivered. More than a lease away means a clock that was set back, perhaps by hours,
// and is not worth waiting for.
func (v *Votes) Resuming() bool {
	left := v.lease.deafFor()
	return left > 0 && left <= leaseAhead
}

// Close gives back the part of the lease that was not used, so that the next run need not wait it out.
// It blocks on the disk. It is called once no job runs, and nothing is called after it.
func (v *Votes) Close() error {
	l := &v.lease
	if !l.used {
		return nil
	}
	return v.Disk.Save(l.earlier.with(l.covered.before(l.latest+1), v.window.now()))
}
