// Package codes times the erasure codes that were considered, on one 1.5 MB block at beta 3.
// Run each in a process of its own to see its tables: go test -bench Decode/leopard16 -cpu 1
package codes

import (
	"crypto/rand"
	mrand "math/rand/v2"
	"runtime"
	"testing"

	"github.com/klauspost/reedsolomon"
)

func BenchmarkDecode(b *testing.B) {
	for _, c := range []struct {
		name         string
		groups, data int
		option       reedsolomon.Option
	}{
		{"leopard16", 1, 1303, reedsolomon.WithLeopardGF16(true)},
		{"tower16", 1, 1303, reedsolomon.WithCheetah(reedsolomon.CheetahTowerLCH)},
		{"leopard8", 21, 63, reedsolomon.WithLeopardGF(true)},
		{"cauchy8", 16, 82, reedsolomon.WithCauchyMatrix()},
	} {
		b.Run(c.name, func(b *testing.B) {
			coder, err := reedsolomon.New(c.data, 2*c.data, c.option, reedsolomon.WithInversionCache(false))
			if err != nil {
				b.Fatal(err)
			}
			shreds := reedsolomon.AllocAligned(3*c.data, 1152)
			for _, s := range shreds[:c.data] {
				_, _ = rand.Read(s)
			}
			if err := coder.Encode(shreds); err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				for range c.groups {
					some := make([][]byte, len(shreds))
					for _, i := range mrand.Perm(c.data * 5 / 4)[:c.data] {
						some[i] = shreds[i]
					}
					if err := coder.ReconstructData(some); err != nil {
						b.Fatal(err)
					}
				}
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
			runtime.KeepAlive(coder)
		})
	}
}
