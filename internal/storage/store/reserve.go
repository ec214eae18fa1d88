package store

import "errors"

// The reserve is a file of zeros that is given up when a journal has to be written on a full disk,
// where acknowledging and pruning are the ways to make room, and damage must still be recorded.
const (
	// ReserveFile is its name.
	ReserveFile = "reserve"
	reserveUnit = 64 << 10
	// reserveLeaves is the room that a growing reserve leaves to the data folder's small files.
	reserveLeaves = 256 << 10
	// What one producer takes in the heads, and in one consumer's positions, with both copies.
	// A position of that size has room for all its other ends, unless their branches are long.
	headBytes, markBytes = 1000, 700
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

// giveUpReserve removes the reserve, and reports whether it did. The caller holds journaling.
func (s *Store) giveUpReserve() bool {
	if s.fs.Remove(ReserveFile) != nil {
		return false
	}
	s.reserveGivenUp = max(s.reserveGivenUp, s.reserved.Swap(0))
	return true
}

// withReserve runs a write, and again without the reserve if the disk is full. The caller holds journaling.
func (s *Store) withReserve(write func() error) error {
	err := write()
	if errors.Is(err, ErrFull) && s.giveUpReserve() {
		err = write()
	}
	s.fillReserve()
	return err
}

// fillReserve grows the reserve as far as it is needed and fits, and makes one anew that is far too large.
// It takes the disk's last bytes only to regain a size that it has had. The caller holds journaling.
func (s *Store) fillReserve() {
	needed := s.reserveNeeded()
	if s.reserved.Load() > 2*needed {
		s.giveUpReserve()
	}
	lacking := needed - s.reserved.Load()
	if lacking <= 0 {
		return
	}
	free, err := s.fs.Free()
	regained := min(free, s.reserveGivenUp-s.reserved.Load())
	if lacking = min(lacking, max(regained, free-reserveLeaves)); err != nil || lacking <= 0 {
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
