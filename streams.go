package larkcast

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/tunnel"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/streams"
	"github.com/larkcast/larkcast/internal/host/topics"
)

// Errors of [Node.Dial] and of a [PeerConn].
var (
	// ErrUnreachable means that the peer is down or banned, or is behind NAT or sentries and has no session with this node.
	ErrUnreachable = streams.ErrUnreachable
	// ErrNoService means that the peer does not listen for the service.
	ErrNoService = streams.ErrNoService
	// ErrPeerBusy means that the peer is at one of its limits. Try another provider, or again later.
	ErrPeerBusy = streams.ErrPeerBusy
	// ErrAborted means that the peer has aborted the stream, or has closed it while this end was writing.
	ErrAborted = streams.ErrAborted
)

// PeerAddr is the type of a [PeerConn]'s addresses. It converts to a [Key].
type PeerAddr = streams.Addr

// Origin is the same for all peers in one public /24 or /48. Keys cost nothing, so a service should share out its work by origin.
type Origin = overlay.Origin

// PeerConn is a stream to another node. Its bytes arrive in order and unchanged, or it fails. It stays open while it
// is silent, so give it deadlines, and close it. After Close the peer has up to 5 minutes to read what was written,
// or 2 s once [Node.Close] is called, which reports it if that was not enough. A peer that closes its end counts as having read.
type PeerConn interface {
	net.Conn
	// Peer returns the other node's key, which their session has proved.
	Peer() Key
	// Origin returns the other node's origin.
	Origin() Origin
	// CloseWrite ends this side's writing, so that the peer reads [io.EOF] and can still answer.
	CloseWrite() error
	// Abort closes the stream so that the peer gets an error, and does not take a part for the whole.
	// That is [ErrPeerBusy] or [ErrNoService] if cause is, and else [ErrAborted].
	Abort(cause error)
}

// Dial opens a stream to a service of another node: any that strangers can reach, or that has a session with this one.
// It takes at most 10 s, and ctx bounds only the dial. Streams give way to blocks and votes. docs/streams.md has the limits.
func (n *Node) Dial(ctx context.Context, peer Key, service string) (PeerConn, error) {
	if err := streams.CheckName(service); err != nil {
		return nil, explained{err, ErrInvalid}
	} else if peer == n.key {
		return nil, errorOf(ErrInvalid, "%s is this node's own key: name a peer", peer)
	}
	s, err := n.streams.Dial(ctx, peer, service)
	if errors.Is(err, streams.ErrTooMany) {
		return nil, explained{err, ErrBusy}
	} else if err != nil {
		return nil, err
	}
	return s, nil
}

// Listen offers a service to every node that can reach this one, and lets [Node.Providers] find it, until the listener
// is closed. Its connections are of the type [PeerConn]. A name has 1 to 64 letters, digits, dots, hyphens and underscores.
func (n *Node) Listen(service string) (net.Listener, error) {
	if err := streams.CheckName(service); err != nil {
		return nil, explained{err, ErrInvalid}
	}
	l, err := n.streams.Listen(service)
	if err != nil && !errors.Is(err, ErrClosed) {
		return nil, explained{err, ErrInvalid}
	}
	return l, err
}

// FavourStreams gives incoming streams half of the downlink, from any distance and while blocks arrive, until it is called with false.
// It is for a node that syncs its state, and must outrun the chain. Its blocks can take twice as long meanwhile.
func (n *Node) FavourStreams(on bool) {
	_ = n.driver.Do(func() { n.core.Tunnel.Favour(on) }) // a node that has stopped has no streams
}

// Providers searches the network for other nodes that listen for a service, and returns up to 64. They are hints:
// some may be gone, or be lies, so dial them in order until one serves. Each call may find others.
func (n *Node) Providers(ctx context.Context, service string) (keys []Key, err error) {
	if err := streams.CheckName(service); err != nil {
		return nil, explained{err, ErrInvalid}
	}
	search, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	keys, err = n.findProviders(search, service, nil)
	return keys, cmp.Or(n.interrupted(ctx), err)
}

// findProviders also works while the node closes, when its last posts may still need a subscriber.
func (n *Node) findProviders(ctx context.Context, service string, early func([]Key)) (keys []Key, err error) {
	found := make(chan []Key, 1)
	if closed := n.driver.Do(func() { err = n.core.Providers.FindEarly(service, early, func(keys []Key) { found <- keys }) }); closed != nil {
		return nil, closed
	} else if err != nil {
		return nil, explained{err, ErrBusy}
	}
	select {
	case keys = <-found:
	case <-ctx.Done():
	}
	return keys, ctx.Err()
}

func unreadStreams(count int) error {
	if count == 0 {
		return nil
	}
	return errorOf(ErrUnacknowledged, "%w: %d", streams.ErrUnread, count)
}

func checkServices(names []string) error {
	if len(names) > streams.MaxServices {
		return errorOf(ErrInvalid, "services: a node offers at most %d services", streams.MaxServices)
	}
	for _, name := range names {
		if err := streams.CheckName(name); err != nil {
			return errorOf(ErrInvalid, "services: %w", err)
		}
	}
	return nil
}

func (n *Node) newStreams() *streams.Host {
	return streams.New(streams.Config{
		Self: n.key, Do: n.driver.Do, Apart: topics.ServicePrefix, Expected: slices.Clone(n.config.Services),
		Tunnel: func() *tunnel.Tunnel { return n.core.Tunnel },
		Count:  func(name env.Counter, count int) { n.driver.Env.Add(name, count) },
		Offer:  func(services []string) { n.core.Providers.Offer(services) },
	})
}
