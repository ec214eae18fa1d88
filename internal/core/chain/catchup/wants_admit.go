package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (

	// maxWants bounds the headers of one producer whose bodies are awaited. The NextInLine numbers
	// after the last one held are let in regardless, so that the far ones cannot shut them out. So are
	// as many live blocks, so that a backlog which nobody serves cannot. Those grow old in their turn
	// if the disk is full, so hardMaxWants ends that exception. Both grow by what the producer has earned.
	// Of allWants, for all producers, none takes more than it leaves.
	allWants       = 8192
	maxWants       = 512
	hardMaxWants   = 2 * maxWants
	maxUndelivered = 8
	// maxSiblings bounds the headers awaited for one number.
	maxSiblings = 2 * store.MaxVersions
	// largestShed bounds the blocks that a swamped node sheds. Larger ones fill whole turns on a node that keeps up, and cost peers more to serve.
	largestShed = 64 << 10
)

// Admit implements bulk.Owner.
func (ws *Wants) Admit(h *block.Header) spread.Verdict {
	if int(h.Beta) > ws.node.Network.Beta {
		return ws.refuse("drop_block_beta")
	}
	w, verdict := ws.judge(h, 0, 0, true)
	if verdict == spread.Wanted && w.Pending && ws.node.Now()-w.Noted < bulk.MaxHold {
		return spread.Pending
	}
	if verdict == spread.Wanted && (w.Deferred || w.rejected) {
		return spread.Refused
	}
	return verdict
}

func (ws *Wants) refuse(cause env.Counter) spread.Verdict {
	ws.node.Env.Count(cause)
	return spread.Refused
}

// consider judges a header to which a peer gives an age. If it is Wanted, it is now among the wants.
func (ws *Wants) consider(h *block.Header, age, downtime time.Duration) (*Want, spread.Verdict) {
	return ws.judge(h, age, downtime, false)
}

// judge is consider for pushed headers too. The signature is checked last, so repeats cost little.
func (ws *Wants) judge(h *block.Header, age, downtime time.Duration, pushed bool) (*Want, spread.Verdict) {
	l, now, ref := ws.logs.Of(h.Producer), ws.node.Now(), h.Ref()
	if r := ws.announcements.byRef[ref]; r != nil {
		r.heldUntil = 0
	}
	if l == nil || !h.WellFormed() {
		return nil, ws.refuse("drop_block_unlisted")
	}
	if known := ws.node.Store.HeaderByRef(ref); known != nil {
		if pushed && ws.node.Store.Passed(known) {
			return nil, ws.refuse("drop_block_rejected")
		}
		return nil, ws.recognise(h, known, spread.Held)
	}
	if w := ws.byRef[ref]; w != nil {
		verdict := ws.recognise(h, w.Header, spread.Wanted)
		// Only new blocks are pushed, whatever a peer has said of this one's age.
		if verdict == spread.Wanted && pushed && !w.Pushed {
			w.Pushed, w.Born, w.Downtime = true, max(w.Born, now-log.PushGrace), 0
		}
		return w, verdict
	}
	if pushed && l.Closed() {
		return nil, ws.refuse("drop_block_retired") // it is fetched if it may be
	}
	if pushed && ws.sheds(l, h) {
		return nil, ws.refuse("drop_block_behind_gap") // it is fetched in its turn
	}
	anyVerdict := ws.needsRejected(h) || ws.versions.asked(h)
	if ws.staysRejected(l, h, ref, now) && !anyVerdict {
		if h.Seq < l.Base && !l.Passed(h.Seq) && !slices.ContainsFunc(ws.validation.rejected[l.Key], h.SameBlock) && ws.node.Genuine(h) {
			ws.noteRejected(l, h) // a stream waits for it again, and takesBelowBase must step over it
		}
		return nil, ws.refuse("drop_block_rejected")
	}
	if cause := ws.refusal(l, h, age); cause != "" {
		ws.noteUnadmitted(l, h, ref, age)
		return nil, ws.refuse(cause)
	}
	usage, charged, over := ws.limiter.Quote(l, h, age+downtime, ws.backlogs.Of(l).unsaved)
	if over == "" && pushed && !ws.limiter.ChargePush(&usage, h) {
		return nil, ws.refuse("drop_block_rate") // it is fetched instead
	}
	// Only a genuine header marks its producer as limited, and one a second keeps the mark. A higher one is news to reads.
	if over == "" || !ws.limiter.Marked(l, h, over) {
		if !ws.node.Genuine(h) {
			return nil, spread.Forged
		} else if over != "" {
			ws.limiter.NoteRefused(l, h, age+downtime, over)
		}
	}
	if over != "" {
		return nil, ws.refuse("drop_block_" + env.Counter(over)) // it is fetched when there is room
	}
	verdict := ws.validate(l, h)
	if verdict == judge.Reject && !anyVerdict {
		ws.noteRejectedAge(l, ref, age+downtime)
		return nil, ws.refuse("drop_block_rejected")
	}
	ws.limiter.Commit(l, usage)
	news := ws.node.Sync.Ready() && h.Seq >= l.Top && h.Seq > max(l.Through, ws.backlogs.Of(l).old)
	if news {
		age = min(age, ws.greatestAge(h))
	}
	if h.Seq < ws.logs.LowestNeeded(l) {
		ws.logs.ReclaimFrom(l, h.Seq)
	}
	w := ws.want(l, h, ref, age)
	w.charged, w.Pushed, w.news = charged, pushed, news
	w.asked = ws.versions.asked(h)
	ws.noteVerdict(w, verdict)
	if w.Deferred {
		ws.postpone(w)
	} else {
		ws.proceed(w)
	}
	return w, spread.Wanted
}

// sheds reports whether a node that cannot take every push does without this one, since no stream could reach it. Its socket would else
// choose at random, and soon leave a gap in every stream. So the keys that have none keep their pushes, and the others are pulled in order.
// A ready node sheds nothing: pulls cost more than pushes, so it might never catch up. And one header above a gap is always taken,
// as the proof that the node is behind. See journal/swamped.md.
func (ws *Wants) sheds(l *log.Log, h *block.Header) bool {
	if h.Size > largestShed || l.Top <= l.Through || ws.node.Sync.Phase() != log.Behind || !ws.node.Env.Swamped() {
		return false
	}
	awaited, _ := ws.Between(l, l.Through+1, h.Seq-1)
	return h.Seq > l.Held()+uint64(len(awaited))+1
}

// greatestAge bounds the age of a block that is news to a ready node, by what the node has seen itself:
// its peers did not have it when it started, and it followed its predecessor.
func (ws *Wants) greatestAge(h *block.Header) time.Duration {
	now := ws.node.Now()
	age := now - ws.node.Started
	if before := ws.node.Store.FindHeader(h.Producer, h.Seq-1, h.Prev); before != nil {
		since, _ := ws.node.Store.Age(before, now)
		age = min(age, since)
	}
	return age
}

// recognise returns same for a header that says what a known one with its Ref does.
func (ws *Wants) recognise(h, known *block.Header, same spread.Verdict) spread.Verdict {
	switch {
	case *h == *known:
		return same
	case !h.SameBlock(known):
		return ws.refuse("drop_block_ref_taken")
	case ws.node.Genuine(h):
		return same
	}
	return spread.Forged
}

// refusal returns why a new header is of no use, if it is not.
func (ws *Wants) refusal(l *log.Log, h *block.Header, age time.Duration) env.Counter {
	siblings, _ := ws.Between(l, h.Seq, h.Seq)
	switch {
	case !ws.endings.Permits(l, h):
		return "drop_block_retired"
	case h.Seq < ws.logs.LowestNeeded(l) && !ws.mayBeSibling(l, h, age) && !ws.versions.asked(h):
		return "drop_block_too_old"
	case h.Seq > ws.Horizon(l):
		return "drop_block_far_future"
	case h.Seq < ws.logs.Base(l) && !ws.takesBelowBase(l, h):
		return "drop_block_too_many_awaited"
	case ws.named(l, h):
		return ""
	case !ws.node.Store.Accepts(h) || len(siblings) >= maxSiblings:
		return "drop_block_versions"
	case len(ws.Of(l)) < min(ws.wantLimit(l), allWants-len(ws.byRef)) || h.Seq > l.Through && h.Seq <= l.Through+log.NextInLine:
	case age >= log.LateAfter || len(ws.Of(l)) >= hardMaxWants+ws.backlogs.Of(l).earned || ws.liveWants(l, ws.node.Now()) >= log.NextInLine:
		return "drop_block_too_many_awaited"
	}
	return ""
}

// takesBelowBase reports whether a block is to be fetched for a stream now. Such blocks are taken in order, since
// only headers tell how many bytes lie between it and the stream.
func (ws *Wants) takesBelowBase(l *log.Log, h *block.Header) bool {
	before, _ := ws.Between(l, h.Seq-1, h.Seq-1)
	inOrder := h.Seq == l.Below || len(before) > 0 || len(ws.node.Store.Headers(l.Key, h.Seq-1)) > 0 ||
		slices.ContainsFunc(ws.validation.rejected[l.Key], func(r *block.Header) bool { return r.Seq == h.Seq-1 })
	alone := h.Seq < ws.logs.LowestNeeded(l) || ws.versions.asked(h) // the search for a hole does not bring it; see mayBeSibling
	return (alone || inOrder && ws.inReach(l, h.Seq)) && ws.node.Store.RoomBelowBase(h, ws.awaitedBelow(l, ws.logs.Base(l)))
}

func (ws *Wants) inReach(l *log.Log, seq uint64) bool {
	return ws.node.Store.Leases.InReach(l.Key, seq, ws.awaitedBelow(l, seq))
}

// awaitedBelow returns the bytes of the blocks below a number that are being fetched.
func (ws *Wants) awaitedBelow(l *log.Log, seq uint64) (bytes int64) {
	wants, _ := ws.Between(l, 0, seq-1)
	for _, w := range wants {
		bytes += int64(w.Header.Size)
	}
	return bytes
}

func (ws *Wants) liveWants(l *log.Log, now env.Time) (n int) {
	for _, w := range ws.Of(l) {
		if now-w.Born < log.LateAfter {
			n++
		}
	}
	return n
}

// wantLimit is small for a producer whose headers keep turning out to have no body.
func (ws *Wants) wantLimit(l *log.Log) int {
	if ws.backlogs.Of(l).undelivered >= maxUndelivered {
		return log.NextInLine
	}
	return maxWants + ws.backlogs.Of(l).earned
}

// Horizon is the highest number that a producer within its limits can have reached. It also counts from where
// peers' history begins, since the base may not move there until a later block is held.
func (ws *Wants) Horizon(l *log.Log) uint64 {
	return min(log.MaxSeq, max(l.Through, ws.backlogs.Of(l).peerBase)+log.NextInLine+ws.node.BlocksIn(ws.node.Network.LongestHistory()))
}

// named reports whether a held successor, the network file or the application names h, and no version that is held or
// awaited will do instead. No bound on versions keeps such a block out.
func (ws *Wants) named(l *log.Log, h *block.Header) bool {
	others := ws.node.Store.Headers(l.Key, h.Seq)
	siblings, _ := ws.Between(l, h.Seq, h.Seq)
	for _, w := range siblings {
		others = append(others, w.Header)
	}
	return h.NeededBy(ws.node.Store.Headers(l.Key, h.Seq+1), others) ||
		(ws.endings.Ends(l, h) || ws.versions.asked(h)) && !slices.ContainsFunc(others, func(other *block.Header) bool { return other.Hash == h.Hash })
}

// mayBeSibling reports whether a block below the base is taken though no stream waits for it. A reader that has
// passed a number cannot know that it lacks another version. So a version inside the window is taken from the forks that
// peers list, whether its number has expired here, came before the node joined, or lies under a checkpoint.
// So is any that they still retain, for a reader from before the node's history.
// So is another label for a body that it holds only as rejected, and a version of any age that a consumer is owed.
// One that the node has itself pruned is no news to its readers, and would take the room of the blocks that they wait for.
func (ws *Wants) mayBeSibling(l *log.Log, h *block.Header, age time.Duration) bool {
	limit := ws.node.Store.Reach(ws.node.Now())
	if ws.node.Store.Leases.SiblingsWanted(l.Key) {
		limit += ws.node.Store.Grace()
	}
	fresh := (age <= limit || ws.relabels(h) || ws.node.Store.Leases.OwesSiblings(l.Key, h.Seq)) && !ws.node.Store.LatelyPruned(h)
	return fresh && (ws.heads.ClaimsSibling(l, h.Seq) || len(ws.node.Store.Headers(l.Key, h.Seq)) > 0)
}

// NotePeerBase takes the base that a chosen peer reports.
func (ws *Wants) NotePeerBase(l *log.Log, base uint64) {
	b := ws.backlogs.Of(l)
	b.peerBase = max(b.peerBase, base)
}
