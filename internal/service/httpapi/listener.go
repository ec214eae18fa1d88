package httpapi

import (
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/host/rawio"
)

const (
	// MaxConnections is for each listener, so that clients on TCP cannot lock the owner out of the socket.
	MaxConnections = 1024
	// A request's line and headers may take a megabyte, for a long cursor. Only maxLongHeads
	// connections at a time may go beyond longHead bytes.
	longHead     = 32 << 10
	maxLongHeads = 16
	// Up to maxLeaving connections beyond the limit get leavingTime to send their request, which many do before they read.
	maxLeaving, leavingTime = 4, 2 * time.Second
	// A client whose machine has acknowledged nothing for silenceLimit has gone. The kernel would keep its places for 15 minutes.
	silenceLimit = 3 * heartbeat
)

// listener shares out connections and the room for long headers. A connection is a stranger until it has
// shown the token, and a stranger holds either only until a newer connection needs it.
type listener struct {
	net.Listener
	silenceLimit time.Duration

	mu              sync.Mutex
	open, longHeads slots
	leaving         atomic.Int32
}

// slots is a bounded list of connections, the oldest first.
type slots struct {
	limit   int
	holders []*conn
}

func (s *slots) remove(c *conn) {
	s.holders = slices.DeleteFunc(s.holders, func(other *conn) bool { return other == c })
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &conn{Conn: rawio.Conn(accepted), listener: l, trusted: l.Addr().Network() == "unix"}
		evicted, ok := l.take(&l.open, c)
		if evicted != nil {
			evicted.Close() // here and now, so that its descriptor is free before the next is taken
		}
		if !ok {
			l.refuse(accepted)
			continue
		}
		if tcp, is := accepted.(*net.TCPConn); is {
			l.watch(c, tcp)
		}
		return c, nil
	}
}

// watch ends a connection once its client has vanished.
func (l *listener) watch(c *conn, tcp *net.TCPConn) {
	c.watch.Store(time.AfterFunc(l.silenceLimit/3, func() {
		if unacknowledgedFor(tcp) >= l.silenceLimit {
			_ = tcp.SetLinger(0) // or the kernel goes on sending
			tcp.Close()
		} else if !c.closed.Load() {
			l.watch(c, tcp)
		}
	}))
}

// refuse answers a connection that is beyond the limit.
func (l *listener) refuse(c net.Conn) {
	why := fmt.Sprintf("the API has %d connections open, which is its limit", l.open.limit)
	if l.leaving.Load() >= maxLeaving {
		turnAway(c, why)
		return
	}
	l.leaving.Add(1)
	go func() {
		defer l.leaving.Add(-1)
		defer c.Close()
		_ = c.SetReadDeadline(time.Now().Add(leavingTime))
		_, _ = c.Read(make([]byte, 1)) // Go's client drops an answer that comes before its request
		sayBusy(c, why)
		_, _ = io.Copy(io.Discard, c)
	}()
}

// take gives c one of the slots. If all are held, it evicts the oldest stranger, which the caller must close.
func (l *listener) take(s *slots, c *conn) (evicted *conn, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.evicted {
		return nil, false
	}
	if len(s.holders) >= s.limit {
		oldest := slices.IndexFunc(s.holders, func(holder *conn) bool { return !holder.trusted })
		if oldest < 0 {
			return nil, false
		}
		evicted = s.holders[oldest]
		evicted.evicted = true
		l.open.remove(evicted)
		l.longHeads.remove(evicted)
	}
	s.holders = append(s.holders, c)
	return evicted, true
}

func (l *listener) release(s *slots, c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.remove(c)
}

// trust ends c's time as a stranger. It fails if c has been evicted, and then c's request must have no effect.
func (l *listener) trust(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.trusted = !c.evicted
	return c.trusted
}

// turnAway answers and closes a connection whose request will not be served.
func turnAway(c net.Conn, why string) {
	sayBusy(c, why)
	c.Close()
}

// sayBusy writes a few bytes, which wait only for a client that has left earlier answers unread.
func sayBusy(c net.Conn, why string) {
	_ = c.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	body := fmt.Sprintf("{\"code\":\"busy\",\"error\":%q}\n", why)
	fmt.Fprintf(c, "HTTP/1.0 429 Too Many Requests\r\nContent-Type: application/json\r\nContent-Length: %d\r\nRetry-After: 1\r\n\r\n%s", len(body), body)
}
