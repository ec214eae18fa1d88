package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A held version behind a lane's position may not be the one that the application took. So each number there is
// judged when the stream opens, whenever a version of it is saved, and when it comes under suspicion (doubts.go).
// A version is named if:
//
//   - The store knows of two bodies for its number (lateConflict).
//   - The lane remembers another hash for it, from its first mark or because it delivered that number (delivered.go).
//   - It lies further back, and is suspect: the store's blocks part from the application's at the oldest that the lane
//     remembers, or fail to link up before it, or a lineage of the first mark is not the store's (ancestry.go).
//     Nothing says where such a fork began, so these are possible conflicts.
//   - It lies further back, and the first mark says that the application may not have heard of it (crossing.go).
//   - It lies further back and replaces another, and the mark's lineage does not lead back to it (replacement.go).

// lateConflict tells of the store's conflicts that lie behind the cursor. A cursor does not say which
// conflicts its application has heard of, so a new stream tells all that are retained.
func (f *Follower) lateConflict() (Event, bool) {
	for {
		c, ok := f.store.NextConflict(f.serial)
		if !ok {
			return Event{}, false
		}
		f.serial = c.Serial
		l := f.lane(c.Producer)
		if c.Seq > l.Seq {
			continue // told on the way there
		}
		if e, ok := f.conflict(l, c.Seq, f.namedBySuccessors(l, c.Seq)...); ok {
			return e, true
		}
		replacement := slices.ContainsFunc(f.store.Versions(c.Producer, c.Seq), func(h *block.Header) bool { return h.Replaces })
		if replacement && c.Seq < l.oldestKnown() { // or else the lane knows what the application took
			l.doubts.replaced = append(l.doubts.replaced, c.Seq)
			f.stale = append(f.stale, l)
		}
	}
}

func (f *Follower) namedBySuccessors(l *lane, seq uint64) (named []ident.Hash) {
	for _, next := range f.store.Versions(l.Producer, seq+1) {
		named = append(named, next.Prev)
	}
	return named
}

// lookBack compares a lane's past with the store, and returns the lowest conflict that is untold.
// awaited says that the lane is on another branch and must not go on yet: once it has, a resumed stream
// could no longer tell of the blocks that the node is still fetching behind it.
func (f *Follower) lookBack(l *lane, next *block.Header) (e Event, ok, awaited bool) {
	f.doubtNewVersions(l)
	if l.Seq == 0 || l.Hash == (ident.Hash{}) { // a checkpoint may not know the hash
		e, ok = f.conflict(l, l.Seq, f.namedBySuccessors(l, l.Seq)...)
		if !ok {
			e, ok = f.judgeReplacements(l)
		}
		return e, ok, false
	}
	f.forgetPruned(l)
	var named []ident.Hash // by the next block, in place of the position's
	unlinked := next != nil && next.Prev != l.Hash
	if unlinked {
		named = append(named, next.Prev)
	}
	f.suspectBelow(l, f.forkBeyondMemory(l, unlinked))
	awaited = f.checkAncestry(l)

	e, ok = f.judgeDoubts(l, named)
	if !ok && unlinked {
		e, ok = f.conflict(l, l.Seq, named...)
	}
	if !ok {
		e, ok = f.judgeReplacements(l)
	}
	if ok {
		return e, true, false
	}
	switch {
	case awaited:
	case unlinked:
		awaited = !f.holds(l, max(f.store.Base(l.Producer), f.lastShared(l, l.Oldest(), l.Seq)+1), l.Seq-1)
	case next != nil && l.last != nil && f.crosses(l, next): // the last bodies agree, so they do not say where the fork began
		awaited = !f.holds(l, f.store.Base(l.Producer), l.Seq-1)
	}
	return Event{}, false, awaited
}

// lastShared returns the highest number from first to last at which the store holds the application's block, or zero.
func (f *Follower) lastShared(l *lane, first, last uint64) uint64 {
	for _, h := range slices.Backward(f.store.Between(l.Producer, first, last)) {
		if l.took(h) {
			return h.Seq
		}
	}
	return 0
}

// forkBeyondMemory returns a number, or zero, below which the store's blocks may be of another branch than the
// application's, for all that the lane remembers. unlinked says that the next block names another than the position.
func (f *Follower) forkBeyondMemory(l *lane, unlinked bool) uint64 {
	oldest := l.oldestKnown()
	bodiesOnly := !l.opened.HasRefs()
	if f.partsAt(l, oldest, bodiesOnly) || unlinked && oldest == l.Seq && f.lastShared(l, oldest, oldest) == 0 {
		return oldest
	}
	return f.store.LastFork(l.Producer, oldest, bodiesOnly)
}

// partsAt reports whether the first block that the store can have, from the oldest that a lane remembers, is not the application's.
func (f *Follower) partsAt(l *lane, oldest uint64, bodiesOnly bool) bool {
	held, found := f.store.RangeFrom(l.Producer, oldest)
	first := max(oldest, held.First)
	if !found || first > l.Seq {
		return false
	}
	if l.forgotten(oldest - 1) { // the first mark is too old to vouch for anything, so the lineage has to
		return withRef(f.store.Versions(l.Producer, first), l.stepAt(first).lineage) == nil
	}
	if f.lastShared(l, first, first) != 0 {
		return false
	}
	if !f.holds(l, max(oldest, f.store.Base(l.Producer)), first-1) {
		return false // a block that is on its way may show that the fork is shallow
	}
	// An application that has taken a later block of the same branch crossed over before this stream began, and was told then,
	// or else its mark says up to where it was not (crossing.go).
	shared := f.lastShared(l, first, max(first, l.opened.Seq))
	crossed := shared != 0 && shared <= held.Last && f.store.LastFork(l.Producer, shared, bodiesOnly) < first
	return !crossed
}

// holds reports whether every number from first to last is held or established to be gone.
func (f *Follower) holds(l *lane, first, last uint64) bool {
	for first <= last {
		if r, found := f.store.RangeFrom(l.Producer, first); found && r.First <= first {
			first = r.Last + 1
		} else if end, gone := f.store.Want(f.asker, l.Producer, first); gone {
			first = end + 1
		} else {
			return false
		}
	}
	return true
}

// tellPossible names the held versions of a number for which the lane does not know what the application took.
func (f *Follower) tellPossible(l *lane, seq uint64) (Event, bool) {
	e, ok := f.tell(l, seq, f.held(l, seq))
	e.Possible = len(e.Hashes) == 1
	return e, ok
}

func (f *Follower) held(l *lane, seq uint64) (hashes []ident.Hash) {
	for _, h := range f.store.Versions(l.Producer, seq) {
		hashes = append(hashes, h.Hash)
	}
	return hashes
}

// conflict tells of a number if its held versions and those known otherwise have several bodies.
func (f *Follower) conflict(l *lane, seq uint64, known ...ident.Hash) (Event, bool) {
	if seq == 0 {
		return Event{}, false
	}
	if seq == l.Seq && l.Hash != (ident.Hash{}) {
		known = append(known, l.Hash)
	}
	if known = distinct(append(known, f.held(l, seq)...)); len(known) < 2 {
		return Event{}, false
	}
	return f.tell(l, seq, known)
}

// tell returns an event unless this stream has lately told of all these versions.
func (f *Follower) tell(l *lane, seq uint64, hashes []ident.Hash) (Event, bool) {
	before := l.told[seq]
	if hashes = distinct(slices.Concat(before, hashes)); len(hashes) == len(before) {
		return Event{}, false
	}
	if l.told == nil {
		l.told = map[uint64][]ident.Hash{}
	} else if len(l.told) > 2*store.TrailBlocks {
		maps.DeleteFunc(l.told, func(seq uint64, _ []ident.Hash) bool { return seq < l.Oldest() })
	}
	l.told[seq] = hashes
	return conflictEvent(l, seq, hashes), true
}

func conflictEvent(l *lane, seq uint64, hashes []ident.Hash) Event {
	return Event{Kind: Conflict, Producer: l.Producer, Seq: seq, ID: ConflictID(l.Producer, seq), Hashes: hashes}
}

func distinct(hashes []ident.Hash) []ident.Hash {
	slices.SortFunc(hashes, func(a, b ident.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes)
}
