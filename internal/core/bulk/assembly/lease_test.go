package assembly_test

import (
	"bytes"
	"testing"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// rebuiltFrom returns a whole block that needed parity.
func rebuiltFrom(t *testing.T, stock *shred.Stock, size int) (*sample, *assembly.Assembly) {
	t.Helper()
	s := newSample(size)
	s.stock = stock
	a := s.start()
	s.fill(a, 3)
	if a.State() != assembly.Complete || !bytes.Equal(a.Body(), s.body) {
		t.Fatalf("a block of %d bytes was not rebuilt", size)
	}
	return s, a
}

func TestMemoryGoesToTheNextBlockOnlyWhenNobodyHoldsIt(t *testing.T) {
	stock := new(shred.Stock)
	s, first := rebuiltFrom(t, stock, 300_000)
	parity, start := first.Shred(first.Layout.Data), &first.Body()[0]
	first.Hold()
	trimmed := first.Trim()

	rebuiltFrom(t, stock, 299_000)
	if !bytes.Equal(parity, s.coded.Shreds[first.Layout.Data]) {
		t.Error("parity was overwritten while it was held")
	}
	first.Release()
	if first.Hold() || first.Serves(0) != 0 {
		t.Error("an assembly that nobody holds is still in use")
	}

	rebuiltFrom(t, stock, 298_000)
	if bytes.Equal(parity, s.coded.Shreds[first.Layout.Data]) {
		t.Error("the parity's room was not used again")
	}
	if !bytes.Equal(trimmed.Body(), s.body) {
		t.Error("the body was overwritten while its trimmed copy was held")
	}
	trimmed.Release()

	// This block is shorter, so its last shred's padding lies on the bytes of the first.
	if _, next := rebuiltFrom(t, stock, 297_000); &next.Body()[0] != start {
		t.Error("the body's memory was not used again")
	}
}
