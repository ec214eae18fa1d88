package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A seal outlasts its entries until the key is a producer again. This file is how a node that missed that list learns of it.

// countReturn drops a stored seal that the trusted nodes show to have ended, and reports whether it has.
// It also keeps a return that most of them state, so that trusted nodes hand that on to those that are listed later.
func (ag *Agreement) countReturn(key ident.Key) (lifted bool) {
	state := ag.node.Store.KeyState(key)
	disputed := state.Phase == store.KeySealed && len(ag.facts[key]) > 0 && !ag.agreesOnSeal(key) && !ag.listsSeal(key)
	if lifted = disputed && (ag.witnessesPrevail(key, state) || ag.neverSpread(key, state)); lifted {
		ag.node.Store.LiftSeal(key)
	}
	if !disputed || lifted {
		delete(ag.disputed, key)
	} else if !ag.disputed[key] {
		ag.disputed[key], ag.disputedSince = true, ag.node.Now()
	}
	statesReturn := func(v *view) bool { return v.whole && v.states[key] != nil && v.states[key].state.Returned }
	if log.Count(ag.views, statesReturn) >= ag.node.Trust.Majority() {
		ag.node.Store.NoteReturnAgreed(key)
	}
	return lifted
}

// awaitsOnDispute reports whether a trusted node has yet to answer since a seal became disputed. No sum would show that it is back.
func (ag *Agreement) awaitsOnDispute(v *view) bool {
	return len(ag.disputed) > 0 && (!v.whole || v.wholeAsOf < max(ag.listsSince, ag.disputedSince))
}

// heardSinceLists reports whether a view is whole, and no older than the node's lists. An older one may be from before their seal.
func (ag *Agreement) heardSinceLists(v *view) bool { return v.whole && v.wholeAsOf >= ag.listsSince }

// witnessesPrevail reports whether more trusted nodes state a key's return than state its seal or are unheard.
// One that states neither has no say: it may be new, or have lost its disk, or have been away.
func (ag *Agreement) witnessesPrevail(key ident.Key, state store.KeyState) bool {
	lead := 0
	for _, v := range ag.views {
		switch e := v.states[key]; {
		case !ag.heardSinceLists(v) || e != nil && e.state.Sealed:
			lead--
		case e != nil && (e.state.Returned || v.forgetsSeals && state.Trusted.Has(v.key)):
			lead++
		}
	}
	return lead > 0
}

// neverSpread reports whether a seal was only ever in the node's own lists, and the key has gone on without it: most trusted nodes
// were listed beside it, state none, and hold a later block.
func (ag *Agreement) neverSpread(key ident.Key, state store.KeyState) bool {
	denies := func(v *view) bool {
		e := v.states[key]
		return state.Trusted.Has(v.key) && ag.heardSinceLists(v) && e != nil && !e.state.Sealed
	}
	return !state.Agreed && log.Count(ag.views, denies) >= ag.node.Trust.Majority() && ag.holdBeyond(key, state.Ends)
}

// holdBeyond reports whether most trusted nodes hold a block above a seal's highest end, or beside it. The node's latest header stands for an end that is not named.
func (ag *Agreement) holdBeyond(key ident.Key, ends []network.Retired) bool {
	if latest := ag.node.Store.Latest(key); len(ends) == 0 && latest != nil {
		ends = []network.Retired{network.EndAt(latest)}
	}
	return slices.ContainsFunc(ag.facts[key], func(f fact) bool {
		named := func(end network.Retired) bool { return end.Seq == f.Seq && end.Hash == f.Hash }
		return f.held && (len(ends) == 0 || f.Seq >= ends[0].Seq && !slices.ContainsFunc(ends, named))
	})
}
