package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestSealOfANamesakeLeavesAKeyOpen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	producer, namesake := w.nodes[0], w.nodes[0].key
	namesake[len(namesake)-1]++
	w.spread(producer.publish(100))
	w.setNetwork(w.nodes, func(n *network.Network) { n.Former = append(n.Former, namesake) })
	w.run(sealedAfter)
	w.isolate(0, 1, 2, 3)
	confirmed := producer.publish(100)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = *n.With(network.Members{}) })
	w.isolate()
	w.until(time.Minute, "all hold the confirmed block", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.holds(confirmed) })
	})
}

func TestSealDropsBlocksThatWaitForTheDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	last, full := w.history(1, 1, 100)[0], w.nodes[5]
	full.disk.SetCapacity(full.disk.Used() + 1)
	forged := w.nodes[0].publishMany(3, 100_000)
	w.run(3 * time.Second)
	w.setNetwork(w.nodes, sealingAt(last))
	full.disk.SetCapacity(-1)
	if w.run(30 * time.Second); full.holds(forged[0]) || !full.Ready() {
		t.Errorf("the node holds %v, and says %+v", full.Store.Ranges(last.Producer), full.Status())
	}
}

func TestSealOutlivesItsEntry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	history, honest := w.history(1, 3, 100), w.nodes[2:]
	honest[1].restart(memfs.New())
	w.setNetwork(honest, sealingAt(history[2]))
	w.setNetwork(honest, func(n *network.Network) { n.Former, n.Retired = append(n.Former, history[0].Producer), nil })
	w.run(2 * time.Second)
	honest[0].restart(nil)
	forged := w.extend(history[2], 1, w.nodes[:2])[0]
	w.run(30 * time.Second)
	for _, n := range honest {
		if n.holds(forged) || !n.holds(history...) {
			t.Errorf("node %d holds %v", n.index, n.Store.Ranges(forged.Producer))
		}
	}
}

func TestSealBelowACheckpointHidesNoBlock(t *testing.T) {
	t.Parallel()
	for name, parent := range map[string]int{"above the end": 5, "on a fork below it": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 1)
			history, joiner := w.history(1, 6, 100), w.nodes[4]
			forged := w.extend(history[parent], 2, w.nodes[:4])[1]
			w.setNetwork(w.nodes, sealingAt(history[5]))
			joiner.checkpoint = []store.Position{idOf(forged)}
			joiner.restart(memfs.New())
			w.ready(joiner)
			if w.run(15 * time.Second); !joiner.holds(history...) || joiner.holds(forged) {
				t.Errorf("the joiner holds %v", joiner.Store.Ranges(forged.Producer))
			}
		})
	}
}

// unspread returns the last of some blocks that reach no node, and so need no right signature.
func (w *world) unspread(parent *block.Header, count int) *block.Header {
	for range count {
		next := w.sign(0, parent.Seq+1, parent.Hash, w.body(100))
		next.Parent, parent = parent.Lineage(), next
	}
	return parent
}

// firstGap returns how many blocks a new stream hands over before its first gap, and that gap.
func (n *node) firstGap() (blocks int, gap stream.Event) {
	f := stream.Follow(n.Store, nil)
	n.world.until(time.Minute, "the stream ends with a gap", func() bool {
		for _, gap = range events(f) {
			if isGap(gap) {
				return true
			}
			blocks++
		}
		return false
	})
	return blocks, gap
}

func TestSealAtAnUnspreadBlockProvesItsParent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	history, joiner := w.history(1, 4, 100), w.nodes[4]
	forged := w.extend(history[2], 1, w.nodes[:4])[0]
	w.setNetwork(w.nodes, sealingAt(w.unspread(history[3], 1)))
	joiner.restart(memfs.New())
	if w.ready(joiner); !joiner.holds(history...) || joiner.holds(forged) {
		t.Errorf("the joiner holds %v, and the thief's sibling: %v", joiner.Store.Ranges(forged.Producer), joiner.holds(forged))
	}
}

func TestSealAboveUnspreadBlocksGivesOneGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	history, joiner := w.history(1, 20, 100), w.nodes[4]
	w.setNetwork(w.nodes, sealingAt(w.unspread(history[19], 2)))
	joiner.restart(memfs.New())
	if blocks, gap := joiner.firstGap(); blocks > 0 || gap.Seq != 1 || gap.Last != 21 {
		t.Errorf("%d blocks come, and a gap from %d to %d", blocks, gap.Seq, gap.Last)
	}
	if excluded := joiner.Status().Excluded; len(excluded) != 1 || excluded[0].MissingEnd == nil {
		t.Errorf("the status does not name the missing end: %+v", excluded)
	}
}

// excludedAfterPruning has a node prune a sealed history and restart. A peer then returns with the first blocks of it.
func excludedAfterPruning(t *testing.T) []chain.Exclusion {
	w := newWorld(t, 5, 1)
	producer, n, away := w.nodes[0], w.nodes[3], w.nodes[4]
	w.history(1, 5, 100)
	away.kill()
	side := w.confirm(producer.replace(producer.publishMany(5, 100)[3].Seq))
	w.run(window)
	end := producer.publish(100)
	w.spread(end)
	w.setNetwork(w.nodes[:4], sealingAt(end, side))
	w.run(untilPruned)
	away.restart(nil)
	n.restart(nil)
	w.run(30 * time.Second)
	return n.Status().Excluded
}

func TestSealsEndThatANodeHasPrunedIsNotMissing(t *testing.T) {
	t.Parallel()
	for _, e := range excludedAfterPruning(t) {
		if e.MissingEnd != nil {
			t.Errorf("the end at %d is called missing", e.MissingEnd.Seq)
		}
	}
}

// The node holds the same if those blocks are confirmed siblings.
func TestSealExcludesNoAncestorThatANodeHasPruned(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the node excludes")
	for _, e := range excludedAfterPruning(t) {
		t.Errorf("the node excludes %s", describe(e.Header))
	}
}

func TestSealKeepsTheHeaderOfARejectedEnd(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 6)
	history, joiner := w.history(1, 2, 100), w.nodes[5]
	end := producer.publishBadRun(3, 100)[2]
	w.run(5 * time.Second)
	producer.kill()
	w.setNetwork(w.nodes[1:], sealingAt(end))
	w.run(time.Second)
	joiner.restart(memfs.New())
	if w.ready(joiner); !joiner.holds(history...) {
		t.Errorf("the joiner is ready with %v", joiner.Store.Ranges(producer.key))
	}
}

func TestSealLetsInACorrectedLabel(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 6)
	away, body := w.nodes[5], w.body(100)
	producer.submit(chain.Request{Body: body, Label: "bad"})
	end := producer.publish(100)
	w.spread(end)
	w.run(5 * time.Second)
	away.kill()
	corrected := w.confirm(producer.submit(chain.Request{Seq: 1, Body: body, Replace: true}))
	w.setNetwork(w.nodes[:5], sealingAt(end))
	away.restart(nil)
	w.until(30*time.Second, "the node has the corrected block", func() bool { return away.Store.HasBody(corrected) })
}

func TestSealStopsAThiefsBranchThatIsPartlyHeld(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	history, n := w.history(1, 6, 100), w.nodes[5]
	w.isolate(n.index)
	forged := w.extend(history[1], 2, w.nodes[:5])
	body, _ := w.nodes[0].Store.Read(forged[1])
	n.push(forged[1], body)
	w.run(time.Second)
	w.setNetwork(w.nodes, sealingAt(history[5]))
	w.isolate()
	w.redial()
	if w.run(30 * time.Second); n.holds(forged[0]) || !n.holds(forged[1]) {
		t.Errorf("the node holds the thief's first block: %v, and his second: %v", n.holds(forged[0]), n.holds(forged[1]))
	}
}

func TestSealEndsTheListingOfAThiefsBlocks(t *testing.T) {
	t.Parallel()
	for name, parent := range map[string]int{"above the end": 2, "on a fork": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 5, 1)
			history, joiner := w.history(1, 3, 100), w.nodes[4]
			w.extend(history[parent], 20, w.nodes[:4])
			w.setNetwork(w.nodes, sealingAt(history[2]))
			joiner.restart(memfs.New())
			w.run(time.Minute)
			joiner.alter = func(m wire.Message) wire.Message {
				if m.Type() == wire.TypeList {
					t.Fatalf("after a minute the joiner asks for %+v", m)
				}
				return m
			}
			if w.run(window / 4); len(joiner.Status().Excluded) == 0 {
				t.Error("the status names no block of the thief's")
			}
		})
	}
}

func TestSealGivesNoGapAboveItsEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	history, n := w.history(1, 3, 100), w.nodes[4]
	w.spread(w.extend(history[2], 2, w.nodes)...)
	w.setNetwork(w.nodes, sealingAt(history[2]))
	w.run(sealedAfter + time.Minute)
	if _, gap := n.firstGap(); gap.Last != 3 {
		t.Errorf("the gap goes up to %d", gap.Last)
	}
}

// readBelowMissing returns what a reader gets of 10 expired blocks, if time has sealed their key and their only holder lacks some later ones.
func readBelowMissing(t *testing.T, missing int) (blocks int, gap stream.Event) {
	w := newWorld(t, 6, 1)
	reader, archive := w.nodes[5], w.nodes[4]
	if err := archive.Store.Consumers.Create("keep", nil); err != nil {
		t.Fatal(err)
	}
	w.history(1, 10, 100)
	archive.kill()
	w.nodes[0].publishMany(missing, 100)
	w.run(5 * time.Second)
	w.setNetwork(slices.Concat(w.nodes[:4], w.nodes[5:]), removing)
	w.run(sealedAfter + time.Minute)
	archive.restart(nil)
	w.ready(archive)
	return reader.firstGap()
}

// Every node keeps the last header.
func TestSealedArchiveBelowMissingHeaders(t *testing.T) {
	t.Parallel()
	for missing, want := range map[int]struct{ blocks, gapLast int }{2: {10, 12}, 3: {0, 11}} {
		if blocks, gap := readBelowMissing(t, missing); blocks != want.blocks || gap.Last != uint64(want.gapLast) {
			t.Errorf("with %d missing, %d blocks come, and a gap from %d to %d", missing, blocks, gap.Seq, gap.Last)
		}
	}
}

func TestSealedArchiveComesBelowAWideHole(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "of the archive's blocks come")
	if blocks, _ := readBelowMissing(t, 3); blocks < 10 {
		t.Errorf("%d of the archive's blocks come", blocks)
	}
}

// The sentry's base has risen on a header that it does not take.
func TestSealedKeysBaseReachesAValidator(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	sentry, validator := w.nodes[4], w.nodes[5]
	validator.sentry, validator.nat = sentry, true
	w.parted = func(a, b int) bool { return max(a, b) == validator.index && min(a, b) != sentry.index }
	for _, n := range w.nodes[:5] {
		n.start()
	}
	w.ready(w.nodes[:5]...)
	w.nodes[0].publishMany(3, 100)
	w.run(5 * time.Second)
	sentry.Validate = rejectBad
	w.confirm(w.nodes[0].submit(chain.Request{Body: w.body(100), Label: "bad"}))
	w.setNetwork(w.nodes[:5], removing)
	sentry.Store.SealBy(w.nodes[0].key, sentry.env.Now()) // as if its time were up
	w.run(sealedAfter + time.Minute)
	for range 2 {
		sentry.restart(nil)
		w.ready(sentry)
		w.run(20 * time.Second)
	}
	validator.start()
	if _, gap := validator.firstGap(); gap.Seq != 1 || gap.Last < 3 || sentry.Status().Proposed > 0 {
		t.Errorf("the gap is from %d to %d, and the sentry says %+v", gap.Seq, gap.Last, sentry.Status())
	}
}

func TestRetiredTooEarlyKeepsWhatTrustedNodesHold(t *testing.T) {
	t.Parallel()
	a := newAgreeing(t)
	a.give(a.nodes, network.Members{Producers: a.remaining(), Retired: []network.Retired{network.EndAt(a.history[0])}})
	a.run(20 * time.Second)
	for _, n := range []*node{a.plain, a.hidden} {
		if a.rejoin(n); !n.holds(a.history...) {
			t.Errorf("node %d is ready with %v", n.index, n.Store.Ranges(a.nodes[0].key))
		}
	}
}

func TestRetiredTooEarlyWithoutTrustedNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 1)
	first, joiner, apart := w.history(1, 1, 100)[0], w.nodes[10], w.nodes[11]
	w.isolate(apart.index)
	later := w.nodes[0].publishMany(2, 100)
	w.run(5 * time.Second)
	w.setNetwork(w.nodes, retiringAt(first))
	joiner.restart(memfs.New())
	if w.ready(joiner); !joiner.holds(later...) {
		t.Error("the joiner is ready without the confirmed blocks above the end")
	}
	w.run(time.Minute)
	w.isolate()
	w.redial()
	w.until(20*time.Second, "the node that was cut off has them", func() bool { return apart.holds(later...) })
}

func TestRetiredTooEarlyBesideAMinority(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "lacks the confirmed block")
	w := newWorld(t, 9, 1)
	end := w.history(1, 1, 100)[0]
	w.isolate(0, 1, 2, 3)
	later := w.nodes[0].publish(100)
	w.setNetwork(w.nodes, retiringAt(end))
	w.isolate()
	w.redial()
	if w.run(time.Minute); !w.nodes[8].holds(later) {
		t.Error("the large side lacks the confirmed block")
	}
}

func TestRetiredTooEarlyGivesAGapForExpiredBlocks(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "no gap")
	w := newWorld(t, 5, 1)
	end, away := w.history(1, 5, 100)[4], w.nodes[4]
	f := stream.Follow(away.Store, nil)
	events(f)
	w.stopWhile([]*node{away}, func() {
		w.nodes[0].publishMany(5, 100)
		w.setNetwork(w.nodes[:4], retiringAt(end))
		w.run(untilPruned)
	})
	f, told := stream.Follow(away.Store, f.Cursor()), false
	for range 60 {
		w.run(time.Second)
		told = told || slices.ContainsFunc(events(f), isGap)
	}
	if !told {
		t.Error("the reader gets no gap")
	}
}

func TestRetiredKeyIsNotExtendedByHalfOfTheContacts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 1)
	end := w.history(1, 1, 100)[0]
	w.setNetwork(w.nodes[4:], retiringAt(end))
	forged := w.extend(end, 1, w.nodes[:4])[0]
	w.setNetwork(w.nodes[:4], func(*network.Network) {})
	w.nodes[8].restart(memfs.New())
	if w.run(time.Minute); w.nodes[7].holds(forged) || w.nodes[8].holds(forged) {
		t.Error("the block has spread")
	}
}

// The node passes the rejected block, and is away from then until the correction has expired.
func TestExpiredCorrectionGivesAGap(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "neither the corrected block nor a gap")
	w, producer := rejectingWorld(t, 6)
	away, body := w.nodes[5], w.body(100)
	producer.submit(chain.Request{Body: body, Label: "bad"})
	w.spread(producer.publish(100))
	w.run(5 * time.Second)
	w.stopWhile([]*node{away}, func() {
		w.confirm(producer.submit(chain.Request{Seq: 1, Body: body, Replace: true}))
		w.run(sealedAfter + time.Minute)
	})
	f, told := stream.Follow(away.Store, nil), false
	for range 90 {
		w.run(time.Second)
		told = told || slices.ContainsFunc(events(f), func(e stream.Event) bool {
			return isGap(e) || e.Kind.HasBlock() && e.Kind != stream.Rejected && e.Seq == 1
		})
	}
	if !told {
		t.Error("the reader gets neither the corrected block nor a gap")
	}
}
