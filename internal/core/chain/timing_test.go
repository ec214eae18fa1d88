package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAPushThatWaitedInTheSocketKeepsItsPlaceInTheOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2)
	n, body := w.nodes[2], w.body(100)
	later, earlier := w.sign(0, 1, ident.Hash{}, body), w.sign(1, 1, ident.Hash{}, body)
	n.push(later, body)
	w.run(time.Second)
	n.turn(func() {
		n.bulk.Admit(earlier)
		n.bulk.Stamped(n.peers[1], earlier.Ref(), wire.Stamp{AgeMs: wire.NoAge}, 10*time.Second)
	})
	n.push(earlier, body)
	w.until(time.Second, "both are saved", func() bool { return n.holds(later, earlier) })
	if n.Store.Order(earlier).Compare(n.Store.Order(later)) >= 0 {
		t.Fatal("the block that arrived 9 s earlier comes second")
	}
}

func TestAPushThatAPausedRelayPassesOnKeepsItsPlaceInTheOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2)
	n, body := w.nodes[2], w.body(100)
	later, earlier := w.sign(0, 1, ident.Hash{}, body), w.sign(1, 1, ident.Hash{}, body)
	w.run(10 * time.Second)
	n.push(later, body)
	w.run(time.Second)
	n.turn(func() {
		n.bulk.Admit(earlier)
		n.bulk.Stamped(n.peers[1], earlier.Ref(), wire.Stamp{AgeMs: 8000}, 0)
	})
	n.push(earlier, body)
	w.until(time.Second, "both are saved", func() bool { return n.holds(later, earlier) })
	if n.Store.Order(earlier).Compare(n.Store.Order(later)) >= 0 {
		t.Fatal("the block that was published 7 s earlier comes second")
	}
}

func TestABlockThatIsRepairedIsNotTimedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	w.run(5 * time.Second)
	h := n.publish(5000)
	n.timed = func(latency.Timing) { t.Error("its own block counts as a late one from another node") }
	w.run(5 * time.Second)
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(h); err == nil {
		t.Fatal("the damage was not found")
	}
	w.spread(h)
	w.run(time.Second)
}

func TestTiming_TheBodyOfAPassedBlockGivesNoAge(t *testing.T) {
	t.Parallel()
	w, bad, idle := passedWorld(t, 10, 1)
	n := idle[0]
	n.saving = func(_ *block.Header, age time.Duration) { t.Errorf("the body is given the age %v", age) }
	st.Must(t, n.Store.Consumers.Create("archive", nil))
	w.until(time.Minute, "the body is here", func() bool { return n.hasBodies(bad) })
}
