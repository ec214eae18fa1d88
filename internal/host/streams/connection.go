package streams

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	// A connection ends after idleLimit without a packet. An end that has a stream open sends one at every keepEvery,
	// so it lasts for as long as either application holds a stream.
	idleLimit, keepEvery = 30 * time.Second, 10 * time.Second
	// reuseFor is how long a connection without streams is given new ones. The peer may be about to end an older one.
	reuseFor = idleLimit - keepEvery
	// probeAfter is how long a new stream waits to be accepted before it probes.
	probeAfter, probeSize = 250 * time.Millisecond, 24
	// asksAt is the byte of a probe that asks for one in return.
	asksAt = 9
	// lingerFor is how long the peer alone can keep a connection, to read what was written.
	lingerFor = 5 * time.Minute
)

// connection is one service of one peer, or all that are apart, from either end. The host's mutex guards what changes.
type connection struct {
	*quic.Conn
	host    *Host
	remote  *remote
	meter   *meter
	pool    pool
	ending  bool // which its context shows only when the last packets have left
	gone    bool // it has ended, and Flush no longer sees it
	corked  bool
	cork    *time.Timer // nil until it first is
	streams int         // that this end has not closed
	heard   time.Time   // when a stream was last opened or a keepalive sent, which the peer then also saw
	// opened counts all its streams, and peerClosed those that the peer says it has closed.
	opened, peerClosed uint64
	probesOwed         int
	asks               bool // in its next probe, for one of the peer
}

// adopt looks after a connection until it ends. The caller holds mu, and is one of running.
func (h *Host) adopt(conn *quic.Conn, r *remote, service string) *connection {
	c := &connection{Conn: conn, host: h, remote: r, meter: meterOf(conn.Context()), heard: time.Now(), pool: poolOf(service)}
	if h.limits.open == nil {
		h.limits.open = map[*quic.Conn]*connection{}
	}
	h.limits.open[conn] = c
	h.running.Go(func() {
		c.keepAlive()
		_ = c.CloseWithError(codeClosed, c.meter.farewell()) // it never fails
		h.mu.Lock()
		defer h.mu.Unlock()
		h.limits.release(c)
		c.gone = true
		c.writeOff()
		c.uncork()
		r.corkers = slices.DeleteFunc(r.corkers, func(other *connection) bool { return other == c })
	})
	return c
}

// evict closes an open connection for a limit. The caller holds mu.
func (h *Host) evict(c *connection) {
	c.ending = true
	h.running.Go(func() { _ = c.CloseWithError(codeBusy, "a limit is reached") })
}

// keepAlive returns when the connection or its session has ended, or this end has long had no use for it.
func (c *connection) keepAlive() {
	for c.probe(); ; {
		pause, cancel := context.WithTimeout(c.remote.life, keepEvery)
		probe, err := c.ReceiveDatagram(pause)
		for ; err == nil; probe, err = c.ReceiveDatagram(pause) {
			c.onProbe(probe)
		}
		// The connection's context says nothing yet: it ends only when the last packets have had their turn.
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return
		}
		c.host.mu.Lock()
		used := c.streams > 0
		if used {
			c.heard = time.Now()
		}
		unused := time.Since(c.heard)
		c.host.mu.Unlock()
		switch {
		case unused > lingerFor:
			return
		case used:
			c.probe()
		case slices.ContainsFunc(c.meter.owedNow(), c.meter.worthWaiting):
			c.ask() // the peer's last probe may have been lost
		}
	}
}

// probe sends a packet that is long enough to draw a stateless reset. A peer that has dropped the session, as during
// this node's pause, has no other way to say so: here the session only gets new keys.
// It also says how many streams this end has closed, and how far it has read the others. It can wait, until the connection ends.
func (c *connection) probe() {
	var b [probeSize]byte
	c.host.mu.Lock()
	b[0] = 1
	binary.BigEndian.PutUint64(b[1:], c.opened-uint64(c.streams))
	if c.asks {
		b[asksAt], c.asks = 1, false
	}
	c.host.mu.Unlock()
	_ = c.SendDatagram(c.meter.appendProgress(b[:])) // if it fails, the connection has ended
}

// probeSoon is for a caller that holds the host's mutex.
func (c *connection) probeSoon() {
	if c.probesOwed++; c.probesOwed > 1 {
		return
	}
	go func() {
		for more := true; more; {
			c.probe()
			c.host.mu.Lock()
			c.probesOwed = min(c.probesOwed-1, 1)
			more = c.probesOwed > 0
			c.host.mu.Unlock()
		}
	}()
}

// ask has the peer say how far it has read.
func (c *connection) ask() {
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	c.asks = true
	c.probeSoon()
}

func (c *connection) onProbe(b []byte) {
	if len(b) >= probeSize && b[0] == 1 {
		c.meter.onProgress(b[probeSize:])
		c.host.mu.Lock()
		defer c.host.mu.Unlock()
		c.peerClosed = max(c.peerClosed, binary.BigEndian.Uint64(b[1:]))
		if b[asksAt] == 1 {
			c.probeSoon()
		}
	}
}

// idle reports whether closing the connection would take no unread bytes from either end. The caller holds the host's mutex.
func (c *connection) idle() bool { return c.streams == 0 && c.peerClosed >= c.opened }

// explain is the host's, and notes an error that has ended the whole connection.
func (c *connection) explain(err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, net.ErrClosed) {
		c.host.mu.Lock()
		c.ending = true
		c.host.mu.Unlock()
	}
	return c.host.explain(err)
}

// wrap counts a new stream.
func (c *connection) wrap(s *quic.Stream) *Stream {
	moved := make(chan struct{}, 1)
	c.meter.opened(s.StreamID(), moved)
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	c.streams++
	c.opened++
	c.heard = time.Now()
	return &Stream{stream: s, connection: c, moved: moved}
}
