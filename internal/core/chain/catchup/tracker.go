package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// Tracker says whether the node is ready, and if not, why. It alone advances the node's log.Phase.
// A node that begins to run or wakes is not ready until its start has ended (tracker_start.go). From then on it
// is running, and ready unless it has a lapse (tracker_behind.go).
//
// Invariants:
//   - An initial sync ends only with a quorum, or on the operator's word.
//   - Only the initial sync has a say in numbering: a key may sign after it, and a lapse does not undo that.
//   - Silence never clears a suspicion of being behind.
type Tracker struct {
	ground
	sync    *log.Sync // the node's
	wants   *Wants
	saver   *Saver
	bases   *Bases
	endings *Endings
	records *Records
	keeper  *Keeper
	pursuer *Pursuer
	keys    Places

	start *start // nil while the node is running
	// met is the peers that have shaken hands in this turn, and meeting asks them.
	met     []*peer.Peer
	meeting *env.Timer
	// trails is what Trails reports, as of the last review.
	trails bool
	spared sparing // by the last start
	// overdue is nil once the node has been ready since that start, and since it was last behind for want of CPU.
	overdue *overdueWait
	// forceSucceeded is set from a ForceReady until it succeeds or is withdrawn.
	forceSucceeded func()

	inTouch   env.Time // when a peer was last heard, or Never if none has been since a start began or was forced
	suspected env.Time // when a peer was found to hold an overdue block; Never once answers have cleared that
	listed    env.Time // when the lists last changed, or zero
	active    [2]activity
	trailed   env.Time // when an unready node last found that it does not keep up with most peers, or zero
	alarmed   env.Time // when a panel was last asked out of turn
}

// newTracker returns a Tracker. Call BeginStart before any event.
func newTracker(g ground, endings *Endings, wants *Wants, keeper *Keeper, bases *Bases, pursuer *Pursuer, records *Records, keys Places) *Tracker {
	tr := &Tracker{
		ground: g, endings: endings, wants: wants, saver: wants.saver, keeper: keeper, bases: bases,
		pursuer: pursuer, records: records, keys: keys, sync: &g.node.Sync,
	}
	tr.meeting = g.node.Env.NewTimer(tr.askMet)
	return tr
}

func (tr *Tracker) phase() log.Phase { return tr.sync.Phase() }

// Places is where each key that signs here stands in its own history. Only an initial sync can tell.
type Places interface {
	// ForgetPlaces is called when an initial sync begins, and TakePlaces when it ends.
	ForgetPlaces()
	TakePlaces(forced bool)
	// HoleWatchdogs returns those of the blocks that the keys lack.
	HoleWatchdogs() []*Watchdog
}
