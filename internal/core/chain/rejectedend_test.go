package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// endWithRejectedBlocks has a producer publish blocks that the others reject, record the last with them, and die.
func (n *node) endWithRejectedBlocks(others []*node) {
	last := n.publishBadRun(3, 100)[2]
	for _, other := range others {
		other.receive(n, &wire.Record{Header: *last})
	}
	n.world.run(5 * time.Second)
	n.kill()
	if s := others[0].Store; *s.Latest(n.key) != *last || s.Has(last) {
		n.world.t.Fatalf("a node has %v, and the latest header %d", s.Ranges(n.key), s.Latest(n.key).Seq)
	}
}

func TestAJoinerGetsASealedHistoryBelowRejectedBlocksOnTheTrustedNodesWord(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	thief := a.nodes[0]
	for _, n := range a.nodes[1:] {
		n.Validate = rejectBad
	}
	thief.endWithRejectedBlocks(a.trusted)
	a.give(a.trusted, a.removal())
	a.give(nil, network.Members{Producers: a.remaining()})
	for _, n := range a.trusted {
		n.Store.SealBy(thief.key, n.env.Now()) // as if its time were up
	}
	a.run(20 * time.Second)
	for _, n := range []*node{a.plain, a.hidden} {
		if a.rejoin(n); !n.holds(a.history...) {
			t.Errorf("node %d is ready with %v", n.index, n.Store.Ranges(thief.key))
		}
	}
}

func TestTheEndsOfAKeyLeadAJoinerToEveryBlockThatANodeHolds(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 6)
	history, joiner := w.history(1, 2, 100), w.nodes[5]
	producer.publishBadRun(3, 100)
	history = append(history, producer.submit(chain.Request{Body: w.body(100)}).Header)
	w.run(5 * time.Second)
	producer.endWithRejectedBlocks(w.nodes[1:])
	w.setNetwork(w.nodes[1:], sealingAt(w.nodes[1].Store.BranchEnds(producer.key, network.MaxEnds)...))
	joiner.restart(memfs.New())
	if w.ready(joiner); !joiner.holds(history...) {
		t.Errorf("the joiner is ready with %v", joiner.Store.Ranges(producer.key))
	}
}
