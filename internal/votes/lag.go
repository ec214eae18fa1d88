package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

const (
	// lagHalfLife outlasts the calm between two blocks, since each block brings the lag back.
	lagHalfLife = 4 * time.Second
	// maxLag leaves recovery half of the window, however late peers choose to answer.
	maxLag = 600 * time.Millisecond
	// usualDelay is how much later than a round trip an answer comes from a peer that keeps up.
	usualDelay = ackSlack / 2
)

// lag is how long a message waits for a busy node, this one or its peers. Every wait for an answer grows
// by it. With fixed waits, late nodes repeat their work and so make each other later still.
type lag struct {
	env  *env.Env
	peak env.Peak
	// The latest answer.
	from  *peer.Peer
	delay time.Duration
}

func (l *lag) value() time.Duration {
	l.note(l.env.Late())
	return l.peak.Value(l.env.Now(), lagHalfLife)
}

func (l *lag) note(d time.Duration) { l.peak.Note(l.env.Now(), min(d, maxLag), lagHalfLife) }

// answered notes the answer to a message that left at some time. A delay counts only as far as two
// peers in a row show it, so that no one peer sets the pace.
func (l *lag) answered(from *peer.Peer, left env.Time) {
	delay := l.env.Now() - left - roundTrip(from)*5/4 - usualDelay
	if from != l.from {
		l.note(min(delay, l.delay))
	}
	l.from, l.delay = from, delay
}
