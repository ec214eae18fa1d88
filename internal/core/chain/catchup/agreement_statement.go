package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxStated bounds the keys of which a trusted node speaks. Those that its lists seal come first, and then those that left last.
const maxStated = 8192

// statement is what this node, if it is trusted, says of the keys that have left. Each change has a revision, so that the
// thousands who ask get only what is new to them.
//
// It passes on only the entries of its own lists. If it repeated the other trusted nodes', no seal could be withdrawn.
type statement struct {
	run, revision uint64
	states        []stated // by revision
	// keys has the keys to speak of, with their entries. It is nil after a change of the lists.
	keys      []entriesOf
	refreshed env.Time
	seals     wire.SealsWord
}

type entriesOf struct {
	key     ident.Key
	entries []network.Retired
}

type stated struct {
	wire.KeyState
	revision uint64
	// since tells one departure of a key from the next.
	since time.Duration
}

// choose returns the keys to speak of.
func (ag *Agreement) choose() []entriesOf {
	entries := map[ident.Key][]network.Retired{}
	for _, r := range network.JoinRetired(ag.lists.Retired) {
		entries[r.Key] = append(entries[r.Key], r)
	}
	type candidate struct {
		key  ident.Key
		rank env.Time
	}
	var all []candidate
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(ag.node.Network.Departed()), ident.Key.Compare)) {
		if own := entries[key]; len(own) > 0 && own[0].Sealed {
			all = append(all, candidate{key, env.Never})
		} else if !ag.lists.IsProducer(key) {
			all = append(all, candidate{key, ag.node.Store.SealTime(key)})
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
	keys := make([]entriesOf, min(len(all), maxStated))
	for i := range keys {
		keys[i] = entriesOf{all[i].key, entries[all[i].key]}
	}
	return keys
}

// stateOf leaves out the time, which is filled in for each answer.
func (ag *Agreement) stateOf(k entriesOf) wire.KeyState {
	s := wire.KeyState{Key: k.key}
	for _, r := range k.entries {
		if s.Sealed = r.Sealed; r.Seq > 0 && len(s.Ends) < wire.MaxKeyEnds {
			s.Ends = append(s.Ends, wire.KeyEnd{Seq: r.Seq, Hash: r.Hash, Lineage: uint64(r.Lineage), Listed: true})
		}
	}
	if s.Sealed && len(s.Ends) > 0 {
		return s
	}
	for _, h := range ag.node.Store.BranchEnds(k.key, wire.MaxKeyEnds-len(s.Ends)) {
		s.Ends = append(s.Ends, wire.KeyEnd{Seq: h.Seq, Hash: h.Hash, Lineage: uint64(h.Lineage())})
	}
	return s
}

// refresh gives a new revision to each key whose state has changed. It does so once a tick at most, unless the lists have changed.
func (ag *Agreement) refresh() {
	st, now := &ag.statement, ag.node.Now()
	if st.keys != nil && now-st.refreshed < log.TickEvery {
		return
	}
	if st.refreshed = now; st.keys == nil {
		st.keys = ag.choose()
	}
	if st.run == 0 || len(st.states) > 2*maxStated { // a new run has no withdrawn keys
		st.run, st.states = ag.node.Env.Rand.Uint64()|1, nil
	}
	old := make(map[ident.Key]stated, len(st.states))
	for _, s := range st.states {
		old[s.Key] = s
	}
	add := func(s stated) {
		st.revision++
		s.revision = st.revision
		st.states = append(st.states, s)
	}
	before, unchanged := st.revision, map[ident.Key]bool{}
	for _, k := range st.keys {
		s := stated{KeyState: ag.stateOf(k), since: ag.node.Store.Departure(k.key)}
		was, known := old[k.key]
		if delete(old, k.key); known && !was.Withdrawn && was.Sealed == s.Sealed && was.since == s.since && slices.Equal(was.Ends, s.Ends) {
			unchanged[k.key] = true
		} else {
			add(s)
		}
	}
	for _, s := range slices.Clone(st.states) {
		if _, gone := old[s.Key]; gone && s.Withdrawn {
			unchanged[s.Key] = true
		} else if gone {
			add(stated{KeyState: wire.KeyState{Key: s.Key, Withdrawn: true}})
		}
	}
	st.states = slices.DeleteFunc(st.states, func(s stated) bool { return s.revision <= before && !unchanged[s.Key] })
	if st.revision != before || st.seals.Date == 0 {
		st.dateSeals(ag.node.Env.Wall())
	}
}

// dateSeals lists as many sealed keys as fit in one payload, of those that left last. A change gets a later date.
func (st *statement) dateSeals(now time.Time) {
	sealed := slices.DeleteFunc(slices.Clone(st.states), func(s stated) bool { return !s.Sealed })
	slices.SortFunc(sealed, func(a, b stated) int { return cmp.Or(cmp.Compare(b.since, a.since), a.Key.Compare(b.Key)) })
	w := wire.SealsWord{Date: max(st.seals.Date+1, uint64(max(0, now.UnixMilli())))}
	for _, s := range sealed {
		if w.Keys = append(w.Keys, s.KeyState); len(wire.Marshal(&w)) > trust.MaxPayload {
			w.Keys = w.Keys[:len(w.Keys)-1]
			break
		}
	}
	same := func(a, b wire.KeyState) bool { return a.Key == b.Key && slices.Equal(a.Ends, b.Ends) }
	if st.seals.Date == 0 || !slices.EqualFunc(w.Keys, st.seals.Keys, same) {
		st.seals = w
	}
}

// page returns as much of the answer to a query as fits in one payload.
func (ag *Agreement) page(q wire.KeysQuery) *wire.KeysWord {
	ag.refresh()
	st := &ag.statement
	if q.Run != st.run {
		q.After = 0
	}
	w := &wire.KeysWord{Run: st.run, Through: st.revision, Agreed: ag.sum, SealsDate: st.seals.Date}
	first, _ := slices.BinarySearchFunc(st.states, q.After+1, func(s stated, revision uint64) int { return cmp.Compare(s.revision, revision) })
	for _, s := range st.states[first:] {
		open := min(ag.node.Store.SealTime(s.Key)-ag.node.Now(), 2*network.MaxRetention)
		s.OpenSeconds = uint32(max(0, open+time.Second-1) / time.Second)
		if w.Keys = append(w.Keys, s.KeyState); len(wire.Marshal(w)) > trust.MaxPayload {
			w.Keys, w.Through, w.More = w.Keys[:len(w.Keys)-1], s.revision-1, true
			break
		}
	}
	return w
}

func (ag *Agreement) serve(r trust.Request) {
	var q wire.KeysQuery
	if !ag.node.Trust.SelfListed() || wire.Unmarshal(r.Query, &q) != nil {
		ag.node.Env.Count("drop_word_unwelcome")
		return
	}
	r.Reply(wire.Marshal(ag.page(q)))
}

func (ag *Agreement) serveSeals(r trust.Request) {
	if !ag.node.Trust.SelfListed() {
		ag.node.Env.Count("drop_word_unwelcome")
		return
	}
	ag.refresh()
	r.Reply(wire.Marshal(&ag.statement.seals))
}
