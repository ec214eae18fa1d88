package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// deliveryLag is how long before the end a block must be saved for its delivery to be owed.
const deliveryLag = 2 * time.Second

// application is one node's consumer, as far as its log has been read.
type application struct {
	*checker
	n           *node
	cursor      map[ident.Key]record.Block
	told        map[position]bool     // conflicts
	named       map[record.Block]bool // in them
	conflictIDs map[position]string   // shared by all applications
	ended       bool                  // by a gap, and not resumed
	leftOut     map[ident.Key]uint64
	gaps        []record.Event
}

func (c *checker) checkStreams() {
	conflictIDs := map[position]string{}
	for _, n := range c.nodes {
		a := application{
			checker: c, n: n, cursor: map[ident.Key]record.Block{},
			told: map[position]bool{}, named: map[record.Block]bool{}, conflictIDs: conflictIDs, leftOut: map[ident.Key]uint64{},
		}
		n.delivered = map[record.Block]time.Duration{}
		for _, e := range n.Stream {
			a.read(e)
		}
		a.checkEnd()
	}
}

func (a *application) read(e record.Event) {
	switch e.Kind {
	case record.Delivery, record.Sibling, record.Rejected:
		a.take(e)
	case record.Conflict:
		a.checkConflict(e)
	case record.Gap:
		a.ended, a.gaps = true, append(a.gaps, e)
		a.checkGone(e, e.Seq, e.Last)
	case record.Start:
		if at := a.cursor[e.Producer].Seq; e.Seq > at+1 {
			if len(a.n.delivered) > 0 {
				a.violate(OutOfOrder, "the stream at %v began again at %s, and jumped to block %d", a.n, stamp(e.At), e.Seq)
			}
			a.checkGone(e, at+1, e.Seq-1)
			a.jump(record.Block{Producer: e.Producer, Seq: e.Seq - 1})
		}
	case record.Checkpoint:
		if a.ended = false; e.Seq > a.cursor[e.Producer].Seq {
			a.jump(e.Block)
		}
	}
}

func (a *application) jump(to record.Block) {
	a.cursor[to.Producer], a.leftOut[to.Producer] = to, to.Seq
}

func (a *application) checkBytes(e record.Event) {
	switch v := a.byName[e.Block]; {
	case v == nil:
		a.violate(Corrupt, "%v delivered a block %d at %s that was never published", a.n, e.Seq, stamp(e.At))
	case e.Got != v.Hash:
		a.violate(Corrupt, "%v delivered %v with other bytes at %s", a.n, v, stamp(e.At))
	case v.savedAt(a.n) > e.At+a.record.Tolerance && !a.n.unseen.contains(e.At):
		a.violate(ShownUnsaved, "%v delivered %v at %s, before it had saved it", a.n, v, stamp(e.At))
	}
}

// take judges an event that carries a block.
func (a *application) take(e record.Event) {
	a.ended = false
	a.checkBytes(e)
	if v := a.byName[e.Block]; v != nil {
		a.checkOrder(e, v)
	}
	if e.Kind == record.Rejected {
		a.violate(FalseRejection, "%v passed block %d as rejected at %s, though its application rejects none", a.n, e.Seq, stamp(e.At))
	}
	if !a.has(e.Block) {
		a.n.delivered[e.Block] = e.At
	}
	if e.Kind != record.Sibling && e.Seq > a.cursor[e.Producer].Seq {
		a.cursor[e.Producer] = e.Block
	}
}

func (a *application) has(b record.Block) bool {
	_, found := a.n.delivered[b]
	return found
}

// checkOrder holds that blocks rise by one, that siblings are of numbers which the stream has passed, that
// conflicts come first, and that nothing comes again unless it is marked and has a cause.
func (a *application) checkOrder(e record.Event, v *version) {
	at := a.cursor[e.Producer]
	sibling := e.Kind == record.Sibling
	described := v.described <= e.At+a.record.Tolerance
	changesBranch := !sibling && at.Hash != ident.Hash{} && described && !slices.Contains(v.prevs, at.Hash)
	switch {
	case a.has(e.Block) && !e.Possible:
		a.violate(Repeated, "%v delivered %v again at %s", a.n, v, stamp(e.At))
	case a.has(e.Block) && !a.mayRepeat(v, e.At):
		a.violate(Repeated, "%v delivered %v again at %s, marked, though it held the application's branch there", a.n, v, stamp(e.At))
	case sibling && e.Seq > at.Seq, !sibling && e.Seq != at.Seq+1:
		a.violate(OutOfOrder, "%v delivered %v as a %s at %s, after block %d", a.n, v, e.Kind, stamp(e.At), at.Seq)
	case sibling && !a.has(e.Block) && !a.named[e.Block]:
		a.violate(ConflictUntold, "%v delivered the sibling %v with no conflict event", a.n, v)
	case changesBranch && !a.told[positionOf(at)]:
		a.violate(ConflictUntold, "%v delivered %v, whose predecessor is not the cursor's, with no conflict event", a.n, v)
	}
}

// mayRepeat reports whether the application's position has overflowed, or the node lacks a block that it has taken,
// and v lies within repeatFactor times that block's depth below it. Neither can be unless the key has signed a number twice.
func (a *application) mayRepeat(v *version, at time.Duration) bool {
	ends, forked, nearLacked := 0, false, false
	for _, u := range a.versions {
		if u.producer != v.producer {
			continue
		}
		forked = forked || a.timesUsed(positionOf(u.Block)) > 1 || a.replaced(positionOf(u.Block))
		if !a.has(u.Block) {
			continue
		}
		continues := func(next *version) bool { return a.has(next.Block) && slices.Contains(next.prevs, u.Hash) }
		if !slices.ContainsFunc(a.byPlace[position{u.Producer, u.Seq + 1}], continues) {
			ends++
		}
		// The same bytes on another branch are another header, which the record does not tell apart.
		if !a.n.kept(u).covers(max(at-notice, a.n.delivered[u.Block]), at) || u.headers > 1 {
			depth := a.cursor[u.Producer].Seq - u.Seq + 1
			nearLacked = nearLacked || v.Seq <= u.Seq && u.Seq-v.Seq <= repeatFactor*depth
		}
	}
	return forked && (nearLacked || ends > 1+branchEnds)
}

func (a *application) checkConflict(e record.Event) {
	place := positionOf(e.Block)
	a.told[place], a.conflictIDs[place] = true, cmp.Or(a.conflictIDs[place], e.ID)
	for _, hash := range e.Hashes {
		b := record.Block{Producer: e.Producer, Seq: e.Seq, Hash: hash}
		a.named[b] = true
		if a.byName[b] == nil && !slices.Contains(a.signedUnsaved(place), hash) {
			a.violate(FalseConflict, "%v named a version of number %d at %s that was never published", a.n, e.Seq, stamp(e.At))
		}
	}
	if a.timesUsed(place) < 2 && (len(e.Hashes) != 1 || !a.mayDoubt(place, e.At) && !a.replaced(place) && !a.fillsGap(e)) {
		a.violate(FalseConflict, "%v told of a conflict over number %d at %s, but no two such blocks were saved", a.n, e.Seq, stamp(e.At))
	} else if e.ID == "" || e.ID != a.conflictIDs[place] {
		a.violate(FalseConflict, "%v called the conflict over number %d %q, and it was %q before", a.n, e.Seq, e.ID, a.conflictIDs[place])
	}
}

// fillsGap reports whether the one block that a conflict names is due as a sibling: the application went on without it,
// and the node holds it now. Its predecessor is not the last block delivered, so the conflict is owed.
func (a *application) fillsGap(e record.Event) bool {
	v := a.byName[record.Block{Producer: e.Producer, Seq: e.Seq, Hash: e.Hashes[0]}]
	return v != nil && a.passedInGap(v) && !a.has(v.Block) &&
		(a.n.kept(v).meets(e.At-notice, e.At+a.record.Tolerance) || a.n.unseen.contains(e.At))
}

// passedInGap reports whether the application has accepted a gap over a block's number.
func (a *application) passedInGap(v *version) bool {
	covers := func(gap record.Event) bool {
		return gap.Producer == v.Producer && gap.Seq <= v.Seq && v.Seq <= gap.Last
	}
	return v.Seq <= a.leftOut[v.Producer] && slices.ContainsFunc(a.gaps, covers)
}

// signedUnsaved returns the bodies that a number was signed for in a save which a crash cut short, and which
// no node has held since. The header outlived the crash, so the key's next block names such a body, whichever
// of the key's nodes signed that.
func (c *checker) signedUnsaved(place position) (hashes []ident.Hash) {
	for _, next := range c.byPlace[position{place.producer, place.seq + 1}] {
		for _, hash := range next.prevs {
			b := record.Block{Producer: place.producer, Seq: place.seq, Hash: hash}
			if c.byName[b] != nil || slices.Contains(hashes, hash) {
				continue
			}
			if slices.ContainsFunc(c.nodes, func(n *node) bool { return c.ownerOf(n) == next.producer && c.crashedSaving(n, b, next.born) }) {
				hashes = append(hashes, hash)
			}
		}
	}
	return hashes
}

// crashedSaving reports whether a node signed a block for a call, and went down before it could confirm the call
// and before a time. The record of a real run has no signatures, so there the call stands for one.
func (c *checker) crashedSaving(n *node, b record.Block, by time.Duration) bool {
	for _, p := range n.Publishes {
		if p.Sent != b.Hash {
			continue
		}
		last := by
		if p.Confirmed {
			last = min(by, p.ConfirmedAt)
		}
		crashedAfter := func(at time.Duration) bool { return at <= last && !n.running.covers(at, last) }
		if c.record.Mode != record.Simulated && crashedAfter(c.plan.Slots[p.Slot].At) ||
			slices.ContainsFunc(n.Signatures, func(s record.Signature) bool { return s.Block == b && crashedAfter(s.At) }) {
			return true
		}
	}
	return false
}

// timesUsed returns for how many bodies a number was signed.
func (c *checker) timesUsed(place position) int {
	return len(c.byPlace[place]) + len(c.signedUnsaved(place))
}

// replaced reports whether a number was signed again, be it for the same bytes: as a replacement, or on another branch.
func (c *checker) replaced(place position) bool {
	return slices.ContainsFunc(c.byPlace[place], func(v *version) bool { return v.replaced < plan.Forever || v.headers > 1 })
}

// mayDoubt reports whether a fork elsewhere explains a possible conflict over a number that was used once. If the
// application has had that block, the node must have cause to repeat it.
func (a *application) mayDoubt(place position, at time.Duration) bool {
	proven := func(v *version) bool { return a.has(v.Block) && !a.mayRepeat(v, at) }
	return a.mayHaveForked(place) && !slices.ContainsFunc(a.byPlace[place], proven)
}

// cursorTrail is how far behind a cursor a block above a fork must not be doubted.
const cursorTrail = 24

// mayHaveForked reports whether the application has taken a number that was used twice, and which a node that has only
// the other branch cannot tell from this one. That is a later number, or any if this one is far behind the cursor.
func (a *application) mayHaveForked(place position) bool {
	first, cursor := place.seq+1, a.cursor[place.producer].Seq
	if place.seq+cursorTrail < cursor || a.n.ByPositions && place.seq < cursor {
		first = 1
	}
	for seq := first; seq <= cursor; seq++ {
		if a.timesUsed(position{place.producer, seq}) > 1 {
			return true
		}
	}
	return false
}

// checkGone holds that a range which the stream passes over has no retained block that was to be had.
// A full disk may give up the blocks of a producer that is not listed. A gap names only numbers, so one of which
// the application has had a version is judged by those that it lacks, if there are any.
func (a *application) checkGone(e record.Event, first, last uint64) {
	lacked := func(v *version) bool { return v.born <= e.At && !a.has(v.Block) }
	for _, v := range a.versions {
		forRival := a.has(v.Block) && slices.ContainsFunc(a.byPlace[positionOf(v.Block)], lacked)
		if v.Producer == e.Producer && first <= v.Seq && v.Seq <= last && v.retained(e.At) && !forRival &&
			a.toBeHad(v, a.n, e.At) && !a.n.unlisted[v.producer.Index].and(a.n.full).meets(v.at, e.At) {
			a.violate(FalseGap, "%v passed over %v at %s, though it was retained and to be had", a.n, v, stamp(e.At))
			return
		}
	}
}

// toBeHad reports whether n has the block at a time, or must have heard of a holder by then.
func (c *checker) toBeHad(v *version, n *node, at time.Duration) bool {
	return n.kept(v).contains(at) || v.inReach(n).covers(at-deadline, at) || len(c.dialledHolders(v, c.wakingUntil(n, at))) > 0
}

// checkEnd holds that the application has all that its node could have given it.
func (a *application) checkEnd() {
	n, end := a.n, a.plan.End
	if a.ended || !n.saves.and(n.app).covers(end-deliveryLag, end) {
		return
	}
	held := func(v *version) bool { // a rotten copy counts if it could have been replaced
		return v.retained(end) && (n.offers(v, end-deliveryLag, end) ||
			v.held[n.Index].covers(end-deliveryLag, end) && v.inReach(n).and(n.accepts(v.producer)).covers(end-deadline-deliveryLag, end))
	}
	for _, v := range a.versions {
		at := a.cursor[v.Producer].Seq
		switch {
		case !held(v) || a.has(v.Block):
		case v.Seq == at+1:
			a.violate(Undelivered, "%v saved %v, but never delivered it", n, v)
		case v.Seq <= at && v.Seq > a.leftOut[v.Producer] && len(a.byPlace[positionOf(v.Block)]) > 1: // else the jump is reported
			a.violate(Undelivered, "%v saved %v, but delivered only another version of its number", n, v)
		case a.passedInGap(v):
			a.violate(Undelivered, "%v saved %v of an accepted gap, but never delivered it", n, v)
		}
	}
}
