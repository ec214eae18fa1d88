package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestCatchUpStopsAskingWhileAllHoldersKeepTheirAnswersBack(t *testing.T) {
	r := newRig(t, 25)
	asker, holders := r.nodes[0], r.nodes[1:]
	asker.fetcher.Cap = 10 * linkRate
	for seq := range uint64(6) {
		b := newSample(1, seq+1, 16_000_000)
		for _, h := range holders {
			h.hold(b, history)
		}
		asker.want(b, history, holders...)
	}
	r.run(450 * time.Millisecond)
	asked, seen := 0, map[*wire.Pull]bool{}
	asker.alter = func(m wire.Message) wire.Message {
		if pull, ok := m.(*wire.Pull); ok && !seen[pull] {
			seen[pull] = true
			for _, p := range pull.Parts {
				asked += assembly.Mask(p.Shreds).Count() * block.MaxShred
			}
		}
		return nil
	}
	r.run(400 * time.Millisecond)
	// The path holds 40 ms of the link and its buffer 30. All windows together allow over 100.
	if float64(asked) > asker.fetcher.Cap*0.075 {
		t.Errorf("it asked for %d bytes more, which could all have come at once", asked)
	}
	asker.alter = nil
	asker.await(5*time.Second, 6)
}

func TestCatchUpTakesNoRoomFromPushesAndKeepsItsOwn(t *testing.T) {
	r := newRig(t, 2)
	asker, holder := r.nodes[0], r.nodes[1]
	holder.alter = func(wire.Message) wire.Message { return nil }
	wide := func(producer byte, seq uint64) sample {
		b := newSample(producer, seq, 1)
		b.Size = block.MaxSize
		return b
	}
	missed := asker.want(wide(1, 1), history, holder)
	r.run(100 * time.Millisecond)
	begun := missed.Parts()
	for i := range byte(4) {
		if asker.fetcher.Collect(asker.want(wide(2+i, 1), 0)) == nil {
			t.Fatalf("push %d found no room", i)
		}
	}
	if begun == nil || missed.Parts() != begun {
		t.Error("the missed block has lost its assembly")
	}
}
