package callback

import (
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestADialToAFullListenQueueEndsByItself(t *testing.T) {
	t.Parallel()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer l.Close()
	raw, err := l.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { must(t, syscall.Listen(int(fd), 0)) }))
	dial, err := dialerOf(l.Addr().String())
	must(t, err)
	for ctx := nodetest.Context(t); ; {
		conn, err := dial(ctx)
		if err != nil {
			if deadline, _ := ctx.Deadline(); !os.IsTimeout(err) || time.Until(deadline) <= 0 {
				t.Errorf("the dial gave %v, with %v left", err, time.Until(deadline))
			}
			return
		}
		t.Cleanup(func() { conn.Close() })
	}
}
