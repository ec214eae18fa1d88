package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestABlockFetchedAgainOutlastsTheExpiryOfALaterOne(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 3)
	st.Must(t, s.BeginAfter(st.After(chain[1])))
	st.Save(t, s, 0, chain[2])
	st.Save(t, s, st.Retention-time.Second, chain[0], chain[1])
	st.Must(t, s.Prune(st.Retention))
	if !s.Has(chain[0].Header) || !s.Has(chain[1].Header) {
		t.Error("the blocks were dropped a second after their save")
	}
	st.Must(t, s.Prune(2*st.Retention))
	if count := s.Count(st.Alice); count != 0 {
		t.Errorf("%d blocks have outlived their time", count)
	}
}

func TestASiblingsFetchedParentKeepsNoExpiredBlocksInAFullStore(t *testing.T) {
	for _, readsOn := range []bool{false, true} {
		s := roomFor60(t, memfs.New())
		parent := next(s, st.Alice, 100)
		st.Save(t, s, 0, parent)
		st.Must(t, s.Prune(st.Retention))
		for range 55 {
			st.Save(t, s, st.Retention, next(s, st.Alice, 100_000))
		}
		if s.Leases.WantVersions(s.Leases.NewAsker(), st.After(parent)); readsOn {
			s.Leases.Want(s.Leases.NewAsker(), st.Alice, 1)
		}
		parent.Old, parent.Age = true, 2*st.Retention
		st.Must(t, s.SaveAll([]store.Item{parent}, 2*st.Retention-time.Second)[0])
		st.Must(t, s.Prune(2*st.Retention))
		if kept := s.Count(st.Alice) > 1; kept != readsOn || !s.Has(parent.Header) {
			t.Errorf("a stream reads on from the parent: %v; the store has %d blocks, and the parent: %v", readsOn, s.Count(st.Alice), s.Has(parent.Header))
		}
	}
}
