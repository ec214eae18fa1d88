package streams

import (
	"cmp"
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

// greetingSize is the byte with which each direction of a stream begins.
const greetingSize = 1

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
	timing           sync.Mutex    // is held to set the write deadline
	writeBy          time.Time     // which is this
	moved            chan struct{} // holds a token when that has changed, or the peer has read
	greeted          bool          // the peer's first byte has been read
	size             int64         // of all that was written
	finished, closed atomic.Bool
	closing          sync.Once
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
	return cmp.Or(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (s *Stream) SetReadDeadline(t time.Time) error {
	if s.closed.Load() {
		return errClosedHere
	}
	return s.stream.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (s *Stream) SetWriteDeadline(t time.Time) error {
	if s.closed.Load() {
		return errClosedHere
	}
	return s.limitWrites(t)
}

// limitWrites sets their deadline. Once writing is finished that has always passed, which is what interrupts a Write.
func (s *Stream) limitWrites(t time.Time) error {
	s.timing.Lock()
	defer s.timing.Unlock()
	if s.finished.Load() {
		t = time.Now()
	}
	s.writeBy = t
	signal(s.moved)
	return s.stream.SetWriteDeadline(t)
}

// greet writes the first byte, and then the name of a service unless that is empty.
func (s *Stream) greet(name string) error {
	b := []byte{0}
	if name != "" {
		b = append(append(b, byte(len(name))), name...)
	}
	_, err := s.Write(b)
	return err
}

func (s *Stream) awaitGreeting() error {
	if s.greeted {
		return nil
	}
	n, err := io.ReadFull(s.stream, make([]byte, greetingSize))
	if s.greeted = err == nil; !s.connection.meter.dialed { // a dial must fail with its cause
		err = s.orEnd(greetingSize, err)
	}
	return s.account(n, err)
}

func (s *Stream) Read(b []byte) (int, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	if s.closed.Load() {
		return 0, errClosedHere
	} else if err := s.awaitGreeting(); err != nil {
		return 0, err
	}
	n, err := s.stream.Read(b)
	return n, s.account(n, s.orEnd(n, err))
}

// orEnd gives io.EOF in place of the connection's end, if the stream ends after some more bytes.
func (s *Stream) orEnd(more int, err error) error {
	if errors.Is(err, net.ErrClosed) && s.connection.meter.atEnd(s.stream.StreamID(), more) {
		return io.EOF
	}
	return err
}

// account tells the meter of a read, and explains its error.
func (s *Stream) account(n int, err error) error {
	c := s.connection
	if c.meter.read(s.stream.StreamID(), n, errors.Is(err, io.EOF)) {
		c.host.mu.Lock()
		c.probeSoon()
		c.host.mu.Unlock()
	}
	return s.explain(err)
}

// explain is the connection's. Once the application hears that the stream has failed, Flush has nothing to add.
func (s *Stream) explain(err error) error {
	if reset, ok := errors.AsType[*quic.StreamError](err); ok && reset.Remote || errors.Is(err, net.ErrClosed) {
		s.connection.meter.finished(s.stream.StreamID(), 0)
	}
	return s.connection.explain(err)
}

func (s *Stream) Write(b []byte) (n int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.finished.Load() || s.closed.Load() {
		return 0, errClosedHere
	}
	for more := true; more; more = err == nil && n < len(b) {
		s.awaitRoom()
		var step int
		step, err = s.stream.Write(b[n:min(n+writeStep, len(b))])
		n, s.size = n+step, s.size+int64(step)
	}
	if err != nil && s.finished.Load() {
		return n, errClosedHere
	}
	return n, s.explain(err)
}

// awaitRoom waits until the peer has memory for more, or a write would fail.
func (s *Stream) awaitRoom() {
	for !s.connection.meter.hasRoom(s.stream.StreamID()) {
		wait := probeAfter
		s.timing.Lock()
		if !s.writeBy.IsZero() {
			wait = min(wait, time.Until(s.writeBy))
		}
		if s.timing.Unlock(); wait <= 0 {
			return
		}
		select {
		case <-s.moved:
		case <-time.After(wait):
			s.connection.ask()
		case <-s.stream.Context().Done():
			return
		}
	}
}

// CloseWrite ends this side's writing, as on a TCP connection. It interrupts a Write.
func (s *Stream) CloseWrite() error {
	s.finished.Store(true)
	_ = s.limitWrites(time.Now()) // quic-go's Close must not meet a Write
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = s.stream.Close() // it fails if the peer reads no more, which a Read then shows
	c := s.connection
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	if c.meter.finished(s.stream.StreamID(), s.size); c.gone {
		c.writeOff()
	}
	return nil
}

// Close still delivers what was written.
func (s *Stream) Close() error {
	s.closing.Do(func() {
		s.closed.Store(true)
		s.stream.CancelRead(codeClosed)
		_ = s.CloseWrite()
		s.release(false)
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
	s.closing.Do(func() {
		s.closed.Store(true)
		s.connection.meter.finished(s.stream.StreamID(), 0)
		s.stream.CancelWrite(code)
		s.stream.CancelRead(code)
		s.release(true)
	})
}

func (s *Stream) release(aborted bool) {
	s.connection.meter.closed(s.stream, aborted)
	s.connection.host.mu.Lock()
	defer s.connection.host.mu.Unlock()
	if s.connection.streams--; s.connection.streams == 0 || aborted {
		s.connection.probeSoon()
	}
}
