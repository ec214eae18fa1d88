// Package udp moves batches of datagrams through one UDP port, over IPv4 and IPv6. On Linux a batch
// takes one system call, and a run of equal datagrams crosses the kernel as one packet (GSO and GRO).
package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/wire"
)

// Socket is one UDP port. One goroutine may Read while others Write.
type Socket interface {
	// Read waits for at least one datagram. The slice and its bytes are valid until the next Read.
	// After Close it returns an error that wraps net.ErrClosed.
	Read() ([]wire.Datagram, error)
	// Write sends datagrams in order and keeps none of their bytes. What cannot be sent is counted.
	Write([]wire.Datagram)
	// Addr returns the local address.
	Addr() netip.AddrPort
	// Stats may be called from any goroutine.
	Stats() Stats
	Close() error
}

// Stats is what a socket has lost, and what the host granted it.
type Stats struct {
	// ReceiveDrops counts packets that found the kernel's receive buffer full. A run that the kernel
	// had joined counts once. Only Linux reports it.
	ReceiveDrops uint64
	// SendDrops counts datagrams that found the kernel's send buffer full for too long.
	SendDrops uint64
	// SendErrors counts datagrams that the kernel refused, as for an address with no route.
	SendErrors uint64
	// ReceiveBuffer is the size of the kernel's receive buffer in bytes, or 0 if it is not known.
	ReceiveBuffer int
}

// DefaultBuffer is the size of the kernel's buffers that a node asks for: more than two large blocks.
const DefaultBuffer = 4 << 20

// sendPatience is how long one Write waits for room in the kernel's buffer. The caller is the
// core's owner, so a stuck interface must cost datagrams and not the node.
const sendPatience = 10 * time.Millisecond

// port is the part of a Socket that is the same on every system.
type port struct {
	conn       *net.UDPConn
	sendDrops  atomic.Uint64
	sendErrors atomic.Uint64
}

// Listen binds HOST:PORT. An empty or unspecified host takes every IPv4 and IPv6 address.
// It asks for kernel buffers of the given size, or leaves the host's default if that is 0.
func Listen(address string, buffer int) (Socket, error) {
	local, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, err
	}
	if buffer > 0 {
		if err := errors.Join(conn.SetReadBuffer(buffer), conn.SetWriteBuffer(buffer)); err != nil {
			conn.Close()
			return nil, fmt.Errorf("asking for socket buffers of %d bytes: %w", buffer, err)
		}
	}
	s, err := newSocket(conn)
	if err != nil {
		conn.Close()
	}
	return s, err
}

func (p *port) Addr() netip.AddrPort { return Plain(p.conn.LocalAddr().(*net.UDPAddr).AddrPort()) }

func (p *port) Close() error { return p.conn.Close() }

// Plain returns a without the IPv6 wrapping of an IPv4 address, so that one peer has one address.
func Plain(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
