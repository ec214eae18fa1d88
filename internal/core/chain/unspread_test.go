package chain_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// orphaned is a world whose key has four blocks. Its block 6 names an original that is replaced, and no node has any of those yet.
type orphaned struct {
	*world
	reader                       *node
	original, replacement, child *block.Header
	bodies                       map[*block.Header][]byte
}

func newOrphaned(t *testing.T) *orphaned {
	w := newWorld(t, 6, 1)
	o := &orphaned{world: w, reader: w.nodes[5], bodies: map[*block.Header][]byte{}}
	sign := func(after *block.Header, replaces bool) *block.Header {
		body := w.body(100)
		h := w.sign(0, after.Seq+1, after.Hash, body)
		h.Parent, h.Replaces = after.Lineage(), replaces
		h.Sig = crypto.Sign(keyOf(0), h.Signed(w.network.Name))
		o.bodies[h] = body
		return h
	}
	last := w.history(1, 4, 100)[3]
	w.nodes[0].kill()
	st.Must(t, o.reader.Store.Consumers.Create("app", nil))
	o.original, o.replacement = sign(last, false), sign(last, true)
	o.child = sign(o.original, false)
	return o
}

func (o *orphaned) give(h *block.Header, nodes ...*node) {
	for _, n := range nodes {
		n.push(h, o.bodies[h])
	}
	o.run(5 * time.Second)
}

// readsAGap follows the key for a minute, in which the child must come.
func (o *orphaned) readsAGap() bool {
	var got []stream.Event
	for f, i := stream.Follow(o.reader.Store, nil), 0; i < 60 && !slices.ContainsFunc(got, isGap); i++ {
		got = append(got, events(f)...)
		o.run(time.Second)
	}
	if !slices.ContainsFunc(got, func(e stream.Event) bool { return e.Header != nil && e.Header.SameBlock(o.child) }) {
		o.t.Fatalf("the child does not come: %v", got)
	}
	return slices.ContainsFunc(got, isGap)
}

func TestLostParent_ThatNeverLeftItsProducerIsNoGap(t *testing.T) {
	t.Parallel()
	o := newOrphaned(t)
	o.give(o.child, o.nodes[1:]...)
	o.give(o.replacement, o.nodes[1:]...)
	o.run(untilPruned)
	o.reader.restart(nil)
	if o.ready(o.reader); o.readsAGap() {
		t.Error("a gap")
	}
}

func TestLostParent_ThatNeverSpreadIsNoGapOnANodeThatWasAway(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a gap")
	o := newOrphaned(t)
	o.give(o.replacement, o.nodes[1:]...)
	o.reader.kill()
	o.run(window)
	o.give(o.child, o.nodes[1:5]...)
	o.run(untilPruned - window)
	o.reader.restart(nil)
	if o.ready(o.reader); o.readsAGap() {
		t.Error("a gap")
	}
}

// prunedApart has the last nodes hold only the replacement, and return once the others have pruned the original.
func (o *orphaned) prunedApart(count int) {
	away, running := o.nodes[len(o.nodes)-count:], o.nodes[1:len(o.nodes)-count]
	o.isolate(indexesOf(away)...)
	o.give(o.replacement, away...)
	for _, n := range away {
		n.kill()
	}
	o.give(o.original, running...)
	o.run(window)
	o.give(o.child, running...)
	o.run(untilPruned - window)
	o.isolate()
	for _, n := range away {
		n.restart(nil)
	}
	o.ready(away...)
}

func TestLostParent_ThatPeersHavePrunedIsAGap(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]func(*orphaned){
		"by most": func(o *orphaned) { o.prunedApart(1) },
		"by one":  func(o *orphaned) { o.prunedApart(4) },
		"by one that has gone": func(o *orphaned) {
			o.prunedApart(4)
			o.run(time.Minute)
			o.nodes[1].kill()
			for _, n := range o.nodes[2:] {
				n.restart(nil)
			}
			o.run(time.Minute)
		},
		"by one that has gone at once": func(o *orphaned) {
			o.prunedApart(4)
			o.run(8 * time.Second)
			for _, n := range o.nodes[1:] {
				n.kill()
			}
			for _, n := range o.nodes[2:] {
				n.restart(nil)
			}
			o.run(time.Minute)
		},
		"by one of the last release": func(o *orphaned) {
			o.nodes[1].alter = func(m wire.Message) wire.Message {
				if h, ok := m.(*wire.Headers); ok {
					return &wire.Headers{Producer: h.Producer, Nonce: h.Nonce, End: h.End, Unsure: h.Unsure, Entries: h.Entries, Expired: h.Expired}
				}
				return m
			}
			o.prunedApart(4)
		},
		"by no trusted node": func(o *orphaned) {
			o.trust(o.nodes[3:5]...)
			o.prunedApart(3)
		},
		"beyond a sentry": func(o *orphaned) {
			o.reader.sentry, o.reader.nat = o.nodes[4], true
			o.walled = func(i, j int) bool { return max(i, j) == 5 && min(i, j) != 4 }
			o.reader.restart(nil)
			o.run(10 * time.Second)
			o.prunedApart(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrphaned(t)
			if scene(o); !o.readsAGap() {
				t.Error("no gap")
			}
		})
	}
}

func TestLostParent_ThatNeverSpreadIsNoGapBehindASentry(t *testing.T) {
	t.Parallel()
	o := newOrphaned(t)
	o.reader.sentry, o.reader.nat = o.nodes[4], true
	o.reader.restart(nil)
	o.run(10 * time.Second)
	o.give(o.child, o.nodes[1:]...)
	o.give(o.replacement, o.nodes[1:]...)
	if o.run(untilPruned); o.readsAGap() {
		t.Error("a gap")
	}
}

func TestLostParent_ThatPeersHaveFoundDamagedIsNotExcused(t *testing.T) {
	t.Parallel()
	o := newOrphaned(t)
	holder := o.nodes[1]
	o.isolate(holder.index)
	o.give(o.original, holder)
	const segment = "0000000000000001.seg"
	files, _ := holder.disk.List()
	content, _ := vfs.ReadFile(holder.disk, files, segment)
	holder.disk.Flip(segment, int64(bytes.LastIndex(content, o.bodies[o.original])))
	if _, err := holder.Store.Read(o.original); err == nil {
		t.Fatal("the damage was not found")
	}
	o.isolate()
	o.redial()
	o.give(o.replacement, o.nodes[1:]...)
	o.give(o.child, o.nodes[1:]...)
	if o.run(untilPruned); !o.readsAGap() {
		t.Error("no gap")
	}
}

func TestLostParent_ThatComesLateIsNoLongerExcused(t *testing.T) {
	t.Parallel()
	o := newOrphaned(t)
	o.give(o.replacement, o.nodes[1:]...)
	o.give(o.child, o.nodes[1:]...)
	excused := o.reader.Store.Unspread(idOf(o.original))
	if o.give(o.original, o.nodes[1:]...); !excused || o.reader.Store.Unspread(idOf(o.original)) {
		t.Errorf("excused before it came: %v", excused)
	}
}

func indexesOf(nodes []*node) (indexes []int) {
	for _, n := range nodes {
		indexes = append(indexes, n.index)
	}
	return indexes
}
