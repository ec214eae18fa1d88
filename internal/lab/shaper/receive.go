package shaper

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// tick is the shaper's resolution. A batch includes what is due in the next half tick.
	tick = time.Millisecond
	// maxHeld bounds the datagrams on their way to one node: 40 MB, or 300 ms of a gigabit link.
	maxHeld = 1 << 15
	// slotBatch is how many datagrams' room is allocated at a time.
	slotBatch = 53 // 64 KB
	// maxReads keeps a flood of real packets from holding the node for ever.
	maxReads = 256
	// maxSerialGap is the greatest jump in a path's serial numbers that is not taken for a restart.
	maxSerialGap = 1 << 16
	never        = time.Duration(math.MaxInt64)
)

// packet is a datagram that waits for its time. Its bytes are apart, since they leave the cache meanwhile.
type packet struct {
	at     time.Duration // of its arrival at the downlink, and after that of its delivery
	behind time.Duration // how much later than stamped it entered the downlink
	came   time.Duration // when it really reached this host
	from   int32
	size   uint16
	by     link.Transport
	bytes  *slot
}

type slot [wire.MaxDatagram]byte

// inbox is what is on its way to the node.
type inbox struct {
	flying   byTime
	arrived  time.Duration // of the last packet to enter the downlink
	downlink []packet      // in order of delivery
	room     []packet      // the array under downlink, which starts there again once it is empty
	serials  map[uint32]serials

	handedAt time.Duration // of the last batch that was not empty
	handed   []*slot       // the last batch, which the node may still be reading
	batch    []wire.Datagram
	free     []*slot // the one that was used last is the likeliest to be in the cache
}

func (in *inbox) newSlot() *slot {
	if len(in.free) == 0 {
		slots := new([slotBatch]slot)
		for i := range slots {
			in.free = append(in.free, &slots[slotBatch-1-i])
		}
	}
	last := len(in.free) - 1
	s := in.free[last]
	in.free = in.free[:last]
	return s
}

// serials is the range of numbers in which a sender's missing envelopes have been counted.
type serials struct{ first, last uint32 }

func newInbox() inbox { return inbox{arrived: -never, handedAt: -never, serials: map[uint32]serials{}} }

// byTime is a binary heap. Package heap would make a call through an interface for each comparison.
type byTime []packet

func (h *byTime) push(p packet) {
	*h = append(*h, p)
	h.raise(len(*h)-1, p)
}

// raise puts p in the free place i, or above it.
func (h byTime) raise(i int, p packet) {
	for ; i > 0 && p.at < h[(i-1)/2].at; i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = p
}

func (h *byTime) pop() packet {
	all, last, i := *h, len(*h)-1, 0
	first := all[0]
	for child := 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && all[child+1].at < all[child].at {
			child++
		}
		all[i] = all[child]
	}
	all.raise(i, all[last])
	*h = all[:last]
	return first
}

// Read empties the real socket, and returns what the model delivers by now.
func (s *Socket) Read() (batch []wire.Datagram, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for reads, more := 0, true; more && reads < maxReads; reads++ {
		var envelopes []wire.Datagram
		envelopes, more = s.Socket.Read()
		now := s.config.Now()
		for i := range envelopes {
			s.open(now, &envelopes[i])
		}
	}
	return s.release(s.config.Now()), false
}

// Wait is a real socket's Wait for modelled arrivals: a lone datagram ends it at once, and those that
// follow closely wait for the slack to pass.
func (s *Socket) Wait(limit, slack time.Duration) {
	in, next := &s.in, never
	if len(in.flying) > 0 {
		next = in.flying[0].at
	}
	if len(in.downlink) > 0 {
		next = in.downlink[0].at // nothing that is still flying can be delivered before it
	}
	if next != never {
		now := s.config.Now()
		limit = min(limit, max(next, in.handedAt+slack, now)-now)
	}
	s.Socket.Wait(limit, max(s.unwatched, slack))
}

func (s *Socket) open(now time.Duration, envelope *wire.Datagram) {
	in := &s.in
	h, rest, ok := cutHeader(envelope.Bytes)
	if !ok || h.run != s.config.Run || int64(h.from) >= int64(len(s.config.Topology.Places)) {
		return
	}
	if len(in.flying)+len(in.downlink) >= maxHeld {
		return // the next one to find room counts it as lost
	}
	s.countSerial(h)
	for stamp, datagram := range frames(rest) {
		if stamp.at < now-envelope.Waited {
			s.health.Overdue++
		}
		bytes := in.newSlot()
		in.flying.push(packet{at: stamp.at, by: stamp.by, came: now - envelope.Waited, from: int32(h.from), size: uint16(copy(bytes[:], datagram)), bytes: bytes})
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

// release runs the downlink up to now, and returns what it delivers.
func (s *Socket) release(now time.Duration) []wire.Datagram {
	in, horizon := &s.in, now+tick/2
	slices.Reverse(in.handed) // so that the next run fills them in the same order
	in.free = append(in.free, in.handed...)
	in.handed, in.batch = in.handed[:0], in.batch[:0]
	for len(in.flying) > 0 && in.flying[0].at <= horizon {
		s.enterDownlink(in.flying.pop())
	}
	for len(in.downlink) > 0 && in.downlink[0].at <= horizon {
		p := in.downlink[0]
		in.downlink = in.downlink[1:]
		s.health.Lateness.Add(now - p.at + p.behind)
		in.handed = append(in.handed, p.bytes)
		in.handedAt = now
		d := p.by.Arrived(s.config.Topology.Source(s.config.Directory, int(p.from), s.config.Node))
		d.Size, d.Bytes, d.Waited = int(p.size), p.bytes[:p.size], max(0, now-max(p.at, p.came))
		in.batch = append(in.batch, d)
	}
	return in.batch
}

func (s *Socket) enterDownlink(p packet) {
	in := &s.in
	// The model takes arrivals in order, so an overdue packet goes behind those that it already has.
	in.arrived = max(in.arrived, p.at)
	delivery, drop := s.port.ReceiveBy(p.by, in.arrived, int(p.from), int(p.size))
	if drop != link.Passed {
		in.free = append(in.free, p.bytes)
		return
	}
	p.at, p.behind = delivery, in.arrived-p.at
	if len(in.downlink) == 0 {
		in.downlink = in.room[:0]
	}
	if in.downlink = append(in.downlink, p); cap(in.downlink) > cap(in.room) {
		in.room = in.downlink
	}
}
