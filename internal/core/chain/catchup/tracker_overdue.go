package catchup

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
)

// An initial sync waits for the blocks that were named until some moment. If those take long, later ones are overdue by the time
// they have come. A running node is excused that for one of several producers. A node that has yet to be ready is not, nor one that has starved.

// overdueWait is a node's wait, before it is first ready after an initial sync or after starving, for blocks that most peers have long held.
type overdueWait struct {
	holding  bool     // it kept the node unready at the last review
	watchdog Watchdog // of those blocks
	begun    bool     // the node has lacked some
	gain     env.Wait // which lacking fewer bytes than ever renews
}

// awaitsOverdue reports whether the node has to go on with that wait. One key must not keep it unready, so it stops once
// the blocks are not being served, or it has not gained on them for spareAfter. Neither shows while it is short of CPU.
func (tr *Tracker) awaitsOverdue() bool {
	o, now := tr.overdue, tr.node.Now()
	if o == nil {
		return false
	}
	starved := tr.node.NeighbourLag.Starved()
	lacked, waitsHere := tr.overdueBytes()
	if lacked == 0 {
		o.holding = false
		return false
	}
	if !o.begun {
		o.begun = true
		o.watchdog.Expect(now)
	}
	if starved {
		o.gain = env.WaitFrom(now)
	}
	o.gain.Advance(now, math.MaxInt64-lacked, 1)
	if waitsHere || starved {
		o.watchdog.Reset(now)
	}
	o.holding = !o.watchdog.Stalled(tr.node.Env) && !o.gain.Lasted(tr.node.Env, spareAfter)
	return o.holding
}

// overdueBytes estimates what is left to fetch of the producers that have an overdue block. It leaves out those that
// the initial sync spares, and those that a limit or the application keeps out. waitsHere says that a block waits for the disk or a verdict.
func (tr *Tracker) overdueBytes() (lacked int64, waitsHere bool) {
	all, current := tr.possibleLags()
	logs := map[*log.Log]bool{}
	for _, found := range slices.Concat(all, current, tr.starvedLags(), tr.retriedLags(), tr.lateHeardLags()) {
		if l := tr.logs.Of(found.Producer); l != nil && !l.Unlisted && l != tr.sparing().log && tr.limiter.LimitOf(l) == "" {
			logs[l] = true
		}
	}
	for l := range logs {
		wants := tr.wants.Of(l)
		if slices.ContainsFunc(wants, func(w *Want) bool { return w.Owed() && w.NotYet() }) {
			continue
		}
		size, known := int64(leastBlock), l.Held() // the blocks that are yet to be listed are taken to be like the last
		for _, w := range wants {
			if w.Owed() {
				size, known = max(int64(w.Header.Size), leastBlock), known+1
				lacked += max(size-int64(w.Arrived()), leastBlock)
				waitsHere = waitsHere || w.Whole() || w.Pending
			}
		}
		if held := tr.heads.HeldByMost(l); held > known {
			lacked += int64(min(held-known, math.MaxInt32)) * size
		}
	}
	return lacked, waitsHere
}

// retriedLags returns the producers of which most peers have long held blocks that a starved node may still get. Its fetches
// fail through its own fault, and until such a block is listed again, nothing awaits it.
func (tr *Tracker) retriedLags() (all []Lag) {
	if tr.node.NeighbourLag.Starved() {
		all, _ = tr.pursuer.Lags(quorum.OverHalf, (*peers.Row).HasSay, func(l *log.Log, cl *peers.Claim) bool {
			return !cl.Exhausted() && l.LacksLongHeld(&cl.Head) && !tr.wants.Surveyed(l, cl.Counted)
		})
	}
	return all
}

// finishOverdue is awaitsOverdue for an initial sync that would otherwise end. When the overdue blocks have come,
// the phase Finishing begins again, for those that were named meanwhile.
func (tr *Tracker) finishOverdue() (waits bool) {
	held := tr.overdue.holding
	if tr.awaitsOverdue() {
		return true
	}
	if lacked, _ := tr.overdueBytes(); !held || lacked > 0 || tr.phase() != log.Finishing {
		return false
	}
	tr.sync.FinishFrom(tr.node.Now())
	tr.start.watchdog.Expect(tr.node.Now())
	return true
}
