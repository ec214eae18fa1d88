package stream_test

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Both branches go on with the same body. The node never had the reader's header of it, so only the reader's branch has a record.
func TestAReaderThatWentOnFromAnExpiredEndIsToldOfItsRival(t *testing.T) {
	chain := st.Chain(st.Alice, 2)
	rival, end := chain[1], st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("other"))
	third := st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("third")) // which proves the fork too, and the reader has
	after := func(parent store.Item) store.Item { return st.Block(st.Alice, 3, parent.Header.Hash, []byte("same")) }
	holding := func(items ...store.Item) *store.Store {
		s := st.Open(t, memfs.New())
		st.Must(t, s.BeginAfter())
		st.Save(t, s, 0, items...)
		return s
	}
	read := func(s *store.Store, c stream.Cursor) (_ stream.Cursor, told bool) {
		f := stream.Follow(s, c)
		for e, ok := f.Next(); ok; e, ok = f.Next() {
			c, told = c.After(&e), told || slices.Contains(e.Hashes, rival.Header.Hash)
		}
		return c, told
	}
	apart, s := holding(chain[0], end, after(end), third), holding(chain[0], third, rival, after(rival), end)
	st.Must(t, s.Prune(st.Retention))

	cursor, _ := read(apart, nil)
	if _, told := read(s, cursor); !told {
		t.Error("a reader that lacks the rival is not told")
	}
	st.Save(t, apart, 0, rival)
	cursor, _ = read(apart, cursor)
	if _, told := read(s, cursor); told {
		t.Error("a reader that has had the rival is told")
	}
}
