package tcp

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A path that drops large packets, and the ICMP about them, still carries what UDP would.
func TestSegmentsAreNoLargerThanDatagrams(t *testing.T) {
	l, err := System{}.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialed, err := System{}.Dial(t.Context(), netip.IPv4Unspecified(), l.Addr().(*net.TCPAddr).AddrPort())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	raw, err := dialed.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = raw.Control(func(fd uintptr) { // the connection is open
		if size, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG); err != nil || size > wire.MaxDatagram {
			t.Errorf("segments have %d bytes: %v", size, err)
		}
	})
}
