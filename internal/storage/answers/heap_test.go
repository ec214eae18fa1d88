package answers

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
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

func TestFailover_OnlyARetryWaitsForAllEarlierBlocks(t *testing.T) {
	const blocks = 5 * enteredAtOnce
	for _, first := range []Request{{Seq: blocks + 1}, {ID: "new"}} {
		s, chain := newShelf(t), st.Chain(key, blocks)
		must(t, errors.Join(s.store.SaveAll(chain, 0)...))
		first.Producer, first.Hash = key, ident.Hash{1}
		seq, err := s.Number(first, blocks+1, s.store.Latest(key))
		if entered := len(s.ledgerOf(key).slots); err != nil || seq != blocks+1 || entered > blocks/2 {
			t.Errorf("%+v got block %d after %d were entered: %v", first, seq, entered, err)
		}
		for _, earlier := range []uint64{blocks - 1, 1} {
			_, err = s.Number(Request{Content: ContentOf(chain[earlier-1].Header), ID: "old", Retry: true}, blocks+1, s.store.Latest(key))
			if doubt, ok := errors.AsType[*AmbiguousError](err); !ok || doubt.Earlier != earlier {
				t.Errorf("a retry of block %d gets %v", earlier, err)
			}
		}
	}
}

func TestOpen_HoldsNoFileInMemory(t *testing.T) {
	s := newShelf(t)
	line := s.sealed(&entry{Content: Content{Producer: key, Hash: ident.Hash{1}}, seq: 1, confirmed: true})
	text := append(bytes.Repeat(line, 50_000), make([]byte, 3<<20)...) // as after a power loss
	must(t, os.WriteFile(s.file.path, text, 0o600))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.reopen()
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > uint64(len(text)) || s.Confirmed()[key].Seq != 1 {
		t.Errorf("a file of %d bytes took %d to read, and has %v", len(text), took, s.Confirmed())
	}
}
