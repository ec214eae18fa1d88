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
	// leastService is the bytes that renew the window.
	leastService = log.LeastRate * int64(log.ServiceWindow/time.Second)
	// longArrival is more than a new block takes on a link that has room for others.
	longArrival = time.Second
	// promptExchange is what ServiceWindow allows for one request and its answer. Shorter has a node that lags wait longer for a false claim.
	promptExchange = 250 * time.Millisecond
)

// Watchdog watches whether the blocks that something waits for are arriving. It counts all that were published
// before the wait began, of any producer, since they share the link: none is given up for losing a race.
type Watchdog struct {
	before env.Time // blocks published until then count
	window env.Wait // which enough bytes renew
	bytes  int64    // that have come since it was reset
	// newer books the downlink for newer blocks, which go first. The window stands still meanwhile.
	newer    env.Pacer
	reviewed env.Time
	// own has the windows of the blocks that were named after that one began. Each ends when its block is
	// saved, so a block that has come does not prolong the wait for those that do not.
	own map[block.Ref]env.Wait
}

// Expect begins the wait afresh, for all that has been published until now.
func (s *Watchdog) Expect(now env.Time) {
	s.before = now
	s.Reset(now)
}

// Reset begins the window afresh. It is for when nothing was awaited, or the node itself was in the way.
func (s *Watchdog) Reset(now env.Time) {
	s.window, s.bytes = env.WaitFrom(now), 0
	clear(s.own)
}

// allow gives a block a window of its own from some time on, unless it has had one. A block whose fetch has failed
// is named again by each peer that has a later one, and would else be waited for afresh.
func (s *Watchdog) allow(ref block.Ref, from env.Time) {
	if s.own == nil {
		s.own = map[block.Ref]env.Wait{}
	}
	if _, had := s.own[ref]; !had {
		s.own[ref] = env.WaitFrom(from)
	}
}

// takeOver has a wait that has ended go on with what another has been waiting for, in that one's window.
func (s *Watchdog) takeOver(other *Watchdog) {
	s.before, s.window, s.bytes = max(s.before, other.before), other.window, other.bytes
}

// covers reports whether a block's bytes count as service. Those of a new push do not, or the chain's
// own progress would keep a false claim alive.
func (tr *Tracker) covers(s *Watchdog, w *Want) bool {
	return w.Published() <= s.before || tr.sync.Starting() && !w.Pushed && tr.awaits(w)
}

func (s *Watchdog) add(now env.Time, bytes int) {
	if s.bytes += int64(bytes); s.window.Advance(now, s.bytes, leastService) {
		clear(s.own)
	}
}

// yield notes bytes of a newer block that has been arriving for long. They show that the link is the limit.
func (s *Watchdog) yield(now env.Time, bytes int) {
	s.newer.Book(now, time.Duration(bytes)*time.Second/log.LeastRate)
	s.newer.Limit(now + longArrival)
}

// skipBusy takes the time in which the link was busy out of the window. The rest passes slower by a factor.
func (s *Watchdog) skipBusy(now env.Time, slower float64) {
	skip := func(w env.Wait) env.Wait {
		from := max(s.reviewed, w.Since())
		idle := max(0, now-max(from, s.newer.Due()))
		w.Excuse(max(0, now-from) - time.Duration(float64(idle)/slower))
		return w
	}
	for ref, w := range s.own {
		s.own[ref] = skip(w)
	}
	s.window, s.reviewed = skip(s.window), now
}

// Stalled reports whether too little has come for ServiceWindow.
func (s *Watchdog) Stalled(e *env.Env) bool { return s.latest().Lasted(e, log.ServiceWindow) }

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
func (s *Watchdog) Deadline() env.Time { return s.latest().Since() + log.ServiceWindow }

// latest returns the window that began last.
func (s *Watchdog) latest() env.Wait {
	latest := s.window
	for _, w := range s.own {
		if w.Since() > latest.Since() {
			latest = w
		}
	}
	return latest
}

// CreditBody counts a body that has come whole.
func (tr *Tracker) CreditBody(w *Want, size int) {
	tr.credit(tr.watchdogs(), w, max(size, leastBlock))
}
