package httpapi

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// unacknowledgedFor returns how long the far end's kernel has been silent while data or two probes of a full window
// wait for its acknowledgement. That of a client which merely does not read answers each probe.
func unacknowledgedFor(c *net.TCPConn) (silence time.Duration) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // a closed connection has no silence
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && (info.Retransmits > 0 || info.Probes > 1) {
			silence = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return silence
}
