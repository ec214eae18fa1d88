package record

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// Hint is a part of a block that its producer pushed while the block was being built.
type Hint struct {
	At           time.Duration
	Ref          block.Ref
	Seq          uint64 // that the block was to get
	Offset, Size int
	Hash         ident.Hash
}

// WatchHints returns a strategy that tells sent of each of the node's own hints, without its time, before that leaves.
func WatchHints(strategy spread.Maker, sent func(Hint)) spread.Maker {
	return func(p spread.Parts) spread.Strategy { return hintWatcher{strategy(p), sent} }
}

type hintWatcher struct {
	spread.Strategy
	sent func(Hint)
}

func (w hintWatcher) Originate(h *block.Header, coded *shred.Coded, list *listing.Coded) {
	if h.IsHint() {
		w.sent(Hint{Ref: h.Ref(), Seq: h.Seq, Offset: h.Offset(), Size: int(h.Size), Hash: h.Hash})
	}
	w.Strategy.Originate(h, coded, list)
}

// Hinted notes a hint that the node has sent.
func (r *Recorder) Hinted(at time.Duration, h Hint) {
	h.At = at
	r.Hints = append(r.Hints, h)
}
