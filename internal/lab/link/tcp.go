package link

import (
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// In a run of real processes, TCP is modelled as an ordered, reliable link. A loss costs a round trip, and holds up all that follows. There is no congestion
// window, and no datagram overtakes another, so timings come from package fabric, which carries the kernel's own TCP.
// Policers and blocks of UDP spare it. What a partition loses is lost, as with a connection that breaks.

const (
	// tcpOverhead is the IP and TCP headers with time stamps, and the frame's length.
	tcpOverhead = 54
	// tcpQueue is how long a datagram may wait for the uplink, and tcpTries how often it is sent.
	tcpQueue, tcpTries = 4 * time.Second, 6
)

// Transport is how a datagram travels.
type Transport uint8

// The transports.
const (
	ByUDP     Transport = iota
	TCPCall             // in a connection that the sender has made
	TCPAnswer           // in one that the receiver has
)

// TransportOf returns the transport that a node has asked for.
func TransportOf(d *wire.Datagram) Transport {
	switch {
	case !d.TCP:
		return ByUDP
	case wire.IsTCPCaller(d.Addr):
		return TCPAnswer
	}
	return TCPCall
}

// Arrived returns a datagram without its bytes, as its receiver sees it.
func (c Transport) Arrived(source netip.AddrPort) wire.Datagram {
	if c == TCPCall {
		source = wire.TCPCaller(source)
	}
	return wire.Datagram{Addr: source, TCP: c != ByUDP}
}

// SendBy is Send for any transport.
func (p *Port) SendBy(by Transport, now time.Duration, to Destination, size int, tag wire.Tag) Flight {
	if by == ByUDP {
		return p.Send(now, to, size, tag)
	}
	p.count(to.Node, size+wire.IPOverhead, tag) // as the node counts it, which cannot know how its frames share packets
	switch {
	case to.Unmapped || by == TCPCall && p.topology.Places[to.Node].NAT:
		return Flight{Drop: p.drop(DropNAT)}
	case p.cutFrom(to.Node):
		return Flight{Drop: p.drop(DropPartition)}
	case p.up.freeAt-now > tcpQueue:
		return Flight{Drop: p.drop(DropUpQueue)}
	}
	delay, farLoss := p.topology.Delay(p.node, to.Node), p.topology.Class(to.Node).Loss
	at := p.up.carry(now, size+tcpOverhead) + delay
	last, known := p.tcpArrivals[to.Node]
	if by == TCPCall && (!known || now-last > time.Minute) {
		at += 2 * delay // for the SYN
	}
	for try := 1; p.up.lose() || p.up.chance(farLoss); try++ {
		if at += 2 * delay; try == tcpTries {
			return Flight{Drop: p.drop(DropUpLoss)}
		}
	}
	if known {
		at = max(at, last+1)
	} else if p.tcpArrivals == nil {
		p.tcpArrivals = map[int]time.Duration{}
	}
	p.tcpArrivals[to.Node] = at
	return Flight{At: at}
}

// ReceiveBy is Receive for any transport.
func (p *Port) ReceiveBy(by Transport, now time.Duration, from, size int) (time.Duration, Drop) {
	switch {
	case by == ByUDP:
		return p.Receive(now, from, size)
	case p.down.lossStarts == 1:
		return 0, p.drop(DropDownLoss)
	case p.down.freeAt-now > tcpQueue:
		return 0, p.drop(DropDownQueue)
	}
	return p.down.carry(now, size+tcpOverhead), Passed
}

// carry is enqueue for a sender that waits for room.
func (p *pipe) carry(now time.Duration, size int) time.Duration {
	p.freeAt = max(now, p.freeAt) + time.Duration(float64(size)*p.nanosPerByte)
	return p.freeAt
}

func (p *Port) blocksUDP() bool { return p.place.NoUDP || p.conditions.NoUDP }
