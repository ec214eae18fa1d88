package store_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAnAskerThatWalksDownFromParentToParentTakesTurnsWithOthers(t *testing.T) {
	s, items := st.Open(t, memfs.New()), st.Chain(st.Alice, 20)
	st.Must(t, s.BeginAfter(st.After(items[19])))
	walker, replay := s.Leases.NewAsker(), s.Leases.NewAsker()
	sought := func(seq uint64) {
		t.Helper()
		if holes := s.Leases.Wanted(); len(holes) != 1 || holes[0].First != seq {
			t.Fatalf("the search is for %v, and not for block %d", holes, seq)
		}
	}
	s.Leases.WantVersions(walker, st.After(items[14]))
	s.Leases.Want(replay, st.Alice, 1)
	s.Leases.WantVersions(walker, st.After(items[14]))
	sought(15)

	st.Save(t, s, 0, items[14])
	s.Leases.WantVersions(walker, st.After(items[13]))
	sought(1)
	st.Save(t, s, 0, items[0])
	s.Leases.Want(replay, st.Alice, 2)
	sought(2)
	s.Leases.Yield(s.Leases.Wanted()[0])
	sought(14)
}
