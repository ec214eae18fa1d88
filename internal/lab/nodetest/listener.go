package nodetest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// Listen returns a listener on a TCP port of loopback, which is closed when the test ends. [Dial] reaches it.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	l, err := listenOnLoopback(t)
	Must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func listenOnLoopback(t testing.TB) (net.Listener, error) {
	if w := worldOf(t); w != nil {
		return w.listen(w.newTCPAddr()), nil
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

// Dial connects to the address of a listener from [Listen].
func Dial(t testing.TB, address string) (net.Conn, error) {
	if w := worldOf(t); w != nil {
		return w.dial(address)
	}
	return net.Dial("tcp", address)
}

// DialFolder connects to the socket in a data folder, on which [Member.Serve] listens.
func DialFolder(t testing.TB, dir string) (net.Conn, error) {
	if w := worldOf(t); w != nil {
		return w.dial(dir)
	}
	return httpapi.DialUnix(t.Context(), dir)
}

func listenInFolder(t testing.TB, dir string) (net.Listener, error) {
	if w := worldOf(t); w != nil {
		return w.listen(&net.UnixAddr{Net: "unix", Name: dir}), nil
	}
	return httpapi.ListenUnix(dir)
}

// Server is [httptest.NewServer] on a listener from [Listen]. Call it with its own Client. It is closed when the test ends.
func Server(t testing.TB, h http.Handler) *httptest.Server {
	t.Helper()
	server := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: h}}
	server.Start()
	t.Cleanup(server.Close)
	server.Client().Transport.(*http.Transport).DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		return Dial(t, address)
	}
	return server
}

// backlog is how many connections can wait to be accepted, as in Linux.
const backlog = 4096

// listener is a listener in memory.
type listener struct {
	world   *world
	addr    net.Addr
	waiting chan net.Conn
	close   sync.Once
}

func (w *world) newTCPAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(loopback(int(w.reserve(1)))))
}

// listen takes the address from any earlier listener, as [httpapi.ListenUnix] does.
func (w *world) listen(addr net.Addr) net.Listener {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := &listener{world: w, addr: addr, waiting: make(chan net.Conn, backlog)}
	w.listeners[addr.String()] = l
	return l
}

func (w *world) dial(address string) (net.Conn, error) { return w.dialFrom(w.newTCPAddr(), address) }

func (w *world) dialFrom(from net.Addr, address string) (net.Conn, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := w.listeners[address]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "memory", Err: syscall.ECONNREFUSED}
	}
	near, far := newConns(from, l.addr)
	l.waiting <- far
	return near, nil
}

// connector is the TCP of nodes in virtual time.
type connector struct {
	*world
	from    string // the source of all its calls, or empty for a new port each time
	blocked *atomic.Bool
}

func (c connector) Listen(at netip.AddrPort) (net.Listener, error) {
	c.mu.Lock()
	taken := c.listeners[at.String()] != nil
	c.mu.Unlock()
	if taken {
		return nil, syscall.EADDRINUSE
	}
	return c.listen(net.TCPAddrFromAddrPort(at)), nil
}

func (c connector) Dial(_ context.Context, _ netip.Addr, to netip.AddrPort) (net.Conn, error) {
	if c.blocked.Load() {
		return nil, syscall.ENETUNREACH
	}
	if c.from != "" {
		return c.dialFrom(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.from)), to.String())
	}
	return c.dial(to.String())
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	if conn, open := <-l.waiting; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.close.Do(func() {
		l.world.mu.Lock()
		defer l.world.mu.Unlock()
		if address := l.addr.String(); l.world.listeners[address] == l {
			delete(l.world.listeners, address)
		}
		close(l.waiting)
		for conn := range l.waiting {
			conn.Close()
		}
	})
	return nil
}
