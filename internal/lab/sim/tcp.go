package sim

import (
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/tcpmodel"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// This file joins a process's tcpmodel.Stack to its core and to the links.

// openTCP gives the process its connections, if its transport has any.
func (p *process) openTCP(config *core.Config) {
	if config.Transport != wire.Auto && config.Transport != wire.TCP {
		return
	}
	h := p.host
	p.tcp = tcpmodel.New(tcpmodel.Config{
		Now: func() time.Duration { return h.now - p.started }, After: p.after, Transmit: h.sendSegment,
		Deliver: func(d wire.Datagram) {
			p.socket.streamed.push(entry[packet]{at: h.now, value: packet{content: &d, size: uint16(d.Size), cargo: cargoOf(d.Tag), tcp: true}})
		},
		Listens: !config.RefusesTCP && !config.BehindSentries, Seed: h.chance("ports").Uint64(),
	})
	config.RoomFor = p.tcp.RoomFor
}

// origin returns an address under which the links know the node that the core sees at another.
func (p *process) origin(address netip.AddrPort) netip.AddrPort {
	if p.tcp != nil {
		address = p.tcp.Origin(address)
	}
	return wire.Plain(address)
}

// sendFrame hands a datagram to its connection, at a time that is not before now.
func (p *process) sendFrame(at time.Duration, d *wire.Datagram) {
	isData := len(d.Bytes) < d.Size || session.IsData(d.Bytes) // a stand-in has no bytes
	h := p.host
	p.after(at-h.now, func() {
		if p.tcp.Send(*d, isData); d.Tag.Block == 0 {
			return
		}
		if excess := p.tcp.Excess(d.Addr, d.Tag.Class); excess > h.recorder.Backlog.Excess {
			to, _ := h.world.topology.Route(h.directory, h.index, p.origin(d.Addr))
			h.recorder.Backlog = record.Backlog{At: h.clock(), To: to.Node, Class: d.Tag.Class, Excess: excess}
		}
	})
}

// followPause has the connections stand still as far as the process and the machine do.
func (p *process) followPause() {
	switch {
	case p.tcp == nil:
	case !p.paused:
		p.tcp.SetState(tcpmodel.Running)
	case p.host.state.Suspended:
		p.tcp.SetState(tcpmodel.Suspended)
	default:
		p.tcp.SetState(tcpmodel.Paused)
	}
}

func (h *host) sendSegment(address netip.AddrPort, s *tcpmodel.Segment) {
	to, known := h.world.topology.Route(h.directory, h.index, address)
	if h.off || !known || to.Unmapped || s.Kind == tcpmodel.Syn && h.world.topology.Places[to.Node].NAT {
		return
	}
	if flight := h.port.SendSegment(h.now, to.Node, s.Size(), s.Sure()); flight.Drop == link.Passed {
		h.post(h.now, flight.At, &outgoing{packet: packet{content: s, from: int32(h.index), size: uint16(s.Size()), tcp: true}, to: to})
	}
}

// receiveSegment takes a segment through the downlink. A machine that has power answers even without a process.
func (h *host) receiveSegment(from int, s *tcpmodel.Segment) {
	at, drop := h.port.ReceiveSegment(h.now, s.Size(), s.Sure())
	if drop != link.Passed {
		return
	}
	source := h.world.topology.Source(h.directory, from, h.index)
	h.at(at, func() {
		if p := h.process; p != nil && p.tcp != nil {
			p.tcp.Receive(source, s)
		} else if refusal := s.Refusal(); refusal != nil {
			h.sendSegment(source, refusal)
		}
	})
}

// Sever has the node's present TCP connections die in silence, as when its NAT forgets them or gets another address.
func (n *Node) Sever() {
	if n.Up() && n.host.process.tcp != nil {
		n.Env().Log.Debug("the lab severs the node's connections")
		n.host.process.tcp.Sever()
	}
}
