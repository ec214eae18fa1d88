package store

import "time"

// Clock returns for how long the store has been open in all its runs, as of its last save or pruning. No wall clock moves it.
func (s *Store) Clock() time.Duration {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.clock
}
