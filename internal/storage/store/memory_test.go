package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// bytesForABlock returns by how much the second half of a long chain makes a store's memory grow, for each block.
func bytesForABlock(t *testing.T) int {
	const half = 10_000
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 2*half)
	st.Save(t, s, 0, chain[:half]...)
	before := footprint.Of(s)
	st.Save(t, s, 0, chain[half:]...)
	return (footprint.Of(s) - before) / half
}

// The command's room for garbage and the docs go by this figure.
func TestTheIndexTakesUnder500BytesForABlock(t *testing.T) {
	t.Parallel()
	if bytes := bytesForABlock(t); bytes >= 500 {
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
