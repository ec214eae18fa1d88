package shred_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// partly is a block of which a node knows most transactions.
type partly struct {
	header *block.Header
	body   []byte
	coded  *shred.Coded
	known  *shred.Known
}

func newPartly(size, beta int, missing float64) partly {
	source := rand.NewChaCha8([32]byte{byte(size), byte(beta)})
	r, body := rand.New(source), make([]byte, size)
	_, _ = source.Read(body)
	var spans []shred.Span
	for at := 0; at < size; {
		n := min(100+r.IntN(600), size-at)
		if at > 0 && r.Float64() >= missing {
			spans = append(spans, shred.Span{Offset: at, Data: bytes.Clone(body[at:][:n])})
		}
		at += n
	}
	coded := shred.Encode(body, beta)
	h := &block.Header{Seq: 1, Hash: sha256.Sum256(body), Root: coded.Root(), Size: uint32(size), Beta: uint8(beta)}
	return partly{h, body, coded, shred.Know(coded.Layout, spans)}
}

// put gives a buffer so many shreds from one on.
func (p partly) put(b shred.Buffer, first, count int) shred.Buffer {
	for i := first; i < first+count; i++ {
		b.Put(i, p.coded.Shreds[i], p.coded.Digest(i), block.Digest{})
		b.Check()
	}
	return b
}

func TestKnownBytesNeedExactlyTheParityOfTheWorstColumn(t *testing.T) {
	for _, size := range []int{150, 1000, 1153, 40_000, 300_001} {
		for beta := 2; beta <= 4; beta++ {
			p := newPartly(size, beta, 0.15)
			l, need := p.coded.Layout, p.known.Holes.Parity()
			b := p.put(shred.NewBuffer(p.header), l.Total-need, need-1)
			if finish(b, p.known) != nil {
				t.Errorf("%d bytes at beta %d were rebuilt from too little", size, beta)
			}
			b = p.put(shred.NewBuffer(p.header), l.Total-need, need)
			if got := finish(b, p.known); got == nil || !bytes.Equal(got.Bytes, p.body) {
				t.Errorf("%d bytes at beta %d were not rebuilt from %d parity shreds", size, beta, need)
			}
			if size > 100_000 && need > l.Data*3/10 {
				t.Errorf("it takes %d of %d shreds", need, l.Data)
			}
		}
	}
}

func TestDataShredsFillTheirOwnHoles(t *testing.T) {
	p := newPartly(300_000, 3, 0.15)
	l := p.coded.Layout
	left := p.known.Holes.Tally(func(i int) bool { return i >= l.Data/2 })
	b := p.put(p.put(shred.NewBuffer(p.header), l.Data/2, l.Data-l.Data/2), l.Data, left.Parity())
	if left.Parity() >= p.known.Holes.Parity() || finish(b, p.known) == nil {
		t.Errorf("half of the data and %d parity shreds did not do", left.Parity())
	}
}

func TestWrongKnownBytesSpoilNoShredAndNoLaterRebuild(t *testing.T) {
	p := newPartly(300_000, 3, 0.15)
	l := p.coded.Layout
	for _, s := range p.known.Spans {
		clear(s.Data)
	}
	b := p.put(p.put(shred.NewBuffer(p.header), 10, 20), l.Data, l.Data-20)
	if finish(b, p.known) != nil {
		t.Fatal("wrong bytes passed")
	}
	if got := finish(b, nil); got == nil || !bytes.Equal(got.Bytes, p.body) {
		t.Error("the shreds alone no longer rebuild the block")
	}
}

func BenchmarkRebuildFromParity(b *testing.B) {
	for _, size := range []int{1_500_000, 6_000_000} {
		p := newPartly(size, 3, 0.15)
		for _, known := range []*shred.Known{nil, p.known} {
			need := p.coded.Layout.Data
			if known != nil {
				need = known.Holes.Parity()
			}
			buffer := p.put(shred.NewBuffer(p.header), p.coded.Layout.Data, need)
			b.Run(fmt.Sprintf("size=%d/known=%v", size, known != nil), func(b *testing.B) {
				for b.Loop() {
					finish(buffer, known)
				}
			})
		}
	}
}

func TestABodyThatIsWhollyKnownNeedsNoShred(t *testing.T) {
	p := newPartly(5000, 3, 0)
	l := p.coded.Layout
	if finish(shred.NewBuffer(p.header), shred.Know(l, []shred.Span{{Data: p.body}})) == nil {
		t.Error("it was not rebuilt")
	}
	b := shred.NewBuffer(p.header)
	if finish(b, shred.Know(l, []shred.Span{{Data: make([]byte, l.Size)}})) != nil || finish(p.put(b, l.Data, l.Data), nil) == nil {
		t.Error("wrong bytes passed, or shreds no longer rebuild it")
	}
}
