package chain

import (
	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// A restart makes a node forget what it has pushed of the blocks that it had not saved. To keep the
// upload bound it relays only blocks that were published since. A push does not prove that, for anybody can replay one.

// MayPredateRun implements spread.Ledger.
func (c *Chain) MayPredateRun(h *block.Header) bool {
	l := c.log(h.Producer)
	return l != nil && h.Seq <= l.earlier
}

// noteEarlier notes a new header that may be from before this run: by its age, because a peer named it
// in the start, or because too few peers have answered yet to tell.
func (c *Chain) noteEarlier(w *want) {
	earlier := w.published() < c.saver.started
	if s := c.readiness.start; s != nil && (s.cause == Starting || s.interrupted) {
		earlier = earlier || s.answeredAt == env.Never || w.Header.Seq <= s.named[w.log]
	}
	if earlier {
		w.log.earlier = max(w.log.earlier, w.Header.Seq)
	}
}
