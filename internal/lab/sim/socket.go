package sim

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// maxWaiting is how many datagrams wait for a busy core: the real driver's queue.
	maxWaiting = 4096
	// kernelBuffer is all that holds datagrams for a paused process: Linux's default, in bytes.
	kernelBuffer = 208 << 10
	// kernelOverhead is about what Linux charges to that buffer for each datagram beside its bytes.
	kernelOverhead = 800
)

// socket holds the datagrams that have passed the link, until the core reads them.
type socket struct {
	coming  line[packet] // by the time at which they leave the downlink
	waiting []packet
	bytes   int // of waiting, as the kernel counts them

	kernelDrops, queueDrops uint64
}

func (s *socket) expect(at time.Duration, p packet) { s.coming.push(entry[packet]{at: at, value: p}) }

// next returns when an idle core would read.
func (s *socket) next() time.Duration {
	if len(s.waiting) > 0 {
		return 0
	}
	return min(s.coming.next(), env.Never-wakeCost) + wakeCost
}

// fill moves the datagrams that have come by now into the buffer. Nothing was read since the last
// call, so it drops the same ones as a buffer that took each as it came.
func (s *socket) fill(now time.Duration, paused bool) {
	for s.coming.next() <= now {
		p := s.coming.pop().value
		switch size := int(p.size) + kernelOverhead; {
		case paused && s.bytes+size > kernelBuffer:
			s.kernelDrops++
		case len(s.waiting) == maxWaiting:
			s.queueDrops++
		default:
			s.waiting, s.bytes = append(s.waiting, p), s.bytes+size
		}
	}
}

// empty forgets the waiting datagrams, once they have been read.
func (s *socket) empty() {
	clear(s.waiting)
	s.waiting, s.bytes = s.waiting[:0], 0
}
