package answers

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A retained block may cost 500 bytes of heap, of which a replica needs 413.
func TestAnEntryFitsInWhatARetainedBlockMayCost(t *testing.T) {
	knownbug.Expect(t, "bytes of heap")
	const blocks, allowed = 40_000, 500 - 413
	l, before := newShelf(t).ledgerOf(key), liveHeap()
	for seq := range uint64(blocks) {
		id := fmt.Sprintf("%032x", seq)
		l.put(entry{Content: Content{Producer: key, Hash: sha256.Sum256([]byte(id))}, seq: seq + 1, request: id, witnessed: true})
	}
	if each := (liveHeap() - before) / blocks; each > allowed {
		t.Errorf("each of %d entries takes %d bytes of heap", len(l.entries), each)
	}
}
