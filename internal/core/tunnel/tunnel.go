// Package tunnel carries the packets of streams between the host and its peers, inside their sessions and behind
// all other traffic. Reliability is the host's business. docs/protocol/streams.md has the rules.
//
// Invariants:
//   - Packets take at most upShare of the uplink, and go to a peer no faster than it has granted.
//   - The grants to all peers add up to about downShare of the downlink, and to far less while a block arrives, unless streams are favoured.
//   - Both directions are shared equally among origins.
//   - The host is told once of every packet that it sent, by Left, unless Closed comes first.
//   - A tunnel that carries nothing sets no timer and draws no randomness.
package tunnel

import (
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// HoldFor is how long a session stays open after the last packet to its peer.
const HoldFor = 40 * time.Second

// ErrNoSession is why Reach fails.
var ErrNoSession = errors.New("there is no session with it, and a lookup did not find it: it is down, banned, or behind NAT or sentries")

// Path is one session, as the host knows it. Any goroutine may read its exported fields.
type Path struct {
	Key    ident.Key
	Origin overlay.Origin

	peer *peer.Peer
	out  outgoing
	in   incoming
}

// Fate is what the host did with a packet.
type Fate uint8

// The fates.
const (
	Taken Fate = iota
	Dropped
	// Refused is for a packet that would open a connection, at a host that accepts none.
	Refused
)

// Host is the end of the tunnel that lies outside the core. Its methods must not block, or call the tunnel.
type Host interface {
	// Deliver hands over a packet, which the host may keep.
	Deliver(from *Path, packet []byte) Fate
	// Left says that so many packets have left, or never will.
	Left(to *Path, packets int)
	// NotListening says that the peer has refused a packet.
	NotListening(*Path)
	// Renewed says that the session has new keys, so the peer may have forgotten its connections.
	Renewed(*Path)
	// Closed says that the session has ended.
	Closed(*Path)
}

// Config is what a tunnel is made of.
type Config struct {
	Env     *env.Env
	Overlay *overlay.Overlay
	// Uplink is used for its class wire.Streams, its rates, and the grants.
	Uplink uplink.Sender
	// Busy reports whether a block is arriving.
	Busy func() bool
	// Host may be nil, for a node that has no streams.
	Host Host
}

// Tunnel is the core's end of all streams.
type Tunnel struct {
	Config
	paths    peer.Slot[Path]
	sender   sender
	receiver receiver
}

// New returns an idle tunnel.
func New(c Config) *Tunnel {
	t := &Tunnel{Config: c}
	t.sender.timer, t.receiver.timer = c.Env.NewTimer(t.release), c.Env.NewTimer(t.tick)
	t.receiver.byOrigin = map[overlay.Origin]*source{}
	return t
}

func (t *Tunnel) pathTo(p *peer.Peer) *Path {
	path := t.paths.Of(p)
	if path.peer == nil {
		*path = Path{Key: p.Key, Origin: t.Overlay.OriginOf(p), peer: p}
	}
	return path
}

// Reach calls done, maybe at once, when there is a session with a key or none is to be had.
func (t *Tunnel) Reach(key ident.Key, done func(*Path, error)) {
	t.Overlay.Reach(key, func(p *peer.Peer) {
		if p == nil {
			done(nil, ErrNoSession)
		} else {
			done(t.pathTo(p), nil)
		}
	})
}

// Handle takes one of the tunnel's messages, and passes over others.
func (t *Tunnel) Handle(from *peer.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Packet:
		t.receive(t.pathTo(from), m)
	case *wire.Grant:
		if p := t.paths.Find(from); p != nil {
			t.onGrant(p, m)
		}
	case *wire.NotListening:
		if p := t.paths.Find(from); p != nil && t.Host != nil {
			t.Host.NotListening(p)
		}
	}
}

// Renewed is that of mesh.Service.
func (t *Tunnel) Renewed(with *peer.Peer) {
	if p := t.paths.Find(with); p != nil && t.Host != nil {
		t.Host.Renewed(p)
	}
}

// Closed is that of mesh.Service.
func (t *Tunnel) Closed(gone *peer.Peer) {
	p := t.paths.Find(gone)
	if p == nil {
		return
	}
	t.drop(p.out.waiting)
	p.out.waiting = nil
	t.sender.backlogged = slices.DeleteFunc(t.sender.backlogged, func(other *Path) bool { return other == p })
	if t.Host != nil {
		t.Host.Closed(p)
	}
}

func (t *Tunnel) drop(packets []wire.Message) {
	if len(packets) > 0 {
		t.Env.Add("drop_peer_gone", len(packets))
	}
}
