package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// More headers are asked for while a producer has fewer wants than listAhead and what it has earned. Once all together
	// have manyWants, the limit is NextInLine.
	listAhead = 128
	manyWants = 4096
	// It takes many small blocks to fill a path. So each that is pulled and saved earns room for as many more
	// as make earnedBytes, up to maxGrowth, until none is awaited. Headers whose bodies do not come earn nothing.
	earnedBytes, maxGrowth, maxEarned = 64 << 10, 8, manyWants / 2
	// maxListers is how many peers get the credit for one verdict.
	maxListers = 2 * log.Panel
	// branchBack is how far below a missing named version its branch is listed.
	branchBack = log.MaxEntries - 1
)

// RoomToList reports whether more of a producer's headers are to be asked for.
func (ws *Wants) RoomToList(l *log.Log) bool { return ws.Room(l) > 0 }

// Room returns how many more of a producer's headers are to be asked for.
func (ws *Wants) Room(l *log.Log) int {
	awaited := len(ws.Of(l))
	return max(log.NextInLine-awaited, min(listAhead+ws.backlogs.Of(l).earned-awaited, manyWants-len(ws.byRef)))
}

// earn follows the saving of a pulled block.
func (b *backlog) earn(h *block.Header) {
	if len(b.wants) > 0 {
		b.earned = min(b.earned+min(earnedBytes/int(h.Size), maxGrowth), maxEarned)
	}
}

// Gaps returns the numbers from first to last that the node needs and knows no holder of. An awaited version
// does not stand for its number against a peer that lacks it, since that peer may have another.
func (ws *Wants) Gaps(l *log.Log, of *peer.Peer, first, last uint64) (spans []wire.Span) {
	next := max(ws.logs.LowestNeeded(l), first)
	last = min(last, ws.Horizon(l))
	skip := func(known store.Range) {
		if next < known.First && next <= last {
			spans = append(spans, wire.Span{First: next, Last: min(known.First-1, last)})
		}
		next = max(next, known.Last+1)
	}
	held := ws.node.Store.Ranges(l.Key)
	wants, _ := ws.Between(l, next, last)
	for _, w := range wants {
		for ; len(held) > 0 && held[0].First <= w.Header.Seq; held = held[1:] {
			skip(held[0])
		}
		if w.Owed() && !w.LackedBy(of) {
			skip(store.Range{First: w.Header.Seq, Last: w.Header.Seq})
		}
	}
	for _, r := range append(held, store.Range{First: last + 1, Last: last + 1}) {
		skip(r)
	}
	return spans
}

// Newest returns the highest gaps up to top, as far down as they may be live blocks. A node that is
// far behind lists from the bottom up, and would come to them too late. None up to spared is asked for.
func (ws *Wants) Newest(l *log.Log, of *peer.Peer, spared, top uint64) (spans []wire.Span) {
	left := uint64(log.MaxEntries)
	for _, s := range slices.Backward(ws.Gaps(l, of, max(ws.backlogs.Of(l).old, l.Through+log.NextInLine, spared)+1, top)) {
		if left == 0 || len(spans) == log.MaxSpans {
			break
		}
		n := min(left, s.Last-s.First+1)
		spans, left = append(spans, wire.Span{First: s.Last - n + 1, Last: s.Last}), left-n
	}
	return spans
}

// Missing returns the lowest gaps from first to last that there is room for.
func (ws *Wants) Missing(l *log.Log, of *peer.Peer, first, last uint64) []wire.Span {
	if !ws.RoomToList(l) {
		last = min(last, l.Through+log.NextInLine)
	}
	spans := ws.Gaps(l, of, first, last)
	if len(spans) > 0 && spans[0].First < l.Base && !ws.inReach(l, spans[0].First) {
		spans = ws.Gaps(l, of, l.Base, last)
	}
	return spans[:min(len(spans), log.MaxSpans/2-2)]
}

// MissingNamed returns some numbers of which the node needs another version, and then the numbers below each.
// They are drawn at random, since a named version may be lost, and must not keep the others from their turn.
func (ws *Wants) MissingNamed(l *log.Log) (spans []wire.Span) {
	unlinked := ws.node.Store.Unlinked(l.Key)
	ws.node.Env.Rand.Shuffle(len(unlinked), func(i, j int) { unlinked[i], unlinked[j] = unlinked[j], unlinked[i] })
	var branches []wire.Span
	for _, seq := range unlinked[:min(len(unlinked), log.MaxSpans/4)] {
		awaited, _ := ws.Between(l, seq, seq)
		next := ws.node.Store.Headers(l.Key, seq+1)
		coming := func(w *Want) bool {
			return w.Owed() && slices.ContainsFunc(next, func(h *block.Header) bool { return h.Follows(w.Header) })
		}
		if seq >= l.Base && !slices.ContainsFunc(awaited, coming) {
			spans = append(spans, wire.Span{First: seq, Last: seq})
			if seq > l.Base {
				branches = append(branches, wire.Span{First: max(seq, l.Base+branchBack) - branchBack, Last: seq - 1})
			}
		}
	}
	return append(spans, branches...)
}

// InMs returns an age as the wire has it.
func InMs(d time.Duration) uint32 { return uint32(min(d.Milliseconds(), math.MaxUint32)) }

// keptOut reports whether the node will take a refused header once it has room, and whether its producer is to blame.
func (ws *Wants) keptOut(l *log.Log, h *block.Header, age, downtime time.Duration) (needed, overLimit bool) {
	awaited := ws.backlogs.Of(l)
	if ws.HasRejected(l, h) {
		return false, false
	}
	if cause := ws.refusal(l, h, age); cause != "" {
		// A block that is sought for a stream may wait for the search below it, and that for the end of an initial sync.
		sought := ws.logs.LowestNeeded(l) <= h.Seq && h.Seq < l.Base
		return cause == "drop_block_too_many_awaited" && !sought, false
	}
	_, _, over := ws.limiter.Quote(l, h, age+downtime, awaited.unsaved)
	return over != "", over != "" && ws.limiter.Greedy(l)
}

// Listing is what one datagram of Headers has brought.
type Listing struct {
	Served bool // a block that peers are believed to serve, or the start of the history
	Needed bool // a block that the node takes, or will once it has room
	// Surveyed is the lowest number of a rejected block that has taken the survey further than ever, or zero.
	Surveyed uint64
	// SiblingFor is the greatest age of a needed block whose number is held in another version, or zero.
	SiblingFor time.Duration
	OverLimit  bool // a block that the producer's limits kept out
}

// TakeListed judges a block that a peer has listed, and adds it to got. It reports false if the header is forged.
func (ws *Wants) TakeListed(l *log.Log, from *peer.Peer, e *wire.Entry, got *Listing) (genuine bool) {
	awaited := ws.backlogs.Of(l)
	h, age, now := &e.Header, time.Duration(e.AgeMs)*time.Millisecond, ws.node.Now()
	downtime, doubted := time.Duration(e.DownMs)*time.Millisecond, time.Duration(0)
	// Below the base only its age keeps an expired sibling out, so to lower it would keep that alive among the nodes.
	if h.Seq >= l.Base && !ws.heads.PlausibleAge(l, from, h.Seq, age) {
		age, doubted = log.LateAfter, age-log.LateAfter
	}
	ws.limiter.AllowMissed(l, age+downtime)
	ws.limiter.Measure(l, from, h, age+downtime)
	downtime += doubted // which expires nothing, but lets a full disk drop the block once most peers have
	if h.Seq < ws.logs.LowestNeeded(l) && age+downtime > ws.node.Store.Reach(now) {
		age, downtime = age+downtime, 0 // it is no late sibling, though its holder's clock has stood
	}
	first := ws.byRef[h.Ref()] == nil
	if !e.Passed {
		ws.noteBodyHolder(h.Ref(), from)
	}
	w, verdict := ws.consider(h, age, downtime)
	if verdict == spread.Forged {
		from.Forged(now)
		return false
	}
	needed := verdict == spread.Wanted && !w.replaced
	if verdict == spread.Refused {
		var overLimit bool
		needed, overLimit = ws.keptOut(l, h, age, downtime)
		got.OverLimit = got.OverLimit || overLimit
		ws.noteSurveyed(l, h, got)
		if needed {
			got.Needed = true
			ws.versions.cancel(h)
		}
	}
	if needed && len(ws.node.Store.Headers(l.Key, h.Seq)) > 0 {
		got.SiblingFor = max(got.SiblingFor, age, 1)
	}
	if verdict != spread.Wanted {
		return true
	}
	if age >= log.LateAfter {
		awaited.old = max(awaited.old, h.Seq)
		ws.demote(l, from, h.Seq)
	}
	// The lowest age counts: too low a one costs disk for a while, too high a one could cost a block.
	if now-age >= w.Born {
		w.Born, w.Downtime = now-age, downtime
	} else if w.news && !w.Pushed && w.Noted == now {
		// Its age was cut down for retention. Whoever catches up from this node still needs the rest.
		w.Downtime = w.Born - (now - age) + downtime
	}
	ws.noteAge(w, from, first)
	if !e.Passed {
		ws.Offer(w, from)
	}
	if by := (lister{from, e.Passed}); !w.Pending {
		ws.credit(w, by, first, got)
	} else if w.passedByPeer = w.passedByPeer || e.Passed; !slices.Contains(w.listers, by) {
		w.listers = env.AppendLatest(w.listers, maxListers, by)
	}
	return true
}

// lister is a peer that has listed a block, and whether as one that it has passed.
type lister struct {
	peer   *peer.Peer
	passed bool
}

// credit enters a want that has its verdict. To list a deferred one again is no service, or the lists would follow each other without a pause.
// Nor is it to list one without its body, and such a block is needed only while a holder may yet be found.
func (ws *Wants) credit(w *Want, by lister, first bool, got *Listing) {
	if by.passed && !ws.takePassed(w) {
		return
	}
	got.Needed = got.Needed || !w.replaced
	if !by.passed || w.passing {
		got.Served = got.Served || w.Owed() && !w.LackedBy(by.peer) && (first || !w.Deferred)
	}
}

// creditListers completes the listings that have waited for a verdict.
func (ws *Wants) creditListers(w *Want) {
	var rejected Listing
	kept := ws.byRef[w.Ref] == w
	if !kept {
		ws.noteSurveyed(w.Log, w.Header, &rejected)
	}
	for _, by := range w.listers {
		got := rejected
		if kept {
			ws.credit(w, by, true, &got)
		}
		ws.progress.OnJudged(w.Log, by.peer, got)
	}
	w.listers = nil
}

// NoteAnchor notes a header that has shown where the history begins.
func (got *Listing) NoteAnchor() { got.Served = true }
