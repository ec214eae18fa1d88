package answers

import "github.com/larkcast/larkcast/internal/proto/block"

// Moment is a point in the sequence of successes that this process has returned. A call that began before
// a block was returned cannot have known of it, so it may be a second try of the same request.
//
// Each moment links to the following one, so those that no running call began at are garbage.
type Moment struct {
	next     *Moment
	returned *block.Header // between this moment and next
}

// Now returns the present moment. It never waits.
func (b *Book) Now() *Moment { return b.now.Load() }

// SetReturned notes whether a call in this process that names a block ends in success. After
// a success the caller means a new block by the same bytes. After an error it may retry.
func (b *Book) SetReturned(h *block.Header, success bool) {
	b.lock()
	defer b.unlock()
	l := b.ledgerOf(h.Producer)
	e, _ := l.find(ContentOf(h), h.Seq)
	if success && !e.returned {
		next := new(Moment)
		*b.now.Swap(next) = Moment{next, h}
	}
	e.returned = success
	l.put(e)
}

// returnedSince returns the number of a block with a content that was returned after m, or zero. The book must be locked.
func (m *Moment) returnedSince(c Content) uint64 {
	for ; m.next != nil; m = m.next {
		if ContentOf(m.returned) == c {
			return m.returned.Seq
		}
	}
	return 0
}
