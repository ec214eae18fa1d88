package catchup

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	// leastBlock is what a smaller block counts as, since round trips limit those and not bytes.
	leastBlock = 8 << 10
	// longArrival is more than a new block takes on a link that has room for others.
	longArrival = time.Second
	// promptExchange is what ServiceWindow allows for one request and its answer. Shorter has a node that lags wait longer for a false claim.
	promptExchange = 250 * time.Millisecond
)

// Watchdog watches whether the blocks that something waits for are arriving. It counts all that were published
// before the wait began, of any producer, since they share the link: none is given up for losing a race.
type Watchdog struct {
	before env.Time // blocks published until then count
	since  env.Time // when enough had last come
	bytes  int      // that have come since
	// newer books the downlink for newer blocks, which go first. The window stands still meanwhile.
	newer    env.Pacer
	reviewed env.Time
	// own has when the windows began of the blocks that were named after since. Each ends when its block is
	// saved, so a block that has come does not prolong the wait for those that do not.
	own map[block.Ref]env.Time
}

// Expect begins the wait afresh, for all that has been published until now.
func (s *Watchdog) Expect(now env.Time) {
	s.before = now
	s.Reset(now)
}

// Reset begins the window afresh.
func (s *Watchdog) Reset(now env.Time) {
	s.since, s.bytes = now, 0
	clear(s.own)
}

// allow gives a block a window of its own from some time on, unless it has had one. A block whose fetch has failed
// is named again by each peer that has a later one, and would else be waited for afresh.
func (s *Watchdog) allow(ref block.Ref, from env.Time) {
	if s.own == nil {
		s.own = map[block.Ref]env.Time{}
	}
	if _, had := s.own[ref]; !had {
		s.own[ref] = from
	}
}

// takeOver has a wait that has ended go on with what another has been waiting for, in that one's window.
func (s *Watchdog) takeOver(other *Watchdog) {
	s.before, s.since, s.bytes = max(s.before, other.before), other.since, other.bytes
}

// covers reports whether a block's bytes count as service. Those of a new push do not, or the chain's
// own progress would keep a false claim alive.
func (tr *Tracker) covers(s *Watchdog, w *Want) bool {
	return w.Published() <= s.before || tr.sync.Starting() && !w.Pushed && tr.awaits(w)
}

func (s *Watchdog) add(now env.Time, bytes int) {
	s.bytes += bytes
	if s.bytes >= log.LeastRate*int(log.ServiceWindow/time.Second) {
		s.Reset(now)
	}
}

// yield notes bytes of a newer block that has been arriving for long. They show that the link is the limit.
func (s *Watchdog) yield(now env.Time, bytes int) {
	s.newer.Book(now, time.Duration(bytes)*time.Second/log.LeastRate)
	s.newer.Limit(now + longArrival)
}

// skipBusy takes the time in which the link was busy out of the window. The rest passes slower by a factor.
func (s *Watchdog) skipBusy(now env.Time, slower float64) {
	skip := func(since env.Time) env.Time {
		from := max(s.reviewed, since)
		idle := max(0, now-max(from, s.newer.Due()))
		return since + max(0, now-from) - time.Duration(float64(idle)/slower)
	}
	for ref, since := range s.own {
		s.own[ref] = skip(since)
	}
	s.since, s.reviewed = skip(s.since), now
}

// Stalled reports whether too little has come for ServiceWindow.
func (s *Watchdog) Stalled(now env.Time) bool { return now >= s.Deadline() }

// watchdogs returns those that are being watched.
func (tr *Tracker) watchdogs() []*Watchdog {
	var all []*Watchdog
	if tr.overdue != nil {
		all = append(all, &tr.overdue.watchdog)
	}
	if s := tr.start; s != nil {
		return append(all, &s.watchdog, &s.lateWatchdog)
	}
	return append(all, tr.keys.HoleWatchdogs()...)
}

// slowness returns how many times longer a request and its answer take for want of CPU. That time is not the holders' fault.
func (tr *Tracker) slowness() float64 {
	return 1 + float64(tr.node.NeighbourLag.SchedDelay())/float64(promptExchange)
}

// ReviewWatchdogs credits what has arrived since the last review.
func (tr *Tracker) ReviewWatchdogs() {
	watchdogs := tr.watchdogs()
	if len(watchdogs) == 0 {
		return
	}
	for _, s := range watchdogs {
		s.skipBusy(tr.node.Now(), tr.slowness())
	}
	for _, w := range tr.wants.InOrder() {
		tr.credit(watchdogs, w, w.Arrived())
	}
}

// credit notes that so many bytes of a block are here. Each counts once, or a block that is fetched again
// and again and never finished would seem to be served. Those of a greedy producer never end, and do not count.
func (tr *Tracker) credit(watchdogs []*Watchdog, w *Want, bytes int) {
	now, fresh := tr.node.Now(), w.Credit(bytes)
	for _, s := range watchdogs {
		switch {
		case fresh == 0 || tr.limiter.Greedy(w.Log):
		case tr.covers(s, w):
			s.add(now, fresh)
		case now-w.Noted > longArrival:
			s.yield(now, fresh)
		}
	}
}

// CreditHeader counts a header that is progress with nothing to fetch: it shows where a history begins, or takes a survey further.
func (tr *Tracker) CreditHeader() {
	if s := tr.start; s != nil {
		s.watchdog.add(tr.node.Now(), leastBlock)
		s.lateWatchdog.add(tr.node.Now(), leastBlock)
	}
}

// Deadline returns when the wait is stalled unless enough comes.
func (s *Watchdog) Deadline() env.Time {
	latest := s.since
	for _, since := range s.own {
		latest = max(latest, since)
	}
	return latest + log.ServiceWindow
}

// CreditBody counts a body that has come whole.
func (tr *Tracker) CreditBody(w *Want, size int) {
	tr.credit(tr.watchdogs(), w, max(size, leastBlock))
}
