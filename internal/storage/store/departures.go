package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// departures is the table of the keys that have left the producers, and what the journal lacks of it.
// There may be hundreds of thousands, most of them without a block.
type departures struct {
	byKey map[ident.Key]departure
	// returned has the keys that have been producers since their last seals. It outlasts their entries.
	returned map[ident.Key]bool
	// former is the list that NoteLists last saw. notOnlyFormer has the keys that then had a state for another reason, and is nil before its first call.
	former, notOnlyFormer []ident.Key
	// unwritten has the revision of each entry that the journal lacks, or is to lose.
	unwritten map[ident.Key]uint64
	revision  uint64
	// due has, sorted, the times of sealing that the journal's clock has not reached.
	due []time.Duration
	// paused is how long the node has spent in starts, up to the time pausedTo.
	paused, pausedTo, writtenPaused time.Duration
	// agreed is what NoteAgreed was given.
	agreed          []network.Retired
	agreedUnwritten bool
	// kept says that the journal has this table. The earliest releases leave it out of what they write.
	kept bool
	inheritance
}

// storedDepartures is the table in a snapshot of the heads, and the unwritten entries in a change.
type storedDepartures struct {
	Paused    time.Duration     `json:"paused_ns"`
	Terms     []storedTerm      `json:"terms,omitempty"`
	Ends      []network.Retired `json:"ends,omitempty"`
	Witnesses [][]byte          `json:"witnesses,omitempty"`
	// Returned has those of the keys that have returned. A snapshot has all such keys.
	Returned []ident.Key `json:"returned,omitempty"`
	// Names is what earlier releases read and write: for each time, the first eight bytes of the keys that are sealed then.
	Names  map[time.Duration][]byte `json:"keys,omitempty"`
	Agreed []network.Retired        `json:"agreed,omitzero"` // nil leaves it as it is

	revision uint64 // of the table, when this was taken from it
}

// storedTerm is some keys with one term. The zero term takes them out of the table.
type storedTerm struct {
	term
	Keys []byte `json:"keys"`
}

// set changes an entry, and notes that the journal lacks it.
func (d *departures) set(key ident.Key, state departure) {
	if d.unwritten == nil {
		d.unwritten = map[ident.Key]uint64{}
	}
	d.revision++
	d.unwritten[key], d.kept = d.revision, true
	d.enter(key, state)
}

// setReturned notes a key's return, and that the journal lacks it.
func (d *departures) setReturned(key ident.Key) {
	d.set(key, d.byKey[key])
	d.enterReturned(key)
}

func (d *departures) enterReturned(key ident.Key) {
	if d.returned == nil {
		d.returned = map[ident.Key]bool{}
	}
	d.returned[key] = true
}

func (d *departures) enter(key ident.Key, state departure) {
	if state.sealedForGood() {
		delete(d.returned, key)
	}
	if state.SealAt == 0 {
		delete(d.byKey, key)
		return
	}
	if d.byKey == nil {
		d.byKey = map[ident.Key]departure{}
	}
	d.byKey[key] = state
	if i, found := slices.BinarySearch(d.due, state.SealAt); !found {
		d.due = slices.Insert(d.due, i, state.SealAt)
	}
}

// stored returns the whole table or what is unwritten, for a journal whose clock may not have reached the latest pause yet.
func (d *departures) stored(whole bool, clock time.Duration) *storedDepartures {
	if !d.kept {
		return nil
	}
	s := &storedDepartures{Paused: max(d.writtenPaused, d.paused-max(0, d.pausedTo-clock)), revision: d.revision}
	keys, returned, names := maps.Keys(d.unwritten), maps.Keys(d.unwritten), d.namesToWrite(whole)
	if whole {
		keys, returned = maps.Keys(d.byKey), maps.Keys(d.returned)
	}
	if whole || d.agreedUnwritten {
		s.Agreed = append([]network.Retired{}, d.agreed...)
	}
	for key := range returned {
		if d.returned[key] {
			s.Returned = append(s.Returned, key)
		}
	}
	slices.SortFunc(s.Returned, ident.Key.Compare)
	places := map[term]int{}
	for _, key := range slices.SortedFunc(keys, ident.Key.Compare) {
		state := d.byKey[key]
		if _, found := places[state.term]; !found {
			places[state.term], s.Terms = len(s.Terms), append(s.Terms, storedTerm{term: state.term})
		}
		shared := &s.Terms[places[state.term]]
		shared.Keys, s.Ends = append(shared.Keys, key[:]...), append(s.Ends, state.ends...)
		if state.witness != nil {
			s.Witnesses = append(s.Witnesses, blocklog.AppendHeader(nil, state.witness))
		}
		if at := names[nameOf(key)]; at == 0 || state.SealAt > at {
			names[nameOf(key)] = state.SealAt
		}
	}
	s.Names = map[time.Duration][]byte{}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		s.Names[names[name]] = binary.BigEndian.AppendUint64(s.Names[names[name]], name)
	}
	return s
}

// load takes the entries of one line of the journal.
func (d *departures) load(change heads) {
	s := change.Departures
	if s == nil {
		*d = departures{inheritance: inheritance{removals: d.removals}}
		s = &storedDepartures{}
	}
	d.loadRemovals(change.Removals)
	whole := map[uint64]bool{}
	for _, t := range s.Terms {
		for keys := t.Keys; len(keys) >= len(ident.Key{}); keys = keys[len(ident.Key{}):] {
			key := ident.Key(keys)
			d.enter(key, departure{term: t.term})
			d.supersede(key)
			whole[nameOf(key)] = true
		}
	}
	for _, key := range s.Returned {
		d.enterReturned(key)
	}
	for _, end := range s.Ends {
		state := d.byKey[end.Key]
		state.ends = append(state.ends, end)
		d.enter(end.Key, state)
	}
	for _, h := range parseHeaders(s.Witnesses) {
		state := d.byKey[h.Producer]
		state.witness = h
		d.enter(h.Producer, state)
	}
	d.loadNames(s.Names, whole)
}

// noteWritten follows a line of the journal. Entries that have changed since stay unwritten.
func (d *departures) noteWritten(s *storedDepartures, clock time.Duration) {
	if s == nil {
		return
	}
	d.kept, d.paused, d.writtenPaused = true, max(d.paused, s.Paused), s.Paused
	if s.Agreed != nil && (!d.agreedUnwritten || slices.Equal(s.Agreed, d.agreed)) {
		d.agreed, d.agreedUnwritten = s.Agreed, false
	}
	maps.DeleteFunc(d.unwritten, func(_ ident.Key, revision uint64) bool { return revision <= s.revision })
	if len(d.unwritten) == 0 {
		d.unwritten = nil // a map that was large is slow to walk
	}
	if d.forgottenAt <= s.revision {
		d.forgotten = nil
	}
	passed, _ := slices.BinarySearch(d.due, clock-s.Paused+1)
	d.due = d.due[passed:]
}

// newTerm returns that of a key which the table lacks. An earlier release may have known the key by its name.
func (d *departures) newTerm(key ident.Key, clock, retention time.Duration) term {
	at := cmp.Or(d.byName[nameOf(key)], clock-d.paused+retention)
	return term{Left: min(clock, at+d.paused-retention), SealAt: at}
}

// NoteAgreed takes the entries that most trusted nodes have added to the lists. One with only a key stands for a former key.
func (s *Store) NoteAgreed(entries []network.Retired) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := &s.index.departures; !slices.Equal(entries, d.agreed) {
		d.agreed, d.agreedUnwritten, d.kept = entries, true, true
	}
}

// Agreed returns what NoteAgreed was last given. Do not change the slice.
func (s *Store) Agreed() []network.Retired {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.departures.agreed
}

// DeparturesUnwritten reports whether a crash would lose a change of the table, or open a sealed key again.
func (s *Store) DeparturesUnwritten(now env.Time) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	d := &s.index.departures
	return len(d.unwritten)+len(d.forgotten) > 0 || d.agreedUnwritten || len(d.due) > 0 && d.due[0] <= s.epoch+now-d.paused
}

// SyncDepartures ends DeparturesUnwritten.
func (s *Store) SyncDepartures(now env.Time) error {
	if !s.DeparturesUnwritten(now) {
		return nil
	}
	return s.write(func() error {
		s.advance(now)
		return s.writeHeads(s.heads())
	})
}

// sealsDue reports whether a key is open, so that the journal's clock matters.
func (s *Store) sealsDue() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.index.departures.due) > 0
}

func (s *Store) allDepartures() *storedDepartures {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.departures.stored(true, s.index.clock)
}
