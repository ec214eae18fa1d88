package votes

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A voter that lost its power cannot tell which of its last votes got out, nor how many they were. So it adds one vote of
// the tag unknownVoter to the census of that time. The mark spreads like any count, and each node reports the period as Unknown.
//
// Invariant: the mark changes a census's digest, and no count of lost votes.
const unknownVoter = math.MaxUint32

// InheritPowerLoss tells peers that any of the votes which the last run cast between two times may have died with it.
func (v *Votes) InheritPowerLoss(from, to time.Time) {
	l, periodAt := &v.intake.losses, func(t time.Time) uint64 { return periodOf(uint64(max(t.UnixMicro(), 0)) >> slotBits) }
	for period := periodAt(from); period <= min(periodAt(to), periodOf(v.window.start()>>slotBits)); period++ {
		l.unmarked = append(l.unmarked, period)
	}
}

// markInherited marks those of the last run's periods that the node can show by now.
func (l *losses) markInherited() {
	l.unmarked = slices.DeleteFunc(l.unmarked, func(period uint64) bool {
		due := l.ended(period) || l.forwards(period)
		if due {
			l.merge(period, []wire.VoterCount{{Voter: unknownVoter, Count: 1}})
			l.window.recall(period)
		}
		return due
	})
}

// mark adds the mark to a sheet, and reports whether it is new.
func (c *census) mark(s *sheet) bool {
	r := c.row(s, unknownVoter)
	if r == nil || r.cast > 0 {
		return false
	}
	r.known, s.stranded = 1, true
	c.merge(s, wire.VoterCount{Voter: unknownVoter, Count: 1})
	return true
}
