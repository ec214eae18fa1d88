package streams

import (
	"context"
	"errors"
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
	probeAfter = 250 * time.Millisecond
	// lingerFor is how long the peer alone can keep a connection, to read what was written.
	lingerFor = 5 * time.Minute
)

// connection is one service of one peer, from either end. The host's mutex guards what changes.
type connection struct {
	*quic.Conn
	host    *Host
	remote  *remote
	meter   *meter
	evicted bool
	corked  bool
	cork    *time.Timer // nil until it first is
	streams int         // that this end has not closed
	heard   time.Time   // when a stream was last opened or a keepalive sent, which the peer then also saw
	window  uint64      // beyond the first
}

// adopt looks after a connection until it ends. The caller holds mu, and is one of running.
func (h *Host) adopt(conn *quic.Conn, r *remote) *connection {
	c := &connection{Conn: conn, host: h, remote: r, meter: meterOf(conn.Context()), heard: time.Now()}
	if h.limits.open == nil {
		h.limits.open = map[*quic.Conn]*connection{}
	}
	h.limits.open[conn] = c
	h.running.Go(func() {
		c.keepAlive()
		_ = c.CloseWithError(codeClosed, "it was unused, a node has stopped, or their session has ended") // it never fails
		h.mu.Lock()
		defer h.mu.Unlock()
		h.limits.release(c, h.now())
		c.uncork()
		r.corkers = slices.DeleteFunc(r.corkers, func(other *connection) bool { return other == c })
	})
	return c
}

// evict closes an open connection for a limit. The caller holds mu.
func (h *Host) evict(c *connection) {
	c.evicted = true
	h.running.Go(func() { _ = c.CloseWithError(codeBusy, "a limit is reached") })
}

// keepAlive returns when the connection or its session has ended, or this end has long had no use for it.
func (c *connection) keepAlive() {
	for {
		pause, cancel := context.WithTimeout(c.remote.life, keepEvery)
		var err error
		for err == nil {
			_, err = c.ReceiveDatagram(pause) // the peer's keepalives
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
		if unused > lingerFor {
			return
		} else if used {
			c.probe()
		}
	}
}

// probe sends a packet that is long enough to draw a stateless reset. A peer that has dropped the session, as during
// this node's pause, has no other way to say so: here the session only gets new keys.
func (c *connection) probe() {
	_ = c.SendDatagram(make([]byte, 24)) // if it fails, the connection has ended
}

// wrap counts a new stream.
func (c *connection) wrap(s *quic.Stream) *Stream {
	c.meter.opened(s.StreamID())
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	c.streams++
	c.heard = time.Now()
	return &Stream{stream: s, connection: c}
}
