package catchup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// tally is the facts that stand. They are counted key by key, so a change costs no work for the other keys.
type tally struct {
	facts map[ident.Key][]fact // sorted
	// held has the ends that the node takes on the word of their holders, the highest first.
	held map[ident.Key][]network.Retired
	// sum adds up all facts, and listedSum those that shape the lists.
	sum, listedSum uint64
	// pending has the keys with a fact that the unheard nodes may yet decide.
	pending map[ident.Key]bool
	// disputed has the keys with a stored seal that nothing else upholds. The last of them became so at disputedSince.
	disputed      map[ident.Key]bool
	disputedSince env.Time
	// stale has the keys that are to be counted again. With allStale, all are.
	stale     map[ident.Key]bool
	allStale  bool
	countedAt env.Time
}

// fact is one thing that is said of a key. With nothing but the key, it says that the key has left.
type fact struct {
	network.Retired
	// held says that a branch ends there on the speaker's disk. Otherwise its lists say so.
	held bool
}

func newTally() tally {
	return tally{
		facts: map[ident.Key][]fact{}, held: map[ident.Key][]network.Retired{},
		pending: map[ident.Key]bool{}, disputed: map[ident.Key]bool{}, stale: map[ident.Key]bool{},
	}
}

// factsOf leaves out the ends that no list could have, and repeats.
func factsOf(s *wire.KeyState) []fact {
	facts := []fact{{Retired: network.Retired{Key: s.Key}}}
	if s.Sealed {
		facts = append(facts, fact{Retired: network.Retired{Key: s.Key, Sealed: true}})
	}
	for _, end := range s.Ends {
		f := fact{network.Retired{Key: s.Key, Seq: end.Seq, Hash: end.Hash, Lineage: network.Lineage(end.Lineage), Sealed: s.Sealed && end.Listed}, !end.Listed}
		if end.Seq <= log.MaxSeq && f.Check() == nil && !slices.Contains(facts, f) {
			facts = append(facts, f)
		}
	}
	return facts
}

func (f fact) compare(other fact) int {
	return cmp.Or(f.Compare(other.Retired), log.One(f.Sealed)-log.One(other.Sealed), log.One(f.held)-log.One(other.held))
}

func (f fact) sum() uint64 {
	return wire.FactSum(f.Key, f.Sealed, wire.KeyEnd{Seq: f.Seq, Hash: f.Hash, Lineage: uint64(f.Lineage), Listed: !f.held})
}

// setFacts replaces the facts of a key, and returns the entries that it has added to those which shape the lists, or taken from them.
func (t *tally) setFacts(key ident.Key, facts []fact) (changed []network.Retired) {
	slices.SortFunc(facts, fact.compare)
	old := t.facts[key]
	if slices.Equal(old, facts) {
		return nil
	}
	add := func(some, except []fact, sign uint64) {
		for _, f := range some {
			if slices.Contains(except, f) {
				continue
			}
			part := sign * f.sum()
			if t.sum += part; !f.held {
				t.listedSum, changed = t.listedSum+part, append(changed, f.Retired)
			}
		}
	}
	add(facts, old, 1)
	add(old, facts, ^uint64(0))
	if t.facts[key] = facts; len(facts) == 0 {
		delete(t.facts, key)
	}
	return changed
}

// listed returns the facts that shape the lists, in no order of keys.
func (t *tally) listed() (entries []network.Retired) {
	for _, facts := range t.facts {
		for _, f := range facts {
			if !f.held {
				entries = append(entries, f.Retired)
			}
		}
	}
	return entries
}

// Network returns the node's lists with what is agreed. Only a seal takes a key from the node's own producers.
func (ag *Agreement) Network() *network.Network {
	m := network.Members{Producers: ag.lists.Producers}
	for _, r := range ag.listed() {
		switch {
		case !ag.addsToLists(r):
		case r == network.Retired{Key: r.Key}:
			m.Former = append(m.Former, r.Key)
		default:
			m.Retired = append(m.Retired, r)
		}
	}
	if len(m.Former)+len(m.Retired) == 0 {
		return ag.lists
	}
	n := ag.lists.With(m)
	n.Voters = ag.lists.Voters
	return n
}

// addsToLists reports whether an agreed entry changes the node's own lists. Mostly it has the same file, and a relisting can take long.
func (ag *Agreement) addsToLists(r network.Retired) bool {
	switch r {
	case network.Retired{Key: r.Key}:
		return !ag.lists.IsProducer(r.Key) && !ag.listsDeparture(r.Key)
	case network.Retired{Key: r.Key, Sealed: true}:
		return !ag.listsSeal(r.Key)
	}
	return (r.Sealed || !ag.lists.IsProducer(r.Key)) && !slices.Contains(ag.ownEntries(r.Key), r)
}

// Overruled returns some of the node's own producers that are sealed by agreement.
func (ag *Agreement) Overruled() (keys []ident.Key) {
	for _, r := range ag.node.Network.Retired {
		if len(keys) < log.MaxNamed && ag.lists.IsProducer(r.Key) && !slices.Contains(keys, r.Key) {
			keys = append(keys, r.Key)
		}
	}
	return keys
}

// count brings the facts of the stale keys up to date.
func (ag *Agreement) count() {
	if len(ag.views) == 0 || !ag.allStale && len(ag.stale) == 0 {
		return
	}
	heard := slices.DeleteFunc(slices.Clone(ag.views), func(v *view) bool { return !v.whole || ag.Awaited() && !v.fresh })
	// Until half have been heard, only signed seals can decide anything, and each of those has made its key stale.
	if ag.allStale && (2*len(heard) >= len(ag.views) || ag.quotesCount) {
		ag.markAll(heard)
	}
	keys, relisted, listedSum := ag.stale, false, ag.listedSum
	ag.stale, ag.countedAt = map[ident.Key]bool{}, ag.node.Now()
	for key := range keys {
		relisted = ag.countKey(key, heard) || relisted
		relisted = ag.countReturn(key) || relisted
	}
	if ag.listedSum != listedSum {
		ag.storeFacts()
	}
	if before := ag.node.Network; relisted {
		ag.statement.candidates = nil
		ag.changed()
		ag.relisted = ag.relisted || !before.SameProducers(ag.node.Network)
	}
	for key := range keys {
		ag.followSealTimes(key, heard)
		if ag.agreesOnSeal(key) && !ag.OnlyQuoted(key) {
			ag.node.Store.NoteSealAgreed(key, ag.statedReturns(key, true))
		}
	}
}

// agreesOnSeal reports whether the fact stands that a key is sealed.
func (t *tally) agreesOnSeal(key ident.Key) bool {
	return slices.Contains(t.facts[key], fact{Retired: network.Retired{Key: key, Sealed: true}})
}

// markAll makes every key stale of which something stands or is said.
func (ag *Agreement) markAll(heard []*view) {
	ag.allStale = false
	maps.Copy(ag.stale, ag.pending)
	for key := range ag.facts {
		ag.stale[key] = true
	}
	for _, v := range heard {
		for key := range v.states {
			ag.stale[key] = true
		}
	}
	for _, v := range ag.views {
		v.seals.eachKey(func(key ident.Key) { ag.stale[key] = true })
	}
}

// support is how many trusted nodes have one state of a key: as they were last heard, and by shownBy.
type support struct {
	state       *wire.KeyState
	facts       []fact
	said, shown int
}

// supportFor returns the different states of a key. Mostly there is one.
func (ag *Agreement) supportFor(key ident.Key, heard []*view) (all []support) {
	of := func(e *keyEntry) *support {
		// Not by sums: one hostile node could make its state pass for the others'.
		i := slices.IndexFunc(all, func(s support) bool { return sameState(s.state, &e.state) })
		if i < 0 {
			i, all = len(all), append(all, support{state: &e.state, facts: factsOf(&e.state)})
		}
		return &all[i]
	}
	for _, v := range ag.views {
		if e := v.states[key]; e != nil && slices.Contains(heard, v) {
			of(e).said++
		}
		if e := ag.shownBy(v, key); e != nil {
			of(e).shown++
		}
	}
	return all
}

// countKey decides the facts of one key, and reports whether that has changed the lists.
func (ag *Agreement) countKey(key ident.Key, heard []*view) (relisted bool) {
	states, all := ag.supportFor(key, heard), slices.Clone(ag.facts[key])
	for _, s := range states {
		all = append(all, s.facts...)
	}
	slices.SortFunc(all, fact.compare)
	delete(ag.pending, key)
	delete(ag.held, key)
	var standing []fact
	for _, f := range slices.Compact(all) {
		var said, shown int
		for _, s := range states {
			if slices.Contains(s.facts, f) {
				said, shown = said+s.said, shown+s.shown
			}
		}
		vote := quorum.Tally{Yes: said, No: len(heard) - said, Silent: len(ag.views) - len(heard)}
		won := vote.Won() || shown >= ag.node.Trust.Majority()
		stands := won || vote.Pending() && slices.Contains(ag.facts[key], f)
		if stands {
			standing = append(standing, f)
		}
		// What two hold may be confirmed. Once the other trusted nodes have fetched it, most hold it.
		if f.held && (stands || said >= log.Seconded && ag.node.Trust.SelfListed()) {
			ag.held[key] = append(ag.held[key], f.Retired)
		}
		if !won && vote.Pending() {
			ag.pending[key] = true
		}
	}
	return slices.ContainsFunc(ag.setFacts(key, standing), ag.addsToLists) || ag.node.Store.KeyState(key).Revocable && !ag.OnlyQuoted(key)
}

// OnlyQuoted reports whether a key's seal is neither in the node's own lists nor heard from most trusted nodes. A quote may be out of date.
func (ag *Agreement) OnlyQuoted(key ident.Key) bool {
	seals := func(v *view) bool {
		e := v.states[key]
		return v.whole && e != nil && e.state.Sealed || v.seals.current() && v.seals.list.entryOf(key) != nil
	}
	return ag.agreesOnSeal(key) && !ag.listsSeal(key) && log.Count(ag.views, seals) < ag.node.Trust.Majority()
}

// shownBy returns a trusted node's state of a key, or nil, with its signed seals standing in for an answer that is not whole.
// So a seal counts from its own page. Seals that the node has not just named count only once the blocks can wait no longer.
func (ag *Agreement) shownBy(v *view, key ident.Key) *keyEntry {
	switch {
	case v.fresh && v.whole:
		return v.states[key]
	case ag.quotesCount && !v.fresh:
		return v.seals.entryOf(key)
	case v.seals.current():
		return v.seals.list.entryOf(key)
	}
	return nil
}

// followSealTimes seals a key by the time at which most trusted nodes have.
func (ag *Agreement) followSealTimes(key ident.Key, heard []*view) {
	var times []env.Time
	for _, v := range heard {
		if e, found := v.states[key]; found {
			times = append(times, e.sealAt)
		}
	}
	// The margin keeps the trusted nodes from following each other's rounding.
	if at, told := quorum.UpperMedian(times, len(ag.views)); told && at < ag.node.Store.SealTime(key)-keysEvery {
		ag.node.Store.SealBy(key, at)
	}
}
