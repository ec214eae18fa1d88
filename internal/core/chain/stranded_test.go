package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// siteWorld has ten nodes. The first four are a site: a producer and enough replicas to confirm its blocks.
func siteWorld(t *testing.T, behindSentry bool) (w *world, site []*node) {
	w = idleWorld(t, 10, 1)
	if behindSentry {
		w.nodes[0].sentry, w.nodes[0].nat = w.nodes[1], true
		w.walled = func(a, b int) bool { return min(a, b) == 0 && max(a, b) != 1 }
		w.isolate()
	}
	for _, n := range append(w.nodes[1:], w.nodes[0]) {
		n.start()
	}
	w.ready(w.nodes...)
	return w, w.nodes[:4]
}

// A site is restored while it is cut off, and confirms block 3 again. The other nodes have pruned that number.
func TestAConfirmedBlockThatReusesAnExpiredNumberReachesEveryReader(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		expired      int    // the blocks since the backup
		further      uint64 // the blocks that follow it
		behindSentry bool
	}{
		"below the key's last number": {expired: 4},
		"at the key's last number":    {expired: 1},
		"three of them":               {expired: 6, further: 2},
		"behind a sentry":             {expired: 4, behindSentry: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, site := siteWorld(t, c.behindSentry)
			producer := site[0]
			w.history(1, 2, 100)
			backups := map[*node]*memfs.FS{}
			for _, n := range site {
				backups[n] = n.disk.Clone()
			}
			w.history(1, c.expired, 100)
			reader := stream.Follow(w.nodes[9].Store, nil)
			events(reader)
			w.run(retention + time.Minute)

			w.isolate(0, 1, 2, 3)
			for _, n := range site {
				n.kill()
			}
			for _, n := range site {
				n.disk = backups[n]
				n.start()
			}
			w.run(time.Second)
			for _, n := range site {
				n.turn(n.ForceReady)
			}
			var again []*block.Header
			for seq := range 1 + c.further {
				again = append(again, w.confirm(producer.offer(w.body(100), 3+seq)))
			}
			w.isolate()
			w.redial()
			w.spread(again[c.further])
			w.handsOver(stream.Follow(w.nodes[8].Store, reader.Cursor()), again...)
			w.handsOver(reader, again...)
		})
	}
}

func TestAConfirmedBlockIsNotStrandedByCheckpointsOrByItsNodesDowntime(t *testing.T) {
	t.Parallel()
	for _, behindSentry := range []bool{false, true} {
		for _, checkpoints := range []bool{false, true} {
			w, site := siteWorld(t, behindSentry)
			producer := site[0]
			w.history(1, 2, 100)
			last := producer.publish(100)
			w.spread(last)
			if checkpoints {
				for _, n := range w.nodes[1:] {
					n.restartAt(memfs.New(), store.Position{Producer: last.Producer, Seq: last.Seq, Hash: last.Hash})
					w.ready(n)
				}
			} else {
				producer.kill()
				w.run(retention + time.Minute)
				producer.start()
			}
			w.ready(producer)
			w.spread(producer.publish(100))
			w.run(30 * time.Second)
			if stranded := producer.Status().Stranded; len(stranded) > 0 {
				t.Errorf("block %d is called stranded; behind a sentry: %v, with checkpoints: %v", stranded[0].Seq, behindSentry, checkpoints)
			}
		}
	}
}

func TestPending_PeersCheckpointExpiresNoFreshBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer := w.nodes[0]
	w.trust(w.nodes[1:3]...)
	w.spread(producer.publish(100))
	w.nodes[1].kill()
	first, last := producer.answer(w.body(100), 0), producer.answer(w.body(100), 0).Header
	w.spread(last)
	for _, n := range w.nodes[3:] {
		n.restartAt(memfs.New(), store.Position{Producer: last.Producer, Seq: last.Seq, Hash: last.Hash})
		w.ready(n)
	}
	if w.run(30 * time.Second); first.Err != nil || len(producer.Status().Stranded) > 0 {
		t.Fatalf("the publish gave %v, and the status has %v", first.Err, producer.Status().Stranded)
	}
	w.nodes[1].start()
	w.confirm(first)
}
