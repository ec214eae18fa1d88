package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestANodeIsUnreadyWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]func(*world) *node{
		"a replica's save": func(w *world) *node { w.nodes[1].sync = time.Minute; return w.nodes[1] },
		"an own save":      func(w *world) *node { w.nodes[0].sync = time.Minute; return w.nodes[0] },
		"a numbering":      func(w *world) *node { w.nodes[0].signing = time.Minute; return w.nodes[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 6, 1)
			n := hang(w)
			r := chain.Request{
				Producer: w.nodes[0].key, Body: w.body(100),
				Number: func(_ ident.Hash, next uint64, _ *block.Header, _ bool) (uint64, error) { return next, nil },
			}
			w.nodes[0].turn(func() { w.nodes[0].Publish(r, func(chain.Progress) {}) })
			if w.run(9 * time.Second); n.Why() == chain.CannotSave {
				t.Error("it blames its disk after 9 s")
			}
			if w.run(4 * time.Second); n.Why() != chain.CannotSave {
				t.Errorf("after 13 s its reason to be unready is %q", n.Why())
			}
			n.sync, n.signing = 0, 0
			w.run(time.Minute)
			w.ready(n)
		})
	}
}
