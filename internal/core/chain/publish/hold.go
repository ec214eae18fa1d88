package publish

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A caller that was told "pending" finds out by repeating the publish, and that needs the block. So a block is kept
// for a window after its first confirmation, if its age would not keep it that long. The store remembers these
// holds, and where the pending blocks begin, since a restart asks again only about the last of them.

// longPending is the age from which the store is told that a block is pending. Less would cost a healthy producer syncs.
const longPending = 5 * time.Second

// loadHolds takes over a key's holds from the last run.
func (ks *Keys) loadHolds(p *publisher) {
	for _, hold := range ks.node.Store.Holds() {
		switch {
		case hold.Producer != p.Key:
		case hold.Pending:
			p.firstPending = hold.First
		default:
			p.holds = append(p.holds, hold)
		}
	}
}

// notePending notes a block that awaits its confirmation. A repeat has a block confirmed again, which must not keep it for ever.
func (ks *Keys) notePending(p *publisher, h *block.Header) {
	if h.Seq > ks.confirmedThrough(p) && (p.firstPending == 0 || h.Seq < p.firstPending) {
		p.firstPending = h.Seq
	}
}

// RenewHolds brings the holds of all keys up to date before a pruning, and returns what the store is to remember.
func (ks *Keys) RenewHolds() (all []store.Hold) {
	now := ks.node.Now()
	for _, p := range ks.keys {
		for len(p.holds) > 0 && p.holds[0].Deadline <= now {
			p.holds = p.holds[1:]
		}
		confirmed := p.firstPending <= ks.confirmedThrough(p)
		if confirmed && ks.ageOfFirstPending(p) > ks.node.Store.Grace() {
			p.holds = append(p.holds, store.Hold{Producer: p.Key, First: p.firstPending, Deadline: now + ks.node.Store.Window()})
		}
		if confirmed || p.firstPending < ks.node.Store.Base(p.Key) {
			p.firstPending = 0
			for _, b := range p.pending {
				ks.notePending(p, b.header)
			}
		}
		all = append(all, p.holds...)
		if ks.ageOfFirstPending(p) >= longPending {
			all = append(all, store.Hold{Producer: p.Key, First: p.firstPending, Pending: true})
		}
	}
	return all
}

// ageOfFirstPending returns zero if no such block is held.
func (ks *Keys) ageOfFirstPending(p *publisher) (oldest time.Duration) {
	for _, h := range ks.node.Store.Headers(p.Key, p.firstPending) {
		age, _ := ks.node.Store.Age(h, ks.node.Now())
		oldest = max(oldest, age)
	}
	return oldest
}

// Unconfirmed returns the places after which this node's own blocks must not be pruned, since it may have the only copies.
func (ks *Keys) Unconfirmed(respondents peers.Respondents) (keep []store.Position) {
	for _, p := range ks.keys {
		if len(p.holds) > 0 {
			keep = append(keep, store.Position{Producer: p.Key, Seq: p.holds[0].First - 1})
		}
		safe := ks.confirmedThrough(p)
		l := ks.logs.Of(p.Key)
		elsewhere := l != nil && l.Top > max(p.topAtStart, p.topAtPublish)
		switch {
		case len(p.pending) > 0 && !elsewhere:
		case l == nil || !ks.node.Network.IsProducer(p.Key):
			continue
		case ks.node.Sync.Starting():
			// It has not asked for receipts yet, and may need the room to get that far.
			if through, held := ks.heads.Median(l, respondents); held {
				safe = max(safe, through)
			}
		case ks.node.Network.Confirmations == 0 || elsewhere:
			continue // if the key has gone on elsewhere, no confirmation need ever come through this node
		}
		keep = append(keep, store.Position{Producer: p.Key, Seq: safe})
	}
	return keep
}
