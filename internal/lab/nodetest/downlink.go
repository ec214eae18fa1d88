package nodetest

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/host/tcp"
)

// slowDownlink is a network whose calls share one rate for what they read.
type slowDownlink struct {
	tcp.Network
	rate float64 // bytes a second

	mu     sync.Mutex
	freeAt time.Time
}

func (d *slowDownlink) Dial(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	conn, err := d.Network.Dial(ctx, from, to)
	if err != nil {
		return nil, err
	}
	return slowConn{conn, d}, nil
}

// carry returns when some more bytes will have passed.
func (d *slowDownlink) carry(bytes int) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.freeAt = time.Now().Add(max(0, time.Until(d.freeAt)) + time.Duration(float64(bytes)/d.rate*float64(time.Second)))
	return d.freeAt
}

type slowConn struct {
	net.Conn
	downlink *slowDownlink
}

func (c slowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	time.Sleep(time.Until(c.downlink.carry(n)))
	return n, err
}
