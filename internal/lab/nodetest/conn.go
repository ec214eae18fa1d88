package nodetest

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// connBuffer is how many bytes can be on their way, about as in a Unix socket of Linux.
const connBuffer = 200 << 10

// conn is one end of a connection in memory. Unlike [net.Pipe] it has a buffer, and can be half closed, as a socket.
type conn struct {
	// changed is shared by both ends, and its lock guards their fields.
	changed       *sync.Cond
	peer          *conn
	addr          net.Addr
	unread        bytes.Buffer
	readDeadline  time.Time
	writeDeadline time.Time
	closed        bool
	writeClosed   bool
}

func newConns(from, to net.Addr) (near, far *conn) {
	changed := sync.NewCond(new(sync.Mutex))
	near, far = &conn{changed: changed, addr: from}, &conn{changed: changed, addr: to}
	near.peer, far.peer = far, near
	return near, far
}

// CloseWrite half closes a connection from [Dial].
func CloseWrite(c net.Conn) error { return c.(interface{ CloseWrite() error }).CloseWrite() }

// BufferBytes returns how much of the heap a virtual connection takes for the buffers that a kernel would hold.
func BufferBytes(virtual net.Conn) int {
	c := virtual.(*conn)
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.unread.Cap() + c.peer.unread.Cap()
}

func (c *conn) Read(p []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.wait(c.readDeadline) {
		switch {
		case c.closed:
			return 0, c.failure("read", net.ErrClosed)
		case passed(c.readDeadline):
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		case c.unread.Len() > 0 || len(p) == 0:
			c.changed.Broadcast()
			return c.unread.Read(p)
		case c.peer.writeClosed:
			return 0, io.EOF
		}
	}
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.wait(c.writeDeadline) {
		switch {
		case c.closed:
			return written, c.failure("write", net.ErrClosed)
		case passed(c.writeDeadline):
			return written, c.failure("write", os.ErrDeadlineExceeded)
		case c.writeClosed || c.peer.closed:
			return written, c.failure("write", syscall.EPIPE)
		}
		if n := min(len(p)-written, connBuffer-c.peer.unread.Len()); n > 0 {
			c.peer.unread.Write(p[written : written+n])
			written += n
			c.changed.Broadcast()
		}
		if written == len(p) {
			return written, nil
		}
	}
}

// wait returns when something has changed, or at the deadline.
func (c *conn) wait(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { _ = c.change(func() {}) }).Stop()
	}
	c.changed.Wait()
}

func (c *conn) change(f func()) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	f()
	c.changed.Broadcast()
	return nil
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "memory", Source: c.addr, Addr: c.peer.addr, Err: err}
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) LocalAddr() net.Addr  { return c.addr }
func (c *conn) RemoteAddr() net.Addr { return c.peer.addr }
func (c *conn) Close() error         { return c.change(func() { c.closed, c.writeClosed = true, true }) }
func (c *conn) CloseWrite() error    { return c.change(func() { c.writeClosed = true }) }

func (c *conn) SetDeadline(t time.Time) error {
	return c.change(func() { c.readDeadline, c.writeDeadline = t, t })
}
func (c *conn) SetReadDeadline(t time.Time) error  { return c.change(func() { c.readDeadline = t }) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.change(func() { c.writeDeadline = t }) }
