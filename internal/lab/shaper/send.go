package shaper

import (
	"math/rand/v2"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// outbox is the envelopes of one Write, in memory that is used again.
type outbox struct {
	flights   []flight
	envelopes []wire.Datagram
	bytes     []byte
	// serials holds the last number used for each node. They count from a random base, so that a
	// receiver can tell a restart from a loss.
	serials map[int]uint32
	base    uint32
}

type flight struct {
	to       int
	stamp    stamp
	datagram []byte
}

func newOutbox() outbox { return outbox{serials: map[int]uint32{}, base: rand.Uint32()} }

// Write puts datagrams on the modelled uplink, and sends those that survive it.
func (s *Socket) Write(batch []wire.Datagram) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.launch(batch)
	o := &s.out
	o.envelopes, o.bytes = o.envelopes[:0], o.bytes[:0]
	for rest := o.flights; len(rest) > 0; {
		rest = s.pack(rest)
	}
	if len(o.envelopes) > 0 {
		s.Socket.Write(o.envelopes)
	}
}

func (s *Socket) launch(batch []wire.Datagram) {
	o, now := &s.out, s.config.Now()
	o.flights = o.flights[:0]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.port.NextMoment()
	for _, d := range batch {
		to, known := s.config.Topology.Route(s.config.Directory, s.config.Node, wire.Plain(d.Addr))
		if !known {
			continue
		}
		s.port.Hand(to.Node)
		by := link.TransportOf(&d)
		if f := s.port.SendBy(by, now, to, len(d.Bytes), d.Tag); f.Drop == link.Passed {
			o.flights = append(o.flights, flight{to.Node, stamp{f.At, by}, d.Bytes})
			if f.Twice {
				o.flights = append(o.flights, flight{to.Node, stamp{f.Again, by}, d.Bytes})
			}
		}
	}
}

// pack fills one envelope with the leading flights, and returns the others. Full datagrams give
// envelopes of one size, so the real socket can still send a run of them in one piece.
func (s *Socket) pack(flights []flight) []flight {
	o, to := &s.out, flights[0].to
	begin := len(o.bytes)
	o.serials[to]++
	o.bytes = header{s.config.Run, uint32(s.config.Node), o.base + o.serials[to]}.append(o.bytes)
	for more := true; more; {
		o.bytes = appendFrame(o.bytes, flights[0].stamp, flights[0].datagram)
		flights = flights[1:]
		more = len(flights) > 0 && flights[0].to == to &&
			len(o.bytes)-begin+stampSize+len(flights[0].datagram) <= s.config.MaxPacket
	}
	envelope := o.bytes[begin:]
	o.envelopes = append(o.envelopes, wire.Datagram{Addr: s.config.Directory.Address(to), Size: len(envelope), Bytes: envelope})
	return flights
}
