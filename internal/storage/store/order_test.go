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

func TestAStepOfTheWallClockIsNoDowntime(t *testing.T) {
	for _, wrong := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		disk, chain, step := memfs.New(), st.Chain(st.Alice, 2), time.Duration(0)
		open := func(disk *memfs.FS, wall time.Duration) *store.Store {
			step = 0
			s, err := store.Open(disk, store.Options{Suite: suite.Real(), Wall: time.Unix(1e9, 0).Add(wall), Stepped: func() time.Duration { return step }})
			st.Must(t, err)
			return s
		}
		s := open(disk, 0)
		st.Save(t, s, time.Second, chain[0])
		st.Must(t, s.Close())
		s = open(disk, time.Minute+wrong)
		step = -wrong
		st.Save(t, s, time.Second, chain[1])
		s = open(disk.Clone(), 2*time.Minute) // after a crash
		if got := max(s.Downtime(chain[0].Header), s.Downtime(chain[1].Header), s.LastStop()); got > 2*time.Minute {
			t.Errorf("after a start with a clock that was off by %v, the store counts %v of downtime", wrong, got)
		}
	}
}

func TestAPeersDowntimeMakesNoBlockOlderThanItsParent(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 2)
	st.Save(t, s, 0, chain[0])
	chain[1].Age, chain[1].Downtime = time.Second, 3*time.Hour
	st.Save(t, s, time.Minute, chain[1])
	wantEqual(t, "the downtime", s.Downtime(chain[1].Header), 59*time.Second)
}

func TestAPeersDowntimeMakesNoBlockOlderThanItsRival(t *testing.T) {
	s, first := st.Open(t, memfs.New()), st.Chain(st.Alice, 1)[0]
	st.Save(t, s, 0, first)
	rival := st.Block(st.Alice, 1, first.Header.Prev, []byte("rival"))
	rival.Age, rival.Downtime = time.Second, 3*time.Hour
	st.Save(t, s, time.Minute, rival)
	wantEqual(t, "the downtime", s.Downtime(rival.Header), 59*time.Second)
}
