package stream_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// A reader allocates for each block that it judges, so memory measures its work on any machine.
func TestForkReplayTakesLinearWork(t *testing.T) {
	perBlock := func(length int) uint64 {
		all := slices.Concat(signed(length), signed(length, otherBytes(2, store.MaxSeq))[1:])
		s := storeWith(t, all...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f, read := stream.Follow(s, nil), 0
		for e, ok := f.Next(); ok; e, ok = f.Next() {
			if e.Kind.HasBlock() {
				read++
			}
		}
		runtime.ReadMemStats(&after)
		if read != len(all) {
			t.Fatalf("it has read %d of %d blocks", read, len(all))
		}
		return (after.TotalAlloc - before.TotalAlloc) / uint64(read)
	}
	if short, long := perBlock(200), perBlock(1600); long > 2*short {
		t.Errorf("a block takes %d bytes in a short fork, and %d in a long one", short, long)
	}
}
