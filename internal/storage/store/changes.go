package store

import "github.com/larkcast/larkcast/internal/proto/ident"

// Changed returns a channel that is closed when a follower may have something new to say.
// Take it before asking the follower.
func (s *Store) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// update changes the index and wakes those who wait.
func (s *Store) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// touch notes that a history has changed in a way that a follower can see.
func (x *index) touch(h *history) {
	x.revision++
	h.revision = x.revision
	x.byChange.MoveToBack(h.inByChange)
}

// ChangedSince returns the producers whose histories have changed after a revision, and the present
// revision. Revision 0 is before all. It costs in proportion to what it returns.
func (s *Store) ChangedSince(revision uint64) (producers []ident.Key, present uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for at := s.index.byChange.Back(); at != nil; at = at.Prev() {
		h := at.Value.(*history)
		if h.revision <= revision {
			break
		}
		producers = append(producers, h.beforeBase.Producer)
	}
	return producers, s.index.revision
}

// Serial returns the moment in the order of saving that the store has reached.
func (s *Store) Serial() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.serial
}

// SavedSince returns the numbers of a producer's blocks that were saved after a serial, and the present serial.
// It costs in proportion to what it returns.
func (s *Store) SavedSince(producer ident.Key, serial uint64) (numbers []uint64, present uint64) {
	return s.History(producer).SavedSince(serial)
}
