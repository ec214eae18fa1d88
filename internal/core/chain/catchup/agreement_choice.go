package catchup

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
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

	// chosen and omitted are the last choice among those and the keys with retained blocks or a header, which were these.
	retained, signed, chosen []ident.Key
	omitted                  int
}

// departedKey is a key with the time at which it is sealed, which follows that of its leaving.
type departedKey struct {
	key    ident.Key
	sealAt env.Time
}

func latestFirst(a, b departedKey) int {
	if a.sealAt != b.sealAt {
		return cmp.Compare(b.sealAt, a.sealAt)
	}
	return a.key.Compare(b.key)
}

// latestKeys finds the keys that left last among hundreds of thousands, without sorting them all.
type latestKeys struct {
	most    int
	keys    []departedKey
	trimmed bool // the first most of keys are sorted
}

// admits reports whether a key may be among the latest.
func (l *latestKeys) admits(k departedKey) bool {
	return !l.trimmed || latestFirst(k, l.keys[l.most-1]) < 0
}

func (l *latestKeys) add(k departedKey) {
	if l.keys = append(l.keys, k); len(l.keys) == 2*l.most {
		slices.SortFunc(l.keys, latestFirst)
		l.keys, l.trimmed = l.keys[:l.most], true
	}
}

func (l *latestKeys) sorted() (keys []ident.Key) {
	slices.SortFunc(l.keys, latestFirst)
	for _, k := range l.keys[:min(len(l.keys), l.most)] {
		keys = append(keys, k.key)
	}
	return keys
}

// listCandidates follows a change of the lists.
func (ag *Agreement) listCandidates() *candidates {
	c, all := new(candidates), 0
	sealed, unsealed := latestKeys{most: maxStated}, latestKeys{most: maxFilled}
	ag.node.Store.EachKeyState(func(key ident.Key, state store.KeyState) {
		k := departedKey{key, state.SealAt}
		if all++; state.Phase == store.KeySealed && ag.statesSeal(key, state) {
			if c.seals++; sealed.admits(k) {
				sealed.add(k)
			}
		} else if unsealed.admits(k) && ag.statesDeparture(key) {
			unsealed.add(k)
		}
	})
	c.sealed, c.unsealed, c.crowded = sealed.sorted(), unsealed.sorted(), all > maxFilled
	return c
}

// statesDeparture reports whether this node says that a key has left. It passes on the others' word too, but not against its own lists.
func (ag *Agreement) statesDeparture(key ident.Key) bool {
	return !ag.lists.IsProducer(key) && (ag.listsDeparture(key) || len(ag.facts[key]) > 0)
}

// listsDeparture reports whether the node's own lists have a key as a former or retired one.
func (ag *Agreement) listsDeparture(key ident.Key) bool {
	_, former := slices.BinarySearchFunc(ag.lists.Former, key, ident.Key.Compare)
	return former || len(ag.ownEntries(key)) > 0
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
	if c.chosen != nil && slices.Equal(retained, c.retained) && slices.Equal(signed, c.signed) {
		return c.chosen, c.omitted
	}
	isSealed := func(key ident.Key) bool { return ag.statesSeal(key, ag.node.Store.KeyState(key)) }
	var sealed, unsealed []ident.Key
	chosen := map[ident.Key]bool{}
	fill := func(limit int, keys []ident.Key) {
		for _, key := range keys {
			if len(chosen) >= limit || chosen[key] {
				continue
			}
			if chosen[key] = true; isSealed(key) {
				sealed = append(sealed, key)
			} else {
				unsealed = append(unsealed, key)
			}
		}
	}
	fill(maxStated, slices.Concat(retained, c.sealed))
	c.omitted = c.seals + len(retained) - log.Count(retained, isSealed) - len(chosen)
	fill(maxFilled, slices.Concat(signed, c.unsealed))
	c.retained, c.signed, c.chosen = retained, signed, slices.Concat(sealed, unsealed)
	return c.chosen, c.omitted
}

// departedSigners returns the keys that have left and of which the node retains blocks, and those of which it has only a header.
// Sealed ones come first in each, and then those that left last.
func (ag *Agreement) departedSigners() (retained, signed []ident.Key) {
	var all []departedKey
	for _, l := range ag.logs.Within(ident.Subtree{}) {
		if !l.Closed() {
			continue
		}
		if state := ag.node.Store.KeyState(l.Key); ag.statesSeal(l.Key, state) {
			all = append(all, departedKey{l.Key, env.Never})
		} else if ag.statesDeparture(l.Key) {
			all = append(all, departedKey{l.Key, state.SealAt})
		}
	}
	slices.SortFunc(all, latestFirst)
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
		ag.entries = network.JoinRetired(ag.lists.Retired)
	}
	return network.EntriesOf(ag.entries, key)
}

// listsSeal reports whether the node's own lists seal a key.
func (ag *Agreement) listsSeal(key ident.Key) bool {
	entries := ag.ownEntries(key)
	return len(entries) > 0 && entries[0].Sealed
}

// statesSeal reports whether this node says that a key is sealed. A seal outlasts its entries, so it goes on saying that until
// its own lists have the key as a producer. If it repeated the others' seal even then, no key could be opened again.
func (ag *Agreement) statesSeal(key ident.Key, state store.KeyState) bool {
	return ag.listsSeal(key) || state.Phase == store.KeySealed && !state.Revocable && !ag.lists.IsProducer(key)
}

// stateOf leaves out the time, which is filled in for each answer. The entries in the node's own lists, sealed or not, come before the ends
// that it has kept or has from the others, so that a wrong end can be mended or taken back.
func (ag *Agreement) stateOf(key ident.Key, state store.KeyState) wire.KeyState {
	s, entries := wire.KeyState{Key: key, Sealed: ag.statesSeal(key, state), Returns: min(state.Returns, wire.MaxReturns)}, ag.ownEntries(key)
	if s.Sealed && len(entries) == 0 {
		entries = state.Ends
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
	s.Inherited = state.Inherited && len(s.Ends) > 0 // so the states of idle keys are those that a joiner works out by itself
	return s
}
