package wire_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// FuzzHintHeader checks that any hint which the parser lets in lies within a block, and cannot pass for one.
func FuzzHintHeader(f *testing.F) {
	for _, size := range []int{0, block.MinHint - 1, block.MinHint, block.MaxHint, block.MaxHint + 1} {
		for _, offset := range []int{0, block.MaxSize - size, block.MaxSize - size + 1, math.MaxInt, -1} {
			for _, beta := range []int{0, 2, block.MaxBeta} {
				h := block.NewHint(ident.Key{1}, 7, "7/0", offset, size, beta)
				f.Add(wire.Append(nil, &wire.Manifest{Proof: &wire.Proof{Header: *h, Digests: []block.Digest{{1}}}}))
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := new(wire.Parser).Parse(data)
		m, ok := parsed.(*wire.Manifest)
		if err != nil || !ok || m.Proof.Header.Version != block.Hint {
			return
		}
		h := m.Proof.Header
		if h.Size < block.MinHint || h.Size > block.MaxHint || h.Offset() < 0 || h.Offset() > block.MaxSize-int(h.Size) {
			t.Fatalf("a hint has %d bytes at %d", h.Size, h.Offset())
		}
		wantStripesToCover(t, h.Layout())
		wantNoBlock(t, h)
	})
}

func wantStripesToCover(t *testing.T, l block.Layout) {
	t.Helper()
	next := 0
	for stripe := range l.Stripes() {
		first, end := l.Span(stripe)
		if first != next || end <= first || end-first > block.MaxStripe || l.StripeOf(end-1) != stripe {
			t.Fatalf("stripe %d of %+v runs from %d to %d", stripe, l, first, end)
		}
		next = end
	}
	if next != l.Total || l.Total <= l.Data {
		t.Fatalf("the stripes of %+v end at %d", l, next)
	}
}

func wantNoBlock(t *testing.T, hint block.Header) {
	t.Helper()
	for _, version := range []block.Version{block.V2, block.V1} {
		twin := hint
		if twin.Version = version; hint.WellFormed() || twin.Ref() == hint.Ref() || bytes.Equal(twin.Signed("test"), hint.Signed("test")) {
			t.Fatalf("%+v passes for a block of version %d", hint, version)
		}
	}
	for _, m := range []wire.Message{
		&wire.Record{Header: hint}, &wire.End{Headers: []block.Header{hint}}, &wire.Headers{Entries: []wire.Entry{{Header: hint}}},
	} {
		if _, err := new(wire.Parser).Parse(wire.Append(nil, m)); err == nil {
			t.Fatalf("a %T can carry %+v", m, hint)
		}
	}
}
