package udp

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// readSlots is how many packets one call can take.
	readSlots = 16
	// slotSize holds the longest run that the kernel can join. Pages that no run reaches stay unmapped.
	slotSize = 64 << 10
	// optionsSize holds the control messages in use: a run's datagram size, and the time of arrival.
	optionsSize = 64
	// maxWaited is beyond belief as a time in the buffer: the wall clock has jumped.
	maxWaited = time.Second
)

// receiver is the memory of Read, set up once so that reading allocates nothing.
type receiver struct {
	messages [readSlots]message
	vectors  [readSlots]unix.Iovec
	from     [readSlots]sockaddr
	options  [readSlots][optionsSize]byte
	space    []byte
	got      []wire.Datagram

	call  func(fd uintptr)
	count int
}

func (r *receiver) init() {
	r.space = make([]byte, readSlots*slotSize)
	for i := range r.messages {
		r.vectors[i].Base = &r.space[i*slotSize]
		r.vectors[i].SetLen(slotSize)
		h := &r.messages[i].header
		h.Name, h.Iov, h.Control = &r.from[i][0], &r.vectors[i], &r.options[i][0]
		h.SetIovlen(1)
	}
	r.call = func(fd uintptr) {
		for i := range r.messages {
			h := &r.messages[i].header
			h.Namelen = unix.SizeofSockaddrInet6
			h.SetControllen(optionsSize)
		}
		// An unconnected socket has no errors to report but that it is empty.
		r.count, _ = mmsg(unix.SYS_RECVMMSG, fd, r.messages[:])
	}
}

func (s *socket) Read() (batch []wire.Datagram, more bool) {
	r := &s.in
	if s.raw.Control(r.call) != nil || r.count == 0 {
		return nil, false
	}
	s.fresh, r.got = true, r.got[:0]
	now := time.Now()
	for i := range r.count {
		r.split(i, now)
	}
	return r.got, r.count == readSlots
}

// split cuts the packet in one slot into the datagrams that the kernel joined.
func (r *receiver) split(slot int, now time.Time) {
	m, d := &r.messages[slot], wire.Datagram{Addr: r.from[slot].get()}
	run := r.space[slot*slotSize:][:m.length]
	size := len(run)
	for options := r.options[slot][:m.header.Controllen]; len(options) >= unix.SizeofCmsghdr; {
		h, data, rest, err := unix.ParseOneSocketControlMessage(options)
		switch options = rest; {
		case err != nil:
		case h.Level == unix.SOL_UDP && h.Type == unix.UDP_GRO:
			size = max(1, int(binary.NativeEndian.Uint32(data)))
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SO_TIMESTAMPNS_NEW:
			arrived := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
			d.Waited = min(max(0, now.Sub(arrived)), maxWaited)
		}
	}
	for more := true; more; more = len(run) > 0 {
		d.Size = min(size, len(run))
		d.Bytes, run = run[:d.Size:d.Size], run[d.Size:]
		r.got = append(r.got, d)
	}
}
