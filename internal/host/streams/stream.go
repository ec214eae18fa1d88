package streams

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

var errClosedHere = fmt.Errorf("the stream: %w", net.ErrClosed)

// Addr is a node's key as a net.Addr.
type Addr ident.Key

// Network implements net.Addr.
func (Addr) Network() string { return "larkcast" }

func (a Addr) String() string { return ident.Key(a).String() }

// Stream is a net.Conn to a peer. Each direction begins with a byte that the application does not see: the first opens
// the stream, and the second accepts it. A later release may give their values a meaning.
type Stream struct {
	stream     *quic.Stream
	connection *connection

	reading, writing sync.Mutex
	timing           sync.Mutex // is held to set the write deadline
	greeted          bool       // the peer's first byte has been read
	finished         atomic.Bool
	closed           sync.Once
}

// Peer returns the key of the other end.
func (s *Stream) Peer() ident.Key { return s.connection.remote.Key }

// Origin returns the origin of the other end.
func (s *Stream) Origin() overlay.Origin { return s.connection.remote.Origin }

// LocalAddr implements net.Conn.
func (s *Stream) LocalAddr() net.Addr { return Addr(s.connection.host.config.Self) }

// RemoteAddr implements net.Conn.
func (s *Stream) RemoteAddr() net.Addr { return Addr(s.Peer()) }

// SetDeadline implements net.Conn.
func (s *Stream) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (s *Stream) SetReadDeadline(t time.Time) error { return s.stream.SetReadDeadline(t) }

// SetWriteDeadline implements net.Conn. Once writing is finished the deadline has always passed, which is what interrupts a Write.
func (s *Stream) SetWriteDeadline(t time.Time) error {
	s.timing.Lock()
	defer s.timing.Unlock()
	if s.finished.Load() {
		t = time.Now()
	}
	return s.stream.SetWriteDeadline(t)
}

func (s *Stream) greet() error {
	_, err := s.Write([]byte{0})
	return err
}

func (s *Stream) awaitGreeting() (err error) {
	if !s.greeted {
		var n int
		n, err = io.ReadFull(s.stream, make([]byte, 1))
		s.connection.meter.read(s.stream.StreamID(), n)
		s.greeted = err == nil
	}
	return s.connection.explain(err)
}

func (s *Stream) Read(b []byte) (int, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	if err := s.awaitGreeting(); err != nil {
		return 0, err
	}
	n, err := s.stream.Read(b)
	s.connection.meter.read(s.stream.StreamID(), n)
	return n, s.connection.explain(err)
}

func (s *Stream) Write(b []byte) (n int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.finished.Load() {
		return 0, errClosedHere
	}
	if n, err = s.stream.Write(b); err != nil && s.finished.Load() {
		return n, errClosedHere
	}
	return n, s.connection.explain(err)
}

// CloseWrite ends this side's writing, as on a TCP connection. It interrupts a Write.
func (s *Stream) CloseWrite() error {
	s.finished.Store(true)
	_ = s.SetWriteDeadline(time.Now()) // quic-go's Close must not meet a Write
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = s.stream.Close() // it fails if the peer reads no more, which a Read then shows
	return nil
}

// Close still delivers what was written.
func (s *Stream) Close() error {
	s.closed.Do(func() {
		s.stream.CancelRead(codeClosed)
		_ = s.CloseWrite()
		s.release()
	})
	return nil
}

// Abort closes the stream, so that the peer gets an error in place of its end: ErrPeerBusy if that is the cause, and else ErrAborted.
func (s *Stream) Abort(cause error) {
	code := quic.StreamErrorCode(codeAborted)
	switch {
	case errors.Is(cause, ErrPeerBusy):
		code = codeBusy
	case errors.Is(cause, ErrNoService):
		code = codeNoService
	}
	s.closed.Do(func() {
		s.stream.CancelWrite(code)
		s.stream.CancelRead(code)
		s.release()
	})
}

func (s *Stream) release() {
	s.connection.meter.closed(s.stream)
	s.connection.host.mu.Lock()
	defer s.connection.host.mu.Unlock()
	if s.connection.streams--; s.connection.streams == 0 {
		s.connection.probeSoon()
	}
}
