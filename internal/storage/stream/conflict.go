package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A held version behind a lane's position may not be the one that the application took. There are four
// ways to know, and between them every such version is named:
//
//   - The store knows of two bodies for its number, or its header says that it replaces another (lateConflict).
//   - The lane's mark remembers another hash for it (lookBack).
//   - The application's branch differs from the store's at the oldest number that the mark remembers, or
//     the store's own blocks fail to link up further back. Nothing then says where the fork began, so every
//     earlier block is named as a possible conflict (lookBack).
//   - The bodies may agree, but a lineage that the mark remembers is not the store's. The blocks between the last
//     shared header and the trail are then named as possible conflicts (ancestry.go).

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
		if replacement && c.Seq < l.Oldest() && !f.descendsFromHeld(l.opened, c.Seq) { // or else the mark says what the application took
			if e, ok := f.tell(l, c.Seq, f.held(l, c.Seq)); ok {
				e.Possible = len(e.Hashes) == 1
				return e, true
			}
		}
	}
}

func (f *Follower) namedBySuccessors(l *lane, seq uint64) (named []ident.Hash) {
	for _, next := range f.store.Versions(l.Producer, seq+1) {
		named = append(named, next.Prev)
	}
	return named
}

// lookBack compares a lane's mark with the store, and returns the lowest conflict that is untold.
// awaited says that the lane is on another branch and must not go on yet: once it has, a resumed stream
// could no longer tell of the blocks that the node is still fetching behind it.
func (f *Follower) lookBack(l *lane, next *block.Header) (e Event, ok, awaited bool) {
	if l.Seq == 0 || l.Hash == (ident.Hash{}) { // a checkpoint may not know the hash
		e, ok = f.conflict(l, l.Seq, f.namedBySuccessors(l, l.Seq)...)
		return e, ok, false
	}
	var (
		shared   uint64   // the highest number at which the store holds the application's block
		rooted   bool     // it holds the oldest that the mark remembers
		differ   []uint64 // the numbers at which it holds another
		oldest   = l.Oldest()
		unlinked = next != nil && next.Prev != l.Hash
	)
	for _, h := range f.store.Between(l.Producer, oldest, l.Seq) {
		if l.Passed(h.Seq, h.Hash) {
			shared, rooted = h.Seq, rooted || h.Seq == oldest
		} else {
			differ = append(differ, h.Seq)
		}
	}
	base, possibleBelow := f.store.Base(l.Producer), f.forkBeyondTrail(l)
	// A lane that shares a later block has crossed over to the store's branch, and was told then, unless
	// that branch is itself broken.
	if !rooted && (shared == 0 || len(l.vetted) > 0) && (slices.Contains(differ, oldest) || unlinked && oldest == l.Seq) {
		possibleBelow = oldest
	}
	if e, ok = f.tellPossible(l, &l.toldPossible, base, possibleBelow); ok {
		return e, true, false
	}
	e, ok, awaited = f.checkAncestry(l, base)
	if ok {
		return e, true, false
	}
	for _, seq := range differ {
		if seq < l.Seq {
			if e, ok = f.tell(l, seq, f.held(l, seq)); ok {
				return e, true, false
			}
		}
	}
	known := []ident.Hash{l.Hash}
	if unlinked {
		known = append(known, next.Prev)
	}
	if unlinked || slices.Contains(differ, l.Seq) {
		if e, ok = f.conflict(l, l.Seq, known...); ok {
			return e, true, false
		}
	}
	from := max(base, shared+1)
	return Event{}, false, awaited || unlinked && from < l.Seq && !f.holds(l, from, l.Seq-1)
}

// forkBeyondTrail returns the highest number, or zero, at which the store lacks the version that a
// successor names, and which was behind the lane's trail before the stream learnt so.
func (f *Follower) forkBeyondTrail(l *lane) (seq uint64) {
	var forks, vetted []uint64
	for _, named := range f.store.MissingNamed(l.Producer) {
		forks = append(forks, named.Seq)
	}
	if l.opened.HasRefs() {
		forks = f.store.Unlinked(l.Producer) // also where only the bodies before it are others
	}
	for _, fork := range forks {
		if fork >= l.Oldest() || slices.Contains(l.vetted, fork) {
			vetted = append(vetted, fork)
		} else {
			seq = max(seq, fork)
		}
	}
	l.vetted = vetted
	return seq
}

// holds reports whether every number from first to last is held or established to be gone.
func (f *Follower) holds(l *lane, first, last uint64) bool {
	for first <= last {
		if r, found := f.store.RangeFrom(l.Producer, first); found && r.First <= first {
			first = r.Last + 1
		} else if end, gone := f.store.Want(l.Producer, first); gone {
			first = end + 1
		} else {
			return false
		}
	}
	return true
}

// tellPossible names the next held block from first on and below a number as a possible conflict.
// It goes on after the number in progress, and updates that.
func (f *Follower) tellPossible(l *lane, progress *uint64, first, below uint64) (Event, bool) {
	for seq := max(first, *progress+1, l.toldPossible+1); seq < below; seq++ {
		hashes := f.held(l, seq)
		if hashes == nil {
			last, gone := f.store.Want(l.Producer, seq)
			if !gone {
				break
			}
			seq = last
			continue
		}
		*progress = seq
		if l.told[seq] == nil {
			e := conflictEvent(l, seq, distinct(hashes))
			e.Possible = len(e.Hashes) == 1
			return e, true
		}
	}
	return Event{}, false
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
