package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A seal outlasts its entries until the key is a producer again. This file is how a node that missed that list learns of it.

// countReturn drops a stored seal that the trusted nodes show to have ended, and reports whether it has.
// It also keeps the count of returns that most of them state, so that trusted nodes hand that on to those that are listed later.
func (ag *Agreement) countReturn(key ident.Key) (lifted bool) {
	state := ag.node.Store.KeyState(key)
	sealed := state.Phase == store.KeySealed
	disputed := sealed && len(ag.facts[key]) > 0 && !ag.agreesOnSeal(key) && !ag.listsSeal(key)
	witnessed := disputed && ag.witnessesPrevail(key, state)
	if lifted = witnessed || disputed && (ag.earlierReleaseDenies(key, state) || ag.neverSpread(key, state)); lifted {
		ag.node.Store.LiftSeal(key)
	}
	if witnessed && state.Agreed {
		ag.node.Store.RaiseReturns(key, state.Returns+1)
	}
	if !disputed || lifted {
		delete(ag.disputed, key)
	} else if !ag.disputed[key] {
		ag.disputed[key], ag.disputedSince = true, ag.node.Now()
	}
	// A seal that the node keeps must not take the count of a later return.
	if count := ag.statedReturns(key, sealed && !lifted); count > state.Returns {
		ag.node.Store.RaiseReturns(key, count)
	}
	return lifted
}

// statedReturns returns the count of a key's returns that most trusted nodes state, or most state with a seal.
func (ag *Agreement) statedReturns(key ident.Key, withSeal bool) uint8 {
	var counts []uint8
	for _, v := range ag.views {
		if e := v.states[key]; v.whole && e != nil && (e.state.Sealed || !withSeal) {
			counts = append(counts, e.state.Returns)
		}
	}
	count, _ := quorum.Median(counts, len(ag.views))
	return count
}

// awaitsOnDispute reports whether a trusted node has yet to answer since a seal became disputed. No sum would show that it is back.
func (ag *Agreement) awaitsOnDispute(v *view) bool {
	return len(ag.disputed) > 0 && (!v.whole || v.wholeAsOf < max(ag.entriesSince, ag.disputedSince))
}

// latestWord returns a trusted node's state of a key, or nil. An answer from before the node's own entries may be from before their seal, and does not count.
func (ag *Agreement) latestWord(v *view, key ident.Key) *wire.KeyState {
	if e := v.states[key]; e != nil && v.whole && v.wholeAsOf >= ag.entriesSince {
		return &e.state
	}
	return nil
}

// countWords returns how many trusted nodes have a latest word on a key that matches.
func (ag *Agreement) countWords(key ident.Key, match func(*view, *wire.KeyState) bool) int {
	return log.Count(ag.views, func(v *view) bool {
		s := ag.latestWord(v, key)
		return s != nil && match(v, s)
	})
}

// witnessesPrevail reports whether more trusted nodes state a return after the node's seal than state a seal after that return.
// Any other has no say: it may be new, or have lost its disk, or have been away.
func (ag *Agreement) witnessesPrevail(key ident.Key, state store.KeyState) bool {
	var before uint8
	if state.Agreed { // any other may stem from an old list
		before = state.Returns
	}
	// Nobody states the count of a producer, so most may have begun again below the node's.
	if witnesses, sealers := ag.returnsAbove(key, state.StatedReturns); witnesses >= ag.node.Trust.Majority() && sealers == 0 {
		return true
	}
	witnesses, sealers := ag.returnsAbove(key, before)
	return witnesses > sealers
}

// returnsAbove counts the trusted nodes that state a return above a count, and those that state a seal after the latest of these.
func (ag *Agreement) returnsAbove(key ident.Key, count uint8) (witnesses, sealers int) {
	var latest uint8
	for _, v := range ag.views {
		if s := ag.latestWord(v, key); s != nil && !s.Sealed && s.Returns > count {
			witnesses, latest = witnesses+1, max(latest, s.Returns)
		}
	}
	return witnesses, ag.countWords(key, func(_ *view, s *wire.KeyState) bool { return s.Sealed && s.Returns >= latest })
}

// earlierReleaseDenies reports whether most trusted nodes were listed beside a seal and state none, and have run dfdd41a6 since the key left.
// That release counts no returns, so this is all that they can say of one.
func (ag *Agreement) earlierReleaseDenies(key ident.Key, state store.KeyState) bool {
	denies := func(v *view, s *wire.KeyState) bool {
		return !s.Sealed && (s.Inherited || v.forgetsSeals) && state.Trusted.Has(v.key)
	}
	return ag.countWords(key, denies) >= ag.node.Trust.Majority()
}

// neverSpread reports whether a seal was only ever in the node's own lists, and the key has gone on without it: most trusted nodes
// were listed beside it, state none, and hold a later block.
func (ag *Agreement) neverSpread(key ident.Key, state store.KeyState) bool {
	denies := func(v *view, s *wire.KeyState) bool { return !s.Sealed && state.Trusted.Has(v.key) }
	return !state.Agreed && ag.countWords(key, denies) >= ag.node.Trust.Majority() && ag.holdBeyond(key, state.Ends)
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
