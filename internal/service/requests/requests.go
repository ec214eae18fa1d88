// Package requests answers the requests of peers, within limits for each origin. A request is all that a stream brings.
package requests

import (
	"context"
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
	// A peer has requestTime to send its request. The answer must have left answerTime later.
	requestTime, answerTime = 10 * time.Second, time.Minute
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
	_ = c.SetReadDeadline(time.Now().Add(requestTime))
	request, err := io.ReadAll(io.LimitReader(c, httpapi.MaxPeerRequest+1))
	if err != nil || len(request) > httpapi.MaxPeerRequest {
		return larkcast.ErrAborted
	}
	ctx, cancel := context.WithTimeout(s.life, answerTime)
	defer cancel()
	defer context.AfterFunc(ctx, func() { c.Abort(nil) })()
	return h(ctx, c.Peer(), request, c)
}
