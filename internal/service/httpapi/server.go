package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/host/rawio"
)

const (
	// maxConnections is for each listener, so that strangers on TCP cannot lock the owner out of the socket.
	maxConnections = 1024
	// A request's line and headers may take a megabyte, for a long cursor. Only maxLongHeads
	// connections at a time may go beyond longHead bytes.
	longHead     = 32 << 10
	maxLongHeads = 16
)

var errLongHeads = errors.New("too many requests with very long headers")

// connKey is the key of a request's *conn in its context.
type connKey struct{}

// Serve is server.Serve within the API's limits on connections and their memory.
func Serve(server *http.Server, l net.Listener) error {
	handler := server.Handler
	server.ReadHeaderTimeout = 10 * time.Second
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*conn)
		c.serving.Store(true)
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(c net.Conn, state http.ConnState) {
		switch c := c.(*conn); state {
		case http.StateIdle:
			c.endRequest()
		case http.StateClosed:
			c.endRequest()
			c.listener.open.Add(-1)
		}
	}
	return server.Serve(&listener{Listener: l})
}

type listener struct {
	net.Listener
	open, longHeads atomic.Int32
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.open.Load() < maxConnections {
			l.open.Add(1)
			return &conn{Conn: rawio.Conn(c), listener: l}, nil
		}
		turnAway(c, fmt.Sprintf("the API has %d connections open, which is its limit", maxConnections))
	}
}

// turnAway answers a connection whose request will not be read. So few bytes never block.
func turnAway(c net.Conn, why string) {
	fmt.Fprintf(c, "HTTP/1.0 429 Too Many Requests\r\nContent-Type: application/json\r\nRetry-After: 1\r\n\r\n{\"code\":\"busy\",\"error\":%q}\n", why)
	c.Close()
}

// conn counts the bytes of a request that arrive before its handler starts.
type conn struct {
	net.Conn
	listener *listener
	serving  atomic.Bool
	head     atomic.Int64
	// These belong to the goroutine that answers. While gathering, what is written goes to gathered.
	gathering bool
	gathered  []byte
}

// inOneWrite has all that answer writes to a request's connection leave together. net/http takes three
// system calls for a large chunk, and each of them wakes the reader.
func inOneWrite(r *http.Request, answer func() error) error {
	c, served := r.Context().Value(connKey{}).(*conn)
	if !served { // by another server than Serve
		return answer()
	}
	c.gathering, c.gathered = true, c.gathered[:0]
	err := answer()
	c.gathering = false
	if err != nil {
		return err
	}
	_, err = c.Write(c.gathered)
	return err
}

func (c *conn) Write(b []byte) (int, error) {
	if !c.gathering {
		return c.Conn.Write(b)
	}
	c.gathered = append(c.gathered, b...)
	return len(b), nil
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.serving.Load() {
		return n, err
	}
	if head := c.head.Add(int64(n)); head > longHead && head-int64(n) <= longHead && c.listener.longHeads.Add(1) > maxLongHeads {
		turnAway(c.Conn, errLongHeads.Error())
		return 0, errLongHeads
	}
	return n, err
}

func (c *conn) endRequest() {
	c.serving.Store(false)
	c.gathered = nil
	if c.head.Swap(0) > longHead {
		c.listener.longHeads.Add(-1)
	}
}
