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
	byKey keyTable[*departure] // whose values never change
	// shared is the last departure with only a term. All the keys of one change point to it.
	shared *departure
	// returns counts the agreed seals that keys have come back from. It outlasts their entries.
	returns keyTable[uint8]
	// former is the list that NoteLists last saw. notOnlyFormer has the keys that then had a state for another reason, and is nil before its first call.
	former, notOnlyFormer []ident.Key
	change                *listChange // nil once all its keys are reviewed
	// unwritten has the revision of each entry that the journal lacks, or is to lose.
	unwritten keyTable[uint64]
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
	// Returns has the counts of those keys. A snapshot has all.
	Returns map[ident.Key]uint8 `json:"returns,omitempty"`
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

// find returns a key's entry, or the zero one.
func (d *departures) find(key ident.Key) (state departure, left bool) {
	if entry, left := d.byKey.get(key); left {
		return *entry, true
	}
	return departure{}, false
}

func (d *departures) of(key ident.Key) departure {
	state, _ := d.find(key)
	return state
}

// set changes an entry, and notes that the journal lacks it.
func (d *departures) set(key ident.Key, state departure) {
	d.revision, d.kept = d.revision+1, true
	d.unwritten.set(key, d.revision)
	d.enter(key, state)
}

func (d *departures) returnsOf(key ident.Key) uint8 {
	count, _ := d.returns.get(key)
	return count
}

// raiseReturns brings a key's count up to some, and notes that the journal lacks it.
func (d *departures) raiseReturns(key ident.Key, count uint8) {
	if count > d.returnsOf(key) {
		d.set(key, d.of(key))
		d.returns.set(key, count)
	}
}

func (d *departures) enter(key ident.Key, state departure) {
	if state.SealAt == 0 {
		d.byKey.delete(key)
		return
	}
	if state.ends != nil || state.witness != nil {
		d.byKey.set(key, new(state))
	} else {
		if d.shared == nil || d.shared.term != state.term {
			d.shared = new(state)
		}
		d.byKey.set(key, d.shared)
	}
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
	keys, returned, names := d.unwritten.keys(), d.unwritten.keys(), d.namesToWrite(whole)
	if whole {
		keys, returned = d.byKey.keys(), d.returns.keys()
	}
	if whole || d.agreedUnwritten {
		s.Agreed = append([]network.Retired{}, d.agreed...)
	}
	s.Returns = map[ident.Key]uint8{}
	for key := range returned {
		if count, found := d.returns.get(key); found {
			s.Returns[key] = count
		}
	}
	places := map[term]int{}
	for key := range keys {
		state := d.of(key)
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
	for key, count := range s.Returns {
		d.returns.set(key, count)
	}
	for _, end := range s.Ends {
		state := d.of(end.Key)
		state.ends = append(state.ends, end)
		d.enter(end.Key, state)
	}
	for _, h := range parseHeaders(s.Witnesses) {
		state := d.of(h.Producer)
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
	var later keyTable[uint64]
	for key, revision := range d.unwritten.all() {
		if revision > s.revision {
			later.set(key, revision)
		}
	}
	d.unwritten = later
	if d.forgottenAt <= s.revision {
		d.forgotten = nil
	}
	passed, _ := slices.BinarySearch(d.due, clock-s.Paused+1)
	d.due = d.due[passed:]
}

// newTerm returns that of a key which the table lacks. An earlier release may have known the key by its name.
func (d *departures) newTerm(key ident.Key, clock, paused, retention time.Duration) term {
	named := d.byName[nameOf(key)]
	at := cmp.Or(named, clock-paused+retention)
	return term{Left: min(clock, at+paused-retention), SealAt: at, Inherited: named != 0}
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
	return d.change != nil || d.unwritten.len()+len(d.forgotten) > 0 || d.agreedUnwritten || len(d.due) > 0 && d.due[0] <= s.epoch+now-d.paused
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

// storedDepartures works on a copy of the table, so that the event loop does not wait for the lock. The caller holds writing.
func (s *Store) storedDepartures(whole bool) *storedDepartures {
	s.lockAllReviewed()
	d, clock := s.index.departures, s.index.clock
	d.byKey, d.returns, d.unwritten = d.byKey.clone(), d.returns.clone(), d.unwritten.clone()
	s.mu.Unlock()
	return d.stored(whole, clock)
}
