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
