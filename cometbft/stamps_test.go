package cometbft

import (
	"runtime"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAStampLastsAsLongAsItsEntry(t *testing.T) {
	var s stamps
	enter := func(tx []byte, with stamp) { s.offer(tx, with, func() { s.entering(tx) }) }
	kept := nodetest.Random(100)
	enter(kept, stamp{height: 7})
	for range 1000 {
		enter(nodetest.Random(100), stamp{})
	}
	nodetest.Until(t, "the others' stamps are gone", func() bool {
		runtime.GC()
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.all) == 1 && len(s.offered) == 0
	})
	if got := s.of(kept, nil); got.height != 7 {
		t.Errorf("the stamp is %+v", got)
	}
}

func TestOnlyAnEntryThatNoCommitCanHaveTakenOutStandsForItsCopies(t *testing.T) {
	var s stamps
	enter := func(tx []byte) { s.offer(tx, stamp{id: idOf(tx)}, func() { s.entering(tx) }) }
	refused, pooled, slow := nodetest.Random(100), nodetest.Random(100), nodetest.Random(100)
	enter(refused)
	enter(pooled)
	enter(slow)
	if s.of(pooled, nil); s.noteCopy(idOf(refused), nil) || !s.noteCopy(idOf(pooled), nil) {
		t.Error("a copy is dropped for a transaction that was never seen in the mempool, or not for one that was")
	}
	s.committing()
	if s.of(slow, nil); s.noteCopy(idOf(pooled), nil) || s.noteCopy(idOf(slow), nil) {
		t.Error("a copy is dropped after a commit")
	}
}

func FuzzStamp(f *testing.F) {
	for _, seed := range []string{Stamp(300) + postField, Stamp(300)[:2], Stamp(1) + Clock(-1), Stamp(-1), Stamp(-1)[:10] + "\xff\x01", ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		height, rest, ok := decodeStamp(message)
		if height < 0 || ok && len(encodeStamp(height))+len(rest) > len(message) {
			t.Errorf("%x gives %d and %x", message, height, rest)
		}
		if reading, last, ok := decodeClock(rest); ok && len(encodeClock(reading))+len(last) > len(rest) {
			t.Errorf("%x gives %d and %x", rest, reading, last)
		}
	})
}
