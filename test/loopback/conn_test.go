// Package loopback_test holds the library's tests that cannot run in virtual time.
package loopback_test

import (
	"net"
	"testing"

	xnettest "golang.org/x/net/nettest"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// TestConn starts subtests, which testing/synctest does not allow.
func TestAPeerConnIsANetConn(t *testing.T) {
	m := nodetest.Running(t, 2)
	l, err := m[1].Listen("pipe")
	nodetest.Must(t, err)
	xnettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		if near, err = m[0].Dial(t.Context(), m[1].Key(), "pipe"); err == nil {
			far, err = l.Accept()
		}
		if err == nil && (far.RemoteAddr() != larkcast.PeerAddr(m[0].Key()) || near.RemoteAddr() != l.Addr()) {
			t.Errorf("the ends are %v and %v", near.RemoteAddr(), far.RemoteAddr())
		}
		return near, far, func() { near.Close(); far.Close() }, err
	})
}
