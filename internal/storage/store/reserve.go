package store

import "errors"

// The reserve is a file of zeros that is given up when a journal has to be written on a full disk,
// where acknowledging and pruning are the ways to make room, and damage must still be recorded.
const (
	// ReserveFile is its name.
	ReserveFile = "reserve"
	reserveUnit = 64 << 10
	// What one producer takes in the heads, and in one consumer's positions, with both copies.
	headBytes, markBytes = 1000, 510
)

var zeros [reserveUnit]byte

// reserveNeeded is room for a journal to reach its greatest size and then be replaced.
func (s *Store) reserveNeeded() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	each := 2 * headBytes
	if len(s.consumers) > 0 {
		each += 2 * (len(s.consumers) + 1) * markBytes
	}
	units := len(s.producers)*each/reserveUnit + 1
	if len(s.consumers) > 0 {
		units += 2 * journalSlack / reserveUnit
	}
	return int64(units) * reserveUnit
}

// withReserve runs a write, and again without the reserve if the disk is full. The caller holds journaling.
func (s *Store) withReserve(write func() error) error {
	err := write()
	if errors.Is(err, ErrFull) && s.fs.Remove(ReserveFile) == nil {
		s.reserved.Store(0)
		err = write()
	}
	s.fillReserve()
	return err
}

// fillReserve grows the reserve as far as it is needed and fits. The caller holds journaling.
func (s *Store) fillReserve() {
	lacking := s.reserveNeeded() - s.reserved.Load()
	if lacking <= 0 {
		return
	}
	free, err := s.fs.Free()
	if lacking = min(lacking, free); err != nil || lacking <= 0 {
		return
	}
	f, err := s.fs.Append(ReserveFile)
	if err != nil {
		return
	}
	defer f.Close()
	for ; lacking > 0; lacking -= reserveUnit {
		n, err := f.Write(zeros[:min(lacking, reserveUnit)])
		if s.reserved.Add(int64(n)); err != nil {
			return
		}
	}
}

// keepReserve lets the reserve follow the number of producers.
func (s *Store) keepReserve() {
	if s.reserveNeeded() > s.reserved.Load() {
		s.journaling.Lock()
		defer s.journaling.Unlock()
		s.fillReserve()
	}
}
