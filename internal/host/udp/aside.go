package udp

import (
	"net"
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// SendAside sends one datagram from a new port, at its Local address or else at the one that the node listens on.
// A failure is a lost datagram.
func SendAside(listen netip.Addr, d wire.Datagram) {
	from := listen
	if d.Local.IsValid() {
		from = d.Local
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0)))
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetWriteDeadline(time.Now().Add(sendPatience))
	_, _ = conn.WriteToUDPAddrPort(d.Bytes, d.Addr)
}
