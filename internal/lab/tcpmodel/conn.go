package tcpmodel

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// As in Linux, a retransmission waits for firstTimeout while the round trip is unknown, and then for leastMargin beyond it.
	firstTimeout, leastMargin = time.Second, 200 * time.Millisecond
	// mostUnsent is the frames that the kernel takes ahead of the wire.
	mostUnsent = tcp.WriteSize / wire.MaxDatagram
	never      = time.Duration(math.MaxInt64)
)

// outgoing is a frame, or the SYN, until it is acknowledged.
type outgoing struct {
	tcp.Frame
	seq        uint64
	syn, acked bool
}

// transmission is one try of an outgoing.
type transmission struct {
	*outgoing
	serial uint64
	sample sample
}

// conn is one end of a connection. It implements tcp.Link.
type conn struct {
	stack               *Stack
	flow                flow
	entry               *tcp.Conn
	established, closed bool
	wakeAt              time.Duration

	writing      bool // the Table may have frames
	intake       intake
	lost, unsent []*outgoing
	inFlight     []transmission
	seq, serial  uint64
	bbr          bbr
	progressAt   time.Duration // of the last acknowledgement, or the first transmission since all were acknowledged
	timeouts     int           // since then

	next   uint64               // the frame that is due
	early  map[uint64]tcp.Frame // those that wait for it
	unread int                  // bytes
}

// attach joins the connection to the Table's entry.
func (c *conn) attach(entry *tcp.Conn) tcp.Link {
	c.entry, c.stack.attached[entry.Addr] = entry, c
	c.stack.after(0, c.expire)
	return c
}

func (c *conn) expire() {
	if left, kept := c.stack.table.Expire(c.stack.clock(), c.entry); kept {
		c.stack.after(left, c.expire)
	}
}

// Write implements tcp.Link.
func (c *conn) Write() {
	c.writing = true
	c.wake(c.stack.config.Now())
}

// Close implements tcp.Link.
func (c *conn) Close() {
	delete(c.stack.attached, c.entry.Addr)
	c.reset()
}

func (c *conn) reset() {
	c.transmit(Segment{Kind: Reset})
	c.forget()
}

func (c *conn) forget() {
	s := c.stack
	if !c.closed {
		c.closed, s.opened = true, slices.DeleteFunc(s.opened, func(other *conn) bool { return other == c })
		delete(s.conns, c.flow)
	}
}

// fail ends the connection without a word to the far end.
func (c *conn) fail() {
	s := c.stack
	c.forget()
	s.inProcess(func() { s.after(c.entry.Rest(s.clock()), func() { s.table.Remove(c.entry) }) })
}

func (c *conn) transmit(segment Segment) {
	if s := c.stack; !c.closed && !s.severed[c.flow] && s.state != Suspended {
		segment.port, segment.fromCaller = c.flow.port, c.flow.dialed
		s.config.Transmit(c.flow.far, &segment)
	}
}

func (c *conn) receive(segment *Segment) {
	switch {
	case segment.Kind == Reset:
		c.fail()
	case segment.Kind == Ack:
		c.acknowledged(segment.serial)
		c.pump()
	case segment.Kind == Syn:
		c.transmit(Segment{Kind: Ack, serial: segment.serial})
	case c.unread < receiveBuffer:
		c.transmit(Segment{Kind: Ack, serial: segment.serial})
		if c.bbr.rtt == 0 {
			c.bbr.observeRTT(segment.rtt)
		}
		if segment.seq >= c.next {
			c.early[segment.seq] = segment.frame
		}
		for frame, came := c.early[c.next]; came; frame, came = c.early[c.next] {
			delete(c.early, c.next)
			c.next++
			c.deliver(frame)
		}
	}
}

func (c *conn) deliver(frame tcp.Frame) {
	s := c.stack
	c.unread += frame.Size
	s.inProcess(func() {
		if c.unread >= receiveBuffer && c.unread-frame.Size < receiveBuffer {
			c.transmit(Segment{Kind: Ack})
		}
		c.unread -= frame.Size
		s.table.Heard(s.clock(), c.entry)
		s.config.Deliver(wire.Datagram{Addr: c.entry.Addr, TCP: true, Size: frame.Size, Bytes: frame.Bytes, Tag: frame.Tag})
	})
}

// acknowledged takes the answer to one transmission. All that were sent before it, and have had none, are lost.
func (c *conn) acknowledged(serial uint64) {
	s, now := c.stack, c.stack.config.Now()
	c.progressAt, c.timeouts = now, 0
	if serial == 0 && len(c.inFlight) > 0 {
		c.send(c.inFlight[0].outgoing)
	}
	for len(c.inFlight) > 0 && c.inFlight[0].serial <= serial {
		t := c.inFlight[0]
		if c.inFlight = c.inFlight[1:]; t.serial < serial {
			c.bbr.inFlight -= t.sample.size
			c.lost = append(c.lost, t.outgoing)
			continue
		}
		t.acked = true
		c.bbr.acknowledged(now, t.sample)
	}
	if !c.established {
		c.established = true
		s.inProcess(func() { s.table.Connected(c.entry) })
	}
}

func (c *conn) send(o *outgoing) {
	now := c.stack.config.Now()
	if len(c.inFlight) == 0 {
		c.progressAt = now
	}
	c.serial++
	segment := Segment{Kind: Data, serial: c.serial, seq: o.seq, rtt: c.bbr.rtt, frame: o.Frame}
	if o.syn {
		segment.Kind = Syn
	}
	c.inFlight = append(c.inFlight, transmission{o, c.serial, c.bbr.sent(now, segment.Size())})
	c.transmit(segment)
}

// pump does all that is due.
func (c *conn) pump() {
	if c.closed || c.stack.state == Suspended {
		return
	}
	now := c.stack.config.Now()
	for c.bbr.hasRoom() {
		if now < c.bbr.sendAt {
			c.wake(c.bbr.sendAt)
			break
		}
		o := c.nextOutgoing()
		if o == nil {
			c.bbr.idle()
			break
		}
		c.send(o)
	}
	c.refill()
	if len(c.inFlight) == 0 {
		return
	}
	limit := c.progressAt + tcp.StallLimit
	if !c.established {
		limit = c.progressAt + tcp.DialLimit
	}
	if now >= limit {
		c.fail()
		return
	}
	if now >= c.retryAt() {
		c.timeouts++
		c.send(c.inFlight[0].outgoing)
	}
	c.wake(min(limit, c.retryAt()))
}

// retryAt returns when the oldest segment is sent again, after a wait that doubles each time.
func (c *conn) retryAt() time.Duration {
	timeout := firstTimeout
	if rtt := c.bbr.rtt; rtt > 0 {
		timeout = rtt + max(rtt, leastMargin)
	}
	return c.progressAt + timeout*(2<<c.timeouts-1)
}

func (c *conn) refill() {
	s := c.stack
	for c.writing && len(c.unsent) < mostUnsent && s.state == Running {
		c.writing = false
		s.table.Take(s.clock(), c.entry, func(frame tcp.Frame) {
			c.writing, c.unsent = true, append(c.unsent, &outgoing{Frame: frame, seq: c.seq})
			c.seq++
			c.intake.add(s.config.Now(), frame.Size)
		})
	}
}

// nextOutgoing returns what is to be sent next, or nil.
func (c *conn) nextOutgoing() (o *outgoing) {
	c.refill()
	for _, from := range []*[]*outgoing{&c.lost, &c.unsent} {
		for len(*from) > 0 {
			if o, *from = (*from)[0], (*from)[1:]; !o.acked {
				return o
			}
		}
	}
	return nil
}

// wake has pump called by a time.
func (c *conn) wake(at time.Duration) {
	if at >= c.wakeAt {
		return
	}
	c.wakeAt = at
	c.stack.config.After(at-c.stack.config.Now(), func() {
		if c.wakeAt == at {
			c.wakeAt = never
			c.pump()
		}
	})
}
