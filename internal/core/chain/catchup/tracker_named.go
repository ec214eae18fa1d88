package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// This file says which of the blocks that peers have named an initial sync waits for.

const (
	// A block whose header comes within lateHeaders after the wait for answers is waited for, whatever age it is given.
	// Longer makes each initial sync take longer on a chain whose blocks overlap.
	lateHeaders = 2 * time.Second
)

// reviewNamed marks the rows that have named something which the node has yet to save. It reports whether
// the node waits for any block that was published before the start, and what is in the way on its own side, if anything.
func (tr *Tracker) reviewNamed() (waits bool, hindrance Awaited) {
	s := tr.start
	clear(s.unmet)
	s.forgetDropped()
	s.open = 0
	s.spared = tr.toSpare()
	tr.proveNamed()
	waits = tr.reviewRelayed()
	hindrance = when(waits && tr.heads.Count((*peers.Row).Querying) > 0, AwaitsSentry)
	for _, l := range tr.heads.Claimed() {
		own := tr.node.Signs(l.Key)
		greedy := tr.limiter.Greedy(l)
		for _, cl := range tr.heads.Claims(l) {
			if !tr.sync.WaitOver(tr.node.Now()) {
				s.named[l] = max(s.named[l], cl.Top)
			}
			switch {
			case cl.Row.State == peers.Dropped || s.latecomers[cl.Row] != 0 || tr.overLimit(l, cl):
			case s.settled[cl.Row] && tr.phase() == log.Finishing:
			case l == s.spared.log && (s.spared.cause != DeferredBlocks || tr.onlyDeferred(l, cl)):
			case cl.Open && !s.settled[cl.Row]:
				s.unmet[cl.Row] = true
				s.open += log.One(!tr.givesUpOn(cl.Row, tr.node.Now()))
				limited := tr.limiter.Refusing(l, log.OverShare) || own && tr.limiter.Refusing(l, log.OverRate)
				hindrance = cmp.Or(hindrance, when(limited, AwaitsLimits), when(cl.Judging, AwaitsJudge), when(tr.bases.Withholds(l, cl) || tr.bases.Vetoed(l), AwaitsBase))
			default:
				waits = waits || !greedy && !tr.givesUpOn(cl.Row, tr.node.Now()) && tr.pursuer.UnlistedNews(l, cl)
			}
		}
	}
	for _, r := range tr.heads.Rows() {
		if tr.sync.WaitOver(tr.node.Now()) && tr.counts(r) && s.latecomers[r] == 0 {
			s.settled[r] = true
		}
	}
	// Later answers and announcements can name such blocks too.
	for w := range tr.wants.All() {
		if !tr.spares(w) {
			if w.Awaited() && tr.awaits(w) {
				waits = true
				if tr.getsOwnTime(w) {
					s.watchdog.allow(w.Ref, w.Noted)
				}
				unjudged := w.Pending && tr.wants.Lags(w) && tr.node.Now()-w.Noted > longArrival // so no holder has been asked
				hindrance = cmp.Or(hindrance, when(unjudged, AwaitsJudge))
			}
			if w.Whole() && tr.covers(&s.watchdog, w) {
				hindrance = cmp.Or(hindrance, when(w.Pending, AwaitsJudge), when(tr.endings.AwaitsSeals(), AwaitsTrusted), AwaitsDisk)
			}
		}
	}
	return waits || s.open > 0 || tr.wants.AwaitsHeaders(), hindrance
}

// proveNamed stops believing the numbers that only a few heads have named. New blocks would else pass for old ones
// up to a false head, and the chain's own progress would serve that claim.
func (tr *Tracker) proveNamed() {
	s := tr.start
	if s.proven != nil || !tr.sync.WaitOver(tr.node.Now()-lateHeaders) {
		return
	}
	s.proven = map[*log.Log]uint64{}
	for _, l := range tr.heads.Claimed() {
		s.proven[l] = max(tr.wants.Known(l), tr.limiter.HighestRefused(l), tr.heads.HeldByMost(l))
	}
}

// expectNamed has an initial sync wait for what a peer's first answer names. Those that come after the wait for answers share
// one further wait, and after that only a chosen peer gets its own. Strangers could otherwise take turns without end.
func (tr *Tracker) expectNamed(first *peers.Row, now env.Time) {
	switch s := tr.start; {
	case first.ClaimCount == 0:
	case s.latecomers[first] == 0 && (!tr.sync.WaitOver(now) || first.Chosen):
		s.watchdog.Expect(now)
	case tr.phase() < log.Finishing:
		s.latecomers[first] = namedAtFirst
		s.lateWatchdog.Expect(now)
	}
}

// givesUpOn reports whether a peer has been called in vain for ServiceWindow: since its session ended, or since the quorum
// formed. What it has named cannot come from it, however long other blocks keep coming. It is waited for again if it returns.
func (tr *Tracker) givesUpOn(r *peers.Row, now env.Time) bool {
	window := time.Duration(float64(log.ServiceWindow) * tr.slowness())
	recalledInVain := tr.start.recalled[r] && tr.node.Env.Waited(r.GaveUp, now) >= window
	unheardSince := max(r.Began, r.Peer.Heard, tr.sync.Reached(log.Waiting))
	return recalledInVain || r.FoundSilent() && tr.node.Env.Waited(unheardSince, now) >= window
}

// awaits reports whether a block may have been published before the start. Peers' ages can be too low, and a
// producer that lost its disk may push an old block again. So that is any that was named until shortly after the wait,
// or while the node caught up with those.
func (tr *Tracker) awaits(w *Want) bool {
	s := tr.start
	heardEarly := !tr.sync.WaitOver(w.Noted-lateHeaders) || tr.cameWhileCatchingUp(w)
	named := !w.Pushed && w.Header.Seq <= s.named[w.Log] && (s.proven == nil || w.Header.Seq <= s.proven[w.Log])
	return w.Published() < s.since || heardEarly || named
}

// cameWhileCatchingUp reports whether any message had named a block when the node caught up. A ref does, though the header
// may then wait behind the shreds of the blocks before it.
func (tr *Tracker) cameWhileCatchingUp(w *Want) bool {
	return tr.phase() == log.Finishing && w.Trace.Heard <= tr.sync.Reached(log.Finishing)
}

// getsOwnTime reports whether a block gets a wait for service from its header on. A stream of new headers
// must not keep the initial sync open, so that ends soon after the wait for answers, and for a holder that serves nothing.
// A pushed block gets it only once it is overdue, or the chain's own progress would keep a false claim alive.
func (tr *Tracker) getsOwnTime(w *Want) bool {
	s, now := tr.start, tr.node.Now()
	if w.Pushed && now-w.Noted <= longArrival || w.Noted <= s.watchdog.window.Since() || tr.sync.WaitOver(w.Noted-2*log.ServiceWindow) {
		return false
	}
	return tr.mayBeServed(w, w.Noted)
}

// mayBeServed reports whether a block may have a holder that had not kept the node waiting for ServiceWindow at some time.
func (tr *Tracker) mayBeServed(w *Want, at env.Time) bool {
	return !w.Offered() || slices.ContainsFunc(w.Holders(), func(p *peer.Peer) bool { return !tr.wants.KeptWaiting(w.Log, p, at-log.ServiceWindow) })
}

// awaitsPushes reports whether a block that was being pushed when the node caught up has not had ServiceWindow to come.
// A push that brings nothing in longArrival has failed, and its block can come only from a holder that serves.
func (tr *Tracker) awaitsPushes() bool {
	now := tr.node.Now()
	for w := range tr.wants.All() {
		if !w.Pushed || !w.Awaited() || tr.spares(w) || !tr.cameWhileCatchingUp(w) || now-w.Noted >= log.ServiceWindow {
			continue
		}
		if now-w.Noted <= longArrival || w.Arrived() > 0 || tr.mayBeServed(w, now) {
			return true
		}
	}
	return false
}

// awaitsLists reports whether an answer has named blocks whose headers have not had ServiceWindow to come.
func (tr *Tracker) awaitsLists() bool {
	return slices.ContainsFunc(tr.heads.Claimed(), func(l *log.Log) bool {
		awaited := func(cl *peers.Claim) bool { return tr.node.Now() < cl.HeldUntil && tr.pursuer.UnlistedNews(l, cl) }
		return !tr.limiter.Greedy(l) && slices.ContainsFunc(tr.heads.Claims(l), awaited)
	})
}

// NoteSaved takes note of a block that has reached the disk.
func (tr *Tracker) NoteSaved(l *log.Log, h *block.Header, published env.Time) {
	tr.noteActive(l, published)
	s := tr.start
	if s == nil {
		return
	}
	delete(s.watchdog.own, h.Ref())
	if published < s.since {
		s.fetched[l] += int64(h.Size)
		if !tr.limiter.Greedy(l) {
			s.taken++
			s.taking.Advance(tr.node.Now(), s.taken, 1)
		}
	}
}

// StartSuspectsOld reports whether a block may be from before this run, as far as the run's first start can tell.
func (tr *Tracker) StartSuspectsOld(l *log.Log, seq uint64) bool {
	s := tr.start
	first := s != nil && (s.cause == Starting || s.interrupted)
	return first && (tr.phase() == log.Polling || seq <= s.named[l])
}
