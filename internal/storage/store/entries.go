package store

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"
)

// noEnd lies above every sequence number.
const noEnd = math.MaxUint64

// entries is a history's saved blocks, by sequence number and then in the order of saving. Most are packed,
// and what its methods return of those are copies. So a number is loosened before it changes: see index.loosen.
//
// Invariant: no loose entry has a number of a pack.
type entries struct {
	loose     subset
	packs     []numberedPack // by number
	leftLoose int            // by the last packing
}

// numberedPack keeps a pack's first number where a search need not follow a pointer for it.
type numberedPack struct {
	first uint64
	*pack
}

func (l *entries) empty() bool { return len(l.loose) == 0 && len(l.packs) == 0 }

// packFrom returns the index of the first pack that ends above seq.
func (l *entries) packFrom(seq uint64) int {
	if n := len(l.packs); n == 0 || l.packs[n-1].first+packSize <= seq {
		return n
	}
	return sort.Search(len(l.packs), func(i int) bool { return l.packs[i].first+packSize > seq })
}

// packsIn returns the indexes between which the packs have a number from first up to end.
func (l *entries) packsIn(first, end uint64) (from, to int) {
	if from = l.packFrom(first); from == len(l.packs) || first >= end {
		return from, from
	}
	return from, from + sort.Search(len(l.packs)-from, func(i int) bool { return l.packs[from+i].first >= end })
}

// packOf returns the pack that has a number, or nil.
func (l *entries) packOf(seq uint64) *pack {
	if i := l.packFrom(seq); i < len(l.packs) && l.packs[i].first <= seq {
		return l.packs[i].pack
	}
	return nil
}

func (l *entries) versions(seq uint64) []*entry {
	if p := l.packOf(seq); p != nil {
		u := new(unpacked)
		p.unpack(seq, u)
		return u.only[:]
	}
	return l.loose.versions(seq)
}

// in returns the entries of the numbers from first up to end. The caller must not change the slice.
func (l *entries) in(first, end uint64) (found []*entry) {
	if from, to := l.packsIn(first, end); from == to {
		return l.loose[l.loose.search(first):l.loose.search(max(first, end))]
	}
	l.walk(first, end, func() *unpacked { return new(unpacked) }, func(e *entry) bool {
		found = append(found, e)
		return true
	})
	return found
}

// visit is in for many entries. It copies all packed ones to one place, so the caller keeps no entry or header beyond its step.
func (l *entries) visit(first, end uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		var shared *unpacked
		l.walk(first, end, func() *unpacked {
			if shared == nil {
				shared = new(unpacked)
			}
			return shared
		}, yield)
	}
}

// walk yields the entries from first up to end, and copies the packed ones to where room says.
func (l *entries) walk(first, end uint64, room func() *unpacked, yield func(*entry) bool) {
	loose, packs := l.loose[l.loose.search(first):], l.packs[l.packFrom(first):]
	for {
		if len(loose) > 0 && (len(packs) == 0 || loose[0].Header.Seq < packs[0].first) {
			if loose[0].Header.Seq >= end || !yield(loose[0]) {
				return
			}
			loose = loose[1:]
			continue
		}
		if len(packs) == 0 {
			return
		}
		for seq := max(first, packs[0].first); seq < packs[0].first+packSize; seq++ {
			if seq >= end || !yield(packs[0].unpack(seq, room())) {
				return
			}
		}
		packs = packs[1:]
	}
}

// all reports whether every entry from first up to end passes a test.
func (l *entries) all(first, end uint64, test func(*entry) bool) bool {
	for e := range l.visit(first, end) {
		if !test(e) {
			return false
		}
	}
	return true
}

// firstFrom returns the first entry whose number is seq or more, or nil.
func (l *entries) firstFrom(seq uint64) *entry {
	for e := range l.visit(seq, noEnd) {
		return e // no later step overwrites it
	}
	return nil
}

// lastBelow returns the last entry whose number is under seq, or nil.
func (l *entries) lastBelow(seq uint64) (last *entry) {
	if below := l.loose.search(seq); below > 0 {
		last = l.loose[below-1]
	}
	if _, to := l.packsIn(0, seq); to > 0 && (last == nil || last.Header.Seq < l.packs[to-1].first) {
		p := l.packs[to-1]
		return p.unpack(min(seq, p.first+packSize)-1, new(unpacked))
	}
	return last
}

// highestSavedBy returns the highest number of which a version was saved by a time, or zero.
func (l *entries) highestSavedBy(clock time.Duration) (highest uint64) {
	for _, e := range slices.Backward(l.loose) {
		if e.Saved <= clock {
			highest = e.Header.Seq
			break
		}
	}
	for _, p := range slices.Backward(l.packs[l.packFrom(highest):]) {
		for i := packSize - 1; i >= 0; i-- {
			if p.cells[i].saved <= clock {
				return p.first + uint64(i)
			}
		}
	}
	return highest
}

// bytesIn returns what the entries from first up to end take in their segments.
func (l *entries) bytesIn(first, end uint64) (bytes int64) {
	for e := range l.visit(first, end) {
		bytes += e.Footprint()
	}
	return bytes
}

// markLate asks of each entry whether it is late, and returns the bytes of those that are.
func (l *entries) markLate(isLate func(*entry) bool) (bytes int64) {
	for e := range l.visit(0, noEnd) {
		late := isLate(e)
		if late {
			bytes += e.Footprint()
		}
		if late == e.late {
			continue
		}
		if p := l.packOf(e.Header.Seq); p != nil {
			p.cells[e.Header.Seq%packSize].late = late
		} else {
			e.late = late
		}
	}
	return bytes
}
