package window

import (
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// journal/bugs/many-producers-jam-the-network.md has the measurements behind these.
const (
	// A jam begins at a delay of jamDelay, which a surge that the other limits can take does not reach.
	jamDelay = 2100 * time.Millisecond
	// At evenDelay each producer gets an equal share, at twice that half of one, and at less more.
	evenDelay = 1500 * time.Millisecond
	// jamKeeps is how much of the delay lasts from one poll to the next. Less lets all waiting drafts out together.
	jamKeeps = 0.9
	// shareMemory is the time over which shares are measured. In a jam a producer's turn may come only every few seconds.
	shareMemory = 16 * time.Second
)

// jam paces a producer while blocks queue for long. The other limits leave each producer a block or two in the queue,
// and so do not bound that where producers are many or blocks large. Shares of what the network carries do.
type jam struct {
	// delay is what the network reports, or has lately. It is zero unless there is a jam.
	delay time.Duration
	// ofMost is when most of the network last reported evenDelay.
	ofMost  env.Time
	debt    float64 // bytes that the node has pushed beyond its share
	carried tally
	// The node's last push, and until when its own queue is a reason to poll.
	lastBytes          int
	lastAt, suspectsTo env.Time
}

func (j *jam) on() bool { return j.delay > 0 }

// holds reports whether the node has had its share.
func (j *jam) holds() bool { return j.on() && j.debt > 0 }

// needsPolls reports whether there is a jam, or may be one, and the node has lately produced.
func (j *jam) needsPolls(now env.Time) bool {
	return (j.on() || now < j.suspectsTo) && j.lastBytes > 0 && now-j.lastAt < rateLasts
}

func (j *jam) pushed(now env.Time, bytes int) {
	j.debt, j.lastBytes, j.lastAt = j.debt+float64(bytes), bytes, now
}

// queues takes the node's own queueing delay. A long one has a recent producer poll, however little it has pushed.
func (j *jam) queues(now env.Time, delay time.Duration) {
	if delay >= evenDelay {
		j.suspectsTo = now + pollFor
	}
}

// review takes the delays of a poll, the longest first, of which so many are most of the network.
//
// Only most can begin a jam. For a while a quarter can then keep it up, since producers receive less than other nodes, and recover first.
// At first the node owes its queued bytes and a random part of its last block, so that producers fall out of step.
func (j *jam) review(now env.Time, delays []time.Duration, most, queued int, random *rand.Rand) {
	delay := delays[most-1]
	if delay >= evenDelay {
		j.ofMost = now
	}
	if j.on() && now-j.ofMost < shareMemory {
		delay = delays[(most-1)/2]
	}
	delay = max(min(delay, 2*evenDelay), time.Duration(jamKeeps*float64(j.delay)))
	switch {
	case !j.on() && delay >= jamDelay:
		j.delay, j.debt = delay, float64(queued)+random.Float64()*float64(j.lastBytes)
	case !j.on() || delay < target/2:
		j.delay = 0
	default:
		earned := j.share(now) * pollEvery.Seconds() * float64(evenDelay) / float64(delay)
		j.delay, j.debt = delay, max(0, j.debt)-earned
	}
}

// share returns an equal part of the bytes a second that the node has lately saved.
func (j *jam) share(now env.Time) float64 {
	recent := j.carried.after(now - shareMemory)
	if len(recent) == 0 {
		return least / shareMemory.Seconds()
	}
	return float64(j.carried.equalShare(now-shareMemory)) / max(pollFor, now-recent[0].at).Seconds()
}
