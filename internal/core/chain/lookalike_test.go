package chain_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestAKeyThatCopiesAProducersFirstBytesDoesNotSilenceIt(t *testing.T) {
	t.Parallel()
	for name, list := range map[string]func(n *network.Network, copied ident.Key){
		"former":  func(n *network.Network, copied ident.Key) { n.Former = []ident.Key{copied} },
		"retired": func(n *network.Network, copied ident.Key) { n.Retired = []network.Retired{{Key: copied, Seq: 1}} },
		"listed":  func(n *network.Network, copied ident.Key) { n.Producers = []ident.Key{copied, n.Producers[0]} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 6, 1)
			var copied ident.Key
			copy(copied[:8], w.nodes[0].key[:])
			w.setNetwork(w.nodes, func(n *network.Network) { list(n, copied) })
			first := w.nodes[0].publish(100)
			w.spread(first)
			wiped := w.nodes[5]
			wiped.kill()
			wiped.restart(memfs.New())
			if w.ready(wiped); !wiped.holds(first) {
				t.Error("a wiped node is ready without the producer's block")
			}
			w.spread(w.nodes[0].publish(100))
		})
	}
}
