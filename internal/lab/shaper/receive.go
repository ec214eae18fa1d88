package shaper

import (
	"container/heap"
	"errors"
	"math"
	"net"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// tick is the least time between two batches. A batch includes what is due in the next half
	// tick, so that batching makes datagrams early about as often as late.
	tick = time.Millisecond
	// maxHeld bounds the datagrams on their way to one node: 40 MB, or 300 ms of a gigabit link.
	maxHeld = 1 << 15
	// maxSerialGap is the greatest jump in a path's serial numbers that is not taken for a restart.
	maxSerialGap = 1 << 16
	never        = time.Duration(math.MaxInt64)
)

// packet is a datagram that waits for its time.
type packet struct {
	at     time.Duration // of its arrival at the downlink, and after that of its delivery
	behind time.Duration // how much later than stamped it entered the downlink
	from   int
	size   int
	bytes  [wire.MaxDatagram]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// inbox is what is on its way to the node.
type inbox struct {
	flying   byTime
	arrived  time.Duration // of the last packet to enter the downlink
	downlink []*packet     // in order of delivery
	serials  map[uint32]serials

	handed []*packet // the last batch, which the node may still be reading
	batch  []wire.Datagram
}

// serials is the range of numbers in which a sender's missing envelopes have been counted.
type serials struct{ first, last uint32 }

func newInbox() inbox { return inbox{arrived: -never, serials: map[uint32]serials{}} }

type byTime []*packet

func (h byTime) Len() int           { return len(h) }
func (h byTime) Less(i, j int) bool { return h[i].at < h[j].at }
func (h byTime) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byTime) Push(p any)        { *h = append(*h, p.(*packet)) }

func (h *byTime) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}

// collect empties the real socket until it is closed.
func (s *Socket) collect() {
	defer close(s.closed)
	for {
		envelopes, err := s.Socket.Read()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(tick) // whatever this cost shows as a gap in the serial numbers
			continue
		}
		now := s.config.Now()
		s.mu.Lock()
		for _, envelope := range envelopes {
			s.open(now, envelope.Bytes)
		}
		s.setAlarm(now, now)
		s.mu.Unlock()
	}
}

func (s *Socket) open(now time.Duration, envelope []byte) {
	in := &s.in
	h, rest, ok := cutHeader(envelope)
	if !ok || h.run != s.config.Run || int64(h.from) >= int64(len(s.config.Topology.Places)) {
		return
	}
	if len(in.flying)+len(in.downlink) >= maxHeld {
		return // the next one to find room counts it as lost
	}
	s.countSerial(h)
	for at, datagram := range frames(rest) {
		if at < now {
			s.health.Overdue++
		}
		p := packets.Get().(*packet)
		p.at, p.from, p.size = at, int(h.from), copy(p.bytes[:], datagram)
		heap.Push(&in.flying, p)
	}
}

func (s *Socket) countSerial(h header) {
	s.health.Received++
	seen, known := s.in.serials[h.from]
	switch gap := int64(int32(h.serial - seen.last)); {
	case !known || gap > maxSerialGap || gap < -maxSerialGap:
		seen = serials{h.serial, h.serial}
	case gap > 0:
		s.health.Lost, seen.last = s.health.Lost+gap-1, h.serial
	case gap < 0 && int32(h.serial-seen.first) > 0:
		s.health.Lost-- // it was overtaken, and counted as lost then
	}
	s.in.serials[h.from] = seen
}

// setAlarm makes Read wake when the next packet is due, but not before earliest.
func (s *Socket) setAlarm(now, earliest time.Duration) {
	next := never
	if len(s.in.flying) > 0 {
		next = s.in.flying[0].at
	}
	if len(s.in.downlink) > 0 {
		next = s.in.downlink[0].at // nothing that is still flying can be delivered before it
	}
	if next = max(next, earliest); next < s.alarm {
		s.alarm = next
		s.timer.Reset(next - now)
	}
}

// Read waits until the model delivers at least one datagram.
func (s *Socket) Read() ([]wire.Datagram, error) {
	for {
		select {
		case <-s.timer.C:
		case <-s.closed:
			return nil, net.ErrClosed
		}
		if batch := s.release(s.config.Now()); len(batch) > 0 {
			return batch, nil
		}
	}
}

// release runs the downlink up to now, and returns what it delivers.
func (s *Socket) release(now time.Duration) []wire.Datagram {
	s.mu.Lock()
	defer s.mu.Unlock()
	in, horizon := &s.in, now+tick/2
	for _, p := range in.handed {
		packets.Put(p)
	}
	clear(in.handed)
	in.handed, in.batch = in.handed[:0], in.batch[:0]
	for len(in.flying) > 0 && in.flying[0].at <= horizon {
		s.enterDownlink(heap.Pop(&in.flying).(*packet))
	}
	for len(in.downlink) > 0 && in.downlink[0].at <= horizon {
		p := in.downlink[0]
		in.downlink[0], in.downlink = nil, in.downlink[1:]
		s.health.Lateness.Add(now - p.at + p.behind)
		in.handed = append(in.handed, p)
		in.batch = append(in.batch, wire.Datagram{Addr: s.config.Directory.Address(p.from), Size: p.size, Bytes: p.bytes[:p.size]})
	}
	s.alarm = never
	s.setAlarm(now, now+tick)
	return in.batch
}

func (s *Socket) enterDownlink(p *packet) {
	in := &s.in
	// The model takes arrivals in order, so an overdue packet goes behind those that it already has.
	in.arrived = max(in.arrived, p.at)
	delivery, drop := s.port.Receive(in.arrived, p.from, p.size)
	if drop != link.Passed {
		packets.Put(p)
		return
	}
	p.at, p.behind = delivery, in.arrived-p.at
	in.downlink = append(in.downlink, p)
}
