package fetch

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// The pace spaces requests, but not their answers. All holders keep those back for the same push, and then send them
// together. So the pull waits while more is owed than the downlink's buffer is likely to take. See journal/wide-catch-up.md.

// A buffer is taken to hold owedTime of its link, half of a round trip, and leastOwed bytes. More loses more to a shallow
// buffer, and less leaves slow or far holders idle.
const owedTime, leastOwed = 30 * time.Millisecond, 1 << 20

// overcommitted reports whether the answers that may all come at once would overflow the downlink: those that are
// overdue, and those that will meet a push. Live blocks do not wait for the answers of old ones. If so, a review is set.
func (f *Fetcher) overcommitted(now env.Time, k kind) bool {
	buffer := f.buffer()
	var due, overdue float64
	for _, s := range f.active {
		if now-s.heard <= lackFor { // else it may never answer
			coming, held := s.awaited(now, k)
			// One peer cannot stop the pull by stalling, and a slow one sends no burst.
			due, overdue = due+coming, overdue+min(held, buffer/2, uplinkOf(s.peer)*owedTime.Seconds())
		}
	}
	if pushed, _ := f.pushed(); overdue+min(due, pushed) <= buffer {
		return false
	}
	f.timer.Within(oldBurst / 2)
	return true
}

// buffer returns the bytes that the downlink is taken to queue.
func (f *Fetcher) buffer() float64 {
	return max(f.rate()*max(owedTime, f.link.trip/2).Seconds(), leastOwed)
}

// pushed returns the bytes that pushes have yet to bring, and the most of one block. A push that has ended brings none:
// its block would else keep the downlink from its own pull.
func (f *Fetcher) pushed() (all, widest float64) {
	for _, t := range f.lanes[live].open {
		if t.held > 0 && t.collecting() && f.Push.Expects(t.Ref, f.Env.Now()-t.Born) > 0 {
			bytes := float64(t.missing() * t.parts.Layout.ShredSize)
			all, widest = all+bytes, max(widest, bytes)
		}
	}
	return all, widest
}

// awaited returns the bytes of the peer's answers that are yet to come: those that no queue has held up, and the others.
func (s *source) awaited(now env.Time, k kind) (due, overdue float64) {
	for _, r := range s.requests {
		switch bytes := float64(max(0, r.asked-r.shreds) * block.MaxShred); {
		case r.late || r.overtaken != 0 || r.target.kind > k:
		case now > r.sent+s.base+r.took:
			overdue += bytes
		default:
			due += bytes
		}
	}
	return due, overdue
}
