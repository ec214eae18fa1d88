package tcp

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A connection that carries no session after proveWithin is closed, whatever it has sent.
	proveWithin = 10 * time.Second
	// A caller sends a keepalive every 25 s, so its connection ends after callerQuiet without a datagram from it. The other end
	// pings at least every seven minutes while it has a session.
	callerQuiet, calleeQuiet = time.Minute, 10 * time.Minute
	// stallLimit is how long a connection may take none of what is written to it.
	stallLimit = 10 * time.Second
	// dialLimit allows for two lost SYNs. After a failure, an address gets no call for redialPause.
	dialLimit, redialPause = 4 * time.Second, time.Second / 2
	// A call that has been silent for helloPatience since a handshake's datagram is made anew for the next. A proxy takes the
	// bytes for a dead machine, and the kernel notices a lost flow only after stallLimit. The path may be slow instead, so each
	// such call waits twice as long as the one that it replaces, up to mostPatience.
	helloPatience, mostPatience = time.Second, 8 * time.Second
	// farewell is how long Close waits for the queues.
	farewell = 100 * time.Millisecond
)

// conn is the connection with one address. The Socket's lock guards it.
type conn struct {
	addr   netip.AddrPort
	subnet session.Subnet
	pool   poolKind
	link   net.Conn // nil until it is made
	cancel context.CancelFunc
	expiry *time.Timer

	began time.Time
	heard time.Time // the last datagram
	used  time.Time // when this node last sent in a session on it, or zero
	// asked is when the first handshake's datagram since heard was handed to the open connection, or zero.
	asked time.Time
	// patience is how long it may be silent after that.
	patience time.Duration
	named    bool // see wire.Datagram

	queue   queue
	outflow outflow
	greeted bool // the greeting has been written
	writing bool // a goroutine empties the queue
	removed bool

	// mailed is the bytes that it has added to the mail since read number mailedAt.
	mailed   int
	mailedAt uint64
}

// add begins a connection's life, and runs its work until that returns.
func (s *Socket) add(addr netip.AddrPort, kind poolKind, work func(context.Context, *conn)) *conn {
	ctx, cancel := context.WithCancel(s.life)
	now := time.Now()
	c := &conn{addr: addr, subnet: session.AnySubnetOf(addr), cancel: cancel, began: now, heard: now, patience: helloPatience}
	c.expiry = time.AfterFunc(proveWithin, func() { s.expire(c) })
	s.conns[addr] = c
	s.routines.Go(func() {
		work(ctx, c)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(c)
	})
	s.admit(c, kind)
	return c
}

func (s *Socket) accept(link net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	source, known := link.RemoteAddr().(*net.TCPAddr)
	if !known || s.life.Err() != nil {
		s.closeLater(link)
		return
	}
	addr := wire.TCPCaller(source.AddrPort())
	if old := s.conns[addr]; old != nil { // the same port has called another address of this host
		s.remove(old)
	}
	s.add(addr, strangers, func(_ context.Context, c *conn) {
		s.connected(c, link)
		s.receive(c, link)
	})
}

func (s *Socket) dial(to netip.AddrPort) *conn {
	return s.add(to, dialed, func(ctx context.Context, c *conn) {
		limited, cancel := context.WithTimeout(ctx, dialLimit)
		link, err := s.network.Dial(limited, s.Addr().Addr(), to)
		if cancel(); err == nil {
			s.connected(c, link)
			s.receive(c, link)
		}
		s.mu.Lock()
		rest := time.Until(c.began.Add(redialPause))
		s.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-time.After(rest):
		}
	})
}

func (s *Socket) connected(c *conn, link net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.link = link; c.removed {
		s.closeLater(link)
		return
	}
	s.startWriting(c)
}

// ignoresHellos reports whether this node's call has left a handshake unanswered for too long.
func (c *conn) ignoresHellos(now time.Time) bool {
	return c.pool == dialed && !c.asked.IsZero() && now.Sub(c.asked) >= c.patience
}

// deadline returns when the connection is of no more use, unless something is sent or heard.
func (c *conn) deadline() time.Time {
	switch {
	case c.used.IsZero():
		return c.began.Add(proveWithin)
	case c.pool == dialed:
		return c.used.Add(callerQuiet)
	case c.heard.Add(callerQuiet).Before(c.used.Add(calleeQuiet)):
		return c.heard.Add(callerQuiet)
	}
	return c.used.Add(calleeQuiet)
}

func (s *Socket) expire(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := time.Until(c.deadline()); left > 0 && !c.removed {
		c.expiry.Reset(left)
	} else {
		s.remove(c)
	}
}

// remove ends a connection, and tells the core if a session was on it.
func (s *Socket) remove(c *conn) {
	if c.removed {
		return
	}
	c.removed = true
	delete(s.conns, c.addr)
	s.pools[c.pool].remove(c)
	s.stats.QueuedBytes -= c.queue.bytes
	s.stats.NoConnection += uint64(c.queue.len())
	c.queue = queue{}
	c.expiry.Stop()
	c.cancel()
	s.taken.Broadcast()
	if link := c.link; link != nil {
		s.closeLater(link)
		if !c.used.IsZero() {
			s.post(wire.Hangup(c.addr))
		}
	}
}

// closeLater keeps a Close, which waits for the reader and the writer, from holding the lock.
func (s *Socket) closeLater(link net.Conn) { s.routines.Go(func() { link.Close() }) }
