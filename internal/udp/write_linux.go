package udp

import (
	"encoding/binary"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// writeSlots is how many packets one call can send, and writeVectors how many datagrams.
	writeSlots   = 64
	writeVectors = 512
	// maxRun keeps a run within one IP packet's 64 KB and within the kernel's 64 segments.
	maxRun = 48
)

// sender is the memory of Write, set up once so that writing allocates nothing.
type sender struct {
	mu         sync.Mutex
	segmenting bool

	messages [writeSlots]message
	vectors  [writeVectors]unix.Iovec
	to       [writeSlots]sockaddr
	options  [writeSlots]segmentOption

	call     func(fd uintptr)
	pending  []message
	patience time.Time // until when to wait for room in the kernel's buffer, once it was found full
	accepted int
	errno    unix.Errno
}

func (w *sender) init() {
	for i := range w.options {
		option := &w.options[i].header
		option.Level, option.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		option.SetLen(unix.CmsgLen(2))
	}
	w.call = func(fd uintptr) {
		if w.accepted, w.errno = mmsg(unix.SYS_SENDMMSG, fd, w.pending); w.errno != unix.EAGAIN {
			return
		}
		if w.patience.IsZero() {
			w.patience = time.Now().Add(sendPatience)
		}
		left := unix.NsecToTimespec(int64(max(0, time.Until(w.patience))))
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, &left, nil) // the next attempt tells
	}
}

func (s *socket) Write(batch []wire.Datagram) {
	w := &s.out
	w.mu.Lock()
	defer w.mu.Unlock()
	w.patience = time.Time{}
	singly := 0 // leading datagrams of a run that the kernel refused whole
	for len(batch) > 0 {
		w.pack(batch, singly)
		if s.raw.Control(w.call) != nil {
			break // closed
		}
		done := 0
		for _, m := range w.pending[:w.accepted] {
			done += int(m.header.Iovlen)
		}
		switch first := int(w.pending[0].header.Iovlen); {
		case w.errno == 0:
		case w.errno == unix.EAGAIN:
			if !time.Now().Before(w.patience) {
				s.sendDrops.Add(uint64(len(batch)))
				return
			}
		case first > 1:
			singly = first
			w.segmenting = w.errno != unix.EIO // the interface cannot do the checksums of a run
		default:
			s.sendErrors.Add(1)
			done = 1
		}
		batch, singly = batch[done:], max(0, singly-done)
	}
}

// pack describes as much of batch as one call can send. The first singly datagrams join no run.
func (w *sender) pack(batch []wire.Datagram, singly int) {
	batch = batch[:min(len(batch), writeVectors)]
	slot := 0
	for at := 0; at < len(batch) && slot < writeSlots; slot++ {
		n := 1
		if w.segmenting && at >= singly {
			n = runLength(batch[at:])
		}
		for i := at; i < at+n; i++ {
			w.vectors[i].Base = unsafe.SliceData(batch[i].Bytes)
			w.vectors[i].SetLen(len(batch[i].Bytes))
		}
		h := &w.messages[slot].header
		*h = unix.Msghdr{Name: &w.to[slot][0], Namelen: w.to[slot].set(batch[at].Addr), Iov: &w.vectors[at]}
		h.SetIovlen(n)
		if n > 1 {
			binary.NativeEndian.PutUint16(w.options[slot].size[:], uint16(len(batch[at].Bytes)))
			h.Control = (*byte)(unsafe.Pointer(&w.options[slot]))
			h.SetControllen(unix.CmsgSpace(2))
		}
		at += n
	}
	w.pending = w.messages[:slot]
}

// runLength counts the leading datagrams that can leave as one packet: they go to one address and
// have one size, except that the last may be shorter.
func runLength(batch []wire.Datagram) int {
	size, n := len(batch[0].Bytes), 1
	for n < min(len(batch), maxRun) && batch[n].Addr == batch[0].Addr && len(batch[n-1].Bytes) == size &&
		len(batch[n].Bytes) <= size && len(batch[n].Bytes) > 0 {
		n++
	}
	return n
}
