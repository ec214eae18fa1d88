package catchup

import (
	"errors"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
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
func (kp *Keeper) peersRanges(respondents peers.Respondents) map[ident.Key]store.PeersRange {
	ranges := map[ident.Key]store.PeersRange{}
	noteBeginnings := func(key ident.Key, told []wire.Head) {
		if !kp.node.Sync.Informed() || !quorum.OverHalf(len(told), respondents.Count) {
			return
		}
		var bases, starts []uint64
		for _, h := range told {
			bases, starts = append(bases, h.Base), append(starts, h.Start)
		}
		first, _ := quorum.Median(bases, respondents.Count)
		start, _ := quorum.Median(starts, respondents.Count)
		ranges[key] = store.PeersRange{First: first, Start: start, Last: ranges[key].Last}
	}
	for _, l := range kp.heads.Claimed() {
		if through, held := kp.heads.Median(l, respondents); held {
			ranges[l.Key] = store.PeersRange{Last: through}
		}
		var told []wire.Head
		for _, cl := range kp.heads.Claims(l) {
			if respondents.Has(cl.Row) && cl.Base > 0 {
				told = append(told, cl.Head)
			}
		}
		noteBeginnings(l.Key, told)
	}
	for key, told := range kp.heads.Inquired(respondents) {
		noteBeginnings(key, told)
	}
	return ranges
}

// pruneDue reports whether it is time to prune. That also reads again what the disk has failed to read,
// so after such a fault it comes sooner, at intervals that double.
func (kp *Keeper) pruneDue() bool {
	wait := log.PruneEvery
	if at := kp.faultAt; at != nil {
		wait = min(wait, max(firstReread, kp.node.Pruned.At-*at))
	}
	return kp.node.Now()-kp.node.Pruned.At >= wait
}
