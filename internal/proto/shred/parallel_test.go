package shred_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/shred"
)

func TestALargeBlockIsTheSameOnAnyNumberOfProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	body := randomBody(2_000_001)
	alone := shred.Encode(body, 3)
	h, data := headerOf(body, alone), alone.Layout.Data
	for _, processors := range []int{1, 2, 4} {
		runtime.GOMAXPROCS(processors)
		if shred.Encode(body, 3).Root() != alone.Root() {
			t.Errorf("on %d processors the root is another", processors)
		}
		// The hash starts beside the decoding, and must stop short of the first shred that is missing.
		for _, firstLost := range []int{0, data / 2, data - 1, data} {
			held := slices.Clone(alone.Shreds)
			clear(held[firstLost:data])
			if got := rebuild(h, alone, held); got == nil || !bytes.Equal(got.Bytes, body) {
				t.Errorf("on %d processors the body was not rebuilt without the data from shred %d on", processors, firstLost)
			}
		}
	}
}
