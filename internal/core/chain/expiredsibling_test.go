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

const untilPruned = window + grace + 2*time.Minute

func TestANewNodeTellsOfASiblingThatExpired(t *testing.T) {
	t.Parallel()
	wantExpiredSiblingsTold(t, 1, memfs.New())
}

func TestAReaderIsToldOfNineSiblingsThatExpired(t *testing.T) {
	t.Parallel()
	wantExpiredSiblingsTold(t, 9, nil)
}

func TestAReaderIsToldOfMoreExpiredSiblingsThanANodeLists(t *testing.T) {
	t.Parallel()
	wantExpiredSiblingsTold(t, store.MaxExpiredEnds+5, nil)
	wantExpiredSiblingsTold(t, store.MaxExpiredEnds+5, memfs.New())
}

// wantExpiredSiblingsTold lets confirmed siblings come and expire while one reader is away and another is not. Their
// node then restarts, on its own disk if none is given.
func wantExpiredSiblingsTold(t *testing.T, count uint64, disk *memfs.FS) {
	w := newWorld(t, 5, 1)
	producer, n := w.nodes[0], w.nodes[4]
	w.history(1, 44, 100)
	left := stream.End(n.Store)
	present := stream.Follow(n.Store, left)
	var siblings []*block.Header
	for i := range count {
		siblings = append(siblings, w.confirm(producer.replace(42-2*i)))
		w.spread(siblings[i])
	}
	w.spread(producer.publish(100))
	events(present)
	for range untilPruned / time.Minute {
		if w.run(time.Minute); len(events(present)) > 0 {
			t.Fatal("a reader that was never away is told of an expiry")
		}
	}
	_, before := n.Store.ExpiredEnds(producer.key)
	n.restart(disk)
	if _, after := n.Store.ExpiredEnds(producer.key); disk == nil && after != before {
		t.Error("a restart has changed the records")
	}
	w.ready(n)
	w.spread(producer.publish(100))
	reader, resumed := stream.Follow(n.Store, left), stream.Follow(n.Store, present.Cursor())
	got := events(reader)
	w.run(time.Minute)
	got = append(got, events(reader)...)
	for _, h := range siblings {
		names := func(e stream.Event) bool {
			inRange := count > store.MaxExpiredEnds && e.Seq <= h.Seq && h.Seq <= e.Last
			return e.Kind == stream.Conflict && (slices.Contains(e.Hashes, h.Hash) || inRange)
		}
		if !slices.ContainsFunc(got, names) {
			t.Errorf("the confirmed sibling %s is passed with no conflict", describe(h))
		}
	}
	if got := events(resumed); len(got) != 1 || got[0].Kind != stream.Block {
		t.Errorf("a reader that has had the siblings gets %+v", got)
	}
}

// expiredFork returns a world whose last node was down while a sibling came and expired, and a cursor from before.
func expiredFork(t *testing.T) (w *world, left stream.Cursor, sibling *block.Header) {
	w = newWorld(t, 5, 1)
	w.history(1, 10, 100)
	left = stream.End(w.nodes[4].Store)
	w.nodes[4].kill()
	return w, left, w.confirm(w.nodes[0].replace(5))
}

func isConflictOver(h *block.Header) func(stream.Event) bool {
	return func(e stream.Event) bool { return e.Kind == stream.Conflict && slices.Contains(e.Hashes, h.Hash) }
}

func TestAnOpenStreamGetsAnExpiredSiblingThatItsNodeHearsOfLater(t *testing.T) {
	t.Parallel()
	w, left, sibling := expiredFork(t)
	n := w.nodes[4]
	if err := w.nodes[1].Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	w.run(untilPruned)
	n.restart(memfs.New())
	reader := stream.Follow(n.Store, left)
	events(reader)
	w.redial()
	w.handsOver(reader, sibling)
}

func TestAReaderThatWentOnBeforeItsNodeHeardOfAnExpiredSiblingIsTold(t *testing.T) {
	t.Parallel()
	w, left, sibling := expiredFork(t)
	n := w.nodes[4]
	w.run(untilPruned)
	w.withholdEnds()
	n.restart(memfs.New())
	w.ready(n)
	w.spread(w.nodes[0].publish(100))
	reader := stream.Follow(n.Store, left)
	if got := events(reader); len(got) != 1 {
		t.Fatalf("it gets %+v", got)
	}
	if got := events(stream.Follow(w.nodes[1].Store, reader.Cursor())); !slices.ContainsFunc(got, isConflictOver(sibling)) {
		t.Errorf("on another node it gets %+v", got)
	}
	w.nodes[2].alter = nil
	w.run(time.Minute)
	if got := events(stream.Follow(n.Store, reader.Cursor())); !slices.ContainsFunc(got, isConflictOver(sibling)) {
		t.Errorf("it gets %+v", got)
	}
}

func TestAReaderThatComesToAnExpiredForkFromBelowIsTold(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer, n := w.nodes[0], w.nodes[4]
	if err := n.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	w.history(1, 10, 100)
	n.kill()
	sibling := w.confirm(producer.replace(5))
	w.run(untilPruned)
	n.restart(nil)
	w.ready(n)
	w.run(time.Minute)
	if got := events(stream.Follow(n.Store, nil)); !slices.ContainsFunc(got, isConflictOver(sibling)) {
		t.Errorf("it gets %+v", got)
	}
}

func TestAPeerCannotInventAnExpiredFork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	liar, n := w.nodes[1], w.nodes[4]
	first, second := w.nodes[0].publish(100), w.nodes[0].publish(100)
	replacement := w.confirm(w.nodes[0].replace(1))
	forged := *second
	forged.Hash[0]++
	for name, end := range map[string]*wire.End{
		"no fork":             {Headers: []block.Header{*second, *second, *second}, Top: 2},
		"a successor":         {Headers: []block.Header{*first, *second, *second}, Top: 2},
		"an unreached number": {Headers: []block.Header{*replacement, *first, *second}, Top: 3},
		"an unreached range":  {Headers: []block.Header{*replacement, *first, *second}, Top: 2, Last: 3},
		"a forged rival":      {Headers: []block.Header{*second, forged, *second}, Top: 2},
	} {
		n.receive(liar, end)
		if ends, _ := n.Store.ExpiredEnds(first.Producer); len(ends) > 0 {
			t.Fatalf("it takes a record with %s", name)
		}
	}
	n.receive(w.nodes[2], &wire.End{Headers: []block.Header{*replacement, *second}, Top: 2})
	if ends, _ := n.Store.ExpiredEnds(first.Producer); len(ends) != 1 {
		t.Error("it does not take a true record")
	}
}

func TestAValidatorsReadersAreNotToldOfTheExpiryOfABlockThatItRejected(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer, n := w.nodes[0], w.nodes[4]
	n.Validate = rejectBad
	w.history(1, 3, 100)
	reader := stream.Follow(n.Store, stream.End(n.Store))
	w.confirm(producer.publishBad())
	w.run(10 * time.Second)
	w.spread(w.confirm(producer.replace(4)))
	events(reader)
	w.run(untilPruned)
	if ends, _ := n.Store.ExpiredEnds(producer.key); len(ends) != 2 {
		t.Fatalf("it has the records %+v", ends)
	}
	if got := events(reader); len(got) > 0 {
		t.Errorf("it gets %+v", got)
	}
}

func TestAReaderWhoseBranchIsLostIsToldThatTheOtherHasExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer := w.nodes[0]
	w.history(1, 3, 100)
	w.isolate(0)
	producer.answer(w.body(100), 4)
	left := stream.End(producer.Store)
	producer.restart(memfs.New())
	w.isolate()
	w.ready(w.nodes...)
	other := producer.publish(100)
	w.run(untilPruned)
	if got := events(stream.Follow(w.nodes[4].Store, left)); other.Seq != 4 || !slices.ContainsFunc(got, isConflictOver(other)) {
		t.Errorf("after %s it gets %+v", describe(other), got)
	}
}
