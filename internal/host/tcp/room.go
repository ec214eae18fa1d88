package tcp

import (
	"math"
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Block data should wait for a connection no longer than about roomTime, so its room is what it has lately taken in that time.
// leastRoom keeps one busy that has just begun, or whose node is slow to refill it. With more, what a Done cannot withdraw fills a slow downlink.
const roomTime, leastRoom = 100 * time.Millisecond, 16 << 10

// outflow is the bytes that a connection has taken, faded over roomTime.
type outflow struct {
	bytes float64
	at    time.Time
}

func (o *outflow) lately(now time.Time) float64 {
	return o.bytes * math.Exp(-now.Sub(o.at).Seconds()/roomTime.Seconds())
}

func (o *outflow) add(now time.Time, bytes int) { o.bytes, o.at = o.lately(now)+float64(bytes), now }

// RoomFor returns how many more bytes of a class the connection with an address should be handed. It may be negative.
func (t *Table) RoomFor(now time.Time, addr netip.AddrPort, class wire.Class) int {
	c := t.conns[addr]
	if c == nil {
		return leastRoom
	}
	return max(leastRoom, int(c.outflow.lately(now))) - c.Queued(class)
}

// Queued returns the bytes that wait for the connection in the lane of a class.
func (c *Conn) Queued(class wire.Class) int { return c.queue.laneBytes[laneOf[class]] }
