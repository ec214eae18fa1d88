package stream_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Of the reader's branch only the last header comes back, so no header shows a fork.
func TestOnlyAReaderOfAnotherBranchIsToldOfALooseEnd(t *testing.T) {
	chain := st.Chain(st.Alice, 5)
	read := func(s *store.Store, c stream.Cursor) (_ stream.Cursor, conflicts int) {
		f := stream.Follow(s, c)
		for e, ok := f.Next(); ok; e, ok = f.Next() {
			if c = c.After(&e); e.Kind == stream.Conflict {
				conflicts++
			}
		}
		return c, conflicts
	}
	lost := st.Open(t, memfs.New())
	st.Must(t, lost.BeginAfter())
	st.Save(t, lost, 0, chain...)
	cursor, _ := read(lost, nil)

	for want, end := range []store.Item{chain[1], st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("other"))} {
		for _, expiresFirst := range []bool{true, false} {
			disk := memfs.New()
			s := st.Open(t, disk)
			st.Must(t, s.BeginAfter())
			if st.Save(t, s, 0, chain[0], end); expiresFirst {
				st.Must(t, s.Prune(st.Retention))
			}
			st.Must(t, s.SaveHeaders(chain[4].Header))
			st.Must(t, s.Prune(2*st.Retention))
			st.Must(t, s.Close())
			if _, got := read(st.Open(t, disk), cursor); got != want {
				t.Errorf("expired before the header came: %v: %d conflicts, want %d", expiresFirst, got, want)
			}
		}
	}
}

// conflictsOnResume returns those that a reader of some blocks gets when it moves to a node.
func conflictsOnResume(t *testing.T, s *store.Store, taken []store.Item) (conflicts []stream.Event) {
	first := st.Open(t, memfs.New())
	st.Must(t, first.BeginAfter())
	st.Save(t, first, 0, taken...)
	var c stream.Cursor
	for _, at := range []*store.Store{first, s} {
		f := stream.Follow(at, c)
		for e, ok := f.Next(); ok; e, ok = f.Next() {
			if c = c.After(&e); e.Kind == stream.Conflict {
				conflicts = append(conflicts, e)
			}
		}
	}
	return conflicts
}

// The node has a block 64 of another branch, and then sees only every second block of the reader's.
func TestNoNumberOfLaterLooseEndsHidesOne(t *testing.T) {
	const fork = 64 // positions keep an anchor there up to 192
	chain := st.Chain(st.Alice, 600)
	for _, later := range []int{4, 16, 40} {
		disk := memfs.New()
		s, now := st.Open(t, disk), st.Retention
		st.Must(t, s.BeginAfter())
		st.Save(t, s, 0, st.Block(st.Alice, fork, chain[fork-2].Header.Hash, []byte("other")))
		st.Must(t, s.Prune(now))
		last := fork + 2*(later+1)
		for seq := fork + 2; seq <= last; seq += 2 {
			st.Save(t, s, now, chain[seq-1])
			now += st.Retention
			st.Must(t, s.Prune(now))
		}
		for restarts := range 3 {
			if got := conflictsOnResume(t, s, chain[:last]); len(got) != 1 || got[0].Seq != fork {
				t.Errorf("%d later ends, %d restarts: the conflicts are %v, want one of block %d", later, restarts, got, fork)
			}
			if got := conflictsOnResume(t, s, chain); len(got) != 0 {
				t.Errorf("%d later ends, %d restarts: a reader that names no block among them got %v", later, restarts, got)
			}
			st.Must(t, s.Close())
			s = st.Open(t, disk)
		}
	}
}
