package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// Reason says why a node is not ready.
type Reason string

// The reasons.
const (
	Starting   Reason = "it is checking its blocks with its peers"
	NoPeers    Reason = "it has no peers"
	NoQuorum   Reason = "too few of its peers have answered"
	Paused     Reason = "it was paused, and is checking its blocks with its peers"
	CutOff     Reason = "it has not heard from its peers"
	Behind     Reason = "it is fetching blocks that it missed"
	StaleList  Reason = "it does not list a producer whose blocks most peers hold, so its network file or members may be out of date"
	CannotSave Reason = "it cannot save blocks"
	CannotRead Reason = "it cannot read a part of its store"
)

// reasonFor returns why a running node is not ready in a phase.
func reasonFor(lapse log.Phase) Reason {
	if lapse == log.Unsaving {
		return CannotSave
	}
	return Behind
}

// cutOffAfter without an answer from any peer counts as a sleep too.
const cutOffAfter = 10 * time.Second

// Why returns why the node is not ready, or nothing.
func (tr *Tracker) Why() Reason {
	s := tr.start
	switch {
	case tr.sync.Asleep():
		return Paused
	case tr.sync.Ready():
		return ""
	case tr.saver.Failing() || tr.node.DiskHangs() || s != nil && tr.keeper.Failing() && !tr.memory.MemorySaved():
		return CannotSave
	case tr.unreadHoldsStart():
		return CannotRead
	case s == nil && tr.phase() == log.Behind && tr.lacksOnlyUnlisted():
		return StaleList
	case s == nil:
		return reasonFor(tr.phase())
	case len(tr.node.Contacts()) == 0 && tr.phase() < log.Waiting:
		return NoPeers
	case (tr.phase() == log.Polling || tr.amongMinority()) && tr.startCause() != CutOff && tr.node.Now()-s.since > log.FreshFor:
		return NoQuorum
	case slices.ContainsFunc(tr.heads.Claimed(), func(l *log.Log) bool { return tr.wants.Owes(l, 0, log.MaxSeq) }) && !s.watchdog.Stalled(tr.node.Env):
		return Behind
	case tr.wants.DefersOwed(), tr.overdue.holding:
		return Behind
	case tr.phase() < log.Waiting && tr.startCause() != CutOff && s.watchdog.Stalled(tr.node.Env):
		return NoQuorum // those that have answered do not serve what they name
	default:
		return tr.startCause()
	}
}

// lacksOnlyUnlisted reports whether the node lags on a producer that it does not list, and is fetching nothing.
func (tr *Tracker) lacksOnlyUnlisted() bool {
	fetches := func(l *log.Log) bool { return tr.wants.Owes(l, 0, l.Through+log.NextInLine) }
	return tr.heads.AnyUnlisted() && !slices.ContainsFunc(tr.heads.Claimed(), fetches) && len(tr.pursuer.UnlistedLags()) > 0
}

// startCause returns why the initial sync began. Being cut off is over once a peer other than a private one answers.
func (tr *Tracker) startCause() Reason {
	answers := func(r *peers.Row) bool {
		return r.Fresh(tr.node.Now()) && !slices.Contains(tr.node.PrivatePeers, r.Peer.Key)
	}
	cause := tr.start.cause
	if cause == CutOff && tr.heads.Count(answers) > 0 {
		return Starting
	}
	return cause
}

// noteUnready logs that a node which was ready has a cause not to be.
func (tr *Tracker) noteUnready(why Reason) {
	if tr.phase() == log.Ready && why != Starting {
		tr.node.Env.Count("became_unready")
		tr.node.Env.Log.Warn("the node is not ready", "why", string(why))
	}
}

// NoticeSleep begins an initial sync at once if the node has slept, so that it misses nothing that arrives before the next tick.
func (tr *Tracker) NoticeSleep() {
	if tr.sync.Asleep() {
		tr.WatchReadiness()
	}
}

// WatchReadiness looks, each tick, for signs that the node has been out of touch.
func (tr *Tracker) WatchReadiness() {
	asleep := tr.sync.Asleep()
	if asleep {
		still := tr.node.Env.LastSuspend()
		tr.node.Woke(min(still.Unclocked, tr.node.Network.LongestHistory()))
		tr.sync.NoteAwake()
		for i := range tr.active {
			tr.active[i].published -= still.Unclocked
		}
	}
	tr.noteTouch()
	tr.memory.CountSilent()
	switch {
	case asleep:
		tr.BeginStart(Paused)
	case tr.sync.Starting():
		tr.logStart()
	case tr.cutOff():
		tr.BeginStart(CutOff)
	default:
		tr.memory.Remember()
	}
}

// noteTouch notes that a contact or a trusted node has been heard lately. In an initial sync any peer that it asks will do, since
// those that make its quorum may not be contacts yet.
func (tr *Tracker) noteTouch() {
	now := tr.node.Now()
	lately := func(p *peer.Peer) bool {
		return now-p.Heard < 2*log.TickEvery && tr.heads.StandsForNetwork(p)
	}
	contacts := tr.node.ContactsAndKept()
	if i := slices.IndexFunc(contacts, lately); i >= 0 {
		tr.inTouch = contacts[i].Heard
		return
	}
	if i := slices.IndexFunc(tr.heads.Rows(), func(r *peers.Row) bool { return lately(r.Peer) }); i >= 0 && tr.sync.Starting() {
		tr.inTouch = tr.heads.Rows()[i].Peer.Heard
	}
}

// cutOff reports whether the node has heard nobody for too long.
func (tr *Tracker) cutOff() bool {
	return tr.node.Now()-tr.inTouch > cutOffAfter && tr.hasSeveralPeers()
}

// hasSeveralPeers reports whether silence points to the node's own link. With few peers it more likely means that they are down.
// But behind sentries the network goes on without them.
func (tr *Tracker) hasSeveralPeers() bool {
	return len(tr.memory.Others()) >= log.Several || tr.node.Table.BehindSentries()
}

// Review ends the initial sync if it can, or else looks for a lapse.
func (tr *Tracker) Review() {
	tr.sync.NoteReview()
	if tr.sync.Starting() {
		tr.reviewStart()
	} else {
		tr.reviewLapse()
	}
	tr.settleForce()
}

// ForceReady is the operator's word that no further peer is to be waited for. The node gets ready as soon
// as its store allows, and stays so until it has a new cause not to be. Call NoticeSleep first.
// The command succeeds if the node is ready before WithdrawForce. Only then are silent contacts waived, and succeeded called.
func (tr *Tracker) ForceReady(succeeded func()) {
	tr.forceSucceeded = succeeded
	if tr.start != nil {
		tr.start.forced = true
		tr.reviewStart()
	} else if tr.phase() == log.Behind && !tr.provenBehind() {
		tr.sync.Advance(log.KeptUp)
		tr.suspected, tr.overdue = env.Never, nil
	}
	tr.settleForce()
}

// settleForce gives a pending ForceReady its effect, if the node is ready.
func (tr *Tracker) settleForce() {
	if succeeded := tr.forceSucceeded; succeeded != nil && tr.sync.Ready() {
		tr.forceSucceeded = nil
		tr.memory.WaiveSilent()
		succeeded()
	}
}

// WithdrawForce takes back a ForceReady that has not made the node ready. The operator is told that it
// failed, so it must not take effect when the disk recovers or the node catches up.
func (tr *Tracker) WithdrawForce() {
	tr.forceSucceeded = nil
	if s := tr.start; s != nil {
		s.forced = false
	}
}

// StartAgain has an initial sync forget what peers have said, and ask them all again.
func (tr *Tracker) StartAgain() { tr.BeginStart(tr.start.cause) }

// ListsChanged notes that the lists of producers have.
func (tr *Tracker) ListsChanged() { tr.listed = tr.node.Now() }

// Poll keeps the table of heads current. It runs each tick.
func (tr *Tracker) Poll() {
	tr.heads.FollowTrusted()
	if tr.sync.Starting() {
		tr.pollAgain()
	} else {
		tr.heads.Poll()
	}
}
