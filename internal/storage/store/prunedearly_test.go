package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestRestart_BringsBackNoBlockThatWasPrunedEarly(t *testing.T) {
	knownbug.Expect(t, "is back")
	disk, opts := memfs.New(), st.Options()
	var items []store.Item
	for seq := range uint64(40) {
		items = append(items, wideBlock(st.Alice, seq+1, 100_000))
	}
	opts.Wall = time.Unix(1e9, 0)
	open := func() *store.Store {
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		return s
	}
	s := open()
	st.Save(t, s, time.Second, items...)
	opts.Wall, opts.Limit = opts.Wall.Add(2*time.Hour), s.Stats().Bytes*11/10
	s = open()
	s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {First: 3}})
	st.Must(t, s.Prune(time.Second))
	wantRanges(t, s, st.Alice, "[{3 40}]")
	st.Must(t, s.Close())
	if open().Has(items[0].Header) {
		t.Error("the pruned block is back")
	}
}
