package striped

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

func TestAShunnedProducerRepairsItsOwnBlockUntilItForgesThat(t *testing.T) {
	for _, forges := range []bool{false, true} {
		r, b := newRig(8, 0), newSample(0, 100_000, 1)
		producer, pulls := r.peers[0], 0
		producer.Key = b.Producer
		producer.Forged(r.Env.Now())
		r.onSend = func(to *peer.Peer, m wire.Message) {
			pull, ok := m.(*wire.Pull)
			if !ok {
				return
			}
			pulls++
			r.Env.After(to.RTT, func() {
				for _, span := range pull.Ranges {
					for i := span.First; i < span.First+span.Count; i++ {
						data := b.coded.Shreds[i]
						if forges {
							data = make([]byte, len(data))
						}
						r.hear(to, &wire.Chunk{Block: b.Ref(), Index: i, Data: data})
					}
				}
			})
		}
		r.hear(r.peers[1], b.manifest(0, wire.Leaf))
		r.Announced(producer, b.Ref())
		r.run(time.Second)
		if delivered := bytes.Equal(r.delivered[b.Ref()], b.body); delivered == forges || pulls != 1 {
			t.Errorf("forging: %v; delivered: %v, after %d pulls", forges, delivered, pulls)
		}
	}
}
