package cometbft

import (
	"runtime"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAStampLastsAsLongAsItsEntry(t *testing.T) {
	var s stamps
	kept := nodetest.Random(100)
	s.set(kept, stamp{height: 7})
	for range 1000 {
		s.set(nodetest.Random(100), stamp{})
	}
	nodetest.Until(t, "the others' stamps are gone", func() bool {
		runtime.GC()
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.all) == 1
	})
	if got := s.of(kept, nil); got.height != 7 {
		t.Errorf("the stamp is %+v", got)
	}
}

func FuzzStamp(f *testing.F) {
	for _, seed := range []string{Stamp(300) + postField, Stamp(300)[:2], Stamp(-1), Stamp(-1)[:10] + "\xff\x01", ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		height, rest, ok := decodeStamp(message)
		if height < 0 || ok && len(encodeStamp(height))+len(rest) > len(message) {
			t.Errorf("%x gives %d and %x", message, height, rest)
		}
	})
}
