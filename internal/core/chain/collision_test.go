package chain_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// shareFingerprint tries labels until the refs of two headers end in the same 32 bits, and signs them again.
func (w *world) shareFingerprint(a, b *block.Header) {
	labels := map[uint32]string{}
	for i := range uint32(1 << 16) {
		a.Label = string(binary.BigEndian.AppendUint32(nil, i))
		labels[uint32(a.Ref())] = a.Label
	}
	for i := uint32(0); labels[uint32(b.Ref())] == ""; i++ {
		b.Label = string(binary.BigEndian.AppendUint32(nil, i))
	}
	a.Label = labels[uint32(b.Ref())]
	for _, h := range []*block.Header{a, b} {
		h.Sig = crypto.Sign(keyOf(0), h.Signed(w.network.Name))
	}
}

func TestVersionsThatTheirKeyGaveOneFingerprintSpreadAfterAPartition(t *testing.T) {
	knownbug.Expect(t, "every node has the blocks")
	w := relayWorld(t)
	one, other := w.body(100), w.body(100)
	a, b := w.sign(0, 1, [32]byte{}, one), w.sign(0, 1, [32]byte{}, other)
	w.shareFingerprint(a, b)
	w.isolate(1, 2)
	w.nodes[1].push(a, one)
	w.nodes[3].push(b, other)
	w.run(15 * time.Second)
	w.isolate()
	w.spread(a, b)
}
