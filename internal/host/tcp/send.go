package tcp

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxQueued bounds what waits for one connection, and maxAllQueued for all. Each datagram counts as queueOverhead more.
	maxQueued, maxAllQueued, queueOverhead = 8 << 20, 32 << 20, 64
	// maxWait is the age at which a datagram is dropped. The core has by then given it up, and sent it another way.
	maxWait = 4 * time.Second
	// writeSize is how much is written at once, and how much the kernel may hold that it has not sent. Nothing can overtake either.
	writeSize = 8 << 10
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

type waiting struct {
	datagram []byte
	since    time.Time
}

// queue is what waits for one connection.
type queue struct {
	lanes [lanes][]waiting
	bytes int
	// blockBytes is the share of blockLane.
	blockBytes int
}

func (q *queue) len() (n int) {
	for _, lane := range q.lanes {
		n += len(lane)
	}
	return n
}

// pop takes the oldest datagram of a lane.
func (s *Socket) pop(q *queue, lane int) waiting {
	w := q.lanes[lane][0]
	if q.lanes[lane][0], q.lanes[lane] = (waiting{}), q.lanes[lane][1:]; len(q.lanes[lane]) == 0 {
		q.lanes[lane] = nil
	}
	s.charge(q, lane, -len(w.datagram)-queueOverhead)
	return w
}

func (s *Socket) charge(q *queue, lane, bytes int) {
	if lane == blockLane {
		q.blockBytes += bytes
	}
	q.bytes += bytes
	s.stats.QueuedBytes += bytes
}

// shed drops the least urgent of a queue, until it has at most so many bytes.
func (s *Socket) shed(q *queue, keep int) {
	for lane := lanes - 1; lane >= 0; lane-- {
		for q.bytes > keep && len(q.lanes[lane]) > 0 {
			s.pop(q, lane)
			s.stats.QueueDrops++
		}
	}
}

func (s *Socket) enqueue(batch []wire.Datagram) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range batch {
		d := &batch[i]
		c, isData := s.conns[d.Addr], session.IsData(d.Bytes)
		patience := helloPatience
		if c != nil && !isData && c.ignoresHellos(now) {
			s.remove(c)
			c, patience = nil, min(2*c.patience, mostPatience)
		}
		if c == nil && !wire.IsTCPCaller(d.Addr) && s.life.Err() == nil {
			c = s.dial(d.Addr)
			c.patience = patience
		}
		if c != nil && isData {
			if c.used, c.named = now, c.named || d.Named; c.pool == strangers {
				s.admit(c, callers)
			}
		} else if c != nil && c.link != nil && c.asked.IsZero() {
			c.asked = now
		}
		if c == nil || c.removed {
			s.stats.NoConnection++
			continue
		}
		lane := laneOf[d.Tag.Class]
		c.queue.lanes[lane] = append(c.queue.lanes[lane], waiting{bytes.Clone(d.Bytes), now})
		s.charge(&c.queue, lane, len(d.Bytes)+queueOverhead)
		s.shed(&c.queue, maxQueued)
		s.startWriting(c)
	}
	for s.stats.QueuedBytes > maxAllQueued { // those that are furthest behind pay
		var longest *queue
		for _, c := range s.conns {
			if longest == nil || c.queue.bytes > longest.bytes {
				longest = &c.queue
			}
		}
		s.shed(longest, longest.bytes*3/4)
	}
}

func (s *Socket) startWriting(c *conn) {
	if !c.writing && c.link != nil && c.queue.bytes > 0 {
		c.writing = true
		s.routines.Go(func() { s.write(c) })
	}
}

type writeRoom [writeSize + maxFrame]byte

var rooms = sync.Pool{New: func() any { return new(writeRoom) }}

// write empties a connection's queue.
func (s *Socket) write(c *conn) {
	room := rooms.Get().(*writeRoom)
	defer rooms.Put(room)
	for {
		frames := s.takeFrames(c, room[:0])
		if len(frames) == 0 {
			return
		}
		_ = c.link.SetWriteDeadline(time.Now().Add(stallLimit)) // fails only once closed, as will the write
		if _, err := c.link.Write(frames); err != nil {
			c.link.Close() // which ends the reader
			return
		}
	}
}

// takeFrames appends what is to be written next. If that is nothing, the writer must end.
func (s *Socket) takeFrames(c *conn, frames []byte) []byte {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !c.greeted {
		c.greeted, frames = true, append(frames, greeting...)
	}
	for lane := range lanes {
		for len(frames) < writeSize && len(c.queue.lanes[lane]) > 0 {
			if w := s.pop(&c.queue, lane); now.Sub(w.since) > maxWait {
				s.stats.QueueDrops++
			} else {
				frames = append(binary.BigEndian.AppendUint16(frames, uint16(len(w.datagram))), w.datagram...)
			}
		}
	}
	c.outflow.add(now, len(frames))
	c.writing = len(frames) > 0
	return frames
}
