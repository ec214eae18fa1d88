// Package tcpmodel models the kernel's TCP under the host's own tcp.Table. It has no clock, and moves no packets.
//
// A segment holds one datagram. The network must keep a connection's segments in order, and lose acknowledgements and resets only
// in an outage, since a real stack's later ones make up for those.
package tcpmodel

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// headers is those of IP and TCP with time stamps, and the frame's length. A real acknowledgement serves two segments.
	headers, ackSize = 54, 26
	// Callers take Linux's ephemeral ports in turn.
	firstPort, ports = 32768, 28232
	// receiveBuffer is how many bytes of a connection the kernel takes for a process that does not read.
	receiveBuffer = 256 << 10
)

// Kind is what a Segment is for.
type Kind uint8

// The kinds.
const (
	Syn Kind = iota
	Data
	Ack
	Reset
)

// Segment is a packet. It never changes once it is sent.
type Segment struct {
	Kind       Kind
	port       uint16 // the caller's
	fromCaller bool
	// serial counts the sender's transmissions from 1. An Ack repeats it, or has 0 to say that the process reads again.
	serial uint64
	seq    uint64        // of the frame
	rtt    time.Duration // the sender's, which a real callee knows from the handshake
	frame  tcp.Frame
}

// Size returns the segment's bytes on the wire.
func (s *Segment) Size() int {
	if s.Kind == Ack {
		return ackSize
	}
	return headers + s.frame.Size
}

// Sure reports whether only an outage may lose the segment.
func (s *Segment) Sure() bool { return s.Kind == Ack || s.Kind == Reset }

// Refusal returns what a machine that does not know the segment's connection answers, or nil.
func (s *Segment) Refusal() *Segment {
	if s.Kind == Reset {
		return nil
	}
	return &Segment{Kind: Reset, port: s.port, fromCaller: !s.fromCaller}
}

// Config is a Stack's surroundings. Segments go to and come from the addresses that a machine's UDP datagrams have.
type Config struct {
	Now      func() time.Duration
	After    func(time.Duration, func())
	Transmit func(to netip.AddrPort, s *Segment)
	// Deliver hands a datagram, or a wire.Hangup, to the core.
	Deliver func(wire.Datagram)
	// Listens says that it takes calls.
	Listens bool
	// Seed picks the first port.
	Seed uint64
}

// State is how much of a machine is running.
type State uint8

// The states.
const (
	Running   State = iota
	Paused          // the process stands still, and the kernel goes on
	Suspended       // the kernel stands still too
)

// Stack is the TCP of one process. It is not safe for concurrent use.
type Stack struct {
	config   Config
	table    *tcp.Table
	state    State
	held     []func() // until the state changes
	calls    uint64
	conns    map[flow]*conn
	opened   []*conn                  // those of conns, in order
	attached map[netip.AddrPort]*conn // by their addresses in the Table
	severed  map[flow]bool
	origins  map[netip.AddrPort]netip.AddrPort // of the callers
}

// flow names a connection at one of its ends.
type flow struct {
	far    netip.AddrPort
	port   uint16 // the caller's
	dialed bool
}

// New returns a Stack with the host's widest limits.
func New(config Config) *Stack {
	s := &Stack{
		config: config, conns: map[flow]*conn{}, attached: map[netip.AddrPort]*conn{},
		severed: map[flow]bool{}, origins: map[netip.AddrPort]netip.AddrPort{},
	}
	s.table = tcp.NewTable(tcp.LimitsWithin(1<<20), s.dial, config.Deliver)
	return s
}

// clock returns the time as the Table takes it.
func (s *Stack) clock() time.Time { return time.Unix(0, int64(s.config.Now())) }

// Send takes the core's datagram, as tcp.Table.Enqueue does.
func (s *Stack) Send(d wire.Datagram, isData bool) {
	s.inProcess(func() { s.table.Enqueue(s.clock(), d, isData) })
}

// RoomFor is that of tcp.Table.
func (s *Stack) RoomFor(addr netip.AddrPort, class wire.Class) int {
	return s.table.RoomFor(s.clock(), addr, class)
}

// Stats is that of tcp.Table.
func (s *Stack) Stats() tcp.Stats { return s.table.Stats() }

// Origin returns the address of the machine that has called from a passing port. It leaves any other address as it is.
func (s *Stack) Origin(addr netip.AddrPort) netip.AddrPort {
	if origin, known := s.origins[addr]; known {
		return origin
	}
	return addr
}

// Receive takes a segment.
func (s *Stack) Receive(from netip.AddrPort, segment *Segment) {
	f := flow{from, segment.port, !segment.fromCaller}
	if s.state == Suspended || s.severed[f] {
		return
	}
	if s.conns[f] == nil && segment.Kind == Syn && s.config.Listens {
		s.accept(f)
	}
	if c := s.conns[f]; c != nil {
		c.receive(segment)
	} else if refusal := segment.Refusal(); refusal != nil {
		s.config.Transmit(from, refusal)
	}
}

func (s *Stack) open(f flow) *conn {
	c := &conn{stack: s, flow: f, early: map[uint64]tcp.Frame{}, wakeAt: never}
	s.conns[f], s.opened = c, append(s.opened, c)
	return c
}

func (s *Stack) dial(entry *tcp.Conn) tcp.Link {
	s.calls++
	c := s.open(flow{entry.Addr, uint16(firstPort + (s.config.Seed+s.calls)%ports), true})
	c.unsent = append(c.unsent, &outgoing{syn: true})
	c.wake(s.config.Now())
	return c.attach(entry)
}

func (s *Stack) accept(f flow) {
	c, source := s.open(f), netip.AddrPortFrom(f.far.Addr(), f.port)
	c.established, s.origins[wire.TCPCaller(source)] = true, f.far
	s.inProcess(func() { s.table.Accept(s.clock(), source, c.attach) })
}

// Close resets every connection, as the kernel does when the process dies.
func (s *Stack) Close() {
	for _, c := range slices.Clone(s.opened) {
		c.reset()
	}
}

// Sever loses all further segments of the present connections, both ways, as does a NAT or firewall that has forgotten them.
func (s *Stack) Sever() {
	for f := range s.conns {
		s.severed[f] = true
	}
}

// SetState pauses, suspends or resumes.
func (s *Stack) SetState(state State) {
	if state == s.state {
		return
	}
	held := s.held
	s.state, s.held = state, nil
	for _, f := range held {
		f()
	}
	for _, c := range s.opened {
		c.wake(s.config.Now())
	}
}

// inProcess runs f as soon as the process is running.
func (s *Stack) inProcess(f func()) {
	if s.state == Running {
		f()
	} else {
		s.held = append(s.held, func() { s.inProcess(f) })
	}
}

// after runs f in the process, later.
func (s *Stack) after(d time.Duration, f func()) { s.config.After(d, func() { s.inProcess(f) }) }
