package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// How long a vote waits for others to share its check. The first wait recurs on every hop.
	urgentWait  = 4 * time.Millisecond
	patientWait = 80 * time.Millisecond
	// fullBatch is a size beyond which a larger batch saves little.
	fullBatch = 384
	// maxChecks is how many jobs one queue has on workers, and maxUnchecked how many batches wait.
	maxChecks    = 4
	maxUnchecked = 32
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
	votes    []*wire.Vote
	arrivals []arrival
	genuine  []bool
	valid    []bool // nil if the application does not validate
}

// checkQueue gathers votes into batches and has their signatures checked on workers.
type checkQueue struct {
	*Votes
	wait    time.Duration
	timer   *env.Timer
	filling *checkBatch
	ready   []*checkBatch
	spare   *checkBatch
	running int
}

func (q *checkQueue) init(v *Votes, wait time.Duration) {
	q.Votes, q.wait, q.timer = v, wait, v.Env.NewTimer(q.flush)
}

func (q *checkQueue) full() bool { return len(q.ready) >= maxUnchecked }

// behind reports whether votes are waiting for a worker.
func (q *checkQueue) behind() bool { return len(q.ready) > 0 }

func (q *checkQueue) add(vote *wire.Vote, a arrival) {
	if q.filling == nil {
		if q.filling, q.spare = q.spare, nil; q.filling == nil {
			q.filling = new(checkBatch)
		}
	}
	q.filling.votes, q.filling.arrivals = append(q.filling.votes, vote), append(q.filling.arrivals, a)
}

// schedule follows a message's calls to add.
func (q *checkQueue) schedule() {
	switch {
	case q.filling == nil:
	case len(q.filling.votes) >= fullBatch:
		q.timer.Stop()
		q.flush()
	default:
		q.timer.Within(q.wait)
	}
}

func (q *checkQueue) flush() {
	// While workers are short, a batch goes on filling, so the queue's bound is one in votes.
	if q.running >= maxChecks && len(q.filling.votes) < fullBatch {
		q.timer.Reset(q.wait)
		return
	}
	q.ready, q.filling = append(q.ready, q.filling), nil
	q.start()
}

func (q *checkQueue) start() {
	for q.running < maxChecks && len(q.ready) > 0 {
		b, suite, domain, validate := q.ready[0], q.Suite, q.domain, q.Validate
		q.ready[0], q.ready = nil, q.ready[1:]
		q.running++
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
				q.running--
				q.accept(b)
				*b = checkBatch{votes: b.votes[:0], arrivals: b.arrivals[:0]}
				q.spare = b
				q.start()
			},
		})
	}
}
