package chain

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// Holders have stopped serving when less than leastRate bytes a second have come for serviceWindow.
	// The rate is half of the trickle that every node may send. A longer window rides out worse links,
	// and lets a false claim delay each start for longer.
	leastRate     = 32 << 10
	serviceWindow = 5 * time.Second
	// leastBlock is what a smaller block counts as, since round trips limit those and not bytes.
	leastBlock = 8 << 10
	// longArrival is more than a new block takes on a link that has room for others.
	longArrival = time.Second
)

// service watches whether the blocks that something waits for are arriving. It counts all that were published
// before the wait began, of any producer, since they share the link: none is given up for losing a race.
type service struct {
	before env.Time // blocks published until then count
	since  env.Time // when enough had last come
	bytes  int      // that have come since
	// Until busyUntil newer blocks fill the downlink, and go first. The window stands still then.
	busyUntil, reviewed env.Time
}

// expect begins the wait afresh, for all that has been published until now.
func (s *service) expect(now env.Time) {
	s.before = now
	s.excuse(now)
}

// excuse begins the window afresh.
func (s *service) excuse(now env.Time) { s.since, s.bytes = now, 0 }

// join extends the wait to what another has been waiting for.
func (s *service) join(other *service) {
	s.before = max(s.before, other.before)
	if other.since > s.since {
		s.since, s.bytes = other.since, other.bytes
	}
}

// covers reports whether a block's bytes count as service. Those of a new push do not, or the chain's
// own progress would keep a false claim alive.
func (c *Chain) covers(s *service, w *want) bool {
	return w.Published() <= s.before || c.starting() && !w.Pushed && c.readiness.start.awaits(w)
}

func (s *service) add(now env.Time, bytes int) {
	s.bytes += bytes
	if s.bytes >= leastRate*int(serviceWindow/time.Second) {
		s.excuse(now)
	}
}

// yield notes bytes of a newer block that has been arriving for long. They show that the link is the limit.
func (s *service) yield(now env.Time, bytes int) {
	s.busyUntil = min(max(s.busyUntil, now)+time.Duration(bytes)*time.Second/leastRate, now+longArrival)
}

// skipBusy takes the time in which the link was busy out of the window.
func (s *service) skipBusy(now env.Time) {
	s.since += max(0, min(now, s.busyUntil)-max(s.reviewed, s.since))
	s.reviewed = now
}

func (s *service) stalled(now env.Time) bool { return now-s.since >= serviceWindow }

// services returns those that are being watched.
func (c *Chain) services() (all []*service) {
	if s := c.readiness.start; s != nil {
		return []*service{&s.service, &s.lateService}
	}
	for _, p := range c.publishing.keys {
		if p.place.hole.seq != 0 {
			all = append(all, &p.place.hole.service)
		}
	}
	return all
}

// reviewService credits what has arrived since the last review.
func (c *Chain) reviewService() {
	services := c.services()
	if len(services) == 0 {
		return
	}
	for _, s := range services {
		s.skipBusy(c.Env.Now())
	}
	for _, w := range c.awaited() {
		c.credit(services, w, w.Arrived())
	}
}

// credit notes that so many bytes of a block are here. Each counts once, or a block that is fetched again
// and again and never finished would seem to be served. Those of a greedy producer never end, and do not count.
func (c *Chain) credit(services []*service, w *want, bytes int) {
	now := c.Env.Now()
	for _, s := range services {
		switch {
		case bytes <= w.credited || c.greedy(w.log):
		case c.covers(s, w):
			s.add(now, bytes-w.credited)
		case now-w.noted > longArrival:
			s.yield(now, bytes-w.credited)
		}
	}
	w.credited = max(w.credited, bytes)
}

// creditHeader counts a header that shows where a history begins. Of an idle producer there is no more to fetch.
func (c *Chain) creditHeader() {
	if s := c.readiness.start; s != nil {
		s.service.add(c.Env.Now(), leastBlock)
		s.lateService.add(c.Env.Now(), leastBlock)
	}
}
