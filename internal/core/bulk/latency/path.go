package latency

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// A path's fastest message is remembered for one to two windows. A longer window sees queues that
	// stand for longer, and takes more of the drift between two clocks for a queue.
	window = time.Minute
	// forgetAfter is the silence after which the clocks may have drifted too far apart.
	forgetAfter = 5 * time.Minute
	// maxQueued is more than a network holds a datagram. A greater change means that the peer has restarted.
	maxQueued = 30 * time.Second
)

// path finds how long a peer's messages stand in queues on their way here, as LEDBAT (RFC 6817) does.
// A message's offset is this node's clock at its arrival minus the peer's at its leaving. The least
// offset is that of an empty path, and whatever a message has above it was spent in queues.
type path struct {
	// The least offsets of this window and of the one before, in milliseconds that wrap around.
	current, previous uint32
	began             env.Time // this window
	opened            env.Time // when the first message came
}

func newPath(arrived env.Time, offset uint32) path {
	return path{current: offset, previous: offset, began: arrived, opened: arrived}
}

// queued takes a message's offset, and returns how long the message stood in queues.
func (p *path) queued(arrived env.Time, offset uint32) time.Duration {
	above := func(least uint32) time.Duration { return time.Duration(int32(offset-least)) * time.Millisecond }
	switch elapsed := arrived - p.began; {
	case elapsed > forgetAfter || above(p.current).Abs() > maxQueued:
		*p = newPath(arrived, offset)
	case elapsed > window:
		p.previous, p.current, p.began = p.current, offset, arrived
	case above(p.current) < 0:
		p.current = offset
	}
	return max(above(p.current), above(p.previous))
}
