package store

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// The entries in the middle are changed behind the index's back, so that a visit to any of them shows in the answer.
func TestSavingAndPruningDoNotVisitTheMiddleOfAHistory(t *testing.T) {
	x := &index{histories: map[ident.Key]*history{}, byRef: map[block.Ref]*entry{}, packedByRef: map[block.Ref]address{}, clock: time.Hour + 10*time.Second}
	for seq := range uint64(1000) {
		x.add(&entry{Record: blocklog.Record{Segment: new(blocklog.Segment), Header: &block.Header{Seq: seq + 1}, Saved: time.Duration(seq+1) * time.Second}})
	}
	h := x.of(ident.Key{})
	above := h.bytesFrom(20) - blocklog.Footprint(h.latest)
	x.loosen(h, 0, 500)
	for _, e := range h.entries.in(101, 512) {
		e.Saved, e.Header.Size = 0, 1
	}
	for seq := uint64(512); seq <= 900; seq++ {
		c := &h.entries.packOf(seq).cells[seq%packSize]
		c.saved, c.size = 0, 1
	}
	r := &retention{index: x, space: &space{index: x, used: func() int64 { return 0 }}, window: time.Hour}
	if got := r.expired(h); got != 10 {
		t.Errorf("blocks have expired through %d", got)
	}
	if got := h.bytesFrom(21); got != above {
		t.Errorf("%d bytes lie above a hole, and not %d", got, above)
	}
	arrival := &h.arrivals[500]
	if r.dropThrough(h, 10, func(*entry) bool { return false }); &h.arrivals[490] != arrival {
		t.Error("pruning has moved the later arrivals")
	}
	middle := &h.entries.loose[400]
	if h.delete(h.entries.loose[1]); &h.entries.loose[399] != middle {
		t.Error("dropping an early block has moved the later ones")
	}
}
