package bulk

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// This file feeds the latency meter. Its estimate of when a body was published is for operators, for the priority
// of votes, and for the order of replay if a push was held up. All else goes by Transfer.Born and the store's ages,
// which err on the young side on purpose.

// longWait is the time in the socket, as during a pause, from which a message sets its block back in the order of replay.
// Blocks that are closer together than that have no promised order.
const longWait = 250 * time.Millisecond

// Stamped takes the stamp of a message that has been handled, with the time that it waited in the socket.
func (b *Mover) Stamped(from *peer.Peer, ref block.Ref, stamp wire.Stamp, waited time.Duration) {
	t, trace := b.owner.Awaited(ref)
	if !from.Gone && !from.Banned(b.env.Now()) {
		b.strategy.Queued(from, ref, b.meter.Hear(from, stamp, waited, trace))
	}
	if t != nil && waited >= longWait {
		t.Downtime = max(t.Downtime, t.Born-(b.env.Now()-waited)) // it was published before a message named it
	}
}

// estimate returns when a body that has come was published.
func (b *Mover) estimate(t *Transfer) latency.Estimate {
	earliest := b.meter.Earliest(t.Header)
	published := t.Trace.Estimate(earliest)
	if published.Witnesses == 0 { // the age that came with the header is all there is
		published.At = min(published.At, max(t.Published(), earliest))
	}
	return published
}

// Saving reports the age of a body that is about to be written.
func (b *Mover) Saving(t *Transfer) {
	if b.saving != nil {
		published := b.estimate(t).At
		b.saving(t.Header, b.env.Now()-published, b.meter.Live(published))
	}
}

// Time reports how long a body that has just been saved took, if it is live. limitedAt is when its producer was last refused.
func (b *Mover) Time(t *Transfer, limitedAt env.Time) {
	published := b.estimate(t)
	if !b.meter.Live(published.At) {
		return
	}
	b.meter.Remember(t.Header, published)
	if b.timed != nil {
		b.timed(b.meter.Time(t.Header, t.via(), &t.Trace, published, limitedAt > published.At))
	}
}

// DiskFailing notes that the disk has been refusing bodies since the given time.
func (b *Mover) DiskFailing(since env.Time) { b.meter.DiskFailing(since) }

// Stamp returns a message as it is to leave now. One that carries a block's age is copied, since it may be shared.
// of is the block of a manifest, or zero if the caller does not know that.
func (b *Mover) Stamp(m wire.Message, of block.Ref) wire.Message {
	switch m := m.(type) {
	case *wire.Manifest:
		stamped := *m
		if of == 0 {
			of = b.refs.Of(&m.Proof.Header)
		}
		stamped.Stamp = b.meter.Stamp(b.publishedAt(of))
		return &stamped
	case *wire.Have:
		stamped := *m
		stamped.Stamp = b.meter.Stamp(b.publishedAt(m.Block))
		return &stamped
	case *wire.Proofs:
		stamped := *m
		stamped.Stamp = b.meter.Stamp(b.publishedAt(m.Block))
		return &stamped
	}
	return m
}

// publishedAt returns the node's best estimate of when a block was published.
func (b *Mover) publishedAt(ref block.Ref) (published env.Time, known bool) {
	if t, _ := b.owner.Awaited(ref); t != nil {
		estimate := t.Trace.Estimate(b.meter.Earliest(t.Header))
		return estimate.At, estimate.Witnesses > 0
	}
	published, known = b.meter.Recall(ref)
	if known {
		return published, true
	}
	h, now := b.store.ByRef(ref), b.env.Now()
	if h == nil {
		return 0, false
	}
	age, held := b.store.Age(h, now)
	return now - age - b.store.Downtime(h), held
}

func (t *Transfer) via() latency.Via {
	switch {
	case !t.Pulled():
		return latency.ViaPush
	case t.Pushed:
		return latency.ViaRepair
	case t.Trace.Announced:
		return latency.ViaAnnouncement
	}
	return latency.ViaHeads
}
