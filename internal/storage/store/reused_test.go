package store

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// Such a release did not note when it pruned, and a start lists its pruned blocks again while their segment lasts.
func TestABlockThatAnEarlierReleaseHasPrunedDoesNotCountAsReused(t *testing.T) {
	x := &index{clock: 2 * time.Hour, window: DefaultWindow, retention: DefaultWindow + DefaultGrace}
	h := &history{beforeBase: Position{Seq: 100}, pruned: true}
	for saved, want := range map[time.Duration]bool{time.Second: false, x.clock: true} {
		h.entries.loose = []*entry{{Record: blocklog.Record{Header: &block.Header{Seq: 60}, Saved: saved}}}
		if got := x.appendBlocks(nil, h, 1, 100)[0].Reused; got != want {
			t.Errorf("for a block that was saved at %v, Reused is %v", saved, got)
		}
	}
}
