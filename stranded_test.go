package larkcast_test

import (
	"context"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAReplacementIsNamedToAPositionThatAReadyNodeDoesNotReach(t *testing.T) {
	t.Parallel()
	members, ctx := nodetest.Running(t, 2), nodetest.Context(t)
	m, peer := members[0], members[1]
	id := loseFirstBlock(t, members)
	_, err := m.Publish(ctx, id.Seq, []byte("two"))
	wantError(t, err, larkcast.ErrLost)
	_, err = m.PublishDraft(ctx, larkcast.Draft{Seq: 1, Body: []byte("the replacement"), Replace: true})
	must(t, err)
	id.Seq = 5
	resume := func() *larkcast.BlockStream {
		blocks, err := m.ResumeFrom([]larkcast.Position{{BlockID: id, Lineage: 1}})
		must(t, err)
		return blocks
	}
	expectSilence := func(blocks *larkcast.BlockStream) {
		t.Helper()
		brief, stop := context.WithTimeout(ctx, 100*time.Millisecond)
		defer stop()
		_, err := blocks.Next(brief)
		wantError(t, err, context.DeadlineExceeded)
	}
	expectSilence(resume()) // the blocks may be on their way

	must(t, m.Close())
	must(t, peer.Close())
	wantError(t, m.Start().Ready(), larkcast.ErrNotReady)
	blocks := resume()
	blocks.MakeOverdue()
	expectSilence(blocks) // the node may be behind

	peer.Start()
	must(t, m.WaitReady(ctx))
	e, err := blocks.Next(ctx)
	must(t, err)
	if e.Kind != larkcast.EventConflict || e.Conflict.Seq != 1 || !e.Conflict.Possible {
		t.Errorf("the stream says %+v", e)
	}
	expectSilence(blocks)
}
