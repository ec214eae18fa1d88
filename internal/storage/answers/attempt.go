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
// them. It must do so before the key's next request is numbered, unless the outcome is unknown.
type Attempt struct {
	numbered, saved, refused atomic.Bool
}

// Saved says that the block is on this node's disk.
func (a *Attempt) Saved() { a.saved.Store(true) }

// Refused says that the request has made no block.
func (a *Attempt) Refused() { a.refused.Store(true) }

// unsettled is a key's newest entry, while the book has not heard the outcome of its attempt.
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
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle(key, false)
}

// settle takes an attempt that has no outcome for refused, if it has been given up.
func (b *Book) settle(key ident.Key, givenUp bool) {
	at := b.progressOf(key)
	u := at.unsettled
	switch {
	case u == nil:
	case u.attempt.saved.Load():
		at.unsettled = nil
		b.noteSaved(u.Content, u.seq)
	case u.attempt.refused.Load() || givenUp:
		at.unsettled = nil
		b.disown(u.Content, u.seq)
	}
}

// noteSaved makes an entry count as its request's.
func (b *Book) noteSaved(c Content, seq uint64) {
	e, _ := b.find(c, seq)
	e.Unsaved = false
	b.put(c, e)
	b.save(c, seq)
}

// disown makes an entry one of which the book does not know the request.
func (b *Book) disown(c Content, seq uint64) {
	e, _ := b.find(c, seq)
	b.put(c, entry{Seq: seq, Made: e.Made})
	if e.Request != "" {
		b.file.displaced++
	}
	b.save(c, seq)
	if e.Request != "" {
		b.sync()
	}
}

// settleAtStart judges the attempts that a crash has cut off, by what is in the store. It writes the verdicts
// down, since the store may not show the same at the next start.
func (b *Book) settleAtStart() {
	var open []unsettled
	for c, entries := range b.entries {
		for _, e := range entries {
			if e.Unsaved {
				open = append(open, unsettled{Content: c, seq: e.Seq})
			}
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, u := range open {
		made := func(h *block.Header) bool { return ContentOf(h) == u.Content && b.store.MadeHere(h) }
		if slices.ContainsFunc(b.store.Versions(u.Producer, u.seq), made) {
			b.noteSaved(u.Content, u.seq)
		} else {
			b.disown(u.Content, u.seq)
		}
	}
}
