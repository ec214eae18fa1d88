package answers

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A retained block may cost 420 bytes of heap, of which a replica needs 300.
func TestAnEntryFitsInWhatARetainedBlockMayCost(t *testing.T) {
	const blocks, allowed = 40_000, 420 - 300
	s, chain := newShelf(t), st.Chain(key, blocks)
	must(t, errors.Join(s.store.SaveAll(chain, 0)...))
	l, before := s.ledgerOf(key), liveHeap()
	for _, item := range chain {
		l.put(entry{Content: ContentOf(item.Header), seq: item.Header.Seq, request: sumOf(fmt.Sprintf("%032x", item.Header.Seq)), witnessed: true})
	}
	if each := (liveHeap() - before) / blocks; each > allowed || len(l.slots) != blocks {
		t.Errorf("each of %d entries takes %d bytes of heap", len(l.slots), each)
	}
	runtime.KeepAlive(chain)
}
