package catchup

import (
	"maps"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node skips blocks by what it can see at the time. If one of them is lost, the peers that have not skipped it wait
// there and confirm nothing. Only the key's node can replace it, and that one may see only its sentries.

// waiting is a peer's word that it has been held up after a number, and when it said so.
type waiting struct {
	after uint64
	heard env.Time
}

// NoteWaiting takes a peer's head, and on a key's node or a sentry takes back a skip if most peers wait for one of its blocks.
// The history then begins with the block before it, which a replacement has to name.
func (bs *Bases) NoteWaiting(l *log.Log, r *peers.Row, h wire.Head) {
	o := bs.origins.Of(l)
	// A sentry that has restarted does not know which keys sign behind it.
	if !bs.logs.HasSkip(l) || l.Closed() || !bs.node.Signs(l.Key) && len(bs.node.Table.Private()) == 0 {
		o.waiting = nil
		return
	}
	delete(o.waiting, r)
	heldUp := h.Settled == h.Through && h.Through < h.Top && (h.Start <= h.Through || h.Through == 0)
	if !heldUp || h.Through >= l.Base-1 || !r.Chosen {
		return
	}
	if o.waiting == nil {
		o.waiting = map[*peers.Row]waiting{}
	}
	o.waiting[r] = waiting{h.Through, bs.node.Now()}
	// A peer that has caught up sends no head.
	maps.DeleteFunc(o.waiting, func(r *peers.Row, w waiting) bool { return r.State == peers.Dropped || w.heard < r.AsOf })
	respondents := bs.heads.Respondents()
	var numbers []uint64
	for r, w := range o.waiting {
		if respondents.Has(r) {
			numbers = append(numbers, w.after)
		}
	}
	after, mostWait := quorum.UpperMedian(numbers, respondents.Count)
	if !bs.polled(l, respondents) || !mostWait {
		return
	}
	base := max(1, after)
	bs.node.Env.Log.Warn("most peers wait for a block that this node has skipped, so its history begins earlier", "producer", l.Key, "first", base)
	o.waiting = nil
	bs.logs.NoteCheckpointed(l, base-1)
	bs.logs.BeginEarlier(l, base)
	bs.progress.Alarm()
}
