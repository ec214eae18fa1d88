//go:build !linux

package udp

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// maxWaiting bounds the datagrams that wait for Read: a few blocks.
	maxWaiting = 4096
	// readPause keeps a socket that fails every read from taking a whole processor.
	readPause = time.Millisecond
)

// socket makes one system call for each datagram, and has a goroutine that reads.
type socket struct {
	port
	conn         *net.UDPConn
	arrived      chan wire.Datagram // closed when the reader has returned
	receiveDrops atomic.Uint64
	queueDrops   atomic.Uint64
	wake         chan struct{}
	got          []wire.Datagram
}

func newSocket(conn *net.UDPConn) (Socket, error) {
	s := &socket{conn: conn, arrived: make(chan wire.Datagram, maxWaiting), wake: make(chan struct{}, 1)}
	s.addr = localAddr(conn)
	go s.collect()
	return s, nil
}

// forceBuffers does nothing, since only Linux lets a process pass the host's caps.
func forceBuffers(*net.UDPConn, int) {}

func (s *socket) collect() {
	defer close(s.arrived)
	for buf := make([]byte, 64<<10); ; { // the longest datagram, since the lab adds to what a node sends
		n, from, err := s.conn.ReadFromUDPAddrPort(buf)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(readPause)
		case len(s.arrived) == maxWaiting:
			s.receiveDrops.Add(1)
		default:
			s.arrived <- wire.Datagram{Addr: wire.Canonical(from), Size: n, Bytes: bytes.Clone(buf[:n])}
			s.Wake()
		}
	}
}

func (s *socket) Read() (batch []wire.Datagram, more bool) {
	clear(s.got)
	s.got = s.got[:0]
	for range len(s.arrived) {
		s.got = append(s.got, <-s.arrived)
	}
	return s.got, false
}

func (s *socket) Wait(limit, _ time.Duration) {
	select {
	case <-s.wake:
	case <-time.After(limit):
	}
}

func (s *socket) Wake() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *socket) Write(batch []wire.Datagram) {
	_ = s.conn.SetWriteDeadline(time.Now().Add(sendPatience)) // fails only once closed, as will the writes
	for _, d := range batch {
		if _, err := s.conn.WriteToUDPAddrPort(d.Bytes, d.Addr); errors.Is(err, os.ErrDeadlineExceeded) {
			s.sendDrops.Add(1)
		} else if errors.Is(err, syscall.ENOBUFS) {
			s.queueDrops.Add(1)
		} else if err != nil {
			s.sendErrors.Add(1)
		}
	}
}

func (s *socket) Stats() Stats {
	return Stats{
		ReceiveDrops: s.receiveDrops.Load(), SendDrops: s.sendDrops.Load(),
		QueueDrops: s.queueDrops.Load(), SendErrors: s.sendErrors.Load(),
	}
}

func (s *socket) Close() error {
	err := s.conn.Close()
	for range s.arrived { //nolint:revive // until the reader has returned
	}
	return err
}
