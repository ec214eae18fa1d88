package wire

import "net/netip"

// Transport says what may carry a node's datagrams.
type Transport string

// The transports.
const (
	// UDP neither makes nor takes TCP connections. The zero value means the same.
	UDP Transport = "udp"
	// TCP neither sends nor reads UDP.
	TCP Transport = "tcp"
	// Auto uses TCP where UDP gets no answer.
	Auto Transport = "auto"
)

// callerZone sets the source of a TCP connection apart from the UDP port with the same number, which may be another node's.
const callerZone = "tcp"

// TCPCaller returns the address of whoever has connected from a TCP port. It equals no address that a node can
// listen on, or that the wire can name. Its IP address, once unmapped, is the caller's.
func TCPCaller(source netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(source.Addr().As16()).WithZone(callerZone), source.Port())
}

// IsTCPCaller reports whether an address is from TCPCaller.
func IsTCPCaller(a netip.AddrPort) bool { return a.Addr().Zone() == callerZone }

// Plain returns an address without the mark of TCPCaller, as people know it.
func Plain(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(a.Addr().WithZone("").Unmap(), a.Port())
}

// Hangup returns what a host hands to the core when a TCP connection that carried a session has ended.
func Hangup(far netip.AddrPort) Datagram { return Datagram{Addr: far, TCP: true} }

// IsHangup reports whether a datagram is from Hangup.
func (d *Datagram) IsHangup() bool { return d.TCP && d.Size == 0 }
