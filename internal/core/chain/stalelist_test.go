package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// Only the trusted nodes were given the seal, and the joiner hears them a second after the thieves.
func TestAJoinerThatStillListsASealedKeyTakesNoForgedBlock(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	for _, n := range a.thieves {
		n.Trust().SetNetwork(network.New("test", 3, nil, nil))
	}
	a.give(a.trusted, a.seal())
	a.give(nil, network.Members{Producers: a.listed.Producers})
	a.run(20 * time.Second)
	forged := a.extend(a.history[2], 1, a.thieves)[0]
	for _, n := range a.trusted {
		n.alter = func(wire.Message) wire.Message { return nil }
	}
	a.seed = a.thieves[1]
	a.plain.restart(memfs.New())
	a.run(time.Second)
	for _, n := range a.trusted {
		n.alter = nil
	}
	if a.ready(a.plain); a.plain.holds(forged) {
		t.Error("the joiner has taken a forged block")
	}
}

func TestStatus_NamesAStaleList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 2)
	n := w.nodes[5]
	w.network = network.New("test", 3, []ident.Key{w.nodes[0].key}, nil)
	n.restart(memfs.New())
	w.ready(n)
	w.nodes[1].publish(100)
	if w.until(15*time.Second, "it is unready", func() bool { return !n.Ready() }); n.Why() != chain.StaleList {
		t.Errorf("it says that %s", n.Why())
	}
}
