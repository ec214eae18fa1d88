package chain

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A restart makes a node forget what it has pushed of the blocks that it had not saved. To keep the
// upload bound it relays only blocks that were published since. A push does not prove that, for anybody can replay one.

// MayPredateRun implements bulk.Owner.
func (c *Chain) MayPredateRun(h *block.Header) bool {
	l := c.log(h.Producer)
	return l != nil && h.Seq <= l.earlier
}

// noteEarlier notes a new header that may be from before this run: by its age, because a peer named it
// in the start, or because too few peers have answered yet to tell.
func (c *Chain) noteEarlier(w *want) {
	earlier := w.Published() < c.saver.started
	if s := c.readiness.start; s != nil && (s.cause == Starting || s.interrupted) {
		earlier = earlier || s.answeredAt == env.Never || w.Header.Seq <= s.named[w.log]
	}
	if earlier {
		w.log.earlier = max(w.log.earlier, w.Header.Seq)
	}
}

// unsavedPushes returns a change that records the pushed blocks which are slow to arrive, or nil if there is none.
// No peer may name such a block in the next start. One that arrives in time needs no record, which saves a sync.
func (c *Chain) unsavedPushes() func() error {
	if c.saver.failing() {
		return nil
	}
	var marks []store.Pushed
	for _, w := range c.wants {
		slow := w.Pushed && w.body == nil && c.Env.Now()-w.noted >= headerWait
		if slow && w.Header.Seq > c.Store.Pushed(w.log.key) {
			marks = append(marks, store.Pushed{Producer: w.log.key, Seq: w.Header.Seq})
		}
	}
	if len(marks) == 0 {
		return nil
	}
	// Of two for one producer the later counts.
	slices.SortFunc(marks, func(a, b store.Pushed) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), bytes.Compare(a.Producer[:], b.Producer[:]))
	})
	return func() error { return c.Store.SetPushed(marks...) }
}
