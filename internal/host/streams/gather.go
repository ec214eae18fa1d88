package streams

import (
	"context"
	"time"
)

// gatherLimit is how many packets are held back at most. They fill a send.
const gatherLimit = 16

// Gather holds back the packets to the stream's peer for some time, so that they leave in one send. It is for a service
// that knows when it will write next. Nothing is held while the peer has a connection that has never asked for this.
func (s *Stream) Gather(d time.Duration) {
	c := s.connection
	h, r := c.host, c.remote
	h.mu.Lock()
	defer h.mu.Unlock()
	if !c.gathers {
		c.gathers = true
		r.gatherers++
		context.AfterFunc(c.Context(), func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			r.gatherers--
		})
	}
	r.holds++
	time.AfterFunc(d, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		r.holds--
		h.carrier.release(r)
	})
}

// gathering reports whether a remote's pending packets may wait. The caller holds the host's mutex.
func (r *remote) gathering() bool {
	return r.holds > 0 && r.gatherers >= r.connections && len(r.pending) < gatherLimit && r.life.Err() == nil
}
