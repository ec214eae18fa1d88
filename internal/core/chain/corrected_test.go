package chain_test

import (
	"fmt"
	"testing"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// acceptedAfter reads a node's stream from a cursor to its end, resuming after each block. It returns how often each number came as accepted.
func (n *node) acceptedAfter(cursor *stream.Cursor) map[uint64]int {
	n.world.t.Helper()
	got := map[uint64]int{}
	for range 10_000 {
		f := stream.Follow(n.Store, *cursor)
		e, ok := f.Next()
		for ok && !e.Kind.HasBlock() {
			e, ok = f.Next()
		}
		if !ok {
			return got
		}
		if e.Kind != stream.Rejected {
			got[e.Seq]++
		}
		var err error
		if *cursor, err = stream.Parse(cursor.After(&e).String()); err != nil {
			n.world.t.Fatal(err)
		}
	}
	n.world.t.Fatal("the stream has no end")
	return nil
}

func TestACorrectedLabelReachesEveryNodeAndReader(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 3, 5 * position.MaxEnds} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			w := newWorld(t, 5, 1)
			n, away := w.nodes[0], w.nodes[4]
			for _, replica := range w.nodes[1:] {
				replica.Validate = rejectBad
			}
			var bodies [][]byte
			var bad, corrected []*block.Header
			for i := range count {
				bodies = append(bodies, w.body(100))
				bad = append(bad, n.submit(chain.Request{Label: "bad", Body: bodies[i]}).Header)
			}
			w.spread(append(bad, n.publish(100))...)
			open := stream.Follow(w.nodes[1].Store, nil)
			events(open)
			cursor := open.Cursor()
			away.kill()
			for i, h := range bad {
				corrected = append(corrected, w.confirm(n.submit(chain.Request{Seq: h.Seq, Body: bodies[i], Replace: true})))
			}
			w.spread(append(corrected, n.publish(100))...)
			w.handsOver(open, corrected...)
			for _, other := range w.nodes { // none is left that remembers the announcements
				other.restart(nil)
				other.Validate = rejectBad
				w.ready(other)
			}
			w.spread(corrected...)
			got := away.acceptedAfter(&cursor)
			for _, h := range corrected {
				if got[h.Seq] != 1 {
					t.Errorf("a reader that resumes gets block %d as accepted %d times", h.Seq, got[h.Seq])
				}
			}
			if again := w.nodes[2].acceptedAfter(&cursor); len(again) > 0 {
				t.Errorf("another node repeats %v", again)
			}
		})
	}
}

func TestALabelThatIsCorrectedAtOnceComesOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, reader, body := w.nodes[0], w.nodes[1], w.body(100)
	for _, replica := range w.nodes[1:] {
		replica.Validate = rejectBad
	}
	bad := n.submit(chain.Request{Label: "bad", Body: body}).Header
	w.spread(w.confirm(n.submit(chain.Request{Seq: 1, Body: body, Replace: true})))
	var cursor stream.Cursor
	before := reader.acceptedAfter(&cursor)
	w.spread(bad, n.publish(100))
	if after := reader.acceptedAfter(&cursor); before[1] != 1 || after[1] != 0 {
		t.Errorf("block 1 came %d times, and %d more once its rejected twin was saved", before[1], after[1])
	}
}
