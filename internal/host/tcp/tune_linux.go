package tcp

import "golang.org/x/sys/unix"

// maxSegment fits a path of 1,280 bytes, with the headers of IPv6 and TCP.
const maxSegment = 1220

// tune sets what the kernel allows. A connection works without any of it.
func tune(fd int) {
	// A path that drops larger packets may drop the ICMP about them too. Handshakes would pass, and no block.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegment)
	// Data then waits in the queue, where votes can overtake it.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, WriteSize)
	// After an outage a new connection is much sooner than the next retransmission.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(StallLimit.Milliseconds()))
	// BBR does not take chance loss for congestion, and keeps its window between two blocks.
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
