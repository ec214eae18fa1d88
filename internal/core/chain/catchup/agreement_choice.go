package catchup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// This file is of which keys a trusted node speaks, and what it says of each.

const (
	// maxStated bounds those keys. No release keeps more of one node.
	maxStated = 16384
	// Keys with neither a seal nor a retained block only fill a statement up to maxFilled.
	maxFilled = 8192
)

// candidates is the keys that have left, as far as the lists decide their rank.
type candidates struct {
	// Each of these has the keys that left last, in that order, and no more than could be stated.
	sealed, unsealed []ident.Key
	seals            int // in all
	// crowded says that there are more keys than maxFilled.
	crowded bool
}

// listCandidates follows a change of the lists. It sorts only the times of leaving, which many keys share.
func (ag *Agreement) listCandidates() *candidates {
	c := new(candidates)
	sealed, unsealed, all := map[env.Time][]ident.Key{}, map[env.Time][]ident.Key{}, 0
	for _, key := range ag.departed() {
		byTime := unsealed
		if ag.statesSeal(key) {
			byTime = sealed
			c.seals++
		} else if ag.lists.IsProducer(key) {
			continue
		}
		at := ag.node.Store.SealTime(key)
		byTime[at] = append(byTime[at], key)
		all++
	}
	c.sealed, c.unsealed, c.crowded = latestFirst(sealed, maxStated), latestFirst(unsealed, maxFilled), all > maxFilled
	return c
}

// departed returns each key that has left once.
func (ag *Agreement) departed() []ident.Key {
	keys := ag.node.Network.Departed()
	former := len(ag.node.Network.Former)
	slices.SortFunc(keys[former:], ident.Key.Compare)
	return slices.Compact(keys)
}

func latestFirst(byTime map[env.Time][]ident.Key, most int) (keys []ident.Key) {
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(byTime))) {
		keys = append(keys, byTime[at][:min(len(byTime[at]), most-len(keys))]...)
	}
	return keys
}

// choose returns the keys to speak of, the sealed ones first, and how many with a seal or retained blocks it has left out.
// Room goes to the keys with retained blocks, then to the sealed ones, then to those that have signed, and then to the rest.
// Within each rank it goes to those that left last.
func (ag *Agreement) choose() (keys []ident.Key, omitted int) {
	c := ag.statement.candidates
	if !c.crowded {
		return slices.Concat(c.sealed, c.unsealed), 0
	}
	retained, signed := ag.departedSigners()
	var sealed, unsealed []ident.Key
	chosen, needed := map[ident.Key]bool{}, c.seals
	fill := func(limit int, keys []ident.Key) {
		for _, key := range keys {
			if len(chosen) >= limit || chosen[key] {
				continue
			}
			chosen[key] = true
			if ag.statesSeal(key) {
				sealed = append(sealed, key)
			} else {
				unsealed = append(unsealed, key)
			}
		}
	}
	for _, key := range retained {
		if !ag.statesSeal(key) {
			needed++
		}
	}
	fill(maxStated, slices.Concat(retained, c.sealed))
	omitted = needed - len(chosen)
	fill(maxFilled, slices.Concat(signed, c.unsealed))
	return append(sealed, unsealed...), omitted
}

// departedSigners returns the keys that have left and of which the node retains blocks, and those of which it has only a header.
// Sealed ones come first in each, and then those that left last.
func (ag *Agreement) departedSigners() (retained, signed []ident.Key) {
	type signer struct {
		key  ident.Key
		rank env.Time
	}
	var all []signer
	for _, l := range ag.logs.Within(ident.Subtree{}) {
		if ag.statesSeal(l.Key) {
			all = append(all, signer{l.Key, env.Never})
		} else if l.Closed() && !l.Unlisted && !ag.lists.IsProducer(l.Key) {
			all = append(all, signer{l.Key, ag.node.Store.SealTime(l.Key)})
		}
	}
	slices.SortStableFunc(all, func(a, b signer) int { return cmp.Compare(b.rank, a.rank) })
	for _, s := range all {
		if _, holds := ag.node.Store.RangeFrom(s.key, 0); holds {
			retained = append(retained, s.key)
		} else {
			signed = append(signed, s.key)
		}
	}
	return retained, signed
}

// ownEntries returns what the node's own lists have of a retired key.
func (ag *Agreement) ownEntries(key ident.Key) []network.Retired {
	if ag.entries == nil {
		ag.entries = map[ident.Key][]network.Retired{}
		for _, r := range network.JoinRetired(ag.lists.Retired) {
			ag.entries[r.Key] = append(ag.entries[r.Key], r)
		}
	}
	return ag.entries[key]
}

// listsSeal reports whether the node's own lists seal a key.
func (ag *Agreement) listsSeal(key ident.Key) bool {
	entries := ag.ownEntries(key)
	return len(entries) > 0 && entries[0].Sealed
}

// statesSeal reports whether this node says that a key is sealed. A seal outlasts its entries, so it goes on saying that until
// its own lists have the key as a producer. If it repeated the others' seal even then, no key could be opened again.
func (ag *Agreement) statesSeal(key ident.Key) bool {
	state := ag.node.Store.KeyState(key)
	return ag.listsSeal(key) || state.Phase == store.KeySealed && !state.Revocable && !ag.lists.IsProducer(key)
}

// stateOf leaves out the time, which is filled in for each answer. The ends in the node's own lists come before those that it has
// from the others, so that a wrong end can be mended.
func (ag *Agreement) stateOf(key ident.Key) wire.KeyState {
	s, entries := wire.KeyState{Key: key, Sealed: ag.statesSeal(key)}, ag.ownEntries(key)
	if s.Sealed && (!ag.listsSeal(key) || entries[0].Seq == 0) {
		entries = ag.node.Store.KeyState(key).Ends
	}
	for _, r := range entries {
		if r.Seq > 0 && len(s.Ends) < wire.MaxKeyEnds {
			s.Ends = append(s.Ends, wire.KeyEnd{Seq: r.Seq, Hash: r.Hash, Lineage: uint64(r.Lineage), Listed: true})
		}
	}
	if s.Sealed {
		return s
	}
	for _, h := range ag.node.Store.BranchEnds(key, wire.MaxKeyEnds-len(s.Ends)) {
		s.Ends = append(s.Ends, wire.KeyEnd{Seq: h.Seq, Hash: h.Hash, Lineage: uint64(h.Lineage())})
	}
	return s
}
