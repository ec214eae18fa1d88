package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestReplacingABlockWithItsOwnBytesLeavesTheNextHeaderAsItWas(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, bodies := w.nodes[0], [][]byte{w.body(100), w.body(100), w.body(100)}
	n.alter = mute
	var old []*block.Header
	for _, body := range bodies {
		old = append(old, n.answer(body, 0).Header)
	}
	w.nodes[1].push(old[2], bodies[2])
	n.alter = nil
	n.restart(memfs.New())
	w.ready(n)
	n.wantLost(1)
	w.confirm(n.submit(chain.Request{Seq: 1, Body: bodies[0], Replace: true}))
	w.confirm(n.submit(chain.Request{Seq: 2, Body: bodies[1]}))
	again := slices.Concat(n.Store.Headers(old[0].Producer, 1), n.Store.Headers(old[0].Producer, 2))
	if len(again) != 2 || !again[0].Replaces || !again[1].SameBlock(old[1]) {
		t.Errorf("the headers are %+v, want a replacement and then %+v", again, old[1])
	}
}

func TestAFifthBranchWithTheSameBytesIsConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	producer, empty := w.nodes[0], w.body(1)
	w.isolate(producer.index)
	producer.answer(w.body(100), 0)
	producer.answer(empty, 0)
	for branch := range byte(store.MaxVersions) {
		for _, n := range w.nodes[1:] {
			n.push(w.sign(0, 2, ident.Hash{1 + branch}, empty), empty)
		}
	}
	next := producer.answer(w.body(100), 0)
	w.run(time.Second)
	w.isolate()
	w.confirm(next)
}
