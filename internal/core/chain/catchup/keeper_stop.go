package catchup

import (
	"maps"

	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// NoteTouch tells the store what the next run needs for ReviewStop. It runs each tick, and when readiness changes.
func (kp *Keeper) NoteTouch() {
	kp.node.Store.SetInTouch(kp.node.Sync.Ready() && kp.memory.RemembersOthers() && !kp.memory.CutOff())
}

// ReviewStop finds, during an initial sync, the producers whose blocks have expired while the node was down, whatever its
// wall clock says. Only the peers that the node remembers count, since only they are known to have had those blocks.
func (kp *Keeper) ReviewStop() {
	if !kp.node.Sync.Starting() {
		return
	}
	for _, l := range kp.heads.Claimed() {
		var bases []uint64
		for _, cl := range kp.heads.Claims(l) {
			if kp.witnessesExpiry(cl) && kp.node.Store.Outlives(l.Key, cl.Base) {
				bases = append(bases, cl.Base)
			}
		}
		// The node counts among the remembered, as in its initial sync.
		if len(bases) > 0 && quorum.OverHalf(len(bases)+1, len(kp.memory.Others())+1) {
			if kp.outlived == nil {
				kp.outlived = map[ident.Key]uint64{}
			}
			kp.outlived[l.Key], _ = quorum.Median(bases, len(bases))
		}
	}
	if len(kp.outlived) > 0 && !kp.failed {
		kp.Run() // peers may ask for the ages of those blocks at any time
	}
}

func (kp *Keeper) witnessesExpiry(cl *peers.Claim) bool {
	return !cl.Skipped && cl.Row.HasSay() && kp.memory.Remembers(cl.Row.Peer)
}

// unsavedStop returns a change that writes what ReviewStop has found, or nil.
func (kp *Keeper) unsavedStop() func() error {
	s := kp.node.Store
	for key, base := range kp.outlived {
		if !s.Outlives(key, base) {
			delete(kp.outlived, key)
			kp.dropLateSiblings(key, base)
		}
	}
	if len(kp.outlived) > 0 {
		bases := maps.Clone(kp.outlived)
		return func() error { return s.SetOutlived(bases) }
	}
	return nil
}

// dropLateSiblings reviews the last blocks below a base. One counts as a fork if the base has moved before its age was known.
func (kp *Keeper) dropLateSiblings(producer ident.Key, base uint64) {
	l := kp.logs.Of(producer)
	if l == nil {
		return
	}
	for _, held := range kp.node.Store.Ranges(producer) {
		if held.Last < base {
			kp.logs.NoteVersions(l, held.Last)
		}
	}
	kp.logs.Refresh(l)
}
