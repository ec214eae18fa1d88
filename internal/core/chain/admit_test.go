package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestABacklogThatNobodyServesDoesNotShutOutALiveBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	producer, n := w.nodes[0], w.nodes[2]
	w.isolate(0)
	for range 60 {
		producer.answer(w.body(100), 0)
	}
	w.run(15 * time.Second)
	producer.alter = mute
	w.isolate()
	w.until(5*time.Minute, "it takes no more old headers", func() bool { return n.count("drop_block_too_many_awaited") > 0 })
	for seq := uint64(61); seq < 71; seq++ {
		var verdict spread.Verdict
		n.turn(func() { verdict = n.bulk.Admit(w.sign(0, seq, ident.Hash{}, w.body(100))) })
		if verdict != spread.Wanted {
			t.Fatalf("the push of block %d was refused", seq)
		}
		w.run(time.Second)
	}
}

func TestLiveBlocksThatCannotBeSavedDoNotPileUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const most = 1024
	w := newWorld(t, 2, 1)
	full := w.nodes[1]
	w.nodes[0].kill()
	full.disk.SetCapacity(full.disk.Used())
	taken := 0
	for seq := uint64(1); seq <= most+100; seq++ {
		body := w.body(10)
		h := w.sign(0, seq, ident.Hash{}, body)
		full.turn(func() {
			if full.pushShreds(h, body, 1) {
				taken++
			}
		})
		w.run(time.Second)
	}
	if taken != most || full.count("drop_block_too_many_awaited") != 100 {
		t.Errorf("it holds %d blocks in memory, and counts %d refusals", taken, full.count("drop_block_too_many_awaited"))
	}
}

func TestBlocksThatGrowOldWhileTheirHolderIsBusyArriveInTheEnd(t *testing.T) {
	t.Parallel()
	const blocks = 200
	w := newWorld(t, 2, 1)
	producer, n := w.nodes[0], w.nodes[1]
	// A holder that is always busy keeps every transfer waiting.
	producer.alter = func(m wire.Message) wire.Message {
		if chunk, ok := m.(*wire.Chunk); ok {
			return &wire.Lack{Block: chunk.Block, ID: chunk.ID, Why: wire.Busy}
		}
		return m
	}
	var headers []*block.Header
	for range blocks {
		headers = append(headers, producer.answer(w.body(100), 0).Header)
		w.run(200 * time.Millisecond)
	}
	producer.alter = nil
	w.until(time.Minute, "it has every block", func() bool { return n.holds(headers...) })
}
