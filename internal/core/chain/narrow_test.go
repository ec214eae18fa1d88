package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestABareMajorityShowsAmongMoreContactsThanOneCensusAsks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const peers = 139
	w := idleWorld(t, peers+1, 1)
	for _, n := range w.nodes {
		n.start()
		w.run(7 * time.Millisecond)
	}
	w.ready(w.nodes...)
	w.run(time.Second)
	holders, others := w.nodes[:peers/2+1], w.nodes[peers/2+1:]
	for _, n := range others {
		n.Validate = always(judge.NotYet)
	}
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, n := range holders {
		n.push(h, body)
	}
	w.run(10 * time.Second)
	for _, n := range others {
		if n.Ready() {
			t.Errorf("node %d is still ready", n.index)
		}
	}
}
