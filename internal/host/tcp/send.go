package tcp

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxQueued bounds what waits for one connection, and maxAllQueued for all. Each datagram counts as queueOverhead more.
	maxQueued, maxAllQueued, queueOverhead = 8 << 20, 32 << 20, 64
	// maxWait is the age at which a datagram is dropped. The core has by then given it up, and sent it another way.
	maxWait = 4 * time.Second
	// WriteSize is how much is written at once, and how much the kernel may hold that it has not sent. Nothing can overtake either.
	WriteSize = 8 << 10
)

// A connection sends from the first lane that has anything.
const (
	urgentLane = iota
	blockLane
	idleLane
	lanes
)

var laneOf = [wire.Classes]int{
	wire.Control: urgentLane, wire.Votes: urgentLane, wire.Live: blockLane, wire.Repair: blockLane, wire.CatchUp: idleLane, wire.Streams: idleLane,
}

// Frame is a datagram that waits for a connection.
type Frame struct {
	Bytes []byte
	Size  int
	Tag   wire.Tag
	Since time.Time
}

// queue is what waits for one connection.
type queue struct {
	lanes     [lanes][]Frame
	bytes     int
	laneBytes [lanes]int
}

func (q *queue) len() (n int) {
	for _, lane := range q.lanes {
		n += len(lane)
	}
	return n
}

// pop takes the oldest datagram of a lane.
func (t *Table) pop(q *queue, lane int) Frame {
	f := q.lanes[lane][0]
	if q.lanes[lane][0], q.lanes[lane] = (Frame{}), q.lanes[lane][1:]; len(q.lanes[lane]) == 0 {
		q.lanes[lane] = nil
	}
	t.charge(q, lane, -f.Size-queueOverhead)
	return f
}

func (t *Table) charge(q *queue, lane, bytes int) {
	q.laneBytes[lane] += bytes
	q.bytes += bytes
	t.stats.QueuedBytes += bytes
}

// shed drops the least urgent of a queue, until it has at most so many bytes.
func (t *Table) shed(q *queue, keep int) {
	for lane := lanes - 1; lane >= 0; lane-- {
		for q.bytes > keep && len(q.lanes[lane]) > 0 {
			t.pop(q, lane)
			t.stats.QueueDrops++
		}
	}
}

// Enqueue queues a datagram for the connection with its address, which it dials if need be. It keeps the datagram's bytes.
// isData is what session.IsData says of them.
func (t *Table) Enqueue(now time.Time, d wire.Datagram, isData bool) {
	c, patience := t.conns[d.Addr], helloPatience
	if c != nil && !isData && c.ignoresHellos(now) {
		t.Remove(c)
		c, patience = nil, min(2*c.patience, mostPatience)
	}
	if c == nil && !wire.IsTCPCaller(d.Addr) {
		c = t.add(now, d.Addr, dialed, t.dial)
		c.patience = patience
	}
	if c != nil && isData {
		if c.used, c.named = now, c.named || d.Named; c.pool == strangers {
			t.admit(c, callers)
		}
	} else if c != nil && c.connected && c.asked.IsZero() {
		c.asked = now
	}
	if c == nil || c.removed {
		t.stats.NoConnection++
		return
	}
	lane := laneOf[d.Tag.Class]
	c.queue.lanes[lane] = append(c.queue.lanes[lane], Frame{d.Bytes, d.Size, d.Tag, now})
	t.charge(&c.queue, lane, d.Size+queueOverhead)
	t.shed(&c.queue, maxQueued)
	c.startWriting()
	for t.stats.QueuedBytes > maxAllQueued { // those that are furthest behind pay
		longest := &slices.MaxFunc(t.all(), func(a, b *Conn) int { return a.queue.bytes - b.queue.bytes }).queue
		t.shed(longest, longest.bytes*3/4)
	}
}

func (c *Conn) startWriting() {
	if !c.writing && c.connected && c.queue.bytes > 0 {
		c.writing = true
		c.link.Write()
	}
}

// Take hands over what a connection is to write next, which is about WriteSize at most.
func (t *Table) Take(now time.Time, c *Conn, write func(Frame)) {
	taken := 0
	for lane := range lanes {
		for taken < WriteSize && len(c.queue.lanes[lane]) > 0 {
			if f := t.pop(&c.queue, lane); now.Sub(f.Since) > maxWait {
				t.stats.QueueDrops++
			} else {
				write(f)
				taken += lengthSize + f.Size
			}
		}
	}
	c.outflow.add(now, taken)
	c.writing = taken > 0
}
