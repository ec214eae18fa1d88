package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestASiblingPastTheWindowComesOnANodeThatBeganAboveIt(t *testing.T) {
	t.Parallel()
	for name, checkpoint := range map[string]bool{"at a checkpoint": true, "where its peers' window does": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 1)
			n, key := w.nodes[5], w.history(1, 6, 100)[0].Producer
			reached := stream.End(n.Store)
			sibling := w.confirm(w.nodes[0].submit(chain.Request{Producer: key, Seq: 4, Body: w.body(100), Replace: true}))
			w.run(window + grace/6)
			next := w.nodes[0].publish(100)
			if checkpoint {
				n.checkpoint = reached.Positions()
			}
			n.restart(memfs.New())
			w.ready(n)
			w.run(grace / 6)
			w.handsOver(stream.Follow(n.Store, reached), sibling, next)
		})
	}
}

func TestASecondReaderPassesExpiredBlocksThatItsNodeHasRejectedBefore(t *testing.T) {
	t.Parallel()
	w, n, old := deepArchive(t, 1, 6)
	n.Validate = rejectHeaders(old[:3]...)
	n.wantStream(time.Minute, 6)
	w.until(2*retention, "all is pruned", func() bool { return n.Store.Count(old[0].Producer) == 0 && len(n.Status().Declined) == 0 })
	n.wantStream(time.Minute, 6)
}

func TestARestingKeysBlocksThatExpiredInAMinorityAreAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	w.history(1, 3, 100)
	f := stream.Follow(w.nodes[9].Store, stream.End(w.nodes[9].Store))
	w.isolate(0, 1, 2, 3)
	for range 3 {
		w.nodes[0].publish(100)
	}
	w.run(retention + time.Minute)
	w.isolate()
	w.redial()
	w.until(time.Minute, "the stream names the gap", func() bool {
		return slices.ContainsFunc(events(f), func(e stream.Event) bool { return isGap(e) && e.Seq == 4 && e.Last == 6 })
	})
	if slices.ContainsFunc(w.nodes[4:], func(n *node) bool { return n.Store.Base(w.nodes[0].key) > 4 }) {
		t.Error("a minority has moved a base")
	}
}

func (n *node) KnownArchives() (keys []ident.Key) {
	for _, archive := range n.world.archives {
		keys = append(keys, archive.key)
	}
	return keys
}

func (n *node) FindArchives(done func([]ident.Key)) error {
	n.env.After(0, func() {
		for _, archive := range n.world.archives {
			if !n.world.parted(n.index, archive.index) {
				n.meet(archive)
				archive.meet(n)
			}
		}
		done(n.KnownArchives())
	})
	return nil
}

func TestAnArchiveThatNoContactReachesPutsOffAGap(t *testing.T) {
	t.Parallel()
	for _, reached := range []bool{true, false} {
		w, reader, archive := archiveWorld(t, 6, 1, 2, 3, 4)
		st.Must(t, archive.Store.Consumers.Create("archive", nil))
		w.archives = []*node{archive}
		w.isolate(archive.index)
		f := stream.Follow(reader.Store, nil)
		for range 300 {
			if w.run(time.Second); len(events(f)) > 0 {
				t.Fatal("the stream has ended, though the archive has not said no")
			}
		}
		if reached {
			w.isolate()
		}
		w.until(6*time.Minute, "the stream has its block, or else a gap", func() bool {
			return slices.ContainsFunc(events(f), func(e stream.Event) bool { return e.Seq == 1 && isGap(e) != reached })
		})
	}
}

func TestExpiredBlocksAreFetchedFromAnArchiveThreeHopsAway(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	w.archives = []*node{w.keepOnly(1, 2, 3, 4)}
	place := []int{1, 0, 1, 1, 2, 3}
	w.parted = func(a, b int) bool { return max(place[a], place[b])-min(place[a], place[b]) > 1 }
	w.nodes[1].wantStream(time.Minute, 6)
}
