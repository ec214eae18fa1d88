package sim

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// maxWaiting is how many datagrams wait for a busy core: about what the buffer that a node asks for holds.
	maxWaiting = 4096
	// kernelBuffer is all that holds datagrams for a paused process: Linux's default, in bytes.
	kernelBuffer = 208 << 10
	// kernelOverhead is about what Linux charges to that buffer for each datagram beside its bytes.
	kernelOverhead = 800
)

// socket holds the datagrams that have passed the link, until the core reads them.
type socket struct {
	coming   line[packet]    // by the time at which they leave the downlink
	streamed line[packet]    // from TCP connections, which wait for room
	waiting  []entry[packet] // with the times at which they came
	bytes    int             // of waiting, as the kernel counts them

	// read is the last turn that had datagrams. If it came soon after another, they wake nobody until deafUntil.
	read, deafUntil time.Duration

	drops uint64
}

func (s *socket) expect(at time.Duration, p packet) { s.coming.push(entry[packet]{at: at, value: p}) }

// next returns when an idle core would read.
func (s *socket) next() time.Duration {
	if len(s.waiting) > 0 {
		return 0
	}
	return max(s.deafUntil, min(s.coming.next(), s.streamed.next(), env.Never-wakeCost)) + wakeCost
}

// fill moves the datagrams that have come by now into the buffer. Nothing was read since the last
// call, so it drops the same ones as a buffer that took each as it came.
func (s *socket) fill(now time.Duration, paused bool) {
	for s.coming.next() <= now {
		p := s.coming.pop()
		switch size := int(p.value.size) + kernelOverhead; {
		case paused && s.bytes+size > kernelBuffer, len(s.waiting) == maxWaiting:
			s.drops++
		default:
			s.waiting, s.bytes = append(s.waiting, p), s.bytes+size
		}
	}
	for !paused && s.streamed.next() <= now && len(s.waiting) < maxWaiting {
		s.waiting = append(s.waiting, s.streamed.pop())
	}
}

// empty forgets the waiting datagrams, once they have been read. Those that follow closely wait for the slack.
func (s *socket) empty(now, slack time.Duration) {
	if s.deafUntil = 0; len(s.waiting) == 0 {
		return
	}
	if now-s.read < slack*3/2 {
		s.deafUntil = now + slack
	}
	s.read = now
	clear(s.waiting)
	s.waiting, s.bytes = s.waiting[:0], 0
}
