package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/chain"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/store/memfs"
	"github.com/larkcast/larkcast/internal/wire"
)

// wipe restarts nodes with nothing but their keys, all at once.
func wipe(nodes ...*node) {
	for _, n := range nodes {
		n.kill()
	}
	for _, n := range nodes {
		n.restart(memfs.New())
	}
}

// staysInDoubt fails if one of the nodes gets ready within a minute.
func (w *world) staysInDoubt(nodes ...*node) {
	w.t.Helper()
	if w.clock.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(nodes, (*node).Ready) }) {
		w.t.Fatal("a remnant took itself for the whole network")
	}
	for _, n := range nodes {
		if why := n.Status().Why; why != chain.InDoubt {
			w.t.Errorf("node %d waits because %s", n.index, why)
		}
	}
}

func TestARemnantThatLostItsDisksWaitsForTheRest(t *testing.T) {
	for name, c := range map[string]struct{ wiped, joiners []int }{
		"the first node alone":     {[]int{0}, nil},
		"two producers":            {[]int{0, 1}, nil},
		"one, with two new nodes":  {[]int{0}, []int{5, 6}},
		"two, with one new node":   {[]int{0, 1}, []int{5}},
		"without a bootstrap node": {[]int{1, 2}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 7, 3)
			for _, n := range w.nodes[:5] {
				n.start()
			}
			w.ready(w.nodes[:5]...)
			producer := w.nodes[c.wiped[0]]
			w.spread(producer.publish(100))

			w.isolate(slices.Concat(c.wiped, c.joiners)...)
			var remnant []*node
			for _, i := range c.wiped {
				remnant = append(remnant, w.nodes[i])
			}
			wipe(remnant...)
			for _, i := range c.joiners {
				w.nodes[i].start()
				remnant = append(remnant, w.nodes[i])
			}
			w.staysInDoubt(remnant...)
			// A restart must not turn what the remnant has seen of itself into a memory of the network.
			producer.restart(nil)
			w.staysInDoubt(remnant...)

			w.isolate()
			w.ready(remnant...)
			if h := producer.publish(100); h.Seq != 2 {
				t.Errorf("it published number %d", h.Seq)
			}
		})
	}
}

func TestACheckpointIsNoMemoryOfTheNetwork(t *testing.T) {
	for name, given := range map[string]int{"at a node that lost its disk": 1, "at a new node": 5} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 6, 3)
			for _, n := range w.nodes[:5] {
				n.start()
			}
			w.ready(w.nodes[:5]...)
			h := w.nodes[0].publish(100)
			w.spread(h)

			disk := memfs.New()
			s, err := store.Open(disk, store.Options{Suite: crypto})
			if err == nil {
				err = s.SetFloors(store.Position{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash})
			}
			if err != nil {
				t.Fatal(err)
			}
			n := w.nodes[given]
			w.isolate(0, given)
			wipe(w.nodes[0])
			n.disk, n.wiped = disk, n.env != nil
			n.start()
			w.staysInDoubt(w.nodes[0], n)
		})
	}
}

func TestANewNodeDoesNotVouchWithABlockThatTheRemnantGaveIt(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := idleWorld(t, 4, 2)
		producer, remnant, joiner := w.nodes[0], w.nodes[:2], w.nodes[3]
		for _, n := range w.nodes[:3] {
			n.start()
		}
		w.ready(w.nodes[:3]...)
		w.isolate(2)
		wipe(remnant...)
		w.ready(remnant...)

		for _, n := range remnant { // the joiner does not hear that they are in doubt
			n.alter = func(m wire.Message) wire.Message {
				if m.Type() == wire.TypeHeads {
					return nil
				}
				return m
			}
		}
		joiner.start()
		p := producer.answer(w.body(100), 0)
		w.until(10*time.Second, "the joiner has the block", func() bool { return joiner.holds(p.Header) })
		if restarts {
			joiner.restart(nil)
		}
		second := producer.answer(w.body(100), 0)
		w.run(10 * time.Second)
		remnant[0].alter, remnant[1].alter = nil, nil
		if w.run(time.Minute); p.Confirmed || second.Confirmed {
			t.Errorf("restarts=%v: two witnesses confirmed a block in a network of four", restarts)
		}
	}
}

func TestASmallNetworkStartsWhileListedKeysAreAbsent(t *testing.T) {
	w := idleWorld(t, 2, 5)
	first, second := w.nodes[0], w.nodes[1]
	first.start()
	second.start()
	w.ready(first, second)
	w.spread(first.publish(100))

	// One disk is enough to remember that the network is this small, also across a restart.
	second.kill()
	wipe(first)
	second.restart(nil)
	w.ready(first, second)
	if h := first.publish(100); h.Seq != 2 {
		t.Errorf("it published number %d", h.Seq)
	}
}

func TestANetworkThatLostEveryDiskStartsAgainButNeedsBetaWitnesses(t *testing.T) {
	for size := 1; size <= 5; size++ {
		w := newWorld(t, size, size)
		producer := w.nodes[0]
		w.spread(producer.publish(100))
		wipe(w.nodes...)
		w.ready(w.nodes...)
		body := w.body(100)
		w.spread(producer.answer(body, 1).Header)
		producer.restart(nil)
		w.ready(producer)
		p := producer.answer(body, 1)
		if w.run(time.Minute); p.Err != nil || p.Confirmed != (size > w.network.Beta) {
			t.Errorf("of %d nodes, the first got %+v", size, p)
		}
	}
}

func TestANodeThatTheFileDoesNotNameIsWaitedForAsAWitness(t *testing.T) {
	w := newWorld(t, 3, 2)
	producer, survivor := w.nodes[0], w.nodes[2]
	w.isolate(2)
	wipe(w.nodes[:2]...)
	w.ready(w.nodes[:2]...)
	p := producer.answer(w.body(100), 0)
	if w.run(time.Minute); p.Confirmed {
		t.Fatal("one witness confirmed a block in a network of three")
	}
	w.isolate()
	w.until(10*time.Second, "the block is confirmed", func() bool { return p.Confirmed })
	if !survivor.holds(p.Header) {
		t.Error("the survivor lacks it")
	}
}

func TestANodeThatIsDownStillCountsWhenAnotherJoins(t *testing.T) {
	w := idleWorld(t, 3, 1)
	producer, absent, joiner := w.nodes[0], w.nodes[1], w.nodes[2]
	producer.start()
	absent.start()
	w.ready(producer, absent)
	producer.publish(100)
	absent.kill()
	producer.restart(nil)
	joiner.start()
	w.ready(producer, joiner)

	p := producer.answer(w.body(100), 0)
	if w.run(time.Minute); p.Confirmed {
		t.Fatal("one witness confirmed a block in a network of three")
	}
	absent.restart(nil)
	w.until(10*time.Second, "the block is confirmed", func() bool { return p.Confirmed })
}

func TestANewKeyAtAnOldAddressReplacesTheOldNode(t *testing.T) {
	w := newWorld(t, 2, 1)
	producer, other := w.nodes[0], w.nodes[1]
	producer.publish(100)
	other.kill()
	producer.restart(nil)
	other.private, other.disk = keyOf(9), memfs.New()
	other.key = ident.KeyOf(other.private)
	other.start()
	w.ready(producer, other)
	if h := producer.publish(100); !other.holds(h) {
		t.Error("the block was confirmed without its witness")
	}
}
