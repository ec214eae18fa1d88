package stream_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// Bob's block keeps the segment.
func TestARestartBringsBackNoBlockThatWasPrunedBelowTheBase(t *testing.T) {
	items, disk := signed(20), memfs.New()
	s := openAt(t, disk, 0)
	st.Save(t, s, time.Second, append(slices.Clone(items[:13]), bob[0])...)
	st.Must(t, s.Consumers.Create("app", reached(t, items[:5])))
	st.Must(t, s.Close())
	s = openAt(t, disk, 24*time.Hour)
	st.Must(t, s.BeginAfter(st.After(items[19])))
	for _, taken := range []int{9, 13} {
		st.Must(t, s.Consumers.Ack("app", reached(t, items[:taken])))
		st.Must(t, s.Prune(2*st.Retention))
		st.Must(t, s.Close())
		s = openAt(t, disk, 48*time.Hour)
		if got, want := s.Between(st.Alice, 1, store.MaxSeq), 13-taken; len(got) != want {
			t.Errorf("with %d blocks acknowledged, a restart finds %v", taken, s.Ranges(st.Alice))
		}
	}
	st.Save(t, s, time.Second, items[2])
	if s = openAt(t, disk.Clone(), 49*time.Hour); !s.Has(items[2].Header) {
		t.Error("a block that was fetched again is gone after a restart")
	}
}
