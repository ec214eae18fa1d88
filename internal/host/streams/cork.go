package streams

import (
	"slices"
	"time"
)

// Corked packets leave once there are corkPackets, which fill a send, or after corkTime, since QUIC may be waiting for their acknowledgement.
const corkPackets, corkTime = 16, 40 * time.Millisecond

// Cork holds back the packets to the stream's peer until Uncork, so that they share sends. It is for a service that will write after
// a known time, until which QUIC's acknowledgements wait too. Nothing is held while the peer has a connection that was never corked.
func (s *Stream) Cork(writeIn time.Duration) {
	c := s.connection
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	if c.host.limits.open[c.Conn] == nil { // it has ended
		return
	}
	if c.cork == nil {
		c.remote.corkers = append(c.remote.corkers, c)
		c.cork = time.AfterFunc(corkTime, c.leak)
	}
	c.corked = true
	c.cork.Reset(writeIn + corkTime)
}

// Uncork sends what Cork has held back.
func (s *Stream) Uncork() {
	c := s.connection
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	c.uncork()
}

// uncork is called with the host's mutex held.
func (c *connection) uncork() {
	if c.corked {
		c.corked = false
		c.cork.Stop()
		c.host.packetConn.release(c.remote)
	}
}

func (c *connection) leak() {
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	if c.corked {
		c.cork.Reset(corkTime)
		c.host.packetConn.release(c.remote)
	}
}

// corked reports whether a remote's pending packets may wait. The caller holds the host's mutex.
func (r *remote) corked() bool {
	return len(r.pending) < corkPackets && len(r.corkers) >= r.connections &&
		slices.ContainsFunc(r.corkers, func(c *connection) bool { return c.corked })
}
