package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// A network changes its retention node by node, so a reader comes back among peers with either window.
func TestNodesWithDifferentWindowsKeepTheShorter(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const long, away, peers = 10 * window, 5 * window, 5
	for longPeers := range peers + 1 {
		for _, own := range []time.Duration{window, long} {
			t.Run(fmt.Sprintf("%d long peers, own %v", longPeers, own), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, peers+1, 1)
				producer, reader := w.nodes[0], w.nodes[peers]
				for _, n := range w.nodes[peers-longPeers : peers] {
					n.window = long
					n.restart(nil)
					w.ready(n)
				}
				all := []*block.Header{producer.publish(100)}
				w.spread(all...)
				reader.kill()
				for range away / time.Minute {
					w.run(time.Minute)
					all = append(all, producer.publish(100))
				}
				reader.window = own
				reader.restart(nil)
				w.ready(reader)

				f, next, gaps := stream.Follow(reader.Store, stream.Cursor{}.Advance(positionOf(all[0]))), uint64(2), 0
				w.until(time.Minute, "the stream reaches the head", func() bool {
					for _, e := range events(f) {
						if e.Seq != next {
							t.Fatalf("after %d came %+v", next-1, e)
						}
						if next = max(e.Seq, e.Last) + 1; isGap(e) {
							gaps++
							f = stream.Follow(reader.Store, stream.Cursor{}.Advance(positionOf(all[e.Last-1]))) // a gap ends a stream
						}
					}
					return next > uint64(len(all))
				})
				if owed := all[len(all)-int(window/time.Minute):]; !reader.holds(owed...) || longPeers > 0 && gaps > 0 {
					t.Errorf("it holds %v, and its stream had %d gaps", reader.Store.Ranges(producer.key), gaps)
				}
			})
		}
	}
}
