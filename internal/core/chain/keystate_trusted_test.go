package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestSealEndsOnANodeThatMissedTheKeysReturn(t *testing.T) {
	t.Parallel()
	for name, inOwnLists := range map[string]bool{"agreed": false, "in its own lists too": true} {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			away, untold, told := []*node{a.plain, a.trusted[4]}, a.nodes[8], a.nodes[:6]
			a.give(a.nodes, a.removal())
			if a.give(a.trusted[:4], a.seal()); inOwnLists {
				a.give(append(away, untold), a.seal())
			}
			a.run(20 * time.Second)
			for _, n := range away {
				n.kill()
			}
			a.give(told, network.Members{Producers: a.listed.Producers})
			a.run(20 * time.Second)
			missed := a.nodes[0].publish(100)
			a.run(5 * time.Second)
			a.give(append(slices.Clone(told), untold), a.removal())
			a.run(10 * time.Second)
			for _, n := range away {
				n.restart(nil)
			}
			a.until(time.Minute, "all have the later block", func() bool {
				return away[0].holds(missed) && away[1].holds(missed) && untold.holds(missed)
			})
		})
	}
}

func TestSealStaysThatNoTrustedNodeHasStated(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give([]*node{a.plain}, a.seal())
	a.run(10 * time.Second)
	a.give(a.nodes, a.removal())
	if a.run(20 * time.Second); a.plain.Store.KeyState(a.nodes[0].key).Phase != store.KeySealed {
		t.Error("the seal has ended")
	}
}

func TestSealsWrongEndCanBeReplaced(t *testing.T) {
	t.Parallel()
	for name, bare := range map[string]bool{"by an unsealed end": false, "by a bare seal": true} {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			forged := a.extend(a.history[2], 1, a.nodes)[0]
			a.spread(forged)
			wrong, mended := network.EndAt(forged), network.EndAt(a.history[2])
			if wrong.Sealed = true; bare {
				mended = network.Retired{Key: wrong.Key, Sealed: true}
			}
			for _, entries := range [][]network.Retired{{wrong}, {mended}, nil} {
				a.give(a.nodes, network.Members{Producers: a.remaining(), Retired: entries})
				a.run(20 * time.Second)
				if len(entries) > 0 && entries[0] == wrong {
					continue
				}
				a.rejoin(a.plain)
				if a.run(15 * time.Second); a.plain.holds(forged) || a.plain.holds(a.history...) == bare {
					t.Fatalf("under %v the joiner holds %v", entries, a.plain.Store.Ranges(wrong.Key))
				}
			}
		})
	}
}

// Earlier releases ask for no pages, and can read none.
func TestQuotes_AQuestionWithoutPagesGetsTheLists(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.sealAndMute()
	quotes := a.answerTo(a.nodes[1], &wire.AskQuotes{})
	if len(quotes) != len(a.trusted) || slices.ContainsFunc(quotes, func(q *wire.Quote) bool { return q.Question.Kind != wire.WordSeals }) {
		t.Errorf("the answer is %+v", quotes)
	}
}

func TestAnOldListSealsNoReturnedKeyForGood(t *testing.T) {
	t.Parallel()
	for name, bare := range map[string]bool{"with an end": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			a := newAgreeing(t)
			stale, old := []*node{a.plain, a.trusted[4], a.hidden}, a.seal()
			if bare {
				old.Retired = []network.Retired{{Key: a.nodes[0].key, Sealed: true}}
			}
			a.give(stale, old)
			a.run(10 * time.Second)
			missed := a.nodes[0].publish(100)
			a.run(5 * time.Second)
			a.give(a.nodes, a.removal())
			a.until(time.Minute, "all have the later block", func() bool {
				return !slices.ContainsFunc(stale, func(n *node) bool { return !n.holds(missed) })
			})
		})
	}
}

func TestSealStaysAgainstAnswersFromBeforeIt(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.spread(a.extend(a.history[2], 1, a.nodes)[0])
	a.give(a.nodes, a.removal())
	a.run(20 * time.Second)
	a.isolate(a.plain.index)
	a.give(a.nodes, a.seal())
	a.run(5 * time.Second)
	a.give(a.nodes, a.removal())
	if a.run(5 * time.Second); a.plain.Store.KeyState(a.nodes[0].key).Phase != store.KeySealed {
		t.Error("the seal has ended")
	}
}

func trusting(indexes ...int) func(*world) {
	return func(w *world) {
		var nodes []*node
		for _, i := range indexes {
			nodes = append(nodes, w.nodes[i])
		}
		w.trust(nodes...)
	}
}

// outlastSeal seals a key and takes its entry out, between two changes of the trusted nodes. Nodes 5 to 7 then bring a thief's block.
func outlastSeal(t *testing.T, before, after func(*world)) {
	w := newWorld(t, 8, 1)
	end := w.history(1, 3, 100)[2]
	before(w)
	w.isolate(5, 6, 7)
	forged := w.extend(end, 1, w.nodes[5:])[0]
	listed := *w.network
	w.setNetwork(w.nodes[:5], sealingAt(end))
	w.run(20 * time.Second)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = listed; removing(n) })
	w.run(time.Minute)
	w.nodes[1].restart(nil)
	w.isolate()
	w.redial()
	after(w)
	if w.run(time.Minute); w.nodes[1].holds(forged) || w.nodes[2].holds(forged) {
		t.Error("a sealed node has taken the thief's block")
	}
}

func TestSealStaysAgainstTrustedNodesThatWereListedAfterIt(t *testing.T) {
	t.Parallel()
	t.Run("the first", func(t *testing.T) { outlastSeal(t, trusting(), trusting(5, 6, 7)) })
	t.Run("added", func(t *testing.T) { outlastSeal(t, trusting(4), trusting(4, 5, 6)) })
	t.Run("in place of others", func(t *testing.T) { outlastSeal(t, trusting(2, 3, 4), trusting(5, 6, 7)) })
}

func TestSealEndsByLaterTrustedNodesThatHaveStatedIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	end, away, producers := w.history(1, 3, 100)[2], w.nodes[1], w.network.Producers
	w.trust(w.nodes[4])
	w.setNetwork(w.nodes, sealingAt(end))
	w.run(20 * time.Second)
	w.trust(w.nodes[5:]...)
	w.run(20 * time.Second)
	away.kill()
	w.setNetwork(slices.Concat(w.nodes[:1], w.nodes[2:]), func(n *network.Network) { n.Producers, n.Retired = producers, nil })
	w.run(20 * time.Second)
	missed := w.nodes[0].publish(100)
	w.run(5 * time.Second)
	w.setNetwork(w.nodes, removing)
	w.run(10 * time.Second)
	away.restart(nil)
	w.until(time.Minute, "the node has the later block", func() bool { return away.holds(missed) })
}

func TestAnOldListWithOtherTrustedNodesSealsNoReturnedKey(t *testing.T) {
	knownbug.Expect(t, "lacks the later block")
	w := newWorld(t, 8, 1)
	end, stale, listed := w.history(1, 3, 100)[2], w.nodes[1], *w.network
	w.setNetwork([]*node{stale}, sealingAt(end))
	missed := w.nodes[0].publish(100)
	w.run(5 * time.Second)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = listed; removing(n) })
	w.trust(w.nodes[5:]...)
	if w.run(time.Minute); !stale.holds(missed) {
		t.Error("the node lacks the later block")
	}
}

func TestSealOutlastsTheOnlyTrustedNodesDisk(t *testing.T) {
	t.Parallel()
	outlastSeal(t, trusting(4), func(w *world) { w.nodes[4].restart(memfs.New()) })
}

func TestSealOutlastsALiarAmongNewTrustedNodes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the thief's block")
	outlastSeal(t, trusting(2, 3, 4), func(w *world) {
		trusting(4, 5, 6)(w)
		w.nodes[4].lie(func() *wire.KeysWord {
			return &wire.KeysWord{Run: 1, Through: 1, Revision: 1, Keys: []wire.KeyState{{Key: w.nodes[0].key, Returns: 1}}}
		})
	})
}

func TestSealOutlastsOneLostDiskAndOneAbsence(t *testing.T) {
	t.Parallel()
	outlastSeal(t, trusting(3, 4, 5), func(w *world) { w.nodes[4].restart(memfs.New()) })
}

// missReturn has node 1 down while a sealed key returns, signs the block that it gives back, and leaves. Nodes 2 to 4 are trusted.
func missReturn(t *testing.T, alsoDown ...int) (*world, *block.Header) {
	w := newWorld(t, 8, 1)
	w.history(1, 3, 100)
	trusting(2, 3, 4)(w)
	return w, w.missReturn(alsoDown...)
}

func (w *world) missReturn(alsoDown ...int) *block.Header {
	end, producers := w.nodes[0].Store.Latest(w.nodes[0].key), w.network.Producers
	w.setNetwork(w.nodes, sealingAt(end))
	w.run(20 * time.Second)
	for _, i := range append(alsoDown, 1) {
		w.nodes[i].kill()
	}
	running := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.env == nil })
	w.setNetwork(running, func(n *network.Network) { n.Producers, n.Retired = producers, nil })
	w.run(20 * time.Second)
	missed := w.nodes[0].publish(100)
	w.run(5 * time.Second)
	w.setNetwork(running, removing)
	w.run(10 * time.Second)
	return missed
}

// returnedOnce has a key sealed and listed again, with some trusted nodes.
func returnedOnce(t *testing.T, trusted ...int) (*world, *block.Header) {
	w := newWorld(t, 8, 1)
	end := w.history(1, 3, 100)[2]
	trusting(trusted...)(w)
	listed := *w.network
	w.setNetwork(w.nodes, sealingAt(end))
	w.run(20 * time.Second)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = listed })
	w.run(20 * time.Second)
	return w, end
}

func TestSealEndsThoughTrustedNodesHaveLostTheCount(t *testing.T) {
	t.Parallel()
	w, _ := returnedOnce(t, 2, 3, 4)
	for _, n := range w.nodes[2:5] {
		n.restart(memfs.New())
		w.ready(n)
	}
	missed := w.missReturn()
	w.nodes[1].restart(nil)
	w.until(20*time.Second, "the node has the later block", func() bool { return w.nodes[1].holds(missed) })
}

// One trusted node is away during the second seal, and another loses its disk before and after it.
func TestSealOutlastsAnOldReturnThoughALowerCountWasStated(t *testing.T) {
	t.Parallel()
	w, end := returnedOnce(t, 2, 3, 4)
	w.nodes[3].restart(memfs.New())
	w.ready(w.nodes[3])
	listed := *w.network
	w.isolate(4, 5, 6, 7)
	forged := w.extend(end, 1, w.nodes[4:])[0]
	w.setNetwork(w.nodes[:4], sealingAt(end))
	w.run(20 * time.Second)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = listed; removing(n) })
	w.nodes[3].restart(memfs.New())
	w.isolate()
	w.redial()
	if w.run(time.Minute); w.nodes[1].holds(forged) {
		t.Error("a sealed node has taken the thief's block")
	}
}

func TestSealOutlastsAReturnThatNewTrustedNodesNeverSaw(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the thief's block")
	w, end := returnedOnce(t, 4)
	for _, n := range w.nodes[1:4] {
		n.restart(memfs.New())
		w.ready(n)
	}
	trusting(2, 3, 4)(w)
	listed := *w.network
	w.isolate(4, 5, 6, 7)
	forged := w.extend(end, 1, w.nodes[4:])[0]
	w.setNetwork(w.nodes[:4], sealingAt(end))
	w.run(20 * time.Second)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = listed; removing(n) })
	w.nodes[3].restart(memfs.New())
	w.isolate()
	w.redial()
	if w.run(time.Minute); w.nodes[1].holds(forged) {
		t.Error("a sealed node has taken the thief's block")
	}
}

func TestSealEndsThoughTrustedNodesChange(t *testing.T) {
	t.Parallel()
	replace := func(w *world, listed ...int) {
		w.nodes[listed[2]].restart(memfs.New())
		trusting(listed...)(w)
		w.run(20 * time.Second)
	}
	for name, change := range map[string]func(*world){
		"one is new and one down": func(w *world) { replace(w, 2, 3, 5); w.nodes[2].kill() },
		"one by one":              func(w *world) { replace(w, 3, 4, 5); replace(w, 4, 5, 6); replace(w, 5, 6, 7) },
		"two at once":             func(w *world) { w.nodes[5].restart(memfs.New()); replace(w, 2, 5, 6) },
		"all restart": func(w *world) {
			for _, n := range w.nodes[2:5] {
				n.restart(nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, missed := missReturn(t)
			change(w)
			w.nodes[1].restart(nil)
			w.until(20*time.Second, "the node has the later block", func() bool { return w.nodes[1].holds(missed) })
		})
	}
}

func TestSealEndsByOneWitnessAgainstAnEarlierSeal(t *testing.T) {
	t.Parallel()
	w, missed := missReturn(t, 4)
	w.nodes[3].restart(memfs.New())
	w.nodes[4].restart(nil)
	w.nodes[1].restart(nil)
	w.until(20*time.Second, "both have the later block", func() bool { return w.nodes[1].holds(missed) && w.nodes[4].holds(missed) })
}

func TestSealEndsThoughTheVotersKeepChanging(t *testing.T) {
	t.Parallel()
	w, missed := missReturn(t)
	n := w.nodes[1]
	n.restart(nil)
	for i := range 200 {
		w.setNetwork([]*node{n}, func(lists *network.Network) { lists.Voters = []ident.Key{w.nodes[i%2].key} })
		w.run(oneWay)
	}
	if !n.holds(missed) {
		t.Error("the node lacks the later block")
	}
}

func TestSealEndsOnceItsLastWitnessesAreBack(t *testing.T) {
	t.Parallel()
	w, missed := missReturn(t)
	w.nodes[2].kill()
	for _, n := range w.nodes[4:] {
		n.restart(memfs.New())
	}
	trusting(2, 4, 5, 6, 7)(w)
	w.run(20 * time.Second)
	w.nodes[1].restart(nil)
	w.run(time.Minute)
	w.nodes[2].restart(nil)
	w.until(20*time.Second, "the node has the later block", func() bool { return w.nodes[1].holds(missed) })
}

func TestSealOutlastsAnEarlierReturn(t *testing.T) {
	t.Parallel()
	w, end := missReturn(t)
	former := *w.network
	w.nodes[1].restart(nil)
	w.setNetwork(w.nodes, func(n *network.Network) { n.Producers, n.Former = n.Former, nil })
	w.run(20 * time.Second)
	w.isolate(4, 5, 6, 7)
	forged, backup := w.extend(end, 1, w.nodes[4:])[0], w.nodes[3].disk.Clone()
	w.setNetwork(w.nodes[:4], sealingAt(end))
	w.run(20 * time.Second)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = former })
	w.nodes[3].restart(backup)
	w.isolate()
	w.redial()
	if w.run(time.Minute); w.nodes[1].holds(forged) || !w.nodes[3].holds(forged) {
		t.Errorf("the sealed node holds the thief's block: %v; the restored one: %v", w.nodes[1].holds(forged), w.nodes[3].holds(forged))
	}
}
