package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// The caller and the trusted nodes are in no table of each other's, and its contacts take nothing from it.
func TestSummaries_TrustedNodesFindABlockThatOnlyACallerHolds(t *testing.T) {
	t.Parallel()
	b := newBesieged(t, "reachable")
	caller := b.contacts[2]
	caller.strangers = len(b.trusted)
	for _, n := range b.trusted {
		n.strangers = len(b.trusted) + 1
	}
	for _, n := range b.nodes[:3] {
		n.alter = fetchNothing
	}
	b.run(10 * time.Second)
	caller.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeAskWord {
			t.Error("an idle caller asks for a signature")
		}
		return m
	}
	b.run(10 * time.Second)
	body := b.body(1000)
	h := b.sign(0, 1, ident.Hash{}, body)
	caller.push(h, body)
	b.until(4*time.Second, "a trusted node has the block", func() bool { return log.Count(b.trusted, func(n *node) bool { return n.holds(h) }) > 0 })
}

// A listed node asks the others only as a matter of routine, and needs answers from after its lists changed.
func TestSummaries_AListedNodeStillLiftsAnOldListsSeal(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	stale := a.trusted[0]
	a.give([]*node{stale}, a.seal())
	a.run(10 * time.Second)
	missed := a.nodes[0].publish(100)
	a.trusted[4].kill()
	a.give(slices.DeleteFunc(slices.Clone(a.nodes), func(n *node) bool { return n == stale || n == a.trusted[4] }), a.removal())
	a.run(20 * time.Second)
	a.give([]*node{stale}, a.removal())
	a.until(20*time.Second, "it has the later block", func() bool { return stale.holds(missed) })
}

func TestSummaries_ASealComesAsSoonAsByPolls(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give(a.nodes, a.removal())
	a.run(30 * time.Second)
	a.give(a.trusted, a.seal())
	a.until(8*time.Second, "the key is sealed", func() bool { return a.plain.Store.KeyState(a.nodes[0].key).Phase == store.KeySealed })
}
