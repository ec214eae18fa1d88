package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// The branches differ in block 1 alone, so only the parents in their later headers show the fork.
func TestALooseEndWithTheBodyOfItsRivalBecomesARecord(t *testing.T) {
	branch := func(first string) (items []store.Item) {
		before := &block.Header{}
		for _, body := range []string{first, "same", "same", "same"} {
			item := st.Block(st.Alice, before.Seq+1, before.Hash, []byte(body))
			if before.Seq > 0 {
				item.Header.Parent = before.Lineage()
			}
			items, before = append(items, item), item.Header
		}
		return items
	}
	expired := branch("expired")[:3]
	for first, want := range map[string]int{"expired": 0, "returned": 1} {
		s := st.Open(t, memfs.New())
		st.Must(t, s.BeginAfter())
		st.Save(t, s, 0, expired...)
		st.Must(t, s.Prune(st.Retention))
		st.Must(t, s.SaveHeaders(branch(first)[3].Header))
		st.Must(t, s.Prune(2*st.Retention))
		if got, _ := s.ExpiredEnds(expired[0].Header.Producer); len(got) != want {
			t.Errorf("block 4 of the %s branch left %d records, want %d", first, len(got), want)
		}
	}
}

func TestARestartMakesNoLooseEndsOfAKeyThatPauses(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 15)
	s, now := st.Open(t, disk), time.Duration(0)
	st.Must(t, s.BeginAfter())
	for burst := range slices.Chunk(chain, 3) {
		st.Save(t, s, now, burst...)
		now += st.Retention
		st.Must(t, s.Prune(now))
		if got := st.Open(t, disk.Clone()).LooseEnds(st.Alice); len(got) != 0 {
			t.Errorf("a node that saw every block up to %d has %d loose ends", burst[2].Header.Seq, len(got))
		}
	}
}
