package larkcast_test

import (
	"crypto"
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// BenchmarkGuard times one signature of a header once the guard's record has its full size.
func BenchmarkGuard(b *testing.B) {
	guard, err := larkcast.CreateGuard(filepath.Join(b.TempDir(), "signed"), sharedPrivate)
	nodetest.Must(b, err)
	var h block.Header
	sign := func() {
		h.Seq++
		_, err := guard.Sign(nil, h.Signed("a"), crypto.Hash(0))
		nodetest.Must(b, err)
	}
	for range 2048 {
		sign()
	}
	for b.Loop() {
		sign()
	}
}
