package answers

import (
	"slices"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// An entry is made before its block. If that block is never saved here, another node with the same key can give the
// number to the same bytes, for another request. So an entry counts as its request's only once its block was saved here.

// Attempt tells the book whether a request's block was saved. Its methods never wait, so the event loop may call
// them. It must do so before the key's next group is numbered, unless the outcome is unknown.
type Attempt struct {
	numbered, saved, refused atomic.Bool
}

// Saved says that the block is on this node's disk.
func (a *Attempt) Saved() { a.saved.Store(true) }

// Refused says that the request has made no block.
func (a *Attempt) Refused() { a.refused.Store(true) }

// unsettled is an entry of a key's newest group, while the book has not heard the outcome of its attempt.
type unsettled struct {
	Content
	seq     uint64
	attempt *Attempt
}

// Settle writes down the outcome of a key's attempt. Without this call the next Number does.
func (b *Book) Settle(key ident.Key, a *Attempt) {
	if !a.numbered.Load() {
		return // a request that was refused in the queue must not wait for the disk
	}
	b.lock()
	defer b.unlock()
	b.settle(b.ledgerOf(key), false)
}

// settle takes an attempt that has no outcome for refused, if it has been given up.
func (b *Book) settle(l *ledger, givenUp bool) {
	l.unsettled = slices.DeleteFunc(l.unsettled, func(u unsettled) bool {
		saved := u.attempt.saved.Load()
		if !saved && !u.attempt.refused.Load() && !givenUp {
			return false
		}
		e, _ := l.find(u.Content, u.seq)
		if saved && l.accounted >= u.seq-1 {
			l.accounted, e.aboveHole = max(l.accounted, u.seq), false
		}
		b.conclude(e, saved)
		return true
	})
	b.mend()
}

// conclude makes an entry count as its request's if that saved the block, and else as an unknown request's.
func (b *Book) conclude(e entry, saved bool) {
	disowned := entry{Content: e.Content, seq: e.seq, made: e.made, aboveHole: e.aboveHole}
	switch {
	case saved:
		e.unsaved = false
		b.record(e)
	case e.request == requestSum{}:
		b.record(disowned)
	default:
		b.firstTries.add(e.request)
		b.file.displaced++
		b.record(disowned)
	}
}

// settleAtStart judges the attempts that a crash has cut off, by what is in the store. It writes the verdicts
// down, since the store may not show the same at the next start.
func (b *Book) settleAtStart() {
	b.lock()
	defer b.unlock()
	for _, l := range b.keys {
		for e := range l.all() {
			if e.unsaved {
				made := func(h *block.Header) bool { return ContentOf(h) == e.Content && b.store.MadeHere(h) }
				b.conclude(e, slices.ContainsFunc(b.store.Headers(e.Producer, e.seq), made))
			}
		}
	}
	b.mend()
}
