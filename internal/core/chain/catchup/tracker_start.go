package catchup

import (
	"cmp"
	"maps"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// After a pause of under briefPause, a node may go on among minority peers, as it would have without the pause.
	briefPause = 15 * time.Second
	// A running node of a small network calls a silent bootstrap address within firstCall. Longer delays each initial sync of a network of one.
	firstCall = 3 * time.Second
	// manyClaims is the number of open claims from which an initial sync asks only a panel, until it has caught up with that.
	manyClaims = 4096
)

// start is the time from a node's starting or waking until it may be ready. It asks every peer that it
// knows or learns of, and ends when all of these hold:
//
//  1. The answers that count make a quorum. One counts once the node has saved all that it names.
//  2. All the others have answered too, or AnswerWait has passed since the quorum did. See wait.
//  3. Nothing that a peer has named is still being served.
//  4. Nor is a block that has become overdue meanwhile. See overdueWait.
//
// Invariant: every row of the table was made after since, and none leaves it but for a newer one of its peer.
type start struct {
	cause  Reason
	since  env.Time
	forced bool // the operator has said not to wait
	// interrupted says that it follows one that had not ended, which may have known of more peers.
	interrupted bool
	// resumes says that the node was running until a moment before, so that minority peers can tell it no less than it knew.
	resumes bool
	// doubts says that an earlier initial sync has found its peers in a minority, so that this one hears its sample first.
	doubts bool
	// keptStore says that the store is from an earlier initial sync, so the disk was not lost.
	keptStore bool

	reviewed env.Time
	awaited  Awaited // at that review
	wait     wait
	watchdog Watchdog // of the blocks that first answers have named
	// lateWatchdog is that of the blocks that latecomers have named. It runs from their answers, and counts once they are admitted.
	lateWatchdog Watchdog
	// named is the highest number of each producer that any answer has named before the wait was over.
	named map[*log.Log]uint64
	// proven is as much of that as a signed header or most peers bore out shortly after the wait. It is nil until then.
	proven map[*log.Log]uint64
	open   int // claims, at the last review
	// fetched is the bytes of each producer's blocks from before the start that the node has saved in it.
	fetched map[*log.Log]int64
	// taken counts those of producers within their limits, and renews taking. An application that defers blocks is not stuck while it rises.
	taken  int64
	taking env.Wait
	spared sparing

	unmet      map[*peers.Row]bool // the rows that have named something which the node has yet to save
	recalled   map[*peers.Row]bool // those whose sessions have ended, and whose peers are being dialed again
	latecomers map[*peers.Row]lateness
	expected   map[ident.Key]bool // the trusted nodes whose relayed answers have had their wait for service
	// settled is the rows that have counted since the wait for answers ended. What they name later holds the initial sync only until
	// its headers show its age, and in the phase Finishing not at all. Nodes that start together would else chase each other's heads for as long as blocks overlap.
	settled map[*peers.Row]bool
}

// lateness marks a peer that an initial sync met after its wait for answers. It waits for what the peer names only
// once it has caught up with the others, or a stream of newcomers could keep it from ending.
type lateness uint8

const (
	enrolled     lateness = iota + 1
	namedAtFirst          // its first answer has named something
)

// forgetDropped forgets the rows that have left the table.
func (s *start) forgetDropped() {
	maps.DeleteFunc(s.recalled, func(r *peers.Row, _ bool) bool { return r.State == peers.Dropped })
	maps.DeleteFunc(s.settled, func(r *peers.Row, _ bool) bool { return r.State == peers.Dropped })
	maps.DeleteFunc(s.latecomers, func(r *peers.Row, _ lateness) bool { return r.State == peers.Dropped })
}

// BeginStart makes the node unready, forgets what peers have said, and has them all asked.
func (tr *Tracker) BeginStart(cause Reason) {
	now := tr.node.Now()
	tr.noteUnready(cause)
	tr.sync.Advance(log.Restarted)
	tr.trails, tr.overdue = false, new(overdueWait)
	tr.inTouch = env.Never
	brief := cause == Paused && tr.node.Env.LastSuspend().Length < briefPause
	tr.start = &start{
		resumes: brief && (tr.start == nil || tr.start.resumes),
		cause:   cause, since: now, awaited: AwaitsQuorum, taking: env.WaitFrom(now), interrupted: tr.start != nil, keptStore: tr.node.Store.Begun(),
		named: map[*log.Log]uint64{}, fetched: map[*log.Log]int64{},
		unmet: map[*peers.Row]bool{}, recalled: map[*peers.Row]bool{}, latecomers: map[*peers.Row]lateness{},
		settled: map[*peers.Row]bool{}, expected: map[ident.Key]bool{},
	}
	tr.start.watchdog.Expect(now)
	tr.heads.Drop(func(*peers.Row) bool { return true })
	tr.pursuer.DropRelayed()
	tr.keys.ForgetPlaces()
	tr.memory.Recall()
	tr.node.Table.ResetCrawl() // who was present before a sleep has to be found again
	tr.node.Table.Crawl(tr.memory.Addresses())
	tr.node.Table.EachPeer(tr.NoteCaller) // before the overlay closes the sessions that a sleep has left idle
	tr.node.ReviewWithin(0)
}

// reviewStart asks the peers that are due, and takes the initial sync as far as their answers allow.
func (tr *Tracker) reviewStart() {
	s, now := tr.start, tr.node.Now()
	if s.forced {
		if s.awaited = AwaitsDisk; tr.storeAllowsEnd() {
			tr.endStart()
		}
		return
	}
	allKnown := tr.enrol()
	tr.noteTouch()
	tr.askEnrolled()
	if !s.resumes && !tr.heads.MostListed(complete) && (s.doubts || tr.sync.Reached(log.Sampling) <= now-log.TickEvery) { // most starts have a majority by then
		tr.memory.DrawSample(complete)
	}
	tr.reviewInformed()
	waitsForPeers, hindrance := tr.reviewNamed()
	if quorumFormed := tr.reviewWait(); quorumFormed {
		return
	}
	if hindrance != "" || !waitsForPeers {
		s.watchdog.Reset(now)
	}
	if hindrance != "" {
		s.lateWatchdog.Reset(now)
	}
	heardEnough := tr.heardEnough(allKnown)
	s.awaited = cmp.Or(hindrance, tr.awaitedOfPeers(heardEnough))
	if heardEnough && !tr.stillServed(waitsForPeers) {
		tr.concludeStart()
	}
}

// heardEnough is the first two conditions of an initial sync's end. allKnown says that no more peers are to come.
func (tr *Tracker) heardEnough(allKnown bool) bool {
	nobodyMissing := allKnown && !tr.start.interrupted && !tr.awaitsCallers() && !tr.memory.AwaitsUnlocated() && tr.trustedHaveAnswered()
	allAnswered := nobodyMissing && tr.heads.Count(complete) == len(tr.heads.Rows())
	// A node that is behind may be ready a moment later, so it goes on asking newcomers.
	return tr.phase() >= log.Waiting && allAnswered && tr.keepsUp() || tr.sync.WaitOver(tr.node.Now())
}

// stillServed reports whether the third has yet to hold. named says that the node lacks a block which it waits for.
func (tr *Tracker) stillServed(named bool) bool {
	return tr.wants.AwaitsHeaders() || tr.endings.AwaitsEnds() || named && (!tr.start.watchdog.Stalled(tr.node.Env) || tr.awaitsLists())
}

// concludeStart runs while those conditions hold. It begins again if the answers no longer stand for the network.
// Otherwise, once the store is ready too, it goes on to the phase Finishing, or ends the initial sync.
func (tr *Tracker) concludeStart() {
	switch now := tr.node.Now(); {
	case tr.amongMinority(): // before the node remembers its peers, or they would be most of those that its next initial sync knows
		tr.StartAgain() // they have found that out since they made the quorum
		tr.start.doubts = true
	case tr.cutOff() || tr.deserted() && tr.memory.FinalCheckBefore(now-cutOffAfter):
		tr.BeginStart(CutOff) // the answers are too old to be ready on
	case tr.restsOnOthers() && tr.memory.AwaitsFinalCheck() || tr.deserted():
		tr.start.awaited = AwaitsAnswers
	case !tr.storeAllowsEnd():
		tr.start.awaited = cmp.Or(when(tr.awaitsFirstCheck(), AwaitsAnswers), AwaitsDisk)
	case tr.phase() == log.Waiting && tr.sync.WaitOver(now):
		tr.sync.Advance(log.CaughtUp)
		tr.admitLatecomers()
		tr.reviewStart()
	case !tr.awaitsPushes() && !tr.finishOverdue():
		tr.endStart()
	}
}

// restsOnOthers reports whether the initial sync has no majority of its own, and so must hear that its ready peers are still in touch.
func (tr *Tracker) restsOnOthers() bool {
	return !tr.start.resumes && (tr.memory.AwaitsSample() || tr.node.Table.BehindSentries()) && !tr.heads.MostListed(complete)
}

// deserted reports whether such an initial sync has no ready peer left to ask. It waits for one as long as a running node would.
func (tr *Tracker) deserted() bool {
	return tr.restsOnOthers() && tr.hasSeveralPeers() && tr.heads.Count((*peers.Row).Vouches) == 0
}

func complete(r *peers.Row) bool { return r.Complete }

// quorum reports whether some rows are enough for the initial sync. Most of the listed nodes are no minority, so they need no sample.
func (tr *Tracker) quorum(has func(*peers.Row) bool) bool {
	switch {
	case tr.heads.MostListed(has):
		return true
	case tr.start.resumes:
		return tr.memory.Quorum(has)
	}
	return tr.memory.SureQuorum(has, tr.start.doubts)
}

// amongMinority reports whether the answers would be a quorum, if some of the peers were not in a minority.
func (tr *Tracker) amongMinority() bool { return tr.memory.Quorum(complete) && !tr.quorum(complete) }

// awaitsCallers reports whether holders may know this node's address, while nothing would tell it of theirs. It
// remembers nobody, and cannot tell a new network from a lost disk. Ready peers name the rest of a running
// network, but everybody calls a bootstrap node.
func (tr *Tracker) awaitsCallers() bool {
	switch {
	case tr.memory.RemembersOthers() || tr.node.Table.BehindSentries():
		return false
	case len(tr.memory.Bootstrap()) == 0 || tr.start.keptStore && tr.memory.NoOtherBootstrap():
		// With no caller at all it may be a network of one. But a store can be from before the first peer.
		listens := tr.start.keptStore && tr.node.Now()-tr.start.since < firstCall
		return listens || len(tr.heads.Rows()) > 0
	}
	return tr.memory.IsBootstrapNode() || tr.memory.ReadySubnets(tr.counts) < tr.memory.ReadyNeeded()
}

// reviewInformed notes when the answers stand for the network. That comes before any of them counts,
// since a new store must learn where the histories begin in order to save them.
func (tr *Tracker) reviewInformed() {
	if tr.phase() == log.Polling && tr.quorum(complete) {
		tr.sync.Advance(log.QuorumAnswered)
	}
	if tr.phase() == log.Sampling {
		allTried := tr.node.Table.Joined() && tr.heads.Count((*peers.Row).Untried) == 0
		if allTried || tr.heads.Count((*peers.Row).Vouches) >= log.Panel || tr.sync.LongAnswered() {
			tr.sync.Advance(log.EnoughHeard)
			tr.bases.WeighProposals()
			tr.pursuer.ReviewClaims() // some questions have waited for this
		}
	}
	trustedHeard := tr.heads.AllAnswered(tr.node.DialedTrusted()) || tr.sync.LongAnswered()
	if tr.sync.Informed() && trustedHeard && !tr.sync.Located() && !tr.bases.Locating() && !tr.endings.AwaitsEnds() {
		tr.sync.NoteLocated()
		tr.keeper.Run()
	}
}

// storeAllowsEnd has the store write what a running node needs, and reports whether it has.
func (tr *Tracker) storeAllowsEnd() bool {
	// Streams wait for the bases to be on disk.
	tr.sync.NoteLocated()
	tr.keeper.Run()
	if !tr.node.Store.Begun() || tr.saver.Backlogged() || tr.unreadHoldsStart() || tr.awaitsFirstCheck() {
		return false
	}
	tr.memory.Remember()
	tr.keeper.Run()
	return tr.start.forced || tr.memory.MemorySaved()
}

// awaitsFirstCheck reports whether the node has yet to learn if it can be dialed. A first memory must say whether the node counts
// itself, or its next initial sync could need one answer too many. The check is waited for like a peer's answer.
func (tr *Tracker) awaitsFirstCheck() bool {
	firstMemory := len(tr.node.Store.Peers()) == 0 && len(tr.node.Contacts()) > 0
	return firstMemory && tr.node.Table.Untested() && !tr.start.forced && !tr.sync.WaitOver(tr.node.Now())
}

// endStart makes the node a running one.
func (tr *Tracker) endStart() {
	s := tr.start
	tr.memory.CountSilent()
	tr.start, tr.suspected = nil, env.Never
	if s.forced {
		tr.sync.Advance(log.Forced)
		tr.bases.WeighProposals()
		tr.inTouch = env.Never // the operator knows of the silence
	} else {
		tr.sync.Advance(log.Ended)
	}
	tr.node.Table.EndCrawl()
	tr.pursuer.DropRelayed()
	if tr.spared = s.spared; s.spared.log != nil {
		tr.node.Env.Log.Warn("the node does not wait for "+string(s.spared.cause)+" of one producer", "producer", s.spared.log.Key)
	}
	outdated := tr.listsUnanswered() && tr.heads.Count((*peers.Row).HasSay) > 0
	if s.forced && tr.provenBehind() || !s.forced && (outdated || !tr.keepsUp()) {
		tr.sync.Advance(log.FellBehind)
		tr.overdue = new(overdueWait)
	} else {
		tr.overdue = nil
		tr.node.Env.Log.Info("the node is ready", "after", (tr.node.Now() - s.since).Round(time.Millisecond), "forced", s.forced)
	}
	tr.keys.TakePlaces(s.forced && tr.sync.Ready()) // otherwise the command may yet fail
	tr.keeper.Run()
}

func (tr *Tracker) logStart() {
	s := tr.start
	tr.node.Env.Log.Debug("the node is not ready yet", "why", string(tr.Why()), "awaits", string(s.awaited), "peers", len(tr.heads.Rows()), "all_present", tr.node.Table.AllPresent(),
		"answered", tr.heads.Count(func(r *peers.Row) bool { return r.Complete }), "counted", tr.heads.Count(tr.counts),
		"phase", tr.phase().String(), "open_claims", s.open, "wants", tr.wants.Len(), "stalled", s.watchdog.Stalled(tr.node.Env))
}

// unreadHoldsStart reports whether the initial sync has to wait for a part of the store that cannot be read. The node may
// have signed blocks there that no peer has. With no confirmations it cannot count on its peers for any block.
func (tr *Tracker) unreadHoldsStart() bool {
	signs := len(tr.node.ListedKeys()) > 0
	return tr.sync.Starting() && !tr.start.forced && (signs || tr.node.Network.Confirmations == 0) && tr.node.Store.Stats().Blind
}

// MayReview reports whether a review may begin now, and if not, asks for a later one. An initial sync's table has
// every peer in it, so a node that lags reviews it no more often than its turns come.
func (tr *Tracker) MayReview() bool {
	s, now := tr.start, tr.node.Now()
	if s == nil {
		return true
	}
	if rest := s.reviewed + tr.node.Env.Lag() - now; rest > 0 {
		tr.node.ReviewWithin(rest)
		return false
	}
	s.reviewed = now
	return true
}
