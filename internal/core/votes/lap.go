package votes

import "slices"

// A clock that is set back passes through the same times again, whose votes nodes have forgotten and shut out. So the last bits of
// a vote's time name its lap, a node shuts out only the laps that it has held, and a voter takes one that is new for that time.
//
// Invariant: a replay has the lap of its original. So no choice of laps lets one in.

// laps is how often the same time can be passed. A node's votes are that many microseconds apart.
const laps = 8

func lapOf(time uint64) uint64 { return time % laps }

// lapSlots is the slots of a stretch that have had votes of one lap.
type lapSlots struct {
	first, end uint64 // those from first up to, but without, end are forgotten
	reached    uint64 // the latest, forgotten or not
}

func (l *lapSlots) forget(index uint64) {
	if l.end == 0 {
		l.first = index
	}
	l.first, l.end = min(l.first, index), max(l.end, index+1)
}

// freeLap returns the first lap from one on that had not reached the present time when the clock was set back. If none is free, any will do.
func (w *window) freeLap(from uint64) uint64 {
	offset, oldest := w.offset(), w.oldestKept()
	for lap := from; lap < from+laps; lap++ {
		spent := func(s *stretch) bool {
			return s.offset-offset >= clockStep.Microseconds() && s.laps[lapOf(lap)].reached >= oldest
		}
		if !slices.ContainsFunc(w.stretches, spent) {
			return lapOf(lap)
		}
	}
	return 0
}

// heedLap takes a peer's first free lap. A node that has started since the clocks were set back has no other sign of that.
func (w *window) heedLap(lap uint8) {
	if now := w.env.Now(); uint64(lap) >= w.toldLap || now >= w.toldUntil {
		w.toldLap, w.toldUntil = uint64(lap), now+retention
	}
}

// ownLap returns the lap of a vote that is cast now.
func (w *window) ownLap() uint64 { return w.freeLap(w.toldLap) }
