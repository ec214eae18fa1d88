package shred_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// lossy keeps the data shreds but for a share of the stripes and a share of single shreds, and just enough of the first parity.
func lossy(coded *shred.Coded, stripes, singles float64) [][]byte {
	l, kept, held, random := coded.Layout, slices.Clone(coded.Shreds), 0, rand.New(rand.NewPCG(1, 2))
	for stripe := range l.Stripes() {
		lost := random.Float64() < stripes
		for i, end := l.Span(stripe); i < end; i++ {
			if lost || random.Float64() < singles || held == l.Data {
				kept[i] = nil
			} else {
				held++
			}
		}
	}
	return kept
}

func BenchmarkEnds(b *testing.B) {
	for _, size := range []int{1_500_000, 16 << 20, 32 << 20} {
		body := randomBody(size)
		coded := shred.Encode(body, 3)
		h := headerOf(body, coded)
		h.Beta = 3
		b.Run(fmt.Sprint("encode/", size), func(b *testing.B) {
			for b.Loop() {
				shred.Encode(body, 3)
			}
		})
		for name, held := range map[string][][]byte{"whole": lossy(coded, 0, 0), "calm": lossy(coded, 0, 0.002), "faults": lossy(coded, 0.4, 0.002)} {
			b.Run(fmt.Sprint("rebuild/", name, "/", size), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					buffer := shred.NewBuffer(h)
					for i, data := range held {
						if data != nil {
							buffer.Put(i, data, coded.Digest(i), block.Digest{})
							buffer.Check()
						}
					}
					b.StartTimer()
					if finish(buffer, nil) == nil {
						b.Fatal("it was not rebuilt")
					}
				}
			})
		}
	}
}
