package cometbft

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// A node that is cut off misses the heights, but still knows when a transaction first left it. It tells each peer that time on the
// peer's own clock, and the peer looks up how far the chain was then. Each step errs early, so no block of that time has the transaction.

const (
	// clockField follows the stamp. In a StatusResponse it has the sender's clock, and in a mempool's message
	// the time on the receiver's clock at which the transaction first left a node. It is protobuf's field 13.
	clockField = 0x68
	// clockSamples is how many of a peer's last readings count. The one that came fastest is the best.
	clockSamples = 8
	// clockDrift is the span in which two clocks may part by one unit.
	clockDrift = 10_000
	// maxTimeline is how many heights a timeline keeps.
	maxTimeline = maxIndexedBlocks
)

// clockStart is when the clock that peers are told read zero. That clock is monotonic, so it needs no NTP.
var clockStart = time.Now()

func encodeClock(reading time.Duration) []byte {
	return binary.AppendVarint([]byte{clockField}, int64(reading))
}

func decodeClock(message []byte) (reading time.Duration, rest []byte, ok bool) {
	if len(message) == 0 || message[0] != clockField {
		return 0, message, false
	}
	value, size := binary.Varint(message[1:])
	return time.Duration(value), message[1+max(size, 0):], size > 0
}

// peerClock has the latest times at which a peer's clock can have read zero, by its last readings. It never changes.
type peerClock []time.Time

// with adds a reading that has just come.
func (c peerClock) with(reading time.Duration) peerClock {
	next, _ := push(slices.Clone(c), time.Now().Add(-reading), clockSamples)
	return next
}

// at returns the least that the peer's clock can have read at an earlier time.
func (c peerClock) at(then time.Time) time.Duration {
	now := time.Now()
	age := max(now.Sub(then), now.Round(0).Sub(then)) // the monotonic clock stands still while a machine is suspended
	return now.Sub(slices.MinFunc(c, time.Time.Compare)) - age - age/clockDrift
}

// timeline has the times at which the node learned that the block of a height exists.
type timeline []milestone

type milestone struct {
	height int64
	clock  time.Duration
}

func (t timeline) top() int64 {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].height
}

func (t *timeline) reach(height int64) {
	if height > t.top() {
		*t = append((*t)[max(0, len(*t)+1-maxTimeline):], milestone{height, time.Since(clockStart)})
	}
}

// at returns the highest height that was known before a reading of the clock, or 0.
func (t timeline) at(clock time.Duration) int64 {
	i, _ := slices.BinarySearchFunc(t, clock, func(m milestone, clock time.Duration) int { return cmp.Compare(m.clock, clock) })
	return t[:i].top()
}
