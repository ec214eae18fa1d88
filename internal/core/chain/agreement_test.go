package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// agreeing is a world of 12 in which nodes 2 to 6 are trusted, and the last is behind a sentry. The first key has three blocks.
type agreeing struct {
	*world
	trusted, thieves []*node
	plain, hidden    *node
	history          []*block.Header
	listed           network.Network // the lists that it begins with
}

func newAgreeing(t *testing.T) *agreeing {
	w := idleWorld(t, 12, 2)
	a := &agreeing{world: w, trusted: w.nodes[2:7], thieves: []*node{w.nodes[0], w.nodes[7], w.nodes[8]}, plain: w.nodes[9], hidden: w.nodes[11]}
	w.network.Confirmations, w.forgetful = 2, true
	w.trust(a.trusted...)
	a.hidden.sentry, a.hidden.nat = w.nodes[10], true
	w.walled = func(i, j int) bool { return max(i, j) == 11 && min(i, j) != 10 }
	w.isolate()
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	a.history, a.listed = w.history(1, 3, 100), *w.network
	return a
}

// give changes the first lists for some nodes, and for all that start later.
func (a *agreeing) give(nodes []*node, m network.Members) {
	a.setNetwork(nodes, func(n *network.Network) {
		*n = a.listed
		n.Producers = nil
		*n = *n.With(m)
	})
}

func (a *agreeing) remaining() []ident.Key { return []ident.Key{a.nodes[1].key} }

func (a *agreeing) removal() network.Members {
	return network.Members{Producers: a.remaining(), Former: []ident.Key{a.nodes[0].key}}
}

func (a *agreeing) seal() network.Members {
	end := network.EndAt(a.history[2])
	end.Sealed = true
	return network.Members{Producers: a.remaining(), Retired: []network.Retired{end}}
}

// rejoin starts a node and its sentry on new disks, and waits until the node is ready.
func (a *agreeing) rejoin(n *node) {
	if n.sentry != nil {
		n.sentry.restart(memfs.New())
	}
	n.restart(memfs.New())
	a.ready(n)
}

// lie has a trusted node give one answer to every question about keys.
func (n *node) lie(answer func() *wire.KeysWord) {
	n.Trust().Serve(wire.WordKeys, func(r trust.Request) { r.Reply(wire.Marshal(answer())) })
}

func TestAJoinerTakesADeletedKeysBlocksOnTheTrustedNodesWord(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give(a.nodes, a.removal())
	a.give(nil, network.Members{Producers: a.remaining()})
	a.trusted[0].kill()
	a.trusted[1].lie(func() *wire.KeysWord { return &wire.KeysWord{Run: 1} })
	for _, n := range []*node{a.plain, a.hidden} {
		if a.rejoin(n); !n.holds(a.history...) || n.Status().Departed != nil {
			t.Errorf("node %d is ready with %v", n.index, n.Store.Ranges(a.nodes[0].key))
		}
	}
}

func TestAJoinerOpensNoKeyThatTheTrustedNodesHaveSealed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, inFile := range []bool{false, true} {
		a := newAgreeing(t)
		a.give(slices.Concat(a.nodes[1:7], a.nodes[9:]), a.removal())
		a.run(window)
		// It comes while the key is open, and so is still retained once the key is sealed.
		late := a.extend(a.history[2], 1, a.thieves)[0]
		for _, n := range a.thieves {
			n.Trust().SetNetwork(network.New("test", 3, nil, nil))
		}
		a.run(grace + time.Minute)
		forged := slices.Concat(a.extend(late, 2, a.thieves), a.extend(a.history[2], 1, a.thieves))
		if !inFile {
			a.give(nil, network.Members{Producers: a.remaining()})
		}
		a.trusted[1].lie(func() *wire.KeysWord {
			end := network.EndAt(forged[1])
			ends := []wire.KeyEnd{{Seq: end.Seq, Hash: end.Hash, Lineage: uint64(end.Lineage)}}
			return &wire.KeysWord{Run: 1, Keys: []wire.KeyState{{Key: end.Key, OpenSeconds: 1 << 20, Ends: ends}}}
		})
		for _, n := range []*node{a.plain, a.hidden} {
			if a.rejoin(n); !n.holds(late) {
				t.Errorf("in its file: %v; node %d is ready without the last block", inFile, n.index)
			}
			if a.run(30 * time.Second); slices.ContainsFunc(forged, func(h *block.Header) bool { return n.holds(h) }) || !a.thieves[1].holds(forged[1]) {
				t.Errorf("in its file: %v; node %d has taken a forged block, or none was offered", inFile, n.index)
			}
		}
	}
}

func TestAJoinerSealsAKeyWhenTheTrustedNodesDoThoughTheyHaveGone(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give(slices.Concat(a.nodes[1:7], a.nodes[9:]), a.removal())
	a.run(window)
	a.rejoin(a.plain)
	for _, n := range a.trusted {
		n.kill()
	}
	early := a.extend(a.history[2], 1, a.thieves)[0]
	a.run(grace + 10*time.Second)
	late := a.extend(early, 1, a.thieves)[0]
	if a.run(30 * time.Second); !a.plain.holds(early) || a.plain.holds(late) {
		t.Errorf("it holds the block from before the seal: %v; and from after: %v", a.plain.holds(early), a.plain.holds(late))
	}
}

func TestMostTrustedNodesSealAProducerOnRunningNodes(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	for _, n := range a.thieves { // they go by nobody's word
		n.turn(func() { n.SetNetwork(network.New("test", 3, a.listed.Producers, nil)) })
	}
	takes := func(after *block.Header) (taken []bool, last *block.Header) {
		a.run(15 * time.Second)
		last = a.extend(after, 1, a.thieves)[0]
		a.run(15 * time.Second)
		return []bool{a.plain.holds(last), a.hidden.holds(last)}, last
	}
	a.give(a.trusted[3:], a.seal())
	taken, last := takes(a.history[2])
	if !taken[0] || !taken[1] {
		t.Fatalf("two of five have sealed the key: %v", taken)
	}
	a.history[2] = last
	a.give(a.trusted[2:], a.seal()) // the plain node keeps its sessions with the other two
	a.network = &a.listed
	if taken, last = takes(last); taken[0] || taken[1] || !slices.Equal(a.plain.Status().Overruled, []ident.Key{last.Producer}) {
		t.Fatalf("three of five have not sealed the key: %v, %+v", taken, a.plain.Status())
	}
	if taken, _ := takes(a.history[0]); taken[0] || taken[1] {
		t.Errorf("a sibling is taken: %v", taken)
	}

	a.stopWhile(a.trusted, func() {
		a.plain.restart(nil)
		if a.run(time.Minute); a.plain.holds(last) || a.plain.lacking(last) != chain.Excluded && a.plain.Ready() {
			t.Error("a restart has undone the seal")
		}
	})
	a.run(time.Minute) // they have started on the first lists
	if !a.plain.holds(last) || !a.hidden.holds(last) || a.plain.Status().Overruled != nil {
		t.Error("the seal cannot be withdrawn")
	}
}

func TestOneHostileTrustedNodeNeitherAddsNorSealsAKey(t *testing.T) {
	t.Parallel()
	for name, more := range map[string]bool{"in one page": false, "in pages without end": true} {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			hostile, stranger, answers := a.trusted[0], a.nodes[7], uint64(0)
			hostile.turn(func() {
				hostile.SetNetwork(a.listed.With(network.Members{Producers: append([]ident.Key{stranger.key}, a.listed.Producers...)}))
			})
			body := a.body(100)
			foreign := a.sign(stranger.index, 1, ident.Hash{}, body)
			hostile.push(foreign, body)
			hostile.lie(func() *wire.KeysWord {
				answers++
				return &wire.KeysWord{Run: 1, Through: answers, Agreed: answers, More: more, Keys: []wire.KeyState{
					{Key: stranger.key, OpenSeconds: 1000}, {Key: a.nodes[0].key, Sealed: true}, {Key: a.nodes[0].key, Sealed: true},
					{Key: ident.Key(crypto.Sum(fmt.Append(nil, answers)))},
				}}
			})
			a.run(time.Minute)
			if took := a.plain.timeToReady(memfs.New()); took > 2*time.Second {
				t.Errorf("a start takes %v", took)
			}
			a.stopWhile(a.trusted[3:], func() {
				if took := a.plain.timeToReady(nil); took > 2*log.AnswerWait {
					t.Errorf("with two of the others down, a start takes %v", took)
				}
			})
			a.ready(a.nodes...)
			a.spread(a.nodes[0].publish(100))
			for _, n := range a.nodes {
				if n != hostile && (n.holds(foreign) || n.Status().Overruled != nil || !n.Ready()) || !hostile.holds(foreign) {
					t.Errorf("node %d holds the stranger's block: %v; %+v", n.index, n.holds(foreign), n.Status())
				}
			}
		})
	}
}

func TestANodeThatWasNeverToldOfAKeysReturnGetsItsBlocksOnTheTrustedNodesWord(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give(a.nodes, a.removal())
	a.run(sealedAfter)
	told := a.nodes[:9]
	a.give(told, network.Members{Producers: a.listed.Producers})
	a.run(15 * time.Second)
	missed := a.nodes[0].publish(100)
	a.run(5 * time.Second)
	a.give(told, a.removal())
	a.until(30*time.Second, "those that were not told have the block", func() bool { return a.plain.holds(missed) && a.hidden.holds(missed) })
}

func TestAJoinerHearsOfThousandsOfKeysThatHaveLeft(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	a := newAgreeing(t)
	m := a.removal()
	for i := range 2000 {
		m.Former = append(m.Former, ident.Key(crypto.Sum(fmt.Append(nil, i))))
	}
	a.give(a.trusted, m)
	a.give(nil, network.Members{Producers: a.remaining()})
	a.run(time.Minute)
	t.Log("ready after", a.plain.timeToReady(memfs.New()))
	if !a.plain.holds(a.history...) {
		t.Error("it is ready without the blocks")
	}
	before := a.plain.received
	if a.run(time.Minute); a.plain.received-before > 100_000 {
		t.Errorf("an idle minute costs %d bytes", a.plain.received-before)
	}
}

func TestWithAllTrustedNodesDownAJoinerTakesAFormerKeysBlocks(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give(a.nodes, a.removal())
	for _, n := range a.trusted {
		n.kill()
	}
	if a.rejoin(a.plain); !a.plain.holds(a.history...) {
		t.Error("it is ready without the blocks")
	}
}
