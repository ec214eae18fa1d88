package store

// SetBalance durably records how many bytes the node may still send on request.
func (s *Store) SetBalance(bytes int64) error {
	return s.changeHeads(func(change *heads) { change.Balance = bytes })
}

// Balance returns what SetBalance recorded, or zero.
func (s *Store) Balance() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.balance
}
