package stream_test

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// A node that is catching up has another branch's blocks 16 to 19, and of the reader's own only block 20.
func TestAnotherBranchCastsNoDoubtOnALaterBlockThatDoesNotDescendFromIt(t *testing.T) {
	var c stream.Cursor
	read := func(items ...store.Item) (siblings []uint64) {
		s := st.Open(t, memfs.New())
		st.Must(t, s.BeginAfter())
		st.Save(t, s, 0, items...)
		f := stream.Follow(s, c)
		for e, ok := f.Next(); ok; e, ok = f.Next() {
			if c = c.After(&e); e.Kind == stream.Sibling {
				siblings = append(siblings, e.Seq)
			}
		}
		return siblings
	}
	chain := st.Chain(st.Alice, 30)
	read(chain...)
	held := []store.Item{chain[19]}
	for before := chain[14].Header; before.Seq < 19; before = held[len(held)-1].Header {
		held = append(held, st.Block(st.Alice, before.Seq+1, before.Hash, []byte{byte(before.Seq)}))
	}
	if got, want := read(held...), []uint64{16, 17, 18, 19}; !slices.Equal(got, want) {
		t.Errorf("the siblings are %v, want %v", got, want)
	}
}
