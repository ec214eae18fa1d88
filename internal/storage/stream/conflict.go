package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// maxTold bounds the conflicts that a lane remembers. Forgetting one can only repeat it.
const maxTold = 64

// lateConflict tells of the store's conflicts that lie behind the cursor, such as a parent that is named and missing.
// A cursor does not say which conflicts its application has heard of, so a new stream tells all that are retained.
func (f *Follower) lateConflict() (Event, bool) {
	for {
		c, ok := f.store.NextConflict(f.serial)
		if !ok {
			return Event{}, false
		}
		f.serial = c.Serial
		if l := f.lane(c.Producer); c.Seq <= l.Seq { // a later one is told on the way there
			if e, ok := f.conflict(l, c.Seq); ok {
				return e, true
			}
		}
	}
}

// conflictBefore returns an untold conflict over a lane's next block or its predecessor. Every sibling has one, so that
// an application that does not take siblings still hears of it.
func (f *Follower) conflictBefore(l *lane) (Event, bool) {
	h, sibling := l.next, l.next.Seq <= l.Seq
	unlinked := h.Prev != l.Hash
	if sibling {
		unlinked = f.store.FindHeader(h.Producer, h.Seq-1, h.Prev) == nil
	}
	if unlinked && h.Seq > 1 {
		if e, ok := f.conflict(l, h.Seq-1, h.Prev); ok {
			return e, true
		}
	}
	if sibling {
		return l.tell(h.Seq, f.known(l, h.Seq, h.Hash))
	}
	return f.conflict(l, h.Seq, h.Hash)
}

// conflict tells of a number if several bodies are known for it.
func (f *Follower) conflict(l *lane, seq uint64, also ...ident.Hash) (Event, bool) {
	if known := f.known(l, seq, also...); len(known) > 1 {
		return l.tell(seq, known)
	}
	return Event{}, false
}

// known adds to some hashes those that are held for a number. Once the lane has passed it, that includes those
// that its successors or the lane's position name.
func (f *Follower) known(l *lane, seq uint64, hashes ...ident.Hash) []ident.Hash {
	if seq == l.Seq && l.Hash != (ident.Hash{}) {
		hashes = append(hashes, l.Hash)
	}
	for _, h := range f.store.Headers(l.Producer, seq) {
		hashes = append(hashes, h.Hash)
	}
	if seq > l.Seq {
		return distinct(hashes)
	}
	for _, next := range f.store.Headers(l.Producer, seq+1) {
		hashes = append(hashes, next.Prev)
	}
	return distinct(hashes)
}

// tell returns a conflict unless this stream has lately told of all these versions.
func (l *lane) tell(seq uint64, hashes []ident.Hash) (Event, bool) {
	before := l.told[seq]
	if hashes = distinct(slices.Concat(before, hashes)); len(hashes) == len(before) {
		return Event{}, false
	}
	if l.told == nil {
		l.told = map[uint64][]ident.Hash{}
	} else if len(l.told) >= maxTold {
		// One block can need two conflicts before it, which must not push each other out.
		maps.DeleteFunc(l.told, func(other uint64, _ []ident.Hash) bool { return other != seq-1 })
	}
	l.told[seq] = hashes
	// A producer that does not know its predecessor names zeros, which are no version.
	hashes = slices.DeleteFunc(slices.Clone(hashes), func(h ident.Hash) bool { return h == ident.Hash{} })
	return Event{Kind: Conflict, Producer: l.Producer, Seq: seq, ID: ConflictID(l.Producer, seq), Hashes: hashes, Possible: len(hashes) == 1}, true
}

func distinct(hashes []ident.Hash) []ident.Hash {
	slices.SortFunc(hashes, func(a, b ident.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes)
}
