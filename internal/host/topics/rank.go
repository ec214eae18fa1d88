package topics

import (
	"math"
	"math/bits"
	"time"
)

// rank says how loud a message's poster was. It travels with the message, and every queue serves the lowest first.
// So a relay is fair to posters without knowing them, as in core-stateless fair queueing.
type rank uint8

const (
	ranks = 8
	// Rank 0 is for under quietBytes lately, and each further rank for twice as much. Bytes fade by 1/e in fadeTime.
	quietBytes, fadeTime = 32 << 10, 2 * time.Second
	// A neighbour may pass on as much in one rank as relayedPosters could post in it. More raises the rank.
	relayedPosters = 8
)

// loudness is a fading sum of bytes.
type loudness struct {
	bytes float64
	at    time.Time
}

// add counts a message, and returns the rank that those before it have earned.
func (l *loudness) add(now time.Time, bytes int) rank {
	before := l.bytes * math.Exp(-now.Sub(l.at).Seconds()/fadeTime.Seconds())
	l.bytes, l.at = before+float64(bytes), now
	return rank(min(bits.Len(uint(before/quietBytes)), ranks-1))
}
