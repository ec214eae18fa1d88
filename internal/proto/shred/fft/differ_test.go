package fft

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/reedsolomon"

	"github.com/larkcast/larkcast/internal/proto/block"
)

var everyLayout = flag.Bool("every-layout", false, "try each number of data shreds up to 1,400, and many above")

// erasures returns ways to hold just enough shreds that random choices hardly find: they leave
// whole spans empty or full, or one shred alone in a span.
func erasures(data, total int, random *rand.Rand) map[string][]int {
	all := make([]int, total)
	for i := range all {
		all[i] = i
	}
	span := 1 << (dimensionOf(data) - spanBits)
	var byWholeSpans, evenlySpaced []int
	spans := slices.Collect(slices.Chunk(all[:data], span))
	spans = slices.AppendSeq(spans, slices.Chunk(all[data:], span))
	for _, i := range random.Perm(len(spans)) {
		byWholeSpans = append(byWholeSpans, spans[i]...)
	}
	for i := range data {
		evenlySpaced = append(evenlySpaced, i*total/data)
	}
	return map[string][]int{
		"the data":                  all[:data],
		"the first parity":          all[data : 2*data],
		"the last parity":           all[total-data:],
		"all but the first":         all[1 : data+1],
		"the very last for one":     append(slices.Clone(all[:data-1]), total-1),
		"one data shred and parity": all[data-1 : 2*data-1],
		"whole spans":               byWholeSpans[:data],
		"evenly spaced":             evenlySpaced,
		"random":                    random.Perm(total)[:data],
	}
}

// The shapes lie on both sides of each power of two, where the spans and the place of the parity change.
func TestBlocksLayoutsAreCodedAsByTheLibraryWhateverIsLost(t *testing.T) {
	const most = (block.MaxSize + block.MaxShred - 1) / block.MaxShred
	counts := []int{64, 65, 127, 128, 129, 511, 513, 1303, 4097, 8193, 14564, 16385, most}
	for data := fewestShreds; *everyLayout && data < most; data += 1 + data/1400*37 {
		counts = append(counts, data)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, data := range counts {
		for beta := 1; beta <= block.MaxBeta; beta++ {
			total := block.LayoutOf(data*block.MaxShred, beta).Total
			if !Suits(data, total, rowBytes) {
				continue
			}
			shreds := encode(data, total, rowBytes)
			if !encodes(shreds, data) {
				t.Fatalf("%d of %d: the parity is wrong", data, total)
			}
			for name, held := range erasures(data, total, random) {
				if !recovers(shreds, data, held) {
					t.Fatalf("%d of %d, holding %s: the data is wrong", data, total, name)
				}
			}
		}
	}
}

// Any bytes will do as parity: just enough shreds are always those of some block. Calls share the spare
// decoder, so several run at once with different shapes.
func TestDecodingWritesTheLibrarysBytesAndNoOthers(t *testing.T) {
	var all sync.WaitGroup
	for seed := range uint8(4) {
		all.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			for range 10 {
				decodeArbitraryShreds(t, source)
			}
		})
	}
	all.Wait()
}

func decodeArbitraryShreds(t *testing.T, source *rand.ChaCha8) {
	const size, stride = block.MaxShred, block.MaxShred + 67 // so that the shreds are unaligned, with gaps
	random := rand.New(source)
	data := fewestShreds + random.IntN(400)
	total := data * (3 + random.IntN(block.MaxBeta-2))
	got := make([]byte, total*stride)
	_, _ = source.Read(got) // never fails
	want := slices.Clone(got)
	ours, theirs := make([][]byte, total), make([][]byte, total)
	for place, i := range random.Perm(total) {
		ours[i] = got[i*stride:][:0:size]
		if place < data {
			ours[i] = ours[i][:size]
			theirs[i] = slices.Clone(ours[i])
		}
	}
	coder, err := reedsolomon.New(data, total-data, reedsolomon.WithCheetah(reedsolomon.CheetahTowerLCH))
	if err == nil {
		err = coder.ReconstructData(theirs)
	}
	if err != nil {
		t.Error(err)
		return
	}
	for i, shred := range theirs[:data] {
		copy(want[i*stride:], shred)
	}
	if !Decode(ours, data, size) || !bytes.Equal(got, want) {
		t.Errorf("%d of %d: the memory differs from the library's result", data, total)
	}
}
