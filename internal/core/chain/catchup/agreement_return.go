package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A seal outlasts its entries until the key is a producer again. This file is how a node that missed that list learns of it.

// missedReturn reports whether the node keeps a seal from before a key was last a producer. Trusted nodes state a seal until then, and take
// nothing beyond it. So the key has returned if most say that it has left without a seal, and have stated the seal earlier or hold a later block.
// Only those count that can have known the seal. Their leaving the key out shows no return.
func (ag *Agreement) missedReturn(key ident.Key) bool {
	state := ag.node.Store.KeyState(key)
	if state.Phase != store.KeySealed || len(ag.facts[key]) == 0 || ag.agreesOnSeal(key) || ag.listsSeal(key) {
		return false
	}
	// A node that was listed after the seal's entries had gone may never have heard of it.
	couldKnow := func(v *view) bool { return state.Trusted.Has(v.key) }
	denies := func(v *view) bool {
		e := v.states[key]
		return couldKnow(v) && v.whole && e != nil && !e.state.Sealed
	}
	most := ag.node.Trust.Majority()
	if state.Agreed {
		return log.Count(ag.views, denies) >= most
	}
	if log.Count(ag.views, couldKnow) < most || !ag.holdBeyond(key, state.Ends) {
		return false
	}
	// An answer from before the node's present lists may be from before the seal, and that block a thief's.
	if log.Count(ag.views, func(v *view) bool { return denies(v) && v.wholeAsOf >= ag.listsSince }) >= most {
		return true
	}
	ag.stale[key] = true
	ag.askAll()
	return false
}

// statingSeal returns the trusted nodes that have last said that a key is sealed.
func (ag *Agreement) statingSeal(key ident.Key) (nodes []ident.Key) {
	for _, v := range ag.views {
		if e := v.states[key]; e != nil && e.state.Sealed {
			nodes = append(nodes, v.key)
		}
	}
	return nodes
}

// holdBeyond reports whether most trusted nodes hold a block above a seal's highest end, or beside it. The node's latest header stands for an end that is not named.
func (ag *Agreement) holdBeyond(key ident.Key, ends []network.Retired) bool {
	if latest := ag.node.Store.Latest(key); len(ends) == 0 && latest != nil {
		ends = []network.Retired{network.EndAt(latest)}
	}
	return slices.ContainsFunc(ag.held[key], func(held network.Retired) bool {
		named := func(end network.Retired) bool { return end.Seq == held.Seq && end.Hash == held.Hash }
		return len(ends) == 0 || held.Seq >= ends[0].Seq && !slices.ContainsFunc(ends, named)
	})
}
