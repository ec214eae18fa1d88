package streams

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/quic-go/quic-go"

	"github.com/larkcast/larkcast/internal/host/driver"
)

// MaxServices is how many services a node offers at once, besides those that are apart.
const MaxServices = 64

// noService is a name that no service has. With no name at all, TLS would accept any.
const noService = "-"

// Listen offers a service until the listener is closed. Its connections are of the type *Stream.
func (h *Host) Listen(service string) (net.Listener, error) {
	l, err := h.listen(service)
	if err != nil {
		return nil, err
	}
	h.offer()
	return l, nil
}

func (h *Host) listen(service string) (*listener, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	alike, limit := 0, MaxServices
	if h.apart(service) {
		limit = MaxApart
	}
	for other := range h.listeners {
		if h.apart(other) == h.apart(service) {
			alike++
		}
	}
	switch err := h.startAccepting(); {
	case err != nil:
		return nil, err
	case h.listeners[service] != nil:
		return nil, fmt.Errorf("the service %q has a listener already", service)
	case alike == limit:
		return nil, fmt.Errorf("a node offers at most %d services", limit)
	}
	l := &listener{host: h, service: service, streams: make(chan *Stream)}
	l.life, l.end = context.WithCancel(h.life)
	h.listeners[service] = l
	return l, nil
}

// startAccepting has QUIC take the connections of peers, unless it does. The caller holds mu.
func (h *Host) startAccepting() error {
	if err := h.start(); err != nil || h.accepting {
		return err
	}
	settings := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if _, ok := hello.Conn.RemoteAddr().(sharing); ok {
			return h.tlsFor(sharedProtocol), nil
		}
		return h.tlsFor(slices.Concat(h.services(), h.config.Expected, []string{noService})...), nil
	}}
	config := h.quicFor(MaxStreams, quic.Version1, sharedVersion)
	config.GetConfigForClient = h.quicForCaller
	callers, err := h.transport.Listen(settings, config)
	if err != nil {
		return err
	}
	h.accepting, h.reading = true, true
	h.running.Go(func() {
		for conn, err := callers.Accept(h.life); err == nil; conn, err = callers.Accept(h.life) {
			h.accept(conn)
		}
	})
	return nil
}

// services returns those that have a listener.
func (h *Host) services() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Sorted(maps.Keys(h.listeners))
}

// refusal is what the caller of a service is told while that has no listener.
func (h *Host) refusal(service string) error {
	if h.life.Err() != nil || slices.Contains(h.config.Expected, service) {
		return ErrPeerBusy
	}
	return ErrNoService
}

func (h *Host) offer() {
	_ = h.config.Do(func() { h.config.Offer(h.services()) }) // a core that has stopped offers nothing
}

// accept takes a connection whose handshake has ended.
func (h *Host) accept(conn *quic.Conn) {
	admitted := conn.Context().Value(admissionKey{}).(*admission)
	service := conn.ConnectionState().TLS.NegotiatedProtocol
	h.mu.Lock()
	defer h.mu.Unlock()
	admitted.endHandshake()
	c := h.adopt(conn, admitted.remote, service)
	surplus := h.limits.place(c)
	if surplus != nil {
		h.packetConn.count("drop_stream_connection")
		h.evict(surplus)
	}
	if surplus != c {
		h.running.Go(func() { c.serve(service) })
	}
}

// waiting is a stream that has been accepted for a listener.
type waiting struct {
	*Stream
	listener *listener
}

// serve accepts a connection's streams. Each connection has its own backlog, and they take turns at the listener.
func (c *connection) serve(protocol string) {
	h := c.host
	backlog := make(chan waiting, MaxStreams)
	defer close(backlog)
	h.running.Go(func() {
		for w := range backlog {
			select {
			case w.listener.streams <- w.Stream:
			case <-w.listener.life.Done():
				w.Abort(h.refusal(w.listener.service))
			case <-c.Context().Done():
				w.Abort(nil)
			}
		}
	})
	for stream, err := c.AcceptStream(h.life); err == nil; stream, err = c.AcceptStream(h.life) {
		s := c.wrap(stream)
		service := c.serviceOf(s, protocol)
		h.mu.Lock()
		l := h.listeners[service]
		h.mu.Unlock()
		if l == nil || s.greet("") != nil {
			s.Abort(h.refusal(service))
		} else {
			backlog <- waiting{s, l}
		}
	}
}

type listener struct {
	host    *Host
	service string
	streams chan *Stream
	life    context.Context
	end     context.CancelFunc
}

func (l *listener) Addr() net.Addr { return Addr(l.host.config.Self) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case s := <-l.streams:
		if l.life.Err() == nil {
			return s, nil
		}
		s.Abort(l.host.refusal(l.service))
	case <-l.life.Done():
	}
	err := fmt.Errorf("the listener of %q: %w", l.service, net.ErrClosed)
	if l.host.life.Err() != nil {
		err = fmt.Errorf("%w: %w", err, driver.ErrStopped)
	}
	return nil, err
}

// Close leaves open the streams that Accept has returned.
func (l *listener) Close() error {
	h := l.host
	h.mu.Lock()
	if h.listeners[l.service] == l {
		delete(h.listeners, l.service)
	}
	h.mu.Unlock()
	l.end()
	h.offer()
	return nil
}
