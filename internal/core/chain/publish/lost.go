package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// holeState is what is known of the lowest block that a key of this node lacks.
type holeState uint8

const (
	// coming: peers serve the block, or have not had ServiceWindow to.
	coming holeState = iota
	// unoffered: nobody offered it when it was found missing. The peers are asked, and the key's drafts wait for them.
	unoffered
	// stalled: it is not being served, and is not known to be lost. The peers are asked again and again.
	stalled
	// lost: a quorum has answered without it, and no chosen peer that still answers claims it.
	lost
)

// hole is the lowest number below a key's latest header of which no block is held.
type hole struct {
	seq        uint64 // zero if there is none
	state      holeState
	watchdog   catchup.Watchdog
	holder     ident.Key // a peer that claims a stalled block, or zero
	askedSince env.Time  // the time for which sentries have a question
	// answersFrom is from when their answers count.
	answersFrom env.Time
	// unclaimed is the number up to which the answers that made a block lost claimed no other.
	unclaimed uint64
	// damagedThrough is the key's latest number when a block was last found lost, or zero. A hole up to there is
	// no live block on its way, so the peers are asked as soon as none offers it. asked says that they have been.
	damagedThrough uint64
	asked          bool
	// waived is the operator's word that no peer is to be waited for. It ends when one serves a block after all.
	waived bool
}

func (h *hole) inQuestion() bool { return h.state == unoffered || h.state == stalled }

// Withheld is a block of one of the node's keys that it lacks and does not get, and that is not known to be lost.
type Withheld struct {
	Producer ident.Key
	Seq      uint64
	// Holder is a peer that claims the block. It is zero if none does, and too few have answered.
	Holder ident.Key
}

// askAbout has the peers asked about a hole at once.
func (ks *Keys) askAbout(h *hole) {
	h.state = unoffered
	h.watchdog.Reset(ks.node.Now() - log.ServiceWindow)
	ks.node.ReviewWithin(0)
}

// watchHole notes which block a key lacks, and whether it is coming after all.
func (ks *Keys) watchHole(p *publisher, l *log.Log) {
	h, next, now := &p.place.hole, l.Through+1, ks.node.Now()
	before := h.state
	switch {
	case next > l.Top:
		*h = hole{}
	case h.state == lost && next > h.seq && (h.waived || !ks.holeOffered(l)):
		h.seq = next
		if next > h.unclaimed {
			ks.askAbout(h)
		}
	case h.seq != next:
		*h = hole{seq: next, damagedThrough: h.damagedThrough}
		h.watchdog.Expect(now)
	case ks.holeWaitsHere(l):
		h.state = coming
		h.watchdog.Reset(now)
	case h.state == coming && next <= h.damagedThrough && !h.asked && !ks.holeOffered(l):
		h.asked = true
		ks.askAbout(h)
	case !h.watchdog.Stalled(ks.node.Env):
		h.state, h.waived = coming, false
	case h.state == coming || h.state == lost && !h.waived && ks.wants.HolderOfHole(l) != nil:
		h.state = stalled
	}
	if before == unoffered && h.state != unoffered {
		ks.resume.Within(0)
	}
}

// reviewHole asks all contacts about a block that is not being served, and reports whether it has to go on asking.
// Slow service and refusals for want of upload say nothing: only answers make a block lost.
func (ks *Keys) reviewHole(p *publisher, l *log.Log) (asking bool) {
	ks.watchHole(p, l)
	h, now := &p.place.hole, ks.node.Now()
	if !h.inQuestion() {
		return false
	}
	since := h.watchdog.Deadline()
	if h.askedSince != since && ks.node.Table.BehindSentries() {
		h.askedSince, h.answersFrom = since, ks.newQuestion()
	}
	allAsked, answered := ks.askForLost(p, max(since, h.answersFrom))
	holder := ks.wants.HolderOfHole(l)
	// A peer that the node did not choose cannot keep a block from being lost for long.
	offered := ks.holeOffered(l) && !ks.node.Unanswered(since)
	before := h.state
	h.holder = ident.Key{}
	switch {
	case h.waived || answered && holder == nil && !offered:
		h.state, h.unclaimed = lost, ks.wants.UnclaimedThrough(l)
		h.damagedThrough = l.Top
		ks.node.Env.Log.Error("a block of this node is lost, so no later one can be confirmed", "producer", p.Key, "seq", h.seq)
	case holder != nil:
		h.state, h.holder = stalled, holder.Key
	case ks.node.Unanswered(since):
		h.state = stalled
	}
	if h.state == stalled && allAsked && now-since >= 2*log.AnswerWait {
		h.watchdog.Reset(now - log.ServiceWindow) // ask again
	}
	if before == unoffered && h.state != unoffered {
		ks.resume.Within(0)
	}
	return true
}

// newQuestion begins a question about lost blocks, and returns from when answers count. Sentries have to ask their own
// peers first, and a Digest that has left before did not tell them to.
func (ks *Keys) newQuestion() env.Time {
	if !ks.node.Table.BehindSentries() {
		return ks.node.Now()
	}
	ks.question = ks.node.Env.Rand.Uint32() | 1
	return ks.node.Now() + 1
}

// askForLost asks the contacts that have not been asked since a time. It reports whether each has
// answered or is silent, and whether the answers are enough to call a block lost.
func (ks *Keys) askForLost(p *publisher, since env.Time) (allAsked, answered bool) {
	allAsked = ks.records.AskAround(p.Key, since)
	return allAsked, allAsked && !p.place.unfollowed && ks.memory.Quorum(func(r *peers.Row) bool { return r.AsOf >= since && !r.Blind })
}

// reviewLostVersions ends the waits for pending blocks that the disk has lost and no peer has, where another version
// fills their number. Such a block leaves no hole, and only its caller can bring it back. It reports whether it has to go on asking.
func (ks *Keys) reviewLostVersions(p *publisher, l *log.Log) (asking bool) {
	missing := func(b *pending) bool {
		h := b.header
		return l.Base <= h.Seq && h.Seq <= l.Through && !ks.node.Store.Has(h) && !ks.wants.Owes(l, h.Seq, h.Seq)
	}
	if len(p.damaged) == 0 || !slices.ContainsFunc(p.pending, missing) {
		p.place.versionMissed = 0
		return false
	}
	if p.place.versionMissed == 0 {
		p.place.versionMissed = ks.newQuestion()
	}
	if _, answered := ks.askForLost(p, p.place.versionMissed); !answered || ks.heads.HasOpenClaim(l) {
		return true
	}
	p.pending = slices.DeleteFunc(p.pending, func(b *pending) bool {
		if !missing(b) {
			return false
		}
		outcome := ks.progress(p, b.header, false)
		outcome.Err = &LostError{Producer: p.Key, Seq: b.header.Seq}
		b.tell(outcome)
		return true
	})
	return true
}

// holeOffered reports whether any peer offers the next block of a history, or the start of the history is being moved past it.
func (ks *Keys) holeOffered(l *log.Log) bool {
	next := l.Through + 1
	return ks.wants.Owes(l, next, next) || ks.holeWaitsHere(l) || ks.wants.HolderOfHole(l) != nil
}

// holeWaitsHere reports whether the next block of a history waits for this node itself: for its disk,
// its limits, or its search for the base.
func (ks *Keys) holeWaitsHere(l *log.Log) bool {
	wants, _ := ks.wants.Between(l, l.Through+1, l.Through+1)
	return slices.ContainsFunc(wants, func(w *catchup.Want) bool { return w.Whole() }) || ks.bases.MoveAgreed(l) ||
		ks.limiter.LimitOf(l) != "" && slices.ContainsFunc(ks.heads.Claims(l), func(cl *peers.Claim) bool { return cl.Through > l.Through })
}

// WaiveHoles makes lost blocks of those that the node's keys lack and do not get. They do without the skipped ones
// that are lost, and sign in spite of deferred ones and of silent trusted nodes.
func (ks *Keys) WaiveHoles() {
	for _, p := range ks.keys {
		if p.survey.inquiry != nil {
			p.survey.end()
			ks.resume.Within(0)
		}
		if p.place.deferred { // peers hold those blocks
			p.place.deferred = false
			continue
		}
		if lost := ks.Lost(p.Key); lost != nil && lost.Skipped {
			p.forgone = lost.Seq
		}
		if h := &p.place.hole; h.inQuestion() {
			h.waived = true
			ks.node.ReviewWithin(0)
		}
	}
}

// Lost returns the block of one of the node's keys that has to be replaced, or nil.
func (ks *Keys) Lost(producer ident.Key) *LostError {
	if p, l := ks.publisher(producer), ks.logs.Of(producer); p != nil && l != nil {
		return ks.lost(p, l)
	}
	return nil
}

// lost returns the block that keeps a key's later ones from being confirmed, or nil.
func (ks *Keys) lost(p *publisher, l *log.Log) *LostError {
	ks.watchHole(p, l)
	if p.place.hole.state != lost {
		return ks.lostPredecessor(p, l)
	}
	return &LostError{Producer: p.Key, Seq: p.place.hole.seq}
}

// withheld returns the block that a key has lacked for ServiceWindow or more without a verdict, or nil.
func (p *publisher) withheld() *Withheld {
	if h := &p.place.hole; h.state == stalled && !p.place.deferred {
		return &Withheld{p.Key, h.seq, h.holder}
	}
	return nil
}

// HoleWatchdogs returns those of the blocks that the keys lack.
func (ks *Keys) HoleWatchdogs() (all []*catchup.Watchdog) {
	for _, p := range ks.keys {
		if p.place.hole.seq != 0 {
			all = append(all, &p.place.hole.watchdog)
		}
	}
	return all
}

// NoteDamaged keeps the header of a block that the disk has lost, if its key signs here.
func (ks *Keys) NoteDamaged(h *block.Header) {
	if p := ks.publisher(h.Producer); p != nil {
		p.damaged = env.AppendLatest(p.damaged, maxPending, h)
	}
}
