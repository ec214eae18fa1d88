// Package requests answers the requests of peers, within limits for each origin. A request is all that a stream brings.
package requests

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const (
	// AtOnce is the most requests that are under way, and originRequests the most of one origin.
	AtOnce, originRequests = 128, 16
	// A transfer may take any time, but each step of so many bytes has a limit.
	requestStep, requestStall = 1 << 10, 10 * time.Second
	answerStep, answerStall   = 8 << 10, time.Minute
	// handlerTime is how long a handler may take, not counting its waits for the peer.
	handlerTime = time.Minute
)

// Handler writes the answer to a whole request. An error aborts the stream, with that cause.
type Handler func(ctx context.Context, from larkcast.Key, request []byte, answer io.Writer) error

// Server is some services of one node.
type Server struct {
	node      *larkcast.Node
	life      context.Context
	end       context.CancelFunc
	listeners []net.Listener
	running   sync.WaitGroup

	mu       sync.Mutex
	total    int
	ofOrigin map[larkcast.Origin]int
}

// NewServer returns a server with no service.
func NewServer(node *larkcast.Node) *Server {
	s := &Server{node: node, ofOrigin: map[larkcast.Origin]int{}}
	s.life, s.end = context.WithCancel(context.Background())
	return s
}

// Offer adds a service.
func (s *Server) Offer(service string, h Handler) error {
	l, err := s.node.Listen(service)
	if err != nil {
		return err
	}
	s.listeners = append(s.listeners, l)
	s.running.Go(func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			s.take(c.(larkcast.PeerConn), h)
		}
	})
	return nil
}

// Close ends the services, and aborts the requests that are under way.
func (s *Server) Close() {
	s.end()
	for _, l := range s.listeners {
		l.Close()
	}
	s.running.Wait()
}

func (s *Server) take(c larkcast.PeerConn, h Handler) {
	if !s.admit(c.Origin()) {
		c.Abort(larkcast.ErrPeerBusy)
		return
	}
	s.running.Go(func() {
		defer context.AfterFunc(s.life, func() { c.Abort(nil) })()
		err := s.answer(c, h)
		s.release(c.Origin()) // before the peer learns of the end, and sends its next
		if err != nil {
			c.Abort(err)
		}
		c.Close()
	})
}

func (s *Server) admit(origin larkcast.Origin) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The last places are for origins that have none, so it takes many to fill them all.
	if has := s.ofOrigin[origin]; s.total == AtOnce || has == originRequests || has > 0 && s.total >= AtOnce/2 {
		return false
	}
	s.total++
	s.ofOrigin[origin]++
	return true
}

func (s *Server) release(origin larkcast.Origin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total--
	if s.ofOrigin[origin]--; s.ofOrigin[origin] == 0 {
		delete(s.ofOrigin, origin)
	}
}

func (s *Server) answer(c larkcast.PeerConn, h Handler) error {
	request, err := readRequest(c)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.life)
	defer cancel()
	defer context.AfterFunc(ctx, func() { c.Abort(nil) })()
	w := &answerWriter{conn: c, due: time.Now().Add(handlerTime), timeout: time.AfterFunc(handlerTime, cancel)}
	defer w.timeout.Stop()
	return h(ctx, c.Peer(), request, w)
}

func readRequest(c net.Conn) ([]byte, error) {
	var request bytes.Buffer
	var err error
	for err == nil && request.Len() <= httpapi.MaxPeerRequest {
		_ = c.SetReadDeadline(time.Now().Add(requestStall)) // if it fails, so does the read
		_, err = io.CopyN(&request, c, requestStep)
	}
	if !errors.Is(err, io.EOF) || request.Len() > httpapi.MaxPeerRequest {
		return nil, larkcast.ErrAborted
	}
	return request.Bytes(), nil
}

// answerWriter stops the handler's clock while it waits for the peer.
type answerWriter struct {
	conn    net.Conn
	due     time.Time
	timeout *time.Timer
}

func (w *answerWriter) Write(b []byte) (written int, err error) {
	left := time.Until(w.due)
	w.timeout.Stop()
	var n int
	for ; written < len(b) && err == nil; written += n {
		_ = w.conn.SetWriteDeadline(time.Now().Add(answerStall)) // if it fails, so does the write
		n, err = w.conn.Write(b[written:min(written+answerStep, len(b))])
	}
	w.due = time.Now().Add(left)
	w.timeout.Reset(left)
	return written, err
}
