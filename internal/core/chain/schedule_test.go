package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestOnlyItsProducerCanMakeHistoryOfABlockThatAnotherCallsYoung(t *testing.T) {
	t.Parallel()
	for announcer, wantLive := range map[int]bool{0: false, 3: true} {
		w := newWorld(t, 4, 1)
		n := w.nodes[1]
		w.run(5 * time.Second)
		first := w.sign(0, 1, ident.Hash{}, w.body(100))
		second := w.sign(0, 2, first.Hash, w.body(100))
		var pulls []*wire.Pull
		n.alter = func(m wire.Message) wire.Message {
			if pull, ok := m.(*wire.Pull); ok && pull.Block == first.Ref() {
				pulls = append(pulls, pull)
			}
			return m
		}
		name := wire.ProducerOf(first.Producer)
		n.receive(w.nodes[2], &wire.Headers{Producer: name, Entries: []wire.Entry{{Header: *first, AgeMs: 2000}}})
		n.receive(w.nodes[announcer], &wire.Headers{Producer: name, Entries: []wire.Entry{{Header: *second, AgeMs: 30_000}}})
		if w.until(time.Second, "it is asked for", func() bool { return len(pulls) > 0 }); pulls[0].Live != wantLive {
			t.Errorf("told by node %d, it was asked for as live: %v", announcer, pulls[0].Live)
		}
	}
}
