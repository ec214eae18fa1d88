// Package stream turns a store into ordered deliveries: each producer's blocks once, in order and
// with no gaps. docs/delivery.md describes what applications see.
package stream

import (
	"bytes"
	"errors"
	"slices"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/store"
)

// Follower is one stream. It has one owner and never waits: when it has nothing to say, ask again
// after the store's Changed channel, taken beforehand, is closed.
//
// It delivers exactly one version of each sequence number. Conflicts are told at least once.
type Follower struct {
	store   *store.Store
	cursor  Cursor
	started bool
	ended   bool
	turn    int                   // the producer to look at first, so that none starves the others
	serial  uint64                // of the last of the store's conflicts that was looked at
	told    map[ident.Key][2]told // the latest conflicts told, for even and odd numbers
}

// told is a conflict as the application knows it.
type told struct {
	seq    uint64
	hashes []ident.Hash
}

// Follow returns the stream of what comes after a cursor. An empty cursor asks for every
// producer's blocks from the first. A cursor that is ahead of the store waits for it.
func Follow(s *store.Store, after Cursor) *Follower {
	return &Follower{store: s, cursor: after, started: true}
}

// FollowFromStart returns a stream that begins where the node's history does, with a Start event.
func FollowFromStart(s *store.Store) *Follower { return &Follower{store: s} }

// Cursor returns the position after the events so far.
func (f *Follower) Cursor() Cursor { return f.cursor }

// Ended reports whether a Gap has ended the stream.
func (f *Follower) Ended() bool { return f.ended }

// Next returns the next event if there is one now. It does no I/O.
func (f *Follower) Next() (Event, bool) {
	e, ok := f.peek()
	if ok && e.Kind == Block {
		f.pass(&e)
	}
	return e, ok
}

// NextBody is Next, and reads each block's body. A damaged block is not passed over: its producer
// waits until it has been fetched again. After an error the stream is where it was.
func (f *Follower) NextBody() (Event, bool, error) {
	for {
		e, ok := f.peek()
		if !ok || e.Kind != Block {
			return e, ok, nil
		}
		var err error
		if e.Body, err = f.store.Read(e.Header); err == nil {
			f.pass(&e)
			return e, true, nil
		}
		if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrNotFound) {
			return Event{}, false, err
		}
	}
}

// pass moves the cursor over a block.
func (f *Follower) pass(e *Event) {
	f.cursor = f.cursor.Advance(store.Position{Producer: e.Producer, Seq: e.Seq, Hash: e.Header.Hash})
	e.Cursor = f.cursor
	f.turn++
}

// peek returns the next event. A Block stays the next until it is passed; the others are consumed.
func (f *Follower) peek() (Event, bool) {
	if f.ended {
		return Event{}, false
	}
	if !f.started {
		if f.cursor, f.started = Origin(f.store); !f.started {
			return Event{}, false
		}
		return Event{Kind: Start, Cursor: f.cursor}, true
	}
	if e, ok := f.lateConflict(); ok {
		return e, true
	}
	producers := f.store.Producers()
	for range producers {
		f.turn %= len(producers)
		if e, ok := f.step(f.cursor.At(producers[f.turn])); ok {
			return e, true
		}
		f.turn++
	}
	// A gap comes last, so that it holds up no block of another producer.
	for _, producer := range producers {
		if e, ok := f.gap(f.cursor.At(producer)); ok {
			f.ended = true
			return e, true
		}
	}
	return Event{}, false
}

// lateConflict tells of versions that lie behind the cursor. A cursor does not say which conflicts
// its application has heard of, so a new stream tells all that are retained.
func (f *Follower) lateConflict() (Event, bool) {
	for {
		c, ok := f.store.NextConflict(f.serial)
		if !ok {
			return Event{}, false
		}
		f.serial = c.Serial
		if c.Seq > f.cursor.At(c.Producer).Seq {
			continue // told on the way there
		}
		var named []ident.Hash
		if c.Named {
			for _, next := range f.store.Versions(c.Producer, c.Seq+1) {
				named = append(named, next.Prev)
			}
		}
		if e, ok := f.conflict(c.Producer, c.Seq, named...); ok {
			return e, true
		}
	}
}

// step returns what follows one producer's position.
func (f *Follower) step(at store.Position) (Event, bool) {
	next := f.choose(at)
	known := make([]ident.Hash, 0, 2+store.MaxVersions)
	if at.Hash != (ident.Hash{}) { // a checkpoint may not know the hash
		known = append(known, at.Hash)
	}
	if next != nil {
		known = append(known, next.Prev)
	}
	if at.Seq > 0 {
		if e, ok := f.conflict(at.Producer, at.Seq, known...); ok {
			return e, true
		}
	}
	if next == nil {
		return Event{}, false
	}
	if e, ok := f.conflict(at.Producer, next.Seq); ok {
		return e, true
	}
	return Event{Kind: Block, Producer: at.Producer, Seq: next.Seq, Header: next}, true
}

// choose picks the version to deliver after a position: one that extends it, then one that a
// successor names, then the first that was saved.
func (f *Follower) choose(at store.Position) *block.Header {
	versions := f.store.Versions(at.Producer, at.Seq+1)
	switch len(versions) {
	case 0:
		return nil
	case 1:
		return versions[0]
	}
	successors := f.store.Versions(at.Producer, at.Seq+2)
	rank := func(h *block.Header) (rank int) {
		if h.Prev == at.Hash {
			rank += 2
		}
		if slices.ContainsFunc(successors, func(s *block.Header) bool { return s.Prev == h.Hash }) {
			rank++
		}
		return rank
	}
	return slices.MaxFunc(versions, func(a, b *block.Header) int { return rank(a) - rank(b) })
}

// conflict returns an event if the held versions of a block and those known otherwise have several
// bodies, and this stream has not just told of them all.
func (f *Follower) conflict(producer ident.Key, seq uint64, known ...ident.Hash) (Event, bool) {
	var hashes []ident.Hash
	for _, h := range f.store.Versions(producer, seq) {
		known = append(known, h.Hash)
	}
	if !slices.ContainsFunc(known, func(h ident.Hash) bool { return h != known[0] }) {
		return Event{}, false
	}
	recent := f.told[producer]
	last := &recent[seq%2]
	if last.seq == seq {
		hashes = last.hashes
	}
	before := len(hashes)
	hashes = slices.Concat(hashes, known)
	slices.SortFunc(hashes, func(a, b ident.Hash) int { return bytes.Compare(a[:], b[:]) })
	if hashes = slices.Compact(hashes); len(hashes) == before {
		return Event{}, false
	}
	if seq >= last.seq {
		if f.told == nil {
			f.told = map[ident.Key][2]told{}
		}
		*last = told{seq, hashes}
		f.told[producer] = recent
	}
	return Event{
		Kind: Conflict, Cursor: f.cursor, Producer: producer, Seq: seq, ID: ConflictID(producer, seq), Hashes: hashes,
	}, true
}

// gap returns an event if the block after a position is established to be gone.
func (f *Follower) gap(at store.Position) (Event, bool) {
	last, gone := f.store.Want(at.Producer, at.Seq+1)
	if !gone {
		return Event{}, false
	}
	return Event{
		Kind: Gap, Cursor: f.cursor, Producer: at.Producer, Seq: at.Seq + 1, Last: last,
		Checkpoint: f.cursor.Advance(store.Position{Producer: at.Producer, Seq: last}),
	}, true
}
