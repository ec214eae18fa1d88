package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// fullBatch is a size beyond which a larger batch saves little.
	fullBatch = 384
	// maxChecks is how many jobs one queue has on workers, and maxUnchecked how many batches wait.
	maxChecks    = 4
	maxUnchecked = 32
	// usualCheck is the most that a job takes when it has a processor.
	usualCheck = 20 * time.Millisecond
	// staleAfter is the wait at which votes are shed, since they might leave the window during their check.
	staleAfter = 3500 * time.Millisecond
)

// arrival is how a vote came.
type arrival struct {
	from  *peer.Peer
	voter int32 // its place in the roll at the time
	relay bool
	duty  duty
}

// checkBatch is the votes of one job.
type checkBatch struct {
	opened   env.Time
	votes    []*wire.Vote
	arrivals []arrival
	genuine  []bool
	valid    []bool // nil if the application does not validate
}

// checkQueue gathers votes into batches and has their signatures checked on workers.
type checkQueue struct {
	*Votes
	delay    func(*checkBatch) time.Duration // from a batch's opening to its check
	timer    *env.Timer
	waiting  []*checkBatch // oldest first; all but the last are full
	running  []*checkBatch
	spare    *checkBatch
	finished env.Time // when the latest job did
}

func (q *checkQueue) init(v *Votes, delay func(*checkBatch) time.Duration) {
	q.Votes, q.delay, q.timer = v, delay, v.Env.NewTimer(q.schedule)
}

func (b *checkBatch) full() bool { return len(b.votes) >= fullBatch }

func (q *checkQueue) full() bool { return len(q.waiting) > maxUnchecked }

// overdue returns how much longer than usual the oldest vote has gone unchecked.
func (q *checkQueue) overdue() time.Duration {
	for _, batches := range [][]*checkBatch{q.running, q.waiting} {
		if len(batches) > 0 {
			return max(0, q.Env.Now()-batches[0].opened-patientWait)
		}
	}
	return 0
}

// shedding reports whether more votes would only push others out.
func (q *checkQueue) shedding() bool {
	return len(q.waiting) > maxUnchecked/2 || q.overdue() > staleAfter/2
}

func (q *checkQueue) add(vote *wire.Vote, a arrival) {
	if n := len(q.waiting); n == 0 || q.waiting[n-1].full() {
		b := q.spare
		if b == nil {
			b = new(checkBatch)
		}
		b.opened, q.spare, q.waiting = q.Env.Now(), nil, append(q.waiting, b)
	}
	b := q.waiting[len(q.waiting)-1]
	b.votes, b.arrivals = append(b.votes, vote), append(b.arrivals, a)
}

// schedule starts the checks that are due. It follows a message's calls to add.
func (q *checkQueue) schedule() {
	workers := maxChecks
	if q.Env.Late() > 0 {
		workers = 1 // Jobs cannot be taken back when a block comes.
	}
	for len(q.waiting) > 0 && len(q.running) < workers {
		b := q.waiting[0]
		waited := q.Env.Now() - b.opened
		if left := min(q.delay(b), staleAfter) - waited; left > 0 {
			q.timer.Within(min(left, patientWait))
			return
		}
		if q.waiting = slices.Delete(q.waiting, 0, 1); waited >= staleAfter {
			q.Env.Add("drop_vote_no_time", len(b.votes))
			continue
		}
		if waited > patientWait+urgentWait {
			q.sift(b)
		}
		if len(b.votes) > 0 {
			q.start(b)
		}
	}
	q.timer.Stop()
}

func (q *checkQueue) start(b *checkBatch) {
	suite, domain, validate := q.Suite, q.domain, q.Validate
	q.running = append(q.running, b)
	began := q.Env.Now()
	q.Env.Start(env.Job{
		Work: env.VerifyVotes, Units: len(b.votes),
		Run: func() {
			if b.genuine = suite.VerifyVotes(domain, b.votes); validate != nil {
				b.valid = make([]bool, len(b.votes))
				for i, vote := range b.votes {
					b.valid[i] = b.genuine[i] && validate(vote.Voter, vote.Data)
				}
			}
		},
		Done: func() {
			q.running = slices.DeleteFunc(q.running, func(other *checkBatch) bool { return other == b })
			q.accept(b)
			q.lag.note(q.Env.Now() - began - usualCheck)
			*b = checkBatch{votes: b.votes[:0], arrivals: b.arrivals[:0]}
			q.spare, q.finished = b, q.Env.Now()
			q.schedule()
		},
	})
}
