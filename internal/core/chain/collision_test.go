package chain_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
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
	t.Parallel()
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

func TestSiblingsWhoseFingerprintsCancelOutSpreadFromBelowTheTop(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	w.spread(append(w.nodes[1].branch(nil, 3), w.nodes[1].branch(nil, 1)...)...)
	one, other := w.body(100), w.body(100)
	a, b := w.sign(0, 1, [32]byte{}, one), w.sign(0, 1, [32]byte{}, other)
	w.shareFingerprint(a, b)
	w.isolate(1, 2)
	w.nodes[1].push(a, one)
	w.nodes[1].push(b, other)
	w.run(15 * time.Second)
	w.isolate()
	w.spread(a, b)
}

func TestAPeerThatKnowsNoSaltsGetsAForkAndThenAgrees(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	old := w.nodes[1]
	for i, p := range old.peers {
		p.Abilities.Features, w.nodes[i].peers[old.index].Abilities.Features = 0, 0
	}
	w.isolate(old.index)
	branches := append(old.branch(nil, 2), w.nodes[2].branch(nil, 3)...)
	w.run(15 * time.Second)
	w.isolate()
	w.spread(branches...)
	w.run(5 * time.Second)
	old.alter = func(m wire.Message) wire.Message {
		if heads, ok := m.(*wire.Heads); ok && len(heads.Heads) > 0 || m.Type() == wire.TypeList {
			t.Errorf("it has the same as its peers, and sends %+v", m)
		}
		return m
	}
	w.run(10 * time.Second)
}
