package session

// windowSize is how far a datagram may fall behind the newest and still be accepted: 10 ms of
// reordering at 1 Gbit/s from one peer.
const windowSize = 1024

// tcpWindowSize is the same on TCP, where a vote overtakes all the block data that is queued for the connection.
const tcpWindowSize = 16384

// window remembers which of the latest counters were seen. Most sessions never lose a datagram,
// so the bitmap is made only at the first gap.
type window struct {
	next uint64   // one more than the greatest counter seen
	seen []uint64 // a ring; nil while every counter below next was seen
	wide bool
}

func (w *window) size() uint64 {
	if w.wide {
		return tcpWindowSize
	}
	return windowSize
}

// place returns the word of the ring that has a counter's bit.
func (w *window) place(n uint64) *uint64 { return &w.seen[n&(w.size()-1)/64] }

// fresh reports whether a counter is neither seen nor too old.
func (w *window) fresh(counter uint32) bool {
	n := uint64(counter)
	if n >= w.next {
		return true
	}
	return w.seen != nil && w.next-n <= w.size() && *w.place(n)&(1<<(n%64)) == 0
}

// gapBefore returns how many counters lie between the greatest seen and a fresh one.
func (w *window) gapBefore(counter uint32) uint32 {
	return uint32(max(uint64(counter), w.next) - w.next)
}

// mark records a fresh counter.
func (w *window) mark(counter uint32) {
	n := uint64(counter)
	if w.seen == nil {
		if n == w.next {
			w.next++
			return
		}
		w.seen = make([]uint64, w.size()/64)
		for i := range w.seen {
			w.seen[i] = ^uint64(0)
		}
	}
	for skipped := w.next; skipped < min(n, w.next+w.size()); skipped++ {
		*w.place(skipped) &^= 1 << (skipped % 64)
	}
	*w.place(n) |= 1 << (n % 64)
	w.next = max(w.next, n+1)
}
