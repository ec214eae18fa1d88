package session

// windowSize is how far a datagram may fall behind the newest and still be accepted: 10 ms of
// reordering at 1 Gbit/s from one peer.
const windowSize = 1024

// window remembers which of the latest counters were seen. Most sessions never lose a datagram,
// so the bitmap is made only at the first gap.
type window struct {
	next uint64                   // one more than the greatest counter seen
	seen *[windowSize / 64]uint64 // a ring; nil while every counter below next was seen
}

// fresh reports whether a counter is neither seen nor too old.
func (w *window) fresh(counter uint32) bool {
	n := uint64(counter)
	if n >= w.next {
		return true
	}
	return w.seen != nil && w.next-n <= windowSize && w.seen[n%windowSize/64]&(1<<(n%64)) == 0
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
		w.seen = new([windowSize / 64]uint64)
		for i := range w.seen {
			w.seen[i] = ^uint64(0)
		}
	}
	for skipped := w.next; skipped < min(n, w.next+windowSize); skipped++ {
		w.seen[skipped%windowSize/64] &^= 1 << (skipped % 64)
	}
	w.seen[n%windowSize/64] |= 1 << (n % 64)
	w.next = max(w.next, n+1)
}
