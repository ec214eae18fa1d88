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
)

// departures is when each key that has left the producers is sealed. There may be hundreds of thousands, most of them without
// a block, so a key takes only its first eight bytes. The times are on the store's clock less paused, and never zero.
type departures struct {
	sealAt map[uint64]time.Duration
	// unwritten has the entries that the journal lacks, and a zero for each that it is to lose.
	unwritten map[uint64]time.Duration
	// due has, sorted, the times in sealAt that the journal's clock has not reached.
	due []time.Duration
	// paused is how long the node has spent in starts, up to the time pausedTo.
	paused, pausedTo, writtenPaused time.Duration
	// agreed is what NoteAgreed was given.
	agreed          []network.Retired
	agreedUnwritten bool
	// kept says that the journal has this table. Earlier releases leave it out of what they write.
	kept bool
}

// storedDepartures is the table in a snapshot of the heads, and the unwritten entries in a change.
type storedDepartures struct {
	Paused time.Duration `json:"paused_ns"`
	// Keys has, for each time, the names of the keys that are sealed then.
	Keys   map[time.Duration][]byte `json:"keys,omitempty"`
	Agreed []network.Retired        `json:"agreed,omitzero"` // nil leaves it as it is
}

func nameOf(key ident.Key) uint64 { return binary.BigEndian.Uint64(key[:]) }

// set changes an entry, or with zero removes it.
func (d *departures) set(name uint64, at time.Duration) {
	if d.unwritten == nil {
		d.unwritten = map[uint64]time.Duration{}
	}
	d.unwritten[name], d.kept = at, true
	d.enter(name, at)
}

func (d *departures) enter(name uint64, at time.Duration) {
	if at == 0 {
		delete(d.sealAt, name)
		return
	}
	if d.sealAt == nil {
		d.sealAt = map[uint64]time.Duration{}
	}
	d.sealAt[name] = at
	if i, found := slices.BinarySearch(d.due, at); !found {
		d.due = slices.Insert(d.due, i, at)
	}
}

// stored returns the whole table or what is unwritten, for a journal whose clock may not have reached the latest pause yet.
func (d *departures) stored(whole bool, clock time.Duration) *storedDepartures {
	if !d.kept {
		return nil
	}
	s := &storedDepartures{Paused: max(d.writtenPaused, d.paused-max(0, d.pausedTo-clock)), Keys: map[time.Duration][]byte{}}
	entries := d.unwritten
	if whole {
		entries = d.sealAt
	}
	if whole || d.agreedUnwritten {
		s.Agreed = append([]network.Retired{}, d.agreed...)
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		s.Keys[entries[name]] = binary.BigEndian.AppendUint64(s.Keys[entries[name]], name)
	}
	return s
}

// apply takes what the journal has. Entries that have changed again stay as they are.
func (d *departures) apply(s *storedDepartures, clock time.Duration) {
	if s == nil {
		if len(d.unwritten) == 0 && !d.agreedUnwritten {
			*d = departures{}
		}
		return
	}
	d.kept, d.paused, d.writtenPaused = true, max(d.paused, s.Paused), s.Paused
	if s.Agreed != nil && (!d.agreedUnwritten || slices.Equal(s.Agreed, d.agreed)) {
		d.agreed, d.agreedUnwritten = s.Agreed, false
	}
	for at, names := range s.Keys {
		for ; len(names) >= 8; names = names[8:] {
			name := binary.BigEndian.Uint64(names)
			if latest, changed := d.unwritten[name]; !changed {
				d.enter(name, at)
			} else if latest == at {
				delete(d.unwritten, name)
			}
		}
	}
	passed, _ := slices.BinarySearch(d.due, clock-s.Paused+1)
	d.due = d.due[passed:]
}

// inheritDepartures fills the table from the removals, if an earlier release was the last to write the journal.
func (s *Store) inheritDepartures() {
	if s.departures.kept {
		return
	}
	for _, h := range s.index.inOrder {
		if h.removal.Ceiling > 0 {
			s.departures.set(nameOf(h.removal.Producer), cmp.Or(s.index.noticed(h)+s.index.retention, -1))
		}
	}
}

// NoteDeparted takes all the keys that the lists name as having left. Each that is new is sealed a retention from now.
// A key keeps its time until it is a producer again, or is in no list and has no history here.
func (s *Store) NoteDeparted(keys []ident.Key, isProducer func(ident.Key) bool, now env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, stays := &s.departures, make(map[uint64]bool, len(keys))
	for _, key := range keys {
		if stays[nameOf(key)] = true; d.sealAt[nameOf(key)] == 0 {
			d.set(nameOf(key), s.epoch+now-d.paused+s.index.retention)
		}
	}
	for key := range s.index.histories {
		if !isProducer(key) {
			stays[nameOf(key)] = true
		}
	}
	for name := range d.sealAt {
		if !stays[name] {
			d.set(name, 0)
		}
	}
}

// SealTime returns when a key is sealed unless the node pauses, or Never if it has not left.
func (s *Store) SealTime(key ident.Key) env.Time {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if at, found := s.departures.sealAt[nameOf(key)]; found {
		return at + s.departures.paused - s.epoch
	}
	return env.Never
}

// Departure returns a value that tells one departure of a key from another. No pause changes it.
func (s *Store) Departure(key ident.Key) time.Duration {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.departures.sealAt[nameOf(key)]
}

// SealBy brings a key's SealTime forward, if the key has left.
func (s *Store) SealBy(key ident.Key, by env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := &s.departures
	if at, found := d.sealAt[nameOf(key)]; found && s.epoch+by-d.paused < at {
		d.set(nameOf(key), cmp.Or(s.epoch+by-d.paused, -1))
	}
}

// NoteAgreed takes the entries that most trusted nodes have added to the lists. One with only a key stands for a former key.
func (s *Store) NoteAgreed(entries []network.Retired) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := &s.departures; !slices.Equal(entries, d.agreed) {
		d.agreed, d.agreedUnwritten, d.kept = entries, true, true
	}
}

// Agreed returns what NoteAgreed was last given. Do not change the slice.
func (s *Store) Agreed() []network.Retired {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.departures.agreed
}

// PutOffSeals takes a time up to now in which the node could not catch up, and which so does not count.
func (s *Store) PutOffSeals(by time.Duration, now env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := &s.departures; len(d.sealAt) > 0 {
		d.paused, d.pausedTo = d.paused+by, s.epoch+now
	}
}

// DeparturesUnwritten reports whether a crash would lose a change of the table, or open a sealed key again.
func (s *Store) DeparturesUnwritten(now env.Time) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	d := &s.departures
	return len(d.unwritten) > 0 || d.agreedUnwritten || len(d.due) > 0 && d.due[0] <= s.epoch+now-d.paused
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
	return len(s.departures.due) > 0
}

func (s *Store) allDepartures() *storedDepartures {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.departures.stored(true, s.index.clock)
}
