// Package tcp is the second transport of a node's datagrams. It adds to a UDP socket, and moves those that are
// marked TCP through connections. Like UDP it never makes a sender wait, and drops what it has no room for.
// The core decides what goes which way. docs/protocol/tcp.md has the format and the limits.
package tcp

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// acceptPause keeps a listener that fails, as for want of descriptors, from taking a whole processor.
const acceptPause = 100 * time.Millisecond

// denseGap is the longest time between two reads of mail after which more is expected at once.
const denseGap = 3 * time.Millisecond

// Network makes connections.
type Network interface {
	Listen(netip.AddrPort) (net.Listener, error)
	// Dial calls from an address of this host, or from any if that is unspecified.
	Dial(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error)
}

// Stats is what a Socket holds and has lost.
type Stats struct {
	// Accepted and Dialed count the open connections, and QueuedBytes what waits for them.
	Accepted, Dialed, QueuedBytes int
	// QueueDrops counts datagrams that waited too long or found no room, and NoConnection those whose connection failed.
	QueueDrops, NoConnection uint64
	// Evicted counts connections that had to make room, and Malformed those that spoke another protocol.
	Evicted, Malformed uint64
}

// Socket is a udp.Socket with connections beside it.
type Socket struct {
	udp.Socket
	network  Network
	limits   Limits
	life     context.Context
	end      context.CancelFunc
	routines sync.WaitGroup

	// hasMail is false while mail is empty, which spares Read the lock.
	hasMail atomic.Bool
	read    mail // what the last Read returned
	batch   []wire.Datagram
	// readAt is when Read last returned mail, and dense says that it had done so just before. While deaf is set, mail wakes nobody.
	readAt time.Time
	dense  bool
	deaf   atomic.Bool

	mu    sync.Mutex
	table *Table
	mail  mail
	// reads counts the times that mail was taken, which taken announces.
	reads uint64
	taken *sync.Cond
}

// Beside returns a Socket that takes over s. It dials when it has to, and takes calls after Serve.
func Beside(s udp.Socket, network Network, limits Limits) *Socket {
	t := &Socket{Socket: s, network: network, limits: limits}
	t.table = NewTable(limits, t.dial, t.post)
	t.life, t.end = context.WithCancel(context.Background())
	t.taken = sync.NewCond(&t.mu)
	return t
}

// Serve takes calls on the TCP port with the UDP port's address. If it fails, all else still works.
func (s *Socket) Serve() error {
	l, err := s.network.Listen(s.Addr())
	if err != nil {
		return err
	}
	// An evicted connection is closed in the background. The next is accepted only once its descriptor is free.
	l = netutil.LimitListener(l, s.limits.Strangers+s.limits.Callers+1)
	s.routines.Go(func() {
		<-s.life.Done()
		l.Close()
	})
	s.routines.Go(func() {
		for {
			stream, err := l.Accept()
			switch {
			case err == nil:
				s.accept(stream)
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(acceptPause)
			}
		}
	})
	return nil
}

// Write implements udp.Socket.
func (s *Socket) Write(batch []wire.Datagram) {
	for len(batch) > 0 {
		n := 1
		for n < len(batch) && batch[n].TCP == batch[0].TCP {
			n++
		}
		if batch[0].TCP {
			s.enqueue(batch[:n])
		} else {
			s.Socket.Write(batch[:n])
		}
		batch = batch[n:]
	}
}

func (s *Socket) enqueue(batch []wire.Datagram) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return
	}
	for _, d := range batch {
		d.Bytes, d.Size = bytes.Clone(d.Bytes), len(d.Bytes)
		s.table.Enqueue(now, d, session.IsData(d.Bytes))
	}
}

// Read implements udp.Socket.
func (s *Socket) Read() (batch []wire.Datagram, more bool) {
	if batch, more = s.Socket.Read(); !s.hasMail.Load() {
		return batch, more
	}
	s.mu.Lock()
	s.read, s.mail = s.mail, s.read.emptied()
	s.reads++
	s.hasMail.Store(false)
	s.taken.Broadcast()
	s.mu.Unlock()
	now := time.Now()
	s.batch = s.read.appendTo(append(s.batch[:0], batch...), now)
	s.readAt, s.dense = now, now.Sub(s.readAt) < denseGap
	return s.batch, more
}

// Wait implements udp.Socket. While frames follow each other closely, they wait for the slack and share a turn, as datagrams do.
func (s *Socket) Wait(limit, slack time.Duration) {
	if s.dense {
		s.dense, limit = false, min(limit, slack)
		s.deaf.Store(true)
		defer s.deaf.Store(false)
	}
	s.Socket.Wait(limit, slack)
}

// Connections may be called from any goroutine.
func (s *Socket) Connections() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Stats()
}

// RoomFor is that of Table. It may be called from any goroutine.
func (s *Socket) RoomFor(addr netip.AddrPort, class wire.Class) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.RoomFor(time.Now(), addr, class)
}

// Close gives what is queued a moment to leave, since that ends with the node's farewell.
func (s *Socket) Close() error {
	for began := time.Now(); s.flushing() && time.Since(began) < farewell; {
		time.Sleep(time.Millisecond)
	}
	s.mu.Lock()
	s.end()
	s.table.RemoveAll()
	s.mu.Unlock()
	s.routines.Wait()
	return s.Socket.Close()
}

func (s *Socket) flushing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	writing := func(c *Conn) bool { return c.writing }
	return slices.ContainsFunc(s.table.pools[callers], writing) || slices.ContainsFunc(s.table.pools[dialed], writing)
}
