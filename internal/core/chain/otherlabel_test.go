package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// The key signs the same bytes on two disks, so no node holds both headers, and all heads agree.
func TestOtherLabelOfARejectedBlockIsFound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ sealed, bodyKept, oneTrusted bool }{
		"passed": {}, "with its body": {bodyKept: true}, "under a seal": {sealed: true}, "with one trusted node up": {sealed: true, oneTrusted: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, producer := rejectingWorld(t, 8)
			n, first, second := w.nodes[7], w.body(100), w.body(100)
			if w.isolate(0); c.bodyKept { // the producer's request for a receipt has it fetched
				w.isolate(0, n.index)
			}
			bad := producer.submit(chain.Request{Body: first, Label: "bad"}).Header
			next := producer.submit(chain.Request{Body: second}).Header
			w.run(20 * time.Second)
			producer.kill()
			w.isolate(n.index)
			n.push(bad, first)
			n.push(next, second)
			if w.run(time.Second); !n.Store.Rejected(bad) || n.Store.HasBody(bad) != c.bodyKept {
				t.Fatalf("the node holds %v, and the rejected body: %v", n.Store.Ranges(producer.key), n.Store.HasBody(bad))
			}
			producer.restart(memfs.New())
			w.ready(producer)
			good := w.confirm(producer.submit(chain.Request{Body: first}))
			if end := w.confirm(producer.submit(chain.Request{Body: second})); c.sealed {
				w.setNetwork(w.nodes, sealingAt(end))
			}
			if c.oneTrusted {
				w.trust(w.nodes[1:4]...)
				w.nodes[1].kill()
				w.nodes[2].kill()
			}
			f := stream.Follow(n.Store, nil)
			events(f)
			w.isolate()
			w.redial()
			w.until(time.Minute, "the reader gets the confirmed block", func() bool {
				return slices.ContainsFunc(events(f), func(e stream.Event) bool { return e.Kind == stream.Sibling && e.Header.SameBlock(good) })
			})
		})
	}
}

func TestAThiefCannotRelabelARejectedBlockAfterTheSeal(t *testing.T) {
	t.Parallel()
	w, stolen := rejectingWorld(t, 8)
	body := w.body(100)
	stolen.submit(chain.Request{Body: body, Label: "bad"})
	end := stolen.publish(100)
	w.run(10 * time.Second)
	w.setNetwork(w.nodes[1:], sealingAt(end))
	w.run(10 * time.Second)
	stolen.submit(chain.Request{Seq: 1, Body: body, Label: "thief", Replace: true})
	w.run(time.Minute)
	for _, n := range w.nodes[1:] {
		if slices.ContainsFunc(n.Store.Headers(stolen.key, 1), func(h *block.Header) bool { return h.Label == "thief" }) {
			t.Fatalf("node %d takes the thief's label", n.index)
		}
	}
}

func TestOtherLabelThatOnlyAMinorityHoldsSpreadsAfterTheSeal(t *testing.T) {
	knownbug.Expect(t, "lacks the confirmed label")
	w, producer := rejectingWorld(t, 12)
	body := w.body(100)
	producer.submit(chain.Request{Body: body, Label: "bad"})
	end := producer.publish(100)
	w.run(10 * time.Second)
	w.isolate(0, 1, 2, 3)
	good := w.confirm(producer.submit(chain.Request{Seq: 1, Body: body, Replace: true}))
	w.setNetwork(w.nodes, sealingAt(end))
	w.isolate()
	w.redial()
	if w.run(2 * time.Minute); !w.nodes[7].holds(good) {
		t.Error("the other side lacks the confirmed label")
	}
}

// The reader has had the block as rejected, and resumes once its node has pruned that.
func TestOtherLabelOfAPrunedBlockReachesItsReader(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		w, producer := rejectingWorld(t, 6)
		n, body := w.nodes[5], w.body(100)
		producer.submit(chain.Request{Body: body, Label: "bad"})
		w.spread(producer.publish(100))
		f := stream.Follow(n.Store, nil)
		events(f)
		if w.run(window - time.Minute); away {
			w.isolate(n.index)
		}
		good := w.confirm(producer.submit(chain.Request{Seq: 1, Body: body, Replace: true}))
		w.run(grace + 2*time.Minute)
		if away && n.Store.Base(producer.key) < 3 {
			t.Fatal("the node has not pruned")
		}
		w.isolate()
		w.redial()
		w.run(10 * time.Second)
		got := events(stream.Follow(n.Store, f.Cursor()))
		if !slices.ContainsFunc(got, func(e stream.Event) bool { return e.Kind == stream.Sibling && e.Header.SameBlock(good) }) {
			t.Errorf("away %v: the correction never came; the node holds it: %v, of %d", away, n.holds(good), len(n.Store.Headers(producer.key, 1)))
		}
	}
}
