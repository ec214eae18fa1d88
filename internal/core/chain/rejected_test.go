package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// relayWorld has five ready nodes, and a producer that has no node. Tests sign its blocks with branch.
func relayWorld(t *testing.T) *world {
	w := idleWorld(t, 6, 1)
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.ready(w.nodes[1:]...)
	return w
}

func rejectHeaders(headers ...*block.Header) func(*block.Header) judge.Verdict {
	return func(h *block.Header) judge.Verdict {
		if slices.ContainsFunc(headers, h.SameBlock) {
			return judge.Reject
		}
		return judge.Accept
	}
}

// deferBad has all nodes but the first never take a block with the label "bad", whatever follows it.
func (w *world) deferBad() {
	for _, n := range w.nodes[1:] {
		n.Validate = deferLabel("bad")
	}
}

func (n *node) wantRejected(rejected bool, headers ...*block.Header) {
	n.world.t.Helper()
	for _, h := range headers {
		if !n.holds(h) || n.Store.Rejected(h) != rejected {
			n.world.t.Errorf("block %d is held: %v, and rejected: %v", h.Seq, n.holds(h), n.Store.Rejected(h))
		}
	}
}

func TestRejectedBlocksAreSavedOnceAnAcceptedOneFollows(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, run := range []int{1, 17, 300} {
		for _, joins := range []bool{false, true} {
			t.Run(fmt.Sprint(run, joins), func(t *testing.T) {
				w := relayWorld(t)
				relay, n := w.nodes[1], w.nodes[5]
				bad := relay.branch(nil, 1)
				for len(bad) < run {
					bad = append(bad, relay.branch(bad[len(bad)-1], 1)...)
					n.Validate = rejectHeaders(bad...)
					w.run(100 * time.Millisecond)
				}
				n.Validate = rejectHeaders(bad...)
				w.run(15 * time.Second)
				if held := n.Store.Count(bad[0].Producer); held > 0 || len(n.Status().Declined) != 1 {
					t.Fatalf("it holds %d blocks, and its status names %v", held, n.Status().Declined)
				}
				good, began := relay.branch(bad[run-1], 1), w.clock.Now()
				if joins {
					n.restart(memfs.New())
					n.Validate = rejectHeaders(bad...)
				}
				w.spread(slices.Concat(bad, good)...)
				t.Logf("passed after %v", w.clock.Now()-began)
				w.ready(n)
				n.wantRejected(true, bad...)
				n.wantRejected(false, good...)
				if declined := n.Status().Declined; len(declined) > 0 {
					t.Errorf("the status still names block %d", declined[0].Header.Seq)
				}
			})
		}
	}
}

func TestAnExpiredRejectedBlockIsPassedThoughTheNodeHoldsNoLaterOne(t *testing.T) {
	t.Parallel()
	_, n, old := deepArchive(t, 1, 6)
	n.Validate = rejectHeaders(old[:2]...)
	n.wantStream(time.Minute, 6)
	n.wantRejected(true, old[:2]...)
}

func TestRejectedBlocksStayWithinTheirKeysShareOfTheDisk(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 2)
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.ready(w.nodes[1:]...)
	n := w.nodes[5]
	n.disk.SetCapacity(16 << 20)
	n.Validate = func(h *block.Header) judge.Verdict {
		if h.Producer == w.nodes[0].key && h.Seq <= 30 {
			return judge.Reject
		}
		return judge.Accept
	}
	last := &block.Header{}
	for range 31 {
		body := w.body(1 << 20)
		last = w.sign(0, last.Seq+1, last.Hash, body)
		w.nodes[2].push(last, body)
		w.run(time.Second)
	}
	w.run(time.Minute)
	all := n.Store.Between(last.Producer, 1, last.Seq)
	if len(all) != 31 || n.Store.Stats().Bytes > 2<<20 {
		t.Errorf("it holds %d blocks in %d bytes", len(all), n.Store.Stats().Bytes)
	}
	for _, h := range all {
		n.turn(func() { n.Lacking(idOf(h)) })
	}
	w.run(time.Minute)
	if held := len(slices.DeleteFunc(all, n.Store.Passed)); held < 2 || held > 10 {
		t.Errorf("it holds %d bodies of 1 MiB on a disk of 16", held)
	}
	w.spread(w.nodes[1].publish(1 << 20))
}

func TestAJoinerFindsAnAcceptedBlockBetweenRejectedOnes(t *testing.T) {
	t.Parallel()
	for before, after := range map[int]int{47: 48, 48: 48, 240: 240} {
		w := relayWorld(t)
		n, all := w.nodes[5], w.nodes[1].branch(nil, before+1+after)
		w.spread(all...)
		w.run(2 * time.Second) // for the last announcements
		n.restart(memfs.New())
		n.Validate = rejectHeaders(slices.Concat(all[:before], all[before+1:])...)
		w.ready(n)
		if !n.holds(all[before]) {
			t.Errorf("with %d before it, the node is ready without the block", before)
		}
		w.run(10 * time.Second)
		waitsAt := all[before+1]
		if declined := n.Status().Declined; len(declined) != 1 || declined[0].Header.Seq != waitsAt.Seq {
			t.Errorf("with %d before it, the node holds %v and names %v", before, n.Store.Ranges(waitsAt.Producer), declined)
		}
		w.spread(append(all, w.nodes[1].branch(all[len(all)-1], 1)...)...)
	}
}

func TestABlockAboveOneThatEveryNodeRejectsIsConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	bad := w.nodes[0].publishBad()
	for _, n := range w.nodes[1:] {
		n.Validate = rejectHeaders(bad.Header)
	}
	if w.run(15 * time.Second); bad.Confirmed {
		t.Fatal("the rejected block is confirmed by itself")
	}
	w.spread(bad.Header, w.nodes[0].publish(100))
	w.nodes[1].wantRejected(true, bad.Header)
}

func TestARejectedSiblingIsSavedAfterTheAcceptedVersion(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	relay, n := w.nodes[1], w.nodes[5]
	bad, body := relay.branch(nil, 1)[0], w.body(2<<20)
	good := w.sign(0, 1, bad.Prev, body)
	relay.push(good, body)
	w.spread(bad, good, relay.branch(good, 1)[0])
	n.restart(memfs.New())
	n.Validate = rejectHeaders(bad)
	w.spread(bad, good)
	n.wantRejected(true, bad)
	if first := n.Store.Headers(good.Producer, 1)[0]; !first.SameBlock(good) {
		t.Error("the rejected version was saved first")
	}
}

func TestADeferredBlockThatIsThenRejectedIsPassed(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	n, headers := w.nodes[5], w.nodes[1].branch(nil, 2)
	verdicts := map[uint64]judge.Verdict{1: judge.NotYet, 2: judge.Accept}
	n.Validate = func(h *block.Header) judge.Verdict { return verdicts[h.Seq] }
	if w.run(5 * time.Second); n.holds(headers[0]) {
		t.Fatal("it holds a deferred block")
	}
	verdicts[1] = judge.Reject
	w.spread(headers...)
	n.wantRejected(true, headers[0])
}

func TestADamagedBlockKeepsItsVerdictThoughTheJudgeChangesItsMind(t *testing.T) {
	t.Parallel()
	w := relayWorld(t)
	n, headers := w.nodes[5], w.nodes[1].branch(nil, 2)
	n.Validate = rejectHeaders(headers[0])
	w.spread(headers...)
	n.kill()
	if err := n.disk.Remove("0000000000000001.seg"); err != nil {
		t.Fatal(err)
	}
	n.restart(nil)
	n.Validate = rejectHeaders(headers[1])
	w.spread(headers...)
	n.wantRejected(true, headers[0])
	n.wantRejected(false, headers[1])
}
