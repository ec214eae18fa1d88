package httpapi

import (
	"fmt"
	"net"
	"slices"
	"sync"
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
)

// listener shares out connections and the room for long headers. A connection is a stranger until it has
// shown the token, and a stranger holds either only until a newer connection needs it.
type listener struct {
	net.Listener

	mu              sync.Mutex
	open, longHeads slots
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
		if ok {
			return c, nil
		}
		turnAway(accepted, fmt.Sprintf("the API has %d connections open, which is its limit", l.open.limit))
	}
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

// turnAway answers a connection whose request will not be served. The few bytes wait only
// for a client that has left earlier answers unread.
func turnAway(c net.Conn, why string) {
	_ = c.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	body := fmt.Sprintf("{\"code\":\"busy\",\"error\":%q}\n", why)
	fmt.Fprintf(c, "HTTP/1.0 429 Too Many Requests\r\nContent-Type: application/json\r\nContent-Length: %d\r\nRetry-After: 1\r\n\r\n%s", len(body), body)
	c.Close()
}
