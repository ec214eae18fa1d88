package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The history has a fork, a missing parent and a hole. The sum is what f7e2ce67 sends for it.
func TestAPeerThatKnowsNoSaltsGetsTheSumOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	const want = 2091301972
	w := relayWorld(t)
	n := w.nodes[1]
	for i, seq := range []uint64{1, 1, 2, 4} {
		body := []byte{byte(i)}
		n.push(w.sign(0, seq, ident.Hash{byte(seq - 1)}, body), body)
	}
	w.run(5 * time.Second)
	for _, p := range n.peers {
		p.Abilities.Features = 0
	}
	var got uint32
	n.alter = func(m wire.Message) wire.Message {
		if digest, ok := m.(*wire.Digest); ok {
			got = digest.Sums[w.nodes[0].key[0]>>4]
		}
		return m
	}
	if w.run(2 * time.Second); got != want {
		t.Errorf("the sum is %d", got)
	}
}
