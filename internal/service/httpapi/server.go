package httpapi

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

var errLongHeads = errors.New("too many requests with very long headers")

// connKey is the key of a request's *conn in its context.
type connKey struct{}

// Serve is server.Serve with at most so many connections, and within the API's limits on their memory and stalls.
func Serve(server *http.Server, l net.Listener, connections int) error {
	handler := server.Handler
	server.ReadHeaderTimeout = 10 * time.Second
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		c.(*conn).server = ctx
		return context.WithValue(ctx, connKey{}, c)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*conn)
		c.serving.Store(true)
		if r.ContentLength != 0 {
			// The server reads a body that no handler wants, and would wait for it without end.
			_ = c.SetReadDeadline(time.Now().Add(StallLimit))
		}
		handler.ServeHTTP(w, r)
		_ = c.SetWriteDeadline(time.Now().Add(StallLimit)) // for what the server has yet to flush
	})
	server.ConnState = func(c net.Conn, state http.ConnState) {
		switch c := c.(*conn); state {
		case http.StateIdle:
			c.endRequest()
		case http.StateClosed:
			c.endRequest()
			c.listener.release(&c.listener.open, c)
		}
	}
	return server.Serve(&listener{Listener: l, silenceLimit: silenceLimit, open: slots{limit: connections}, longHeads: slots{limit: maxLongHeads}})
}

// conn counts the bytes of a request that arrive before its handler starts.
type conn struct {
	net.Conn
	listener *listener
	server   context.Context // ends when the server stops
	// These are guarded by the listener's mutex. At most one of them is ever set.
	trusted, evicted bool

	watch   atomic.Pointer[time.Timer] // of a TCP connection: see listener.watch
	closed  atomic.Bool
	serving atomic.Bool
	head    atomic.Int64
	// These belong to the goroutine that answers. While gathering, what is written goes to gathered.
	gathering bool
	gathered  []byte
}

func (c *conn) Close() error {
	c.closed.Store(true)
	if watch := c.watch.Load(); watch != nil {
		watch.Stop()
	}
	return c.Conn.Close()
}

// trust keeps a request's connection from being evicted. It fails if that has happened already.
func trust(r *http.Request) bool {
	c, served := r.Context().Value(connKey{}).(*conn)
	return !served || c.listener.trust(c)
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
		return writeSteadily(c.Conn, b)
	}
	c.gathered = append(c.gathered, b...)
	return len(b), nil
}

// writeSteadily renews a write's deadline if the client has read on. The kernel wakes a writer only when
// much of its buffer is free, so it takes another write to find that out.
func writeSteadily(c net.Conn, b []byte) (written int, err error) {
	for probing := false; ; probing = !probing {
		n, err := c.Write(b[written:])
		if written += n; probing && n > 0 {
			_ = c.SetWriteDeadline(time.Now().Add(StallLimit))
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || probing && n == 0 {
			return written, err
		}
		if !probing {
			_ = c.SetWriteDeadline(time.Now().Add(time.Second))
		}
	}
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.serving.Load() {
		return n, err
	}
	head := c.head.Add(int64(n))
	if head <= longHead || head-int64(n) > longHead {
		return n, err
	}
	evicted, ok := c.listener.take(&c.listener.longHeads, c)
	if evicted != nil {
		turnAway(evicted.Conn, errLongHeads.Error())
	}
	if !ok {
		turnAway(c.Conn, errLongHeads.Error())
		return 0, errLongHeads
	}
	return n, err
}

func (c *conn) endRequest() {
	c.serving.Store(false)
	c.gathered = nil
	if c.head.Swap(0) > longHead {
		c.listener.release(&c.listener.longHeads, c)
	}
}
