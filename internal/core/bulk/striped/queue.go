package striped

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// Blocks fill the links when they arrive at fillShare of the pace that those allow. More takes a queue for a failure
	// where rates are overrated. Less lets a block that trickles in put off the repair of later ones.
	fillShare = 0.25
	// longestWait is how long earlier blocks can put off a block's repair.
	longestWait = 3 * time.Second
)

// queue follows how blocks wait for each other on their way to this node. Relays send the oldest block first, so a block
// whose elders fill the links is not late: its turn has not come. Copies of its stripes would only lengthen the queue.
type queue struct {
	timer *env.Timer // runs while a block is being collected
	// delay is the longest that any block has waited which is waiting or arriving now.
	delay time.Duration
}

// place is a flight's part of the queue.
type place struct {
	verified int // shreds, at the last look
	waited   time.Duration
}

// reviewQueue stops the clocks of the blocks whose elders have filled the links since the last look.
func (s *strategy) reviewQueue() {
	_, down := s.Uplink.Rates()
	var filled time.Duration // what the links needed for the shreds of the blocks so far
	s.queue.delay = 0
	for _, f := range s.order {
		came := max(0, f.parts.Verified()-f.verified)
		f.verified = f.parts.Verified()
		if f.collecting() {
			s.queue.timer.Within(rateWindow)
			waits := filled.Seconds() >= fillShare*rateWindow.Seconds()
			if waits && f.waited < longestWait {
				f.waited += rateWindow
				f.progress.postpone(s.Env.Now())
			}
			if waits || came > 0 {
				s.queue.delay = max(s.queue.delay, f.waited)
			}
		}
		if came > 0 && !f.own {
			filled += max(uplink.Duration(came*f.layout.ShredSize, down), f.plan().time*time.Duration(came)/time.Duration(f.wanted.Data))
		}
	}
	if s.Queues != nil {
		s.Queues(s.queue.delay)
	}
}
