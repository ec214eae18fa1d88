package larkcast

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Transport says what carries a node's messages.
type Transport string

// The transports. Sessions are encrypted in the same way on each.
const (
	// TransportAuto uses UDP. Where that gets no answer, the node connects to the same port over TCP, and goes back when it can.
	TransportAuto = Transport(wire.Auto)
	// TransportUDP neither makes nor takes TCP connections.
	TransportUDP = Transport(wire.UDP)
	// TransportTCP sends and reads no UDP. The node then relays nothing.
	TransportTCP = Transport(wire.TCP)
)

// portTries is how many ports a node that may take any tries, to find one that is free for TCP too.
const portTries = 8

// listen opens the node's ports. Only the UDP port is needed: earlier releases had no other, so another program may have the TCP port.
func (n *Node) listen() (udp.Socket, error) {
	_, port, _ := net.SplitHostPort(n.config.Listen) // settled has checked it
	network := n.machine.TCP()
	if network == nil && n.config.Transport == TransportTCP {
		return nil, errors.New("transport: this machine has no TCP")
	} else if network == nil {
		n.config.Transport = TransportUDP
	}
	for try := 1; ; try++ {
		socket, err := n.machine.Listen(n.config.Listen, n.config.SocketBuffer)
		if err != nil {
			return nil, fmt.Errorf("listen: %w: give a free HOST:PORT, such as 0.0.0.0:7400", err)
		}
		if n.config.Transport == TransportUDP {
			return socket, nil
		}
		n.tcp = tcp.Beside(socket, network, tcp.SystemLimits())
		if n.config.NoTCPListener || len(n.config.Sentries) > 0 { // an open port would give a hidden node away
			return n.tcp, nil
		}
		n.tcpRefusal = n.tcp.Serve()
		if port != "0" || !errors.Is(n.tcpRefusal, syscall.EADDRINUSE) || try == portTries {
			return n.tcp, nil
		}
		n.tcp.Close()
	}
}

// servesTCP reports whether the node takes calls on its TCP port.
func (n *Node) servesTCP() bool {
	return n.tcp != nil && n.tcpRefusal == nil && !n.config.NoTCPListener && len(n.config.Sentries) == 0
}

// connections returns zeros for a node that has UDP alone.
func (n *Node) connections() tcp.Stats {
	if n.tcp == nil {
		return tcp.Stats{}
	}
	return n.tcp.Connections()
}

func transportOf(overTCP bool) Transport {
	if overTCP {
		return TransportTCP
	}
	return TransportUDP
}
