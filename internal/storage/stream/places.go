package stream

import (
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Origin returns the cursor at which a node's history begins, once the node has settled that.
// Its reader may have a snapshot of the checkpoint, which the node knows only by its number and hash.
func Origin(s *store.Store) (c Cursor, settled bool) {
	if !s.Settled() {
		return nil, false
	}
	marks := expected(s)
	for _, p := range s.Beginning() {
		marks.Advance(position.Begin(p, s.Network()).Vague(s.Checkpoint(p.Producer)))
	}
	return marks.Sorted(), true
}

// expected returns a tentative mark for each position of the checkpoint at which a history may yet begin.
// Read it before the bases, or one that moves in between is in neither.
func expected(s *store.Store) position.Marks {
	marks := position.Marks{}
	for _, p := range s.Expected() {
		marks.Advance(position.Tentative(p, s.Network()))
	}
	return marks
}

// Head returns the last of a producer's blocks that a stream can reach. Its hash is zero if unknown.
func Head(s *store.Store, producer ident.Key) position.Position {
	head := position.Position{Producer: producer, Seq: s.Head(producer)}
	if h := s.Preferred(producer, head.Seq); h != nil {
		head.Hash = h.Hash
	} else if latest := s.Latest(producer); latest != nil && latest.Seq == head.Seq {
		head.Hash = latest.Hash
	} else if base := s.BeginsAfter(producer); base.Seq == head.Seq {
		return base
	}
	return head
}

// End returns the cursor that follows every block that a node can deliver now, and the siblings that it knows to have expired.
func End(s *store.Store) Cursor {
	marks := expected(s)
	for _, producer := range s.Producers() {
		base := position.Begin(s.BeginsAfter(producer), s.Network())
		mark := base.All(Head(s, producer), s.History(producer), s.Network())
		ends, _ := s.EndsToTell(producer)
		for _, e := range ends {
			if e.Last == 0 {
				mark = mark.Without(e.Position())
			}
		}
		if mark.Seq > 0 { // a cursor names no producer that it has yet to begin
			marks.Advance(mark)
		}
	}
	return marks.Sorted()
}
