package votes

import (
	"slices"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// MaxWait is the longest that a cast waits for credit.
const MaxWait = 2 * time.Second

// line holds the casts that wait for credit, or for a crowded node to have room, in the order in which their waits end. They are not
// signed yet, so waiting takes nothing from their window.
type line struct {
	env     *env.Env
	outbox  *outbox
	intake  *intake
	waiters []waiter
	timer   *env.Timer
}

type waiter struct {
	until env.Time
	terms Terms
	turn  func()
}

func newLine(in *intake) *line {
	l := &line{env: in.env, outbox: in.relay.outbox, intake: in}
	l.timer = l.env.NewTimer(l.advance)
	return l
}

// join calls turn once: when there is credit and all earlier casts have had theirs, or else when the wait is over.
func (l *line) join(patience time.Duration, t Terms, turn func()) {
	if len(l.waiters) >= maxWaiters {
		turn()
		return
	}
	until := l.env.Now() + min(patience, MaxWait)
	place := sort.Search(len(l.waiters), func(i int) bool { return l.waiters[i].until > until })
	l.waiters = slices.Insert(l.waiters, place, waiter{until, t, turn})
	l.advance()
	if len(l.waiters) > 0 {
		l.env.Count("vote_calls_waited")
	}
}

// advance gives their turns to the casts that need wait no longer.
func (l *line) advance() {
	for len(l.waiters) > 0 {
		first := l.waiters[0]
		if (!l.outbox.hasCredit(first.terms) || l.intake.crowded()) && l.env.Now() < first.until {
			l.timer.Within(linePoll)
			return
		}
		l.waiters[0] = waiter{}
		l.waiters = l.waiters[1:]
		first.turn()
	}
}
