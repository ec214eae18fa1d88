package main

import (
	"context"
	"net"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"golang.org/x/sys/unix"
)

// shaken is a connection whose handshake has named its peer.
type shaken struct {
	sec.SecureConn
	far peer.ID
}

func (c shaken) RemotePeer() peer.ID { return c.far }

func TestASocketIsPacedToAShareOfItsPeersDownlink(t *testing.T) {
	_, p, err := (&compareCommand{Slow: 2, Cores: 2, Scenario: knownLinks, Nodes: 6}).plan()
	if err != nil {
		t.Fatal(err)
	}
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer socket.Close()
	far := &p.Nodes[3]
	must(limited{limits: must(flowLimits(p, 0.5))}.secure(t.Context(), socket, "",
		func(context.Context, net.Conn, peer.ID) (sec.SecureConn, error) {
			return shaken{far: must(peerOf(far))}, nil
		}))
	file := must(socket.(*net.TCPConn).File())
	defer file.Close()
	got := must(unix.GetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE))
	if want := int(p.Classes[far.Class].DownMbit * 1e6 / 16); got != want {
		t.Errorf("the limit is %d bytes a second, want %d", got, want)
	}
}
