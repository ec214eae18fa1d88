package tcp

import (
	"context"
	"math"
	"net"
	"net/netip"
	"syscall"
)

// System is the host's own TCP.
type System struct{}

// Listen implements Network.
func (System) Listen(at netip.AddrPort) (net.Listener, error) {
	config := net.ListenConfig{Control: control, KeepAlive: -1} // sessions have their own
	config.SetMultipathTCP(false)                               // which lacks some of the options
	return config.Listen(context.Background(), "tcp", at.String())
}

// Dial implements Network.
func (System) Dial(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	dialer := net.Dialer{Control: control, KeepAlive: -1}
	if !from.IsUnspecified() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	return dialer.DialContext(ctx, "tcp", to.String())
}

// control sets a socket's options. Those that a listener accepts inherit them.
func control(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { tune(int(fd)) })
}

// SystemLimits returns the limits for this process.
func SystemLimits() Limits {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // an unknown limit is taken for none
	return LimitsWithin(limit.Cur)
}
