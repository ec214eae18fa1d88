package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// saveAt saves a block of one byte, which follows the body with a hash.
func saveAt(t *testing.T, s *store.Store, seq uint64, prev ident.Hash, body byte, now time.Duration) *block.Header {
	t.Helper()
	h := &block.Header{Producer: ident.Key{1}, Seq: seq, Prev: prev, Hash: suite.Real().Sum([]byte{body}), Size: 1, Beta: 1}
	if err := s.Save(h, []byte{body}, 0, now); err != nil {
		t.Fatal(err)
	}
	return h
}

func emptyStore(t *testing.T) *store.Store {
	t.Helper()
	s, err := store.Open(memfs.New(), store.Options{Suite: suite.Real()})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestACheckpointIsExpectedUntilTheNextBlockDecides(t *testing.T) {
	at := store.Position{Producer: ident.Key{1}, Seq: 4, Hash: ident.Hash{4}}
	for prev, want := range map[ident.Hash]int{at.Hash: 1, {9}: 0} {
		s := emptyStore(t)
		s.Expect([]store.Position{at})
		if saveAt(t, s, 6, ident.Hash{5}, 6, 0); len(s.Expected()) != 1 {
			t.Error("a block that has overtaken the next one ends the expectation")
		}
		if saveAt(t, s, 5, prev, 5, 0); len(s.Expected()) != want {
			t.Errorf("after a next block that names %v it expects %v", prev, s.Expected())
		}
	}
}

func TestNumbersThatAreReusedInTurnEachGetTheirRetention(t *testing.T) {
	s := emptyStore(t)
	for seq := range uint64(9) {
		saveAt(t, s, seq+1, ident.Hash{}, 0, 0)
	}
	var last *block.Header
	for now := 10 * time.Minute; now < 5*time.Hour; now += 10 * time.Minute {
		if now%(80*time.Minute) == 0 {
			last = saveAt(t, s, uint64(now/time.Hour), ident.Hash{}, 1, now)
		}
		if err := s.Prune(now); err != nil || last != nil && !s.Has(last) {
			t.Fatalf("at %v the latest reuse is gone: %v", now, err)
		}
	}
}
