package upkeep

import (
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/heads"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// pruning returns a change that prunes the store, by what the node knows now.
func (kp *Keeper) pruning() func() error {
	now, respondents := kp.node.Now(), kp.heads.Respondents()
	holds := kp.keys.RenewHolds()
	keep, atPeers := kp.keys.Unconfirmed(respondents), kp.peersRanges(respondents)
	return func() error {
		kp.node.Store.SetPeersRanges(atPeers)
		pruned := kp.node.Store.Prune(now, keep...)
		return errors.Join(pruned, kp.node.Store.SetHolds(holds))
	}
}

// peersRanges returns, for each producer, how far most peers have come, and once the node is informed, where they begin.
func (kp *Keeper) peersRanges(respondents heads.Respondents) map[ident.Key]store.PeersRange {
	ranges, informed := map[ident.Key]store.PeersRange{}, kp.readiness.Informed()
	for _, l := range kp.heads.Claimed() {
		var held store.PeersRange
		if most := kp.heads.Median(l, respondents); most != nil {
			held.Last = most.Through
		}
		var bases, starts []uint64
		for _, cl := range kp.heads.Claims(l) {
			if respondents.Has(cl.Row) && cl.Base > 0 {
				bases, starts = append(bases, cl.Base), append(starts, cl.Start)
			}
		}
		if most := respondents.Count/2 + 1; informed && len(bases) >= most {
			slices.Sort(bases)
			slices.Sort(starts)
			held.First, held.Start = bases[len(bases)-most], starts[len(starts)-most]
		}
		ranges[l.Key] = held
	}
	return ranges
}

const (
	// fullPruneEvery is the period of pruning while the disk refuses blocks.
	// Pruning also finds room that others have made.
	fullPruneEvery = 2 * time.Second
)

// PruneSoon brings the next pruning forward.
func (kp *Keeper) PruneSoon() {
	kp.pruned = min(kp.pruned, kp.node.Now()-pruneEvery+fullPruneEvery)
}

// StartAwaitsPruning reports whether the node is starting, and may still hold blocks that have expired in its absence.
func (kp *Keeper) StartAwaitsPruning() bool {
	return kp.readiness.Starting() && kp.prunedFor != kp.readiness.StartID()
}

// pruneDue reports whether it is time to prune. That also reads again what the disk has failed to read,
// so after such a fault it comes sooner, at intervals that double. And it writes the store's clock, which
// has to be on disk as soon as the deadline of a removed key has passed.
func (kp *Keeper) pruneDue() bool {
	wait := pruneEvery
	if at := kp.faultAt; at != nil {
		wait = min(wait, max(firstReread, kp.pruned-*at))
	}
	if kp.node.Store.DeadlineUnwritten(kp.node.Now()) {
		wait = 0
		if kp.failed {
			wait = firstReread
		}
	}
	return kp.node.Now()-kp.pruned >= wait
}
