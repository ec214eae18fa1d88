// Package machine is what a node is built on: a UDP port, a clock, a disk and the protocol's core.
package machine

import (
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/host/driver"
	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Machine makes the parts of one node.
type Machine interface {
	Listen(address string, buffer int) (udp.Socket, error)
	// TCP is nil if the machine has none, as where a modelled link stands before the UDP port alone.
	TCP() tcp.Network
	// SendAside sends one datagram from a new port of the address that the node listens on.
	SendAside(listen netip.Addr, d wire.Datagram)
	// Uptime reads a monotonic clock.
	Uptime() time.Duration
	OpenStore(store.FS, store.Options) (*store.Store, error)
	NewCore(core.Config) *core.Node
}

// Real makes each part as it is.
type Real struct{}

// Listen implements Machine.
func (Real) Listen(address string, buffer int) (udp.Socket, error) {
	s, err := udp.Listen(address, buffer)
	if err != nil {
		return nil, err
	}
	anyPort := netip.AddrPortFrom(s.Addr().Addr(), 0).String()
	return udp.WithDetours(s, func() (udp.Socket, error) { return udp.Listen(anyPort, buffer) }), nil
}

// TCP implements Machine.
func (Real) TCP() tcp.Network { return tcp.System{} }

// SendAside implements Machine.
func (Real) SendAside(listen netip.Addr, d wire.Datagram) { udp.SendAside(listen, d) }

// Uptime implements Machine.
func (Real) Uptime() time.Duration { return driver.Uptime() }

// OpenStore implements Machine.
func (Real) OpenStore(disk store.FS, o store.Options) (*store.Store, error) {
	return store.Open(disk, o)
}

// NewCore implements Machine.
func (Real) NewCore(c core.Config) *core.Node { return core.New(c) }
