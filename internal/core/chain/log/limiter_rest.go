package log

import (
	"cmp"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// rest is what peers hold of a history beyond this node. After a change of producers the store takes that if it fits,
// so its headers are listed page by page for their sizes.
type rest struct {
	backing store.Backing // as the store has it
	claimed uint64        // the highest number that a witness holds

	after   uint64
	sizes   []int32 // of the numbers after that; zero where no header has come
	bytes   int64   // their sum
	notOwed uint64  // the lowest number that is known not to count, or zero

	page       wire.Span // the last that was asked for
	askAgain   env.Time
	growsUntil env.Time // more sizes are expected until then
}

func (r *rest) measured() uint64 { return r.after + uint64(len(r.sizes)) }

func (r *rest) end() uint64 {
	if r.notOwed > r.after {
		return min(r.claimed, r.notOwed-1)
	}
	return r.claimed
}

// beginAfter forgets the sizes through a number, or all if the history has become shorter.
func (r *rest) beginAfter(seq uint64) {
	passed := min(seq-r.after, uint64(len(r.sizes)))
	for _, size := range r.sizes[:passed] {
		r.bytes -= int64(size)
	}
	if r.after, r.sizes = seq, r.sizes[passed:]; len(r.sizes) == 0 {
		r.sizes = nil
	}
}

// Back takes what peers hold of a producer. Where they say nothing their last word stands, since blocks may be on their way.
func (lm *Limiter) Back(l *Log, b store.Backing) {
	r, use := lm.rests.Of(l), lm.usages.Of(l)
	old := r.backing
	r.beginAfter(l.Through)
	if r.claimed = cmp.Or(b.End, r.claimed); b.Confirmable >= r.notOwed {
		r.notOwed = 0
	}
	r.backing = store.Backing{
		Most: cmp.Or(b.Most, old.Most), One: cmp.Or(b.One, old.One), Confirmable: b.Confirmable,
		End: r.end(), After: r.after, Measured: r.measured(), Bytes: r.bytes,
	}
	if r.backing == old {
		return
	}
	lm.node.Store.SetBacking(l.Key, r.backing)
	grown := b.Most.Part > max(old.Most.Part, lm.node.Store.Part(l.Key)) || b.Confirmable > old.Confirmable || r.bytes > 0 && r.measured() > old.Measured
	if use.limit == OverShare && grown {
		use.pardoned = true
	}
}

// NextPage returns the numbers to list now for their sizes, if any.
func (lm *Limiter) NextPage(l *Log) []wire.Span {
	r, now := lm.rests.Of(l), lm.node.Now()
	awaited := r.measured() < r.page.Last
	if r.measured() >= r.end() || awaited && now < r.askAgain || r.bytes>>10 > int64(lm.node.Store.RoomKiB()) || !lm.node.Store.MayOutgrow(l.Key) {
		return nil
	}
	if !awaited {
		r.growsUntil = now + FreshFor
	}
	r.page, r.askAgain = wire.Span{First: r.measured() + 1, Last: min(r.end(), r.measured()+MaxEntries)}, now+ListRetry
	return []wire.Span{r.page}
}

// Measure takes a header of some age that a peer has listed.
func (lm *Limiter) Measure(l *Log, from *peer.Peer, h *block.Header, age time.Duration) {
	r := lm.rests.Of(l)
	if h.Seq <= r.after || h.Seq > max(r.page.Last, r.notOwed) || h.Seq > r.measured()+MaxEntries || h.Seq <= r.measured() && r.sizes[h.Seq-r.after-1] != 0 {
		return
	}
	if !lm.node.Store.Owed(h, lm.node.Now()-age) {
		if h.Seq > r.measured() && h.Seq <= r.end() && lm.node.GenuineFrom(from, h) {
			r.notOwed = h.Seq
		}
		return
	}
	if !h.WellFormed() || !lm.node.GenuineFrom(from, h) {
		return
	}
	if h.Seq >= r.notOwed {
		r.notOwed = 0
	}
	for r.measured() < h.Seq {
		r.sizes = append(r.sizes, 0)
	}
	size := blocklog.Footprint(h)
	r.sizes[h.Seq-r.after-1], r.bytes = int32(size), r.bytes+size
}
