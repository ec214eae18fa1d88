package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
)

// The crawl has no address that stays silent, yet one node has not answered.
func TestAStartWaitsForANodeThatItHasNoAddressOf(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(w *world, n *node)
		waits  bool
	}{
		"all have answered": {func(*world, *node) {}, false},
		"a name does not resolve": {func(w *world, n *node) {
			n.bootstrap = append(chain.BootstrapAt(w.seed.address()), chain.BootstrapName{})
		}, true},
		"a remembered node is elsewhere": {func(w *world, _ *node) { w.nodes[3].kill() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 1)
			w.forgetful = true
			n := w.nodes[5]
			c.change(w, n)
			n.restart(nil)
			if early := w.clock.RunUntil(4*time.Second, n.Ready); early == c.waits {
				t.Errorf("ready within 4 s is %v", early)
			}
			w.ready(n)
		})
	}
}
