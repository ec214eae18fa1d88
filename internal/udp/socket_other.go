//go:build !linux

package udp

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/larkcast/larkcast/internal/wire"
)

// socket makes one system call for each datagram.
type socket struct {
	port
	buf [64 << 10]byte // the longest datagram, since the lab adds to what a node sends
	got [1]wire.Datagram
}

func newSocket(conn *net.UDPConn) (Socket, error) { return &socket{port: port{conn: conn}}, nil }

func (s *socket) Read() ([]wire.Datagram, error) {
	n, from, err := s.conn.ReadFromUDPAddrPort(s.buf[:])
	if err != nil {
		return nil, err
	}
	s.got[0] = wire.Datagram{Addr: Plain(from), Size: n, Bytes: s.buf[:n]}
	return s.got[:], nil
}

func (s *socket) Write(batch []wire.Datagram) {
	_ = s.conn.SetWriteDeadline(time.Now().Add(sendPatience)) // fails only once closed, as will the writes
	for _, d := range batch {
		if _, err := s.conn.WriteToUDPAddrPort(d.Bytes, d.Addr); errors.Is(err, os.ErrDeadlineExceeded) {
			s.sendDrops.Add(1)
		} else if err != nil {
			s.sendErrors.Add(1)
		}
	}
}

func (s *socket) Stats() Stats {
	return Stats{SendDrops: s.sendDrops.Load(), SendErrors: s.sendErrors.Load()}
}
