package bulk

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/bulk/hints"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Hints are pushed, pulled and served like any body. The Mover keeps them itself, and its owner only says which to take.

// maxRecentHints is how many hints' refs are remembered. Shreds still come after a hint is refused, or its block is saved.
const maxRecentHints = 64

// MayHint reports whether hints would be of use to the network.
func (b *Mover) MayHint() bool { return b.strategy.MayList() }

// SendHint pushes a signed hint of this node's own, unless it has before.
func (b *Mover) SendHint(h *block.Header, coded *shred.Coded, body []byte) {
	if b.hints.Get(h.Ref()) != nil || b.hints.Closed(h) {
		return
	}
	b.env.Count("hints_published")
	b.hints.Add(h, &shred.Body{Tree: coded.Tree, Bytes: body})
	b.Window.Pushed(h, len(body))
	b.strategy.Originate(h, coded, nil)
}

// ofHint reports whether a message is known to be a hint's shred. It then tells the owner nothing about blocks.
func (b *Mover) ofHint(m wire.Message) bool {
	s, ok := m.(*wire.Shred)
	return ok && (b.hints.Get(s.Block) != nil || slices.Contains(b.recentHints, s.Block))
}

func (b *Mover) admitHint(h *block.Header) spread.Verdict {
	ref, verdict := h.Ref(), spread.Held
	switch t := b.hints.Get(ref); {
	case t != nil && t.Awaited() && *t.Header == *h:
		return spread.Wanted
	case t == nil && !b.hints.Closed(h):
		verdict = b.owner.AdmitHint(h)
	}
	if verdict == spread.Wanted {
		b.fetcher.Add(&b.hints.Add(h, nil).Target)
	}
	if !slices.Contains(b.recentHints, ref) {
		b.recentHints = env.AppendLatest(b.recentHints, maxRecentHints, ref)
	}
	return verdict
}

// stopHint ends the push and the pull of a hint to this node.
func (b *Mover) stopHint(t *hints.Hint) {
	b.fetcher.Remove(&t.Target)
	b.strategy.Saved(t.Ref)
}

// guess gives its hints to a block that the push, and so its list, has missed.
func (b *Mover) guess(t *Transfer) {
	spans := b.hints.Guess(t.Header)
	if len(spans) == 0 {
		return
	}
	if parts := b.fetcher.Collect(&t.Target); parts != nil {
		parts.Know(shred.Know(parts.Layout, spans))
	}
}

func (b *Mover) fetched(t *fetch.Target, body []byte) bool {
	if !t.Header.IsHint() {
		if _, trace := b.owner.Awaited(t.Ref); trace != nil {
			trace.Enough = t.Parts().EnoughAt
		}
		return b.owner.Complete(t.Ref, body)
	}
	b.hints.Complete(b.hints.Get(t.Ref))
	return true
}

func (b *Mover) failed(t *fetch.Target, refuted bool) {
	if t.Header.IsHint() {
		b.hints.GiveUp(b.hints.Get(t.Ref))
	} else {
		b.owner.Failed(t.Ref, refuted)
	}
}
