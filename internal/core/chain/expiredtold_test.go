package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// withholdEnds keeps the records of expired forks from spreading.
func (w *world) withholdEnds() {
	for _, peer := range w.nodes {
		peer.alter = func(m wire.Message) wire.Message {
			if m.Type() == wire.TypeEnd {
				return nil
			}
			return m
		}
	}
}

// resume returns what a node has for a cursor, and the text of the cursor that an application then stores, read back.
func resume(t *testing.T, n *node, c stream.Cursor) ([]stream.Event, stream.Cursor) {
	got := events(stream.Follow(n.Store, c))
	for i := range got {
		c = c.After(&got[i])
	}
	c, err := stream.Parse(c.String())
	if err != nil {
		t.Fatal(err)
	}
	return got, c
}

func TestAReaderThatWentOnAndMovedIsToldOnceOfEachKindOfExpiredEnd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		taken, missed uint64 // siblings that the reader takes before it leaves, and that come after
		first, step   uint64 // the numbers of the latter
	}{
		"a single end":           {missed: 1, first: 5},
		"a range":                {missed: store.MaxExpiredEnds + 2, first: 42, step: 2},
		"a forgotten branch":     {taken: branchEnds + 2, missed: 1, first: 5},
		"the end of an idle key": {missed: 2, first: 44},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 5, 1)
			producer, other, n := w.nodes[0], w.nodes[1], w.nodes[4]
			w.history(1, 44, 100)
			_, cursor := resume(t, n, nil)
			for i := range c.taken {
				w.spread(w.confirm(producer.replace(42 - 2*i)))
			}
			_, cursor = resume(t, n, cursor)
			n.kill()
			var siblings []*block.Header
			for i := range c.missed {
				siblings = append(siblings, w.confirm(producer.replace(c.first-c.step*i)))
			}
			w.run(untilPruned)
			w.withholdEnds()
			n.restart(memfs.New())
			w.ready(n)
			for range nearAnchors + 3 {
				w.spread(producer.publish(100))
			}
			before, cursor := resume(t, n, cursor)
			w.spread(producer.publish(100))
			got, cursor := resume(t, other, cursor)
			for _, h := range siblings {
				names := func(e stream.Event) bool {
					return isConflictOver(h)(e) || e.Kind == stream.Conflict && e.Seq <= h.Seq && h.Seq <= e.Last
				}
				if !slices.ContainsFunc(slices.Concat(before, got), names) {
					t.Errorf("the confirmed sibling %s is passed with no conflict", describe(h))
				}
			}
			for _, next := range []*node{n, w.nodes[2]} { // n still has no records
				w.spread(producer.publish(100))
				if got, cursor = resume(t, next, cursor); len(got) != 1 {
					t.Errorf("once told, it gets %d events with the next block on node %d", len(got), next.index)
				}
			}
		})
	}
}

func TestAnOpenStreamThatWasNotReadIsToldOfASiblingThatExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	w.history(1, 10, 100)
	reader := stream.Follow(w.nodes[4].Store, nil)
	events(reader)
	sibling := w.confirm(w.nodes[0].replace(5))
	w.run(untilPruned)
	if got := events(reader); !slices.ContainsFunc(got, isConflictOver(sibling)) {
		t.Errorf("it gets %+v", got)
	}
}

func TestAnOpenStreamBeyondItsNodesTopIsToldOfASiblingThatExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer := w.nodes[0]
	w.history(1, 10, 100)
	w.isolate(0)
	producer.answer(w.body(100), 11)
	_, left := resume(t, producer, nil)
	producer.restart(memfs.New())
	w.isolate()
	w.ready(w.nodes...)
	reader := stream.Follow(w.nodes[4].Store, left)
	events(reader)
	sibling := w.confirm(producer.replace(5))
	w.run(untilPruned)
	if got := events(reader); !slices.ContainsFunc(got, isConflictOver(sibling)) {
		t.Errorf("it gets %+v", got)
	}
}

// lostBranch returns a cursor at the end of a branch that only a lost disk holds, and the block that took its place and has expired.
func lostBranch(t *testing.T, length uint64) (w *world, left stream.Cursor, other *block.Header, disk *memfs.FS) {
	w = newWorld(t, 5, 1)
	producer := w.nodes[0]
	w.history(1, 4, 100)
	w.isolate(0)
	for seq := uint64(5); seq < 5+length; seq++ {
		producer.answer(w.body(100), seq)
	}
	_, left = resume(t, producer, nil)
	disk = producer.disk
	producer.restart(memfs.New())
	w.isolate()
	w.ready(w.nodes...)
	other = producer.publish(100)
	w.run(untilPruned)
	return w, left, other, disk
}

func TestAReaderFarAheadOnALostBranchOfAnIdleKeyIsTold(t *testing.T) {
	t.Parallel()
	w, left, other, _ := lostBranch(t, 2*nearAnchors)
	n := w.nodes[4]

	var now time.Duration
	ready := true
	waits := stream.NewWaits(func() time.Duration { return now }, func() bool { return ready })
	open := func() *stream.Follower {
		f := stream.Follow(n.Store, left)
		f.ShareWaits(waits)
		return f
	}
	reader := open()
	if got := events(reader); len(got) > 0 || !reader.Waiting() {
		t.Errorf("while its node may be behind it gets %+v, and waits: %v", got, reader.Waiting())
	}
	now, ready = grace/2, false
	if got := events(reader); len(got) > 0 {
		t.Errorf("on a node that is not ready it gets %+v", got)
	}
	ready = true
	for _, f := range []*stream.Follower{reader, open()} {
		if got := events(f); len(got) != 1 || !isConflictOver(other)(got[0]) || !got[0].Possible || f.Waiting() {
			t.Errorf("after %s it gets %+v", describe(other), got)
		}
	}
}

func TestAReaderIsToldOfABranchThatExpiredBeforeItsOwnCameBack(t *testing.T) {
	t.Parallel()
	w, left, other, disk := lostBranch(t, 2*nearAnchors)
	producer, n := w.nodes[0], w.nodes[4]
	producer.restart(disk)
	w.redial()
	w.run(5 * time.Minute)
	var now time.Duration
	reader := stream.Follow(n.Store, left)
	reader.ShareWaits(stream.NewWaits(func() time.Duration { return now }, func() bool { return true }))
	got := events(reader)
	w.run(time.Minute)
	now = grace
	if got = append(got, events(reader)...); !slices.ContainsFunc(got, isConflictOver(other)) {
		t.Errorf("the block %s is passed with no conflict", describe(other))
	}
}

func TestEveryNodeTellsOfABranchThatExpiredBeforeAnotherCameBack(t *testing.T) {
	t.Parallel()
	for _, length := range []uint64{1, 2, 2 * nearAnchors} {
		w, left, other, disk := lostBranch(t, length)
		w.nodes[0].restart(disk)
		w.redial()
		w.run(5 * time.Minute)
		for _, n := range w.nodes {
			got, _ := resume(t, n, left)
			if !slices.ContainsFunc(got, isConflictOver(other)) {
				t.Errorf("after %d lost blocks, node %d passes %s with no conflict", length, n.index, describe(other))
			}
		}
	}
}
