package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// A peer that was down gives expired blocks a small age, and the rest as downtime.
func TestAnExpiredForkThatComesBackWithoutItsSuccessorsEndsNoBranch(t *testing.T) {
	for name, c := range map[string]struct {
		pruned   bool
		downtime time.Duration
		ends     int
	}{
		"old, below the base": {pruned: true, downtime: st.Retention},
		"new, below the base": {pruned: true, ends: 2},
		"old, above the base": {downtime: st.Retention, ends: 1},
	} {
		s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 5)
		if st.Save(t, s, 0, chain...); c.pruned {
			st.Must(t, s.Prune(st.Retention))
		}
		for _, item := range []store.Item{chain[1], st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("sibling"))} {
			item.Age, item.Downtime = time.Second, c.downtime
			st.Save(t, s, st.Retention, item)
		}
		st.Must(t, s.Prune(3*st.Retention))
		if ends, _ := s.ExpiredEnds(st.Alice); len(ends) != c.ends || s.Count(st.Alice) != 0 {
			t.Errorf("%s: %d ends are recorded, and %d blocks stay", name, len(ends), s.Count(st.Alice))
		}
	}
}
