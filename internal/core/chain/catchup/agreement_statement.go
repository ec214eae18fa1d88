package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// statement is what this node, if it is trusted, says of the keys that have left. Each change has a revision, so that the
// thousands who ask get only what is new to them.
type statement struct {
	run, revision uint64
	states        []stated // by revision
	// candidates is nil after a change of the lists.
	candidates *candidates
	// omitted counts the keys that are sealed or have retained blocks, and have found no room.
	omitted   int
	refreshed env.Time
	mark      store.DeparturesMark // of then
	// placed has the states that are not withdrawn, or is nil until somebody needs them. It is replaced, and never changed.
	placed keyTable

	seals    wire.SealsWord
	sealed   keyTable // all of them, by place
	sealsSum uint64   // of those, also in the run that gave seals its date

	reused    []wire.End
	reusedSum uint32
}

type stated struct {
	keyEntry
	revision uint64
	// since tells one departure of a key from the next.
	since time.Duration
}

// Omitted returns of how many keys with seals or retained blocks this node, if it is trusted, has no room to speak.
func (ag *Agreement) Omitted() int {
	if !ag.node.Trust.SelfListed() {
		return 0
	}
	return ag.statement.omitted
}

// refresh brings the statement up to date. It does so once a tick at most, unless the lists have changed.
func (ag *Agreement) refresh() {
	st, now := &ag.statement, ag.node.Now()
	if st.candidates != nil && now-st.refreshed < log.TickEvery {
		return
	}
	changed, mark := ag.node.Store.DeparturesChanged(st.mark)
	if st.refreshed, st.mark = now, mark; changed || st.candidates == nil {
		ag.restate()
	}
	ag.listReused()
}

// restate gives a new revision to each key whose state has changed. It reads them all.
func (ag *Agreement) restate() {
	st, now := &ag.statement, ag.node.Now()
	if st.placed = nil; st.candidates == nil {
		st.candidates = ag.listCandidates()
	}
	if st.run == 0 || len(st.states) > 2*maxStated { // a new run has no withdrawn keys
		st.run, st.states = ag.node.Env.Rand.Uint64()|1, nil
	}
	var keys []ident.Key
	keys, st.omitted = ag.choose()
	gone := make(map[ident.Key]int, len(st.states)) // has the index of each state
	for i := range st.states {
		gone[st.states[i].state.Key] = i
	}
	var changes []stated
	for _, key := range keys {
		state := ag.node.Store.KeyState(key)
		s, since, sealAt := ag.stateOf(key, state), ag.node.Store.Departure(key), state.SealAt
		if i, known := gone[key]; known {
			was := &st.states[i]
			if delete(gone, key); sameState(&was.state, &s) && was.since == since {
				was.sealAt = sealAt
				continue
			}
			was.revision = 0
		}
		changes = append(changes, stated{keyEntry: entryOf(s, now), since: since})
		changes[len(changes)-1].sealAt = sealAt
	}
	// Withdrawals go first, so that a view never has more keys than a statement.
	var withdrawals []stated
	for _, i := range slices.Sorted(maps.Values(gone)) {
		if was := &st.states[i]; !was.state.Withdrawn {
			withdrawals, was.revision = append(withdrawals, stated{keyEntry: entryOf(wire.KeyState{Key: was.state.Key, Withdrawn: true}, 0)}), 0
		}
	}
	st.states = slices.DeleteFunc(st.states, func(s stated) bool { return s.revision == 0 })
	for _, s := range slices.Concat(withdrawals, changes) {
		st.revision++
		s.revision = st.revision
		st.states = append(st.states, s)
	}
	ag.dateSeals()
}

// byPlace returns the states that stand.
func (st *statement) byPlace() keyTable {
	if st.placed == nil {
		st.placed = make(keyTable, 0, len(st.states))
		for i := range st.states {
			if s := &st.states[i]; !s.state.Withdrawn {
				st.placed = append(st.placed, s.keyEntry)
			}
		}
		st.placed.sorted()
	}
	return st.placed
}

// dateSeals lists as many sealed keys as fit in one payload, of those that left last. A change of any seal gets a later date,
// whatever the wall clock has done since the last.
func (ag *Agreement) dateSeals() {
	st := &ag.statement
	var sealed []stated
	var sum uint64
	for i := range st.states {
		if s := &st.states[i]; s.state.Sealed {
			sealed, sum = append(sealed, *s), sum+s.sum
		}
	}
	if sum != st.sealsSum || st.seals.Date == 0 {
		st.seals.Date, st.sealsSum = max(st.seals.Date+1, uint64(max(0, ag.node.Env.Wall().UnixMilli()))), sum
		ag.storeDate()
	} else if len(sealed) == len(st.sealed) {
		return
	}
	slices.SortFunc(sealed, func(a, b stated) int { return cmp.Or(cmp.Compare(b.since, a.since), a.state.Key.Compare(b.state.Key)) })
	var latest keyTable
	for _, s := range sealed {
		s.sealAt = 0 // a quote tells no time
		latest = append(latest, s.keyEntry)
	}
	st.sealed = slices.Clone(latest).sorted()
	st.seals.Keys, st.seals.More = nil, false
	for _, e := range latest {
		if st.seals.Keys = append(st.seals.Keys, e.state); len(wire.Marshal(&st.seals)) >= trust.MaxPayload {
			st.seals.Keys, st.seals.More = st.seals.Keys[:len(st.seals.Keys)-1], true
			break
		}
	}
}

// page returns as much of the answer to a query as fits in one payload.
func (ag *Agreement) page(q wire.KeysQuery) *wire.KeysWord {
	ag.refresh()
	st := &ag.statement
	if q.Run != st.run {
		q.After = 0
	}
	w := &wire.KeysWord{Run: st.run, Through: st.revision, Revision: st.revision, Agreed: ag.sum, Listed: ag.listedSum, SealsDate: st.seals.Date, Reused: st.reusedSum}
	first, _ := slices.BinarySearchFunc(st.states, q.After+1, func(s stated, revision uint64) int { return cmp.Compare(s.revision, revision) })
	room := roomForKeys
	for _, s := range st.states[first:] {
		if room -= s.size; room < 0 {
			w.Through, w.More = s.revision-1, true
			break
		}
		w.Keys = append(w.Keys, s.stateAt(ag.node.Now()))
	}
	return w
}

// Summarize returns the Keys of a wire.Summary.
func (ag *Agreement) Summarize() []byte {
	if !ag.node.Trust.SelfListed() {
		return nil
	}
	ag.refresh()
	return wire.Marshal(ag.page(wire.KeysQuery{Run: ag.statement.run, After: ag.statement.revision}))
}

// welcomes reports whether this node is listed, and can read a request's query into q. It then refreshes the statement.
func (ag *Agreement) welcomes(r trust.Request, q wire.Fields) bool {
	if !ag.node.Trust.SelfListed() || q != nil && wire.Unmarshal(r.Query, q) != nil {
		ag.node.Env.Count("drop_word_unwelcome")
		return false
	}
	ag.refresh()
	return true
}

func (ag *Agreement) serve(r trust.Request) {
	if q := new(wire.KeysQuery); ag.welcomes(r, q) {
		r.Reply(wire.Marshal(ag.page(*q)))
	}
}

func (ag *Agreement) serveRange(r trust.Request) {
	if q := new(wire.KeyRange); ag.welcomes(r, q) {
		r.Reply(wire.Marshal(ag.statement.rangeWord(*q, ag.node.Now())))
	}
}

func (ag *Agreement) serveSeals(r trust.Request) {
	if ag.welcomes(r, nil) {
		r.Reply(wire.Marshal(&ag.statement.seals))
	}
}

func (ag *Agreement) serveSealsPage(r trust.Request) {
	q := new(wire.KeyRange)
	if !ag.welcomes(r, q) {
		return
	}
	rest := ag.statement.sealed.within(*q)
	page := rest.page()
	w := wire.SealsPage{Date: ag.statement.seals.Date, Last: q.Last, Keys: page.statesAt(0)}
	if len(page) < len(rest) {
		w.Last = page[len(page)-1].place
	}
	r.Reply(wire.Marshal(&w))
}
