package state

import (
	"errors"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// The reserve is a file of zeros that is given up when a journal has to be written on a full disk,
// where acknowledging and pruning are the ways to make room, and damage must still be recorded.
const (
	// ReserveFile is its name.
	ReserveFile = "reserve"
	reserveUnit = 64 << 10
	// reserveLeaves is the room that a growing reserve leaves to the data folder's small files.
	reserveLeaves = 256 << 10
	// What one producer takes in the heads, and in one consumer's positions and proofs, with both copies.
	// A position of that size has room for all its other ends, unless their branches are long.
	headBytes, markBytes = 1000, 950
)

var zeros [reserveUnit]byte

// ReserveFor returns the room for a journal to reach its greatest size and then be replaced.
func ReserveFor(producers, consumers int) int64 {
	each, units := 2*headBytes, 1
	if consumers > 0 {
		each += 2 * (consumers + 1) * markBytes
		units += 2 * journalSlack / reserveUnit
	}
	return int64(producers*each/reserveUnit+units) * reserveUnit
}

// giveUpReserve removes the reserve, and reports whether it did.
func (s *Files) giveUpReserve() bool {
	if s.fs.Remove(ReserveFile) != nil {
		return false
	}
	s.reserveGivenUp = max(s.reserveGivenUp, s.reserved.Swap(0))
	return true
}

// WithReserve runs a write, and again without the reserve if the disk is full.
func (s *Files) WithReserve(write func() error) error {
	err := write()
	if errors.Is(err, vfs.ErrFull) && s.giveUpReserve() {
		err = write()
	}
	s.FillReserve()
	return err
}

// FillReserve grows the reserve as far as it is needed and fits, and makes one anew that is far too large.
// It takes the disk's last bytes only to regain a size that it has had.
func (s *Files) FillReserve() {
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

// ReserveLacks returns the bytes by which the reserve has yet to grow. It needs no lock.
func (s *Files) ReserveLacks() int64 { return max(0, s.reserveNeeded()-s.reserved.Load()) }

// KeepReserve lets the reserve follow the number of producers. It locks if there is work to do.
func (s *Files) KeepReserve() {
	if s.ReserveLacks() > 0 {
		s.Lock()
		defer s.Unlock()
		s.FillReserve()
	}
}
