package udp

import (
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// writeSlots is how many packets one call can send, and writeVectors how many datagrams.
	writeSlots   = 64
	writeVectors = 512
	// overflowMemory is how long datagrams leave one by one after the interface's queue refused any.
	// A queue that takes a part of a run does not tell that it dropped the rest.
	overflowMemory = 10 * time.Second
	// refusalMemory is how long datagrams to one host leave one by one after the kernel refused a run to it, and
	// maxRefused how many such hosts are remembered.
	refusalMemory = 10 * time.Second
	maxRefused    = 4096
	// maxRetries is how often a refused packet is tried again. Each ICMP error that comes in fails one call.
	maxRetries = 3
)

// sender is the memory of Write, set up once so that writing allocates nothing.
type sender struct {
	mu         sync.Mutex
	segmenting bool
	overflowed time.Time // when the interface's queue last refused a packet
	// refused has the hosts whose route takes no runs: its MTU is small, or its interface cannot do their checksums.
	// All are forgotten refusalMemory after the first.
	refused   map[netip.Addr]bool
	refusedAt time.Time

	messages [writeSlots]message
	vectors  [writeVectors]unix.Iovec
	to       [writeSlots]sockaddr
	options  [writeSlots]control
	counts   [writeSlots]int // of datagrams

	call     func(fd uintptr)
	pending  []message
	patience time.Time // until when to wait for room in the kernel's buffer, once it was found full
	accepted int
	errno    unix.Errno
}

func (w *sender) init() {
	w.call = func(fd uintptr) {
		if w.accepted, w.errno = mmsg(unix.SYS_SENDMMSG, fd, w.pending, 0); w.errno != unix.EAGAIN {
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
	if w.refused != nil && time.Since(w.refusedAt) > refusalMemory {
		w.refused = nil
	}
	var how plain
	if !w.overflowed.IsZero() && time.Since(w.overflowed) < overflowMemory {
		how.singly = len(batch)
	}
	for retries := 0; len(batch) > 0; {
		w.pack(batch, how)
		if s.raw.Control(w.call) != nil {
			break // closed
		}
		done := 0
		for _, count := range w.counts[:w.accepted] {
			done += count
		}
		switch first := w.counts[0]; {
		case w.errno == 0:
		case w.errno == unix.EAGAIN:
			if !time.Now().Before(w.patience) {
				s.sendDrops.Add(uint64(len(batch)))
				return
			}
		case w.errno == unix.ENOBUFS:
			s.queueDrops.Add(uint64(first))
			done, how.singly, w.overflowed = first, len(batch), time.Now()
		case retries < maxRetries: // the error may have been about a packet that left earlier
			_ = s.raw.Control(s.drainReports) // the next call finds a closed socket
			retries++
		case first > 1:
			how.singly = first
			w.refuseRuns(batch[0].Addr.Addr())
		case batch[0].Local.IsValid() && batch[0].Local != how.gone:
			how.gone = batch[0].Local
		default:
			s.sendErrors.Add(1)
			done = 1
		}
		if batch, how.singly = batch[done:], max(0, how.singly-done); done > 0 {
			retries = 0
		}
	}
}

func (w *sender) refuseRuns(to netip.Addr) {
	if w.refused == nil {
		w.refused, w.refusedAt = map[netip.Addr]bool{}, time.Now()
	}
	if len(w.refused) < maxRefused {
		w.refused[to] = true
	}
}

// plain says what a Write must do without, since the kernel has refused it.
type plain struct {
	singly int        // so many leading datagrams join no run
	gone   netip.Addr // the host no longer has this address, so the kernel picks another
}

// pack describes as much of batch as one call can send.
func (w *sender) pack(batch []wire.Datagram, how plain) {
	batch = batch[:min(len(batch), writeVectors)]
	slot := 0
	for at := 0; at < len(batch) && slot < writeSlots; slot++ {
		d, n := &batch[at], 1
		if w.segmenting && at >= how.singly && !w.refused[d.Addr.Addr()] {
			n = runLength(batch[at:])
		}
		w.counts[slot] = n
		h, options, length := &w.messages[slot].header, &w.options[slot], 0
		*h = unix.Msghdr{Name: &w.to[slot][0], Namelen: w.to[slot].set(d.Addr), Iov: &w.vectors[at], Control: &options.bytes[0]}
		h.SetIovlen(describe(w.vectors[at:], batch[at:at+n]))
		if n > 1 {
			length = options.putSegmentSize(length, len(d.Bytes))
		}
		if d.Local.IsValid() && d.Local != how.gone {
			length = options.putSource(length, d.Local)
		}
		h.SetControllen(length)
		at += n
	}
	w.pending = w.messages[:slot]
}

// describe fills in vectors for the bytes of a run, and returns how many it took. Datagrams that follow each other
// in memory share one, since the kernel copies a long piece faster than many short ones.
func describe(vectors []unix.Iovec, run []wire.Datagram) (used int) {
	var piece []byte
	for i := range run {
		b := run[i].Bytes
		if len(b) > 0 && len(piece)+len(b) <= cap(piece) && &piece[:len(piece)+1][len(piece)] == &b[0] {
			piece = piece[:len(piece)+len(b)]
		} else {
			piece, used = b, used+1
		}
		vectors[used-1].Base = unsafe.SliceData(piece)
		vectors[used-1].SetLen(len(piece))
	}
	return used
}

// runLength counts the leading datagrams that can leave as one packet: they go from and to one address and
// have one size, except that the last may be shorter.
func runLength(batch []wire.Datagram) int {
	size, n := len(batch[0].Bytes), 1
	for n < min(len(batch), MaxRun) && batch[n].Addr == batch[0].Addr && batch[n].Local == batch[0].Local &&
		len(batch[n-1].Bytes) == size &&
		len(batch[n].Bytes) <= size && len(batch[n].Bytes) > 0 {
		n++
	}
	return n
}
