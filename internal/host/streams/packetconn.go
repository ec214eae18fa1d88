package streams

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/core/tunnel"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A writer waits while peerQueue packets for its peer have not left. Waiting, unlike dropping, costs QUIC no window.
	peerQueue = 48
	// inQueue is how many packets wait for QUIC.
	inQueue = 1024
	// countWithin is how long a count may wait for a flush.
	countWithin = 100 * time.Millisecond
)

// remote is one session with a peer, and the address by which QUIC knows it. The host's mutex guards what changes.
type remote struct {
	*tunnel.Path
	name string
	life context.Context // ends with the session or the host
	end  context.CancelFunc

	pending     []wire.Message // not yet with the core
	released    int            // the packetConn's next flush takes so many of them
	corkers     []*connection  // that have ever been corked
	unsent      int
	room        sync.Cond
	connections int // in either direction, handshakes included
	dialing     map[*attempt]context.CancelCauseFunc
	shaking     chan struct{} // holds a token for each of those
}

func (*remote) Network() string  { return Addr{}.Network() }
func (r *remote) String() string { return r.name }

// remoteOf returns a path's remote, which lasts until the session ends. The caller holds mu, on the core's goroutine.
func (h *Host) remoteOf(p *tunnel.Path) *remote {
	r := h.remotes[p]
	if r == nil {
		r = &remote{Path: p, name: p.Key.String(), dialing: map[*attempt]context.CancelCauseFunc{}, shaking: make(chan struct{}, ownHandshakes)}
		r.life, r.end = context.WithCancel(h.life)
		r.room.L, h.remotes[p] = &h.mu, r
	}
	return r
}

// Deliver implements tunnel.Host.
func (h *Host) Deliver(from *tunnel.Path, data []byte) tunnel.Fate {
	const typeBits, initial = 0xb0, 0x80 // of the first byte, in QUIC 1
	shares := len(data) == wire.MaxPacket && opensShared(data)
	opens := shares || len(data) == wire.MaxPacket && data[0]&typeBits == initial
	h.mu.Lock()
	defer h.mu.Unlock()
	if opens && len(h.config.Expected) > 0 && h.startAccepting() != nil {
		return tunnel.Dropped
	}
	switch r := h.remotes[from]; {
	case opens && !h.accepting && (r == nil || len(r.dialing) == 0):
		return tunnel.Refused
	case !h.reading: // or else a connection that is unknown here is owed a stateless reset
		return tunnel.Dropped
	}
	p := packet{h.remoteOf(from), data}
	if shares {
		p.from = sharing{h.remoteOf(from)}
	}
	select {
	case h.packetConn.in <- p:
		return tunnel.Taken
	default:
		return tunnel.Dropped
	}
}

// Left implements tunnel.Host.
func (h *Host) Left(to *tunnel.Path, packets int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.remotes[to]; r != nil {
		if r.unsent -= packets; r.unsent <= peerQueue/2 {
			r.room.Broadcast()
		}
	}
}

// NotListening implements tunnel.Host.
func (h *Host) NotListening(p *tunnel.Path) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.remotes[p]; r != nil {
		for _, cancel := range r.dialing {
			cancel(ErrNoService)
		}
	}
}

// Renewed implements tunnel.Host. Each connection that the peer has forgotten then ends.
func (h *Host) Renewed(p *tunnel.Path) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.limits.open {
		if c.remote.Path == p {
			c.probeSoon()
		}
	}
}

// Closed implements tunnel.Host.
func (h *Host) Closed(p *tunnel.Path) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.remotes[p]; r != nil {
		delete(h.remotes, p)
		r.end()
		r.room.Broadcast()
	}
}

type packet struct {
	from net.Addr
	data []byte
}

// packetConn is the tunnel as a net.PacketConn.
type packetConn struct {
	host    *Host
	in      chan packet
	work    chan struct{} // holds a token when there is something for the core
	life    context.Context
	end     context.CancelFunc
	stopped chan struct{}
	counted *time.Timer

	// The host's mutex guards these.
	pending []*remote
	counts  map[env.Counter]int
}

func (c *packetConn) open(h *Host) {
	*c = packetConn{
		host: h, in: make(chan packet, inQueue), work: make(chan struct{}, 1), stopped: make(chan struct{}), counts: map[env.Counter]int{},
	}
	c.life, c.end = context.WithCancel(context.Background())
	c.counted = time.AfterFunc(countWithin, c.wake)
	go func() {
		defer close(c.stopped)
		for {
			select {
			case <-c.work:
				_ = h.config.Do(c.flush) // a core that has stopped sends nothing
			case <-c.life.Done():
				return
			}
		}
	}()
}

func (c *packetConn) wake() {
	select {
	case c.work <- struct{}{}:
	default:
	}
}

// count adds to one of the node's counters. The caller holds the host's mutex.
func (c *packetConn) count(name env.Counter) {
	c.counts[name]++
	c.wake()
}

// Count adds to one of the node's counters, without waiting for the core.
func (h *Host) Count(name env.Counter, n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n > 0 && h.start() == nil {
		if len(h.packetConn.counts) == 0 {
			h.packetConn.counted.Reset(countWithin)
		}
		h.packetConn.counts[name] += n
	}
}

// release has a remote's pending packets go to the core. The caller holds the host's mutex.
func (c *packetConn) release(r *remote) {
	if len(r.pending) > 0 && r.released == 0 {
		c.pending = append(c.pending, r)
		c.wake()
	}
	r.released = len(r.pending)
}

// flush runs on the core's goroutine.
func (c *packetConn) flush() {
	h := c.host
	h.mu.Lock()
	remotes, runs := c.pending, make([][]wire.Message, len(c.pending))
	for i, r := range remotes {
		runs[i], r.pending, r.released = r.pending[:r.released], append([]wire.Message(nil), r.pending[r.released:]...), 0
	}
	for name, n := range c.counts {
		h.config.Count(name, n)
	}
	c.pending = nil
	clear(c.counts)
	h.mu.Unlock()
	for i, r := range remotes {
		h.config.Tunnel().Send(r.Path, runs[i])
	}
}

// drain waits until all packets have left, or the packetConn is stopped.
func (c *packetConn) drain() {
	h := c.host
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.remotes {
		for r.unsent > 0 && c.carries(r) {
			r.room.Wait()
		}
	}
}

// stop ends every wait, and drops what is written from now on.
func (c *packetConn) stop() {
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	c.end()
	for _, r := range c.host.remotes {
		r.room.Broadcast()
	}
}

func (c *packetConn) carries(to *remote) bool {
	return c.life.Err() == nil && c.host.remotes[to.Path] == to
}

// ReadFrom implements net.PacketConn.
func (c *packetConn) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case p := <-c.in:
		return copy(b, p.data), p.from, nil
	case <-c.life.Done():
		return 0, nil, net.ErrClosed
	}
}

// WriteTo implements net.PacketConn.
func (c *packetConn) WriteTo(b []byte, addr net.Addr) (int, error) {
	to, m := remoteAt(addr), &wire.Packet{Data: bytes.Clone(b)}
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	for to.unsent >= peerQueue && c.carries(to) {
		to.room.Wait()
	}
	if c.carries(to) {
		to.pending = append(to.pending, m)
		if to.unsent++; !to.corked() {
			c.release(to)
		}
	}
	return len(b), nil
}

// The rest of net.PacketConn. quic-go sets a deadline only to end a read, which stop has done by then.
// It logs a warning if it cannot set the buffers.

func (c *packetConn) LocalAddr() net.Addr            { return Addr(c.host.config.Self) }
func (*packetConn) Close() error                     { return nil }
func (*packetConn) SetDeadline(time.Time) error      { return nil }
func (*packetConn) SetReadDeadline(time.Time) error  { return nil }
func (*packetConn) SetWriteDeadline(time.Time) error { return nil }
func (*packetConn) SetReadBuffer(int) error          { return nil }
func (*packetConn) SetWriteBuffer(int) error         { return nil }
