// Package overlay finds peers and keeps the routing table.
package overlay

import (
	"crypto/ed25519"
	"net/netip"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/session"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

// Config is what an Overlay is made of. New sends nothing and calls none of it: work starts on a timer.
type Config struct {
	Env                   *env.Env
	Key                   ed25519.PrivateKey
	Network               string
	Crypto                session.Crypto
	Uplink                uplink.Sender
	Bootstrap, Remembered []netip.AddrPort
	Opened, Closed        func(*peer.Peer)
}

// Overlay implements peer.Table. So far it is only its interface.
type Overlay struct{}

func New(Config) *Overlay                                      { return &Overlay{} }
func (*Overlay) Open(wire.Datagram) (*peer.Peer, wire.Message) { return nil, nil }
func (*Overlay) Seal(*peer.Peer, wire.Message, []byte) (wire.Datagram, bool) {
	return wire.Datagram{}, false
}
func (*Overlay) Handle(*peer.Peer, wire.Message)   {}
func (*Overlay) Probe(*peer.Peer)                  {}
func (*Overlay) Peers() []*peer.Peer               { return nil }
func (*Overlay) Joined() bool                      { return false }
func (*Overlay) SetBootstrap([]netip.AddrPort)     {}
func (*Overlay) Remember() []netip.AddrPort        { return nil }
func (*Overlay) Status() Status                    { return Status{} }
func (*Overlay) Within(ident.Subtree) []*peer.Peer { return nil }
func (*Overlay) Depth() int                        { return 0 }
func (*Overlay) Reachable() bool                   { return false }
func (*Overlay) Version() uint64                   { return 0 }
