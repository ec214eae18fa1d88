package votes

import (
	"maps"
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// periodBits makes a period 32 slots long: about 4.2 s.
	periodBits   = 5
	periodLength = time.Microsecond << (periodBits + slotBits)
	// A tally has up to pagePeriods of the past, about 4.5 minutes. More finds old losses sooner, for up to 3 bytes each.
	pagePeriods = 64
	// A page fits in a datagram beside slotsBesidePage slots. A longer tally has as few periods as a poll.
	slotsBesidePage = 96
	// A poll has the latest pollPeriods, so that the counts of a node which nobody polls spread too.
	pollPeriods = 4
	// keptPeriods is about 19 hours, and takes under 1 MB. Votes that a node has missed before that are not counted.
	keptPeriods = 1 << 14
)

// past counts votes by period, for long after they are forgotten. A node that was paused or cut off compares
// its past with its peers', and so learns how many votes it has missed. The zero value is empty.
type past struct {
	counts map[uint64]uint32 // by period, without the empty ones
}

func periodOf(slot uint64) uint64 { return slot >> periodBits }

func lastSlotOf(period uint64) uint64 { return (period+1)<<periodBits - 1 }

// timeOfPeriod returns the first vote time of a period.
func timeOfPeriod(period uint64) uint64 { return period << (periodBits + slotBits) }

// add counts votes of a period.
func (p *past) add(period uint64, votes int) {
	if votes <= 0 {
		return
	}
	if p.counts == nil {
		p.counts = map[uint64]uint32{}
	}
	p.counts[period] = uint32(min(uint64(p.counts[period])+uint64(votes), math.MaxUint32))
	if len(p.counts) > keptPeriods+pagePeriods {
		maps.DeleteFunc(p.counts, func(other uint64, _ uint32) bool {
			return other > period+1 || other+keptPeriods < period
		})
	}
}

// drawPage returns some of the periods from first up to, but without, end. Half of the time they are
// the latest, and else they are drawn at random, so that a peer sees them all in the end.
func drawPage(e *env.Env, first, end uint64) (from, to uint64) {
	if first >= end {
		return 0, 0
	}
	older := (end - first - 1) / pagePeriods // pages before the latest
	if older > 0 && e.Rand.IntN(2) == 0 {
		end -= (1 + e.Rand.Uint64N(older)) * pagePeriods
	}
	return end - min(end-first, pagePeriods), end
}
