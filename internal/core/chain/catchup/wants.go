package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// Wants is the blocks that the node has heard of and has yet to save. It has most of the methods of a bulk.Owner.
//
// Invariants:
//   - Every want has a genuine header that was within its producer's limits.
//   - The wants, and the bytes that wait for the disk, are bounded for each producer.
//   - A block is announced, and reported as saved, only once it is on disk with its body.
type Wants struct {
	ground
	saver    *Saver
	versions *VersionSearches
	endings  *Endings
	progress Progress
	receipts Receipts

	application   func(*block.Header) judge.Verdict // or nil
	byRef         map[block.Ref]*Want
	backlogs      log.Slot[backlog]
	announcements announcements
	validation    validation
	hints         hintJudge
	bodies        bodies
	ranBefore     bool // the store is from an earlier run
}

// newWants returns a Wants that awaits nothing, with its Saver and VersionSearches.
func newWants(g ground, endings *Endings, c Config) *Wants {
	ws := &Wants{ground: g, endings: endings, progress: c.Progress, receipts: c.Receipts, ranBefore: g.node.Store.Begun()}
	ws.application, ws.byRef = c.Validate, map[block.Ref]*Want{}
	ws.validation.rejected = rejections{}
	ws.RememberRejections(sharedRejections)
	ws.announcements = announcements{byRef: map[block.Ref]*announcement{}}
	ws.validation.timer = ws.node.Env.NewTimer(ws.reconsider)
	ws.bodies = bodies{byRef: map[block.Ref]*need{}, timer: ws.node.Env.NewTimer(ws.reviewBodies)}
	ws.saver, ws.versions = newSaver(ws, c.Saved), newVersionSearches(g)
	return ws
}

// backlog is what is awaited of one producer, and what has become of its earlier headers.
type backlog struct {
	wants            []*Want         // by sequence number
	earned           int             // how many of them the limits leave out
	agesUnchecked    bool            // checkAges is about to run
	unserved         []*unserved     // oldest first
	unadmitted       []unadmitted    // oldest first
	rejected         []block.Ref     // by the application; oldest first
	rejectedAt       []publication   // of some of those
	doubted          uint64          // the shared rejections up to this serial no longer stand
	soughtInVain     []block.Ref     // blocks whose missing predecessors no peer has supplied; oldest first
	rejectedSiblings []*block.Header // those of them whose numbers are held; latest first
	judged           [2]env.Time     // when it last rejected the next block, and the one that a stream needs below the base
	survey           survey
	search           bodySearch
	labelsFrom       uint64   // where SeekOtherLabels goes on
	undelivered      int      // failures to deliver since a block last arrived
	old              uint64   // the highest number that was overdue when it was listed
	earlier          uint64   // the highest number of a header that may be from before this run
	peerBase         uint64   // the highest base that a chosen peer has reported
	unsaved          int      // bytes that wait for the disk
	refused          env.Time // when the disk last refused one of its blocks, or zero
}

// Progress follows how catching up goes. It stands for the parts that begin and end the fetches: the Pursuer and the Tracker.
type Progress interface {
	// OnJudged takes the part of a peer's answer that has waited for the application's verdict.
	OnJudged(l *log.Log, lister *peer.Peer, got Listing)
	// CreditBody counts a body that has come whole.
	CreditBody(w *Want, size int)
	// NoteSaved follows a block's save.
	NoteSaved(l *log.Log, h *block.Header, published env.Time)
	// StartSuspectsOld reports whether a block may be from before this run.
	StartSuspectsOld(l *log.Log, seq uint64) bool
	// Alarm has a running node ask more peers for their heads.
	Alarm()
}

// Receipts holds producers' requests for receipts until their blocks are decided.
type Receipts interface {
	// AnswerRequests follows a save.
	AnswerRequests(*log.Log)
	// ObjectToRequests follows a rejection.
	ObjectToRequests(*log.Log)
}
