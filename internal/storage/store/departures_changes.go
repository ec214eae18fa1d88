package store

import "time"

// DeparturesMark is a moment in the changes of the keys that have left.
type DeparturesMark struct {
	states, histories uint64
	paused            time.Duration
}

// DeparturesChanged reports whether the state or the history of a key that has left has changed since a mark, and returns the present one.
// It costs in proportion to the histories that have changed.
func (s *Store) DeparturesChanged(since DeparturesMark) (changed bool, present DeparturesMark) {
	producers, revision := s.ChangedSince(since.histories)
	s.mu.RLock()
	defer s.mu.RUnlock()
	d := &s.index.departures
	for _, key := range producers {
		changed = changed || d.byKey.has(key)
	}
	return changed || d.revision != since.states || d.paused != since.paused, DeparturesMark{d.revision, revision, d.paused}
}
