package udp

import (
	"encoding/binary"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// readSlots is how many packets one call can take.
	readSlots = 16
	// slotSize holds the longest run that the kernel can join. Pages that no run reaches stay unmapped.
	slotSize = 64 << 10
	// stampLead is the most by which the kernel's time stamp may precede a packet's reaching the buffer.
	stampLead = time.Second
)

// receiver is the memory of Read, set up once so that reading allocates nothing.
type receiver struct {
	messages [readSlots]message
	vectors  [readSlots]unix.Iovec
	from     [readSlots]sockaddr
	options  [readSlots]control
	space    []byte
	got      []wire.Datagram

	call  func(fd uintptr)
	count int
	// emptied is when the buffer was last found empty. A packet that seems older shows a jump of the wall clock.
	emptied time.Time
}

func (s *socket) initRead() {
	r := &s.in
	r.emptied = time.Now()
	r.space = make([]byte, readSlots*slotSize)
	for i := range r.messages {
		r.vectors[i].Base = &r.space[i*slotSize]
		r.vectors[i].SetLen(slotSize)
		h := &r.messages[i].header
		h.Name, h.Iov, h.Control = &r.from[i][0], &r.vectors[i], &r.options[i].bytes[0]
		h.SetIovlen(1)
	}
	r.call = func(fd uintptr) {
		for i := range r.messages {
			h := &r.messages[i].header
			h.Namelen = unix.SizeofSockaddrInet6
			h.SetControllen(len(control{}.bytes))
		}
		var errno unix.Errno
		if r.count, errno = mmsg(unix.SYS_RECVMMSG, fd, r.messages[:], 0); errno != 0 && errno != unix.EAGAIN {
			s.drainReports(fd) // the error was about a packet that left earlier
			r.count, _ = mmsg(unix.SYS_RECVMMSG, fd, r.messages[:], 0)
		}
	}
}

func (s *socket) Read() (batch []wire.Datagram, more bool) {
	r := &s.in
	began := time.Now()
	if s.raw.Control(r.call) != nil || r.count == 0 {
		r.emptied = began
		return nil, false
	}
	s.fresh, r.got = true, r.got[:0]
	now := time.Now()
	for i := range r.count {
		r.split(i, now)
	}
	if r.count < readSlots {
		r.emptied = began
	}
	return r.got, r.count == readSlots
}

// split cuts the packet in one slot into the datagrams that the kernel joined.
func (r *receiver) split(slot int, now time.Time) {
	m, d := &r.messages[slot], wire.Datagram{Addr: r.from[slot].get()}
	run := r.space[slot*slotSize:][:m.length]
	size := len(run)
	for o, data := range r.options[slot].options(int(m.header.Controllen)) {
		switch o {
		case joinedSize:
			size = max(1, int(binary.NativeEndian.Uint32(data)))
		case arrivalTime:
			arrived := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
			d.Waited = min(max(0, now.Sub(arrived)), now.Sub(r.emptied)+stampLead)
		case local4:
			d.Local = netip.AddrFrom4([4]byte(data[4:]))
		case local6:
			d.Local = netip.AddrFrom16([16]byte(data)).Unmap()
		}
	}
	for more := true; more; more = len(run) > 0 {
		d.Size = min(size, len(run))
		d.Bytes, run = run[:d.Size:d.Size], run[d.Size:]
		r.got = append(r.got, d)
	}
}
