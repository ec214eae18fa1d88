package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// bytesForABlock returns by how much the second half of a long chain makes a store's memory grow, for each block.
func bytesForABlock(t *testing.T) int {
	const half = 10_000
	s, chain := st.Open(t, memfs.New()), linked(st.Alice, 2*half)
	size := func(now time.Duration, items []store.Item) int {
		st.Save(t, s, now, items...)
		st.Must(t, s.Prune(now+11*time.Minute))
		return footprint.Of(s)
	}
	before := size(0, chain[:half])
	return (size(time.Hour, chain[half:]) - before) / half
}

// The docs go by this figure.
func TestTheIndexTakesUnder300BytesForABlock(t *testing.T) {
	t.Parallel()
	if bytes := bytesForABlock(t); bytes >= 300 {
		t.Errorf("it takes %d", bytes)
	}
}

func TestAThousandBlocksASecondFitTheStatedMemory(t *testing.T) {
	knownbug.Expect(t, "the index needs")
	const stated, retained = 512e6, 1000 * int(st.Retention/time.Second)
	if bytes := bytesForABlock(t); retained*bytes > stated {
		t.Errorf("the index needs %d MB, at %d bytes a block", retained*bytes/1e6, bytes)
	}
}
