package streams

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larkcast/larkcast/internal/core/tunnel"
	"github.com/larkcast/larkcast/internal/host/driver"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// DialLimit bounds a dial: the lookup, the handshake, and the wait for one of a connection's streams.
const DialLimit = 10 * time.Second

// A handshake that was refused is tried again at every refusedPause, for refusedWait. The limit may have been used up by
// other services, or other nodes of the origin. Services that are apart dial again by themselves, and so give way.
const refusedPause, refusedWait = 100 * time.Millisecond, DialLimit / 2

var (
	errRefused = fmt.Errorf("%w: it takes no more handshakes", ErrPeerBusy)
	errSilent  = fmt.Errorf("%w: it has not answered within %v", ErrUnreachable, DialLimit)
	errFull    = fmt.Errorf("%w: %d streams to that service have stayed open for %v", ErrPeerBusy, MaxStreams, DialLimit)
)

type target struct {
	peer    ident.Key
	service string // or sharedProtocol
}

// attempt is the making of a connection, which all dials to a target share. The other fields are valid once done is closed.
type attempt struct {
	done       chan struct{}
	connection *connection
	err        error
}

// Dial opens a stream to a peer's service.
func (h *Host) Dial(ctx context.Context, peer ident.Key, service string) (*Stream, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, DialLimit, errSilent)
	defer cancel()
	to, name := target{peer, service}, ""
	if h.apart(service) {
		to.service, name = sharedProtocol, service
	}
	for retried := false; ; retried = true {
		a, reused, err := h.attemptFor(to)
		if err != nil {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-a.done:
		}
		if a.err != nil {
			return nil, a.err
		}
		s, err := a.connection.open(ctx, name)
		// A connection may have ended unnoticed, as when the peer has restarted.
		if err == nil || retried || !reused || !a.connection.hasEnded() {
			return s, err
		}
	}
}

// attemptFor returns the attempt that is under way or has made a usable connection, or else begins one.
func (h *Host) attemptFor(to target) (a *attempt, reused bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.start(); err != nil {
		return nil, false, err
	}
	a = h.dialed[to]
	if a != nil && (a.connection == nil || a.connection.usable()) {
		return a, a.connection != nil, nil
	}
	if a == nil && !h.makeRoom(poolOf(to.service)) {
		return nil, false, ErrTooMany
	}
	a = &attempt{done: make(chan struct{})}
	h.dialed[to] = a
	h.running.Go(func() { h.connect(a, to) })
	return a, false, nil
}

// makeRoom reports whether a pool has room for one more dialed connection, for which it may close an idle one. The caller holds mu.
func (h *Host) makeRoom(in pool) bool {
	count, targets := 0, map[*connection]target{}
	for to, a := range h.dialed {
		if poolOf(to.service) == in {
			if count++; a.connection != nil {
				targets[a.connection] = to
			}
		}
	}
	all := slices.Collect(maps.Keys(targets))
	spare := slices.DeleteFunc(slices.Clone(all), func(c *connection) bool { return !c.idle() })
	if count < most[in].dialed && len(spare) < most[in].idle {
		return true
	}
	// Failing that, one goes that only its peer holds. Strangers could otherwise stop all of this node's dials.
	idle := cmp.Or(leastUsed(spare, (*connection).idle), leastUsed(all, func(c *connection) bool { return c.streams == 0 }))
	if idle != nil {
		delete(h.dialed, targets[idle])
		h.evict(idle)
	}
	return idle != nil
}

// usable is called with the host's mutex held.
func (c *connection) usable() bool {
	return !c.ending && c.Context().Err() == nil && c.remote.life.Err() == nil && time.Since(c.heard) < reuseFor
}

func (c *connection) hasEnded() bool {
	c.host.mu.Lock()
	defer c.host.mu.Unlock()
	return c.ending
}

// connect ends an attempt.
func (h *Host) connect(a *attempt, to target) {
	defer close(a.done)
	ctx, cancel := context.WithTimeoutCause(h.life, DialLimit, errSilent)
	defer cancel()
	began := time.Now()
	r, conn, err := h.reachAndShake(ctx, a, to)
	for errors.Is(err, errRefused) && poolOf(to.service) == ordinary && time.Since(began) < refusedWait {
		time.Sleep(refusedPause)
		r, conn, err = h.reachAndShake(ctx, a, to)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	forget := func() {
		if h.dialed[to] == a {
			delete(h.dialed, to)
		}
	}
	if a.err = err; err != nil {
		if h.life.Err() != nil {
			a.err = driver.ErrStopped
		}
		forget()
		return
	}
	a.connection = h.adopt(conn, r, to.service)
	context.AfterFunc(conn.Context(), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		r.connections--
		forget()
	})
}

// reachAndShake opens a connection, on a second session if the first turns out to be with an earlier run of the peer.
func (h *Host) reachAndShake(ctx context.Context, a *attempt, to target) (r *remote, conn *quic.Conn, err error) {
	for range 2 {
		if r, err = h.reach(ctx, to.peer); err != nil {
			break
		}
		if conn, err = h.shake(ctx, a, r, to.service); err == nil || r.life.Err() == nil {
			break
		}
	}
	return r, conn, err
}

func (h *Host) reach(ctx context.Context, peer ident.Key) (*remote, error) {
	var r *remote
	reached := make(chan error, 1)
	err := h.config.Do(func() {
		h.config.Tunnel().Reach(peer, func(p *tunnel.Path, err error) {
			if err != nil {
				err = fmt.Errorf("%w: %w", ErrUnreachable, err)
			} else {
				h.mu.Lock()
				r = h.remoteOf(p)
				h.mu.Unlock()
			}
			reached <- err
		})
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-reached:
		return r, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// shake does QUIC's handshake. If that succeeds, the connection counts among the remote's.
func (h *Host) shake(ctx context.Context, a *attempt, r *remote, service string) (*quic.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(r.life, func() { cancel(fmt.Errorf("%w: the session has ended", ErrUnreachable)) })()
	select {
	case r.shaking <- struct{}{}:
		defer func() { <-r.shaking }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	h.mu.Lock()
	r.dialing[a], h.reading = cancel, true
	r.connections++
	h.mu.Unlock()
	ctx = h.metered(ctx)
	meterOf(ctx).dialed = true
	version := quic.Version1
	if service == sharedProtocol {
		version = sharedVersion
	}
	conn, err := h.transport.Dial(ctx, r, h.tlsFor(service), h.quicFor(-1, version))
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(r.dialing, a)
	if err != nil {
		r.connections--
		return nil, h.explain(err)
	}
	return conn, nil
}

// open returns a stream once the peer has accepted it. Only a shared connection is given its service's name.
func (c *connection) open(ctx context.Context, name string) (*Stream, error) {
	defer time.AfterFunc(probeAfter, c.probe).Stop()
	packets := c.ConnectionStats().PacketsReceived
	stream, err := c.OpenStreamSync(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) && c.ConnectionStats().PacketsReceived > packets {
		return nil, errFull
	} else if err != nil {
		return nil, cmp.Or(context.Cause(ctx), c.explain(err))
	}
	return c.offer(ctx, stream, name)
}

// offer greets the peer on a new stream, and waits for its answer.
func (c *connection) offer(ctx context.Context, stream *quic.Stream, name string) (*Stream, error) {
	s := c.wrap(stream)
	stop := context.AfterFunc(ctx, func() { s.Abort(nil) })
	// The answer decides, and shows any failure. A later stream opens this one too, so a service may have answered and closed it by now.
	_ = s.greet(name)
	err := s.awaitGreeting()
	if !stop() {
		return nil, context.Cause(ctx)
	}
	if errors.Is(err, io.EOF) {
		err = ErrAborted
	}
	if err != nil {
		s.Abort(nil)
		return nil, err
	}
	return s, nil
}
