package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Five of a node's nine dialable peers hold a block. Its peers behind NAT do not.
func TestPeersBehindNATDoNotHideAMajorityOfTheOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		behindNAT int
		want      chain.Reason
	}{
		"half of all hold it":   {1, chain.Behind},
		"under half hold it":    {3, chain.Behind},
		"only a third holds it": {6, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10+c.behindNAT, 1)
			for _, hidden := range w.nodes[10:] {
				hidden.nat = true
			}
			for _, slow := range w.nodes[5:] {
				slow.sync = time.Minute
			}
			n, body := w.nodes[9], w.body(100)
			h := w.sign(0, 1, ident.Hash{}, body)
			for _, each := range w.nodes {
				each.push(h, body)
			}
			w.run(10 * time.Second)
			if n.Why() != c.want {
				t.Errorf("its reason not to be ready is %q, want %q", n.Why(), c.want)
			}
		})
	}
}
