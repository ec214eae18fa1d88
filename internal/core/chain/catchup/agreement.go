package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// keysEvery is how often a running node asks the trusted nodes with which it keeps sessions.
const keysEvery = 5 * time.Second

// askAllPause is the pause between the rounds in which all trusted nodes are asked because of the same one's sum.
var askAllPause = env.Backoff{First: log.TickEvery, Last: 5 * time.Minute}

// Agreement is what most of the trusted nodes say of the keys that have left. That counts as if it stood in the lists.
//
// An initial sync asks them all. A running node asks only those that it keeps sessions with, which tell it sums of what they take
// to be agreed. If those are not its own, or one does not answer, it asks all again.
//
// Each trusted node makes a statement (agreement_statement.go), of which the others keep a view (agreement_view.go), on disk too
// (agreement_stored.go). A view follows by revisions, or by comparing sums (agreement_compare.go). The views, and the signed lists
// of seals (agreement_quotes.go), are counted in agreement_tally.go. The same answers name their records of reused numbers (agreement_reused.go).
//
// Invariants:
//   - A fact is adopted once most of the listed nodes say it, and dropped once so many deny it that most cannot say it.
//   - Silence changes nothing, and what was adopted outlives a restart.
//   - An initial sync's wait is renewed only by parts of first answers that tell something new, and only while most of the listed nodes send such.
type Agreement struct {
	ground
	// changed is called after a change of Network, or of OnlyQuoted.
	changed func()

	lists        *network.Network  // as the node was given them
	entriesSince env.Time          // when their retired keys last changed
	entries      []network.Retired // of those, or nil until ownEntries needs them
	statement    statement
	views        []*view // in the order of the list
	tally

	// An initial sync waits for the agreement from waitingSince on, or that is Never. It gives up AnswerWait after patientFrom, or after most have last made progress.
	starting                  bool
	waitingSince, patientFrom env.Time
	relisted                  bool // during that wait
	// No block is saved in that wait, until AnswerWait after that progress or heardAt, when a peer was first heard. An initial sync may never get a quorum.
	heardAt env.Time
	holding bool
	suspend int // the number of the last that was seen

	// Peers are asked for quotes in turn. Those count from the end of that hold.
	quotesAsked env.Time
	quotesTurn  uint64
	quotesCount bool

	// The views are written by one job at a time, and from nextSave on.
	nextSave env.Time
}

// newAgreement returns what an earlier run has adopted and heard.
func newAgreement(g ground, changed func()) *Agreement {
	ag := &Agreement{ground: g, changed: changed, tally: newTally(), waitingSince: env.Never}
	g.node.Trust.Serve(wire.WordKeys, ag.serve)
	g.node.Trust.Serve(wire.WordKeyRange, ag.serveRange)
	g.node.Trust.Serve(wire.WordSeals, ag.serveSeals)
	g.node.Trust.Serve(wire.WordSealsPage, ag.serveSealsPage)
	g.node.Trust.Serve(wire.WordReused, ag.serveReused)
	ag.recallFacts()
	ag.SetLists(g.node.Network)
	ag.recallViews()
	return ag
}

// SetLists takes the node's own lists. It follows trust.Nodes.SetNetwork.
func (ag *Agreement) SetLists(n *network.Network) {
	if ag.lists == nil || !slices.Equal(ag.lists.Retired, n.Retired) {
		ag.entriesSince = ag.node.Now()
	}
	ag.lists, ag.entries, ag.statement.candidates, ag.allStale = n, nil, nil, true
	old := ag.views
	ag.views = nil
	for _, key := range ag.node.Trust.Listed() {
		if i := slices.IndexFunc(old, func(v *view) bool { return v.key == key }); i >= 0 {
			ag.views, old = append(ag.views, old[i]), slices.Delete(old, i, i+1)
		} else {
			ag.views = append(ag.views, newView(key))
		}
	}
	for _, v := range old {
		ag.forget(v)
	}
	if len(ag.views) == 0 {
		ag.tally = newTally()
		ag.storeFacts()
	}
}

// Awaited reports whether an initial sync has yet to hear enough of the trusted nodes.
func (ag *Agreement) Awaited() bool { return ag.waitingSince != env.Never }

// holdsBlocks reports whether the trusted nodes may be about to seal any key. That begins with an initial sync or a sleep, and not only at the next review.
func (ag *Agreement) holdsBlocks() bool {
	return len(ag.views) > 0 && (ag.slept() || ag.node.Sync.Starting() && (!ag.starting || ag.holding))
}

func (ag *Agreement) slept() bool { return ag.node.Env.LastSuspend().Number != ag.suspend }

// Review asks the trusted nodes that are due, and counts their answers. It reports whether the initial sync has to begin again.
func (ag *Agreement) Review() (startAgain bool) {
	now, starting := ag.node.Now(), ag.node.Sync.Starting()
	if starting && (!ag.starting || ag.slept()) && len(ag.views) > 0 {
		ag.waitingSince, ag.patientFrom, ag.relisted = now, env.Never, false
		ag.heardAt, ag.holding, ag.quotesCount = env.Never, true, false
		for _, v := range ag.views {
			v.inquiry.Cancel()
			v.endComparison()
			v.fresh, v.due, v.seals.named = false, true, 0
		}
	}
	ag.starting, ag.suspend = starting, ag.node.Env.LastSuspend().Number
	for _, v := range ag.views {
		if v.comparison != nil && ag.node.Unanswered(v.comparison.answered) {
			v.endComparison()
			v.due = true
		}
		due := v.due || ag.Awaited() && !v.fresh && now-v.asked >= log.TickEvery || now-v.asked >= keysEvery && ag.polls(v) ||
			ag.awaitsOnDispute(v) && (v.asked < ag.entriesSince || now-v.asked >= keysEvery)
		if due && !v.inquiry.Open() && v.comparison == nil {
			ag.ask(v)
		}
	}
	if ag.Awaited() || now-ag.countedAt >= log.TickEvery {
		ag.count()
	}
	ag.saveViews()
	return ag.Awaited() && ag.reviewWait()
}

// polls reports whether a trusted node is asked as a matter of routine.
func (ag *Agreement) polls(v *view) bool {
	return ag.pollsAll() || slices.ContainsFunc(ag.node.Trust.Kept(), func(p *peer.Peer) bool { return p.Key == v.key })
}

func (ag *Agreement) pollsAll() bool {
	return ag.node.Trust.SelfListed() || ag.node.Table.BehindSentries()
}

// reviewWait ends an initial sync's wait once the rest can change nothing, or most have made no progress for long.
func (ag *Agreement) reviewWait() (startAgain bool) {
	now, most := ag.node.Now(), ag.node.Trust.Majority()
	if ag.node.Sync.Informed() {
		ag.patientFrom = min(ag.patientFrom, now)
	}
	if ag.heardAt == env.Never && ag.heads.Count(func(r *peers.Row) bool { return r.Peer.Heard > ag.waitingSince }) > 0 {
		ag.heardAt = now
	}
	var times []env.Time
	for _, v := range ag.views {
		times = append(times, v.wait.Since())
	}
	progressed, anyListed := quorum.Highest(times, most)
	if ag.holding && ag.node.Unanswered(max(ag.heardAt, progressed)) {
		ag.quotesCount, ag.allStale = true, true
		ag.count() // while a seal still drops the blocks that wait
		ag.holding = false
	}
	ag.askQuotes()
	unheard := log.Count(ag.views, func(v *view) bool { return !v.fresh })
	if ag.starting && anyListed && (unheard >= most || len(ag.pending) > 0) && !ag.node.Unanswered(max(ag.patientFrom, progressed)) {
		return false
	}
	// The answers that the initial sync has had so far leave out the added keys, and it has long given up on those that it put off.
	again := ag.relisted || now-ag.waitingSince > log.TickEvery && slices.ContainsFunc(ag.heads.Claimed(), (*log.Log).Closed)
	ag.waitingSince, ag.holding = env.Never, false
	return again && ag.starting
}

// compareSums has all trusted nodes asked if one's sums are not this node's. One that keeps differing does that ever more seldom,
// until its sum of the lists changes. So neither the blocks of an open key nor a lasting difference delay a seal.
func (ag *Agreement) compareSums(v *view, w *wire.KeysWord) {
	differs := w.Agreed != ag.sum || v.reused.unseconded
	if !differs || w.Listed != v.listedSum && w.Listed != ag.listedSum {
		v.pause, v.quietUntil = 0, 0
	}
	v.listedSum = w.Listed
	if now := ag.node.Now(); differs && now >= v.quietUntil && !ag.Awaited() {
		v.pause = askAllPause.Next(v.pause)
		v.quietUntil = now + v.pause
		ag.askAll()
	}
}

// askAll makes all trusted nodes due, unless the node asks them as a matter of routine.
func (ag *Agreement) askAll() {
	if ag.pollsAll() {
		return
	}
	for _, v := range ag.views {
		v.due = v.due || ag.node.Now()-v.asked >= log.TickEvery
	}
}
