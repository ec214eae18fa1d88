package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestDowntimeAndOrderOutlastManyRestarts(t *testing.T) {
	disk, wall := memfs.New(), time.Unix(1e9, 0)
	reopen := func(down time.Duration) *store.Store {
		wall = wall.Add(down)
		s, err := store.Open(disk, store.Options{Suite: suite.Real(), Wall: wall})
		st.Must(t, err)
		return s
	}
	early, missed := st.Chain(st.Alice, 1)[0], st.Chain(st.Bob, 41)
	s := reopen(0)
	st.Must(t, s.Save(early.Header, early.Body, 0, time.Second))
	st.Must(t, s.Close())
	s = reopen(10 * time.Minute)
	st.Must(t, s.Save(missed[0].Header, missed[0].Body, 5*time.Minute, time.Second))
	for i := range 80 { // Every second run saves a block.
		st.Must(t, s.Close())
		s = reopen(time.Second)
		if next := missed[1+i/2]; i%2 == 0 {
			st.Must(t, s.Save(next.Header, next.Body, 0, time.Millisecond))
		}
	}
	if down := s.Downtime(early.Header); down < 11*time.Minute || down > 12*time.Minute {
		t.Errorf("the store was closed for over 11 minutes, and says %v", down)
	}
	if s.Order(early.Header).Compare(s.Order(missed[0].Header)) >= 0 {
		t.Error("the block that was caught up comes before an earlier one")
	}
}
