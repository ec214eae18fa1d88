package udp

import (
	"encoding/binary"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// readSlots is how many packets one call can take.
	readSlots = 16
	// slotSize holds the longest run that the kernel can join. Pages that no run reaches stay unmapped.
	slotSize = 64 << 10
)

// receiver is the memory of Read, set up once so that reading allocates nothing.
type receiver struct {
	messages [readSlots]message
	vectors  [readSlots]unix.Iovec
	from     [readSlots]sockaddr
	options  [readSlots]segmentOption
	space    []byte
	got      []wire.Datagram

	call  func(fd uintptr) bool
	count int
	errno unix.Errno
}

func (r *receiver) init() {
	r.space = make([]byte, readSlots*slotSize)
	for i := range r.messages {
		r.vectors[i].Base = &r.space[i*slotSize]
		r.vectors[i].SetLen(slotSize)
		h := &r.messages[i].header
		h.Name, h.Iov, h.Control = &r.from[i][0], &r.vectors[i], (*byte)(unsafe.Pointer(&r.options[i]))
		h.SetIovlen(1)
	}
	r.call = func(fd uintptr) bool {
		for i := range r.messages {
			h := &r.messages[i].header
			h.Namelen = unix.SizeofSockaddrInet6
			h.SetControllen(int(unsafe.Sizeof(r.options[i])))
		}
		r.count, r.errno = mmsg(unix.SYS_RECVMMSG, fd, r.messages[:])
		return r.errno != unix.EAGAIN
	}
}

func (s *socket) Read() ([]wire.Datagram, error) {
	r := &s.in
	if err := s.raw.Read(r.call); err != nil {
		return nil, err
	}
	if r.errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", r.errno)
	}
	r.got = r.got[:0]
	for i := range r.count {
		r.split(i)
	}
	return r.got, nil
}

// split cuts the packet in one slot into the datagrams that the kernel joined.
func (r *receiver) split(slot int) {
	m, from := &r.messages[slot], r.from[slot].get()
	run := r.space[slot*slotSize:][:m.length]
	size := len(run)
	if option := &r.options[slot]; m.header.Controllen > 0 && option.header.Type == unix.UDP_GRO {
		size = max(1, int(binary.NativeEndian.Uint32(option.size[:])))
	}
	for more := true; more; more = len(run) > 0 {
		n := min(size, len(run))
		r.got = append(r.got, wire.Datagram{Addr: from, Size: n, Bytes: run[:n:n]})
		run = run[n:]
	}
}
