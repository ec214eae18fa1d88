package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// keptPrints bounds the fingerprints to about 1 MB: 50 s of 5,000 votes a second, or 35 minutes of 20. A slot counts as slotPrints more.
const keptPrints, slotPrints = 256 << 10, 12

// fingerprints tells the votes that the window has lately forgotten from others of their time, which come when clocks are set back.
// A false match loses one in millions of those, and repeats none. Older votes are known only by their time, lap and voter. The zero value is empty.
type fingerprints struct {
	bySlot map[uint64][]uint32
	order  []printedSlot // oldest first
	count  int
	end    uint64 // no slot from here on has any
}

// printedSlot is a slot that was forgotten once. Its stretch is to cover it when its fingerprints go.
type printedSlot struct {
	index   uint64
	votes   int
	laps    [laps]bool
	stretch *stretch
}

func (f *fingerprints) has(v *wire.Vote) bool {
	index := v.Time >> slotBits
	return index < f.end && slices.Contains(f.bySlot[index], uint32(v.ShortID()))
}

// add takes the votes of a slot that is being forgotten.
func (f *fingerprints) add(s *slot) {
	if f.bySlot == nil {
		f.bySlot = map[uint64][]uint32{}
	}
	prints := slices.Grow(f.bySlot[s.index], s.count)
	for vote := range s.all() {
		prints = append(prints, uint32(vote.ShortID()))
	}
	f.bySlot[s.index], f.end = prints, max(f.end, s.index+1)
	f.order = append(f.order, printedSlot{s.index, s.count, s.laps, s.stretch})
	for f.count += s.count + slotPrints; f.count > keptPrints; {
		f.dropOldest()
	}
}

func (f *fingerprints) dropOldest() {
	s := f.order[0]
	for lap, held := range s.laps {
		if held {
			s.stretch.laps[lap].forget(s.index)
		}
	}
	if f.bySlot[s.index] = f.bySlot[s.index][s.votes:]; len(f.bySlot[s.index]) == 0 {
		delete(f.bySlot, s.index)
	}
	f.order, f.count = f.order[1:], f.count-s.votes-slotPrints
}
