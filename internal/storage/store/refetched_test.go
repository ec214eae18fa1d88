package store_test

import (
	"testing"
	"time"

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
