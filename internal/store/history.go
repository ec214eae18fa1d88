package store

import (
	"cmp"
	"slices"
	"sort"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
)

// entry is a saved block.
type entry struct {
	record
	segment *segment
}

// Range is the sequence numbers from First to Last, both included.
type Range struct{ First, Last uint64 }

// history is the index of one producer's blocks.
type history struct {
	entries []*entry // by sequence number, then in the order of saving
	ranges  []Range  // the numbers in entries: sorted, and never touching
	// forks has each number of which a version is held, but not one that a successor names.
	forks map[uint64]struct{}

	latest *block.Header
	// latestIn is the segment with the only durable copy of latest; nil if the heads file has one.
	latestIn *segment
	floor    Position // history begins after it

	wanted    uint64 // the lowest number below the floor that a follower waits for, or 0
	goneBelow uint64 // nobody has what this node lacks below it
	goneStale bool   // goneBelow has been through a Prune
}

// noHistory stands for every producer that the store knows nothing of. It is only read.
var noHistory history

// search returns the index of the first entry whose number is seq or more.
func (h *history) search(seq uint64) int {
	return sort.Search(len(h.entries), func(i int) bool { return h.entries[i].header.Seq >= seq })
}

func (h *history) versions(seq uint64) []*entry {
	first := h.search(seq)
	end := first
	for end < len(h.entries) && h.entries[end].header.Seq == seq {
		end++
	}
	return h.entries[first:end]
}

// withHash returns the first version of a block that has the given body, or nil.
func (h *history) withHash(seq uint64, hash ident.Hash) *entry {
	for _, e := range h.versions(seq) {
		if e.header.Hash == hash {
			return e
		}
	}
	return nil
}

// find returns the entry of exactly this header, or nil.
func (h *history) find(header *block.Header) *entry {
	for _, e := range h.versions(header.Seq) {
		if e.header.SameBlock(header) {
			return e
		}
	}
	return nil
}

// accepts applies the bound on versions to a header that is not held. Headers that repeat a held
// body never keep out a second body, which is the proof of a conflict, nor one that a successor names.
func (h *history) accepts(header *block.Header, named bool) bool {
	rivals := h.versions(header.Seq)
	if len(rivals) < MaxVersions {
		return true
	}
	if h.withHash(header.Seq, header.Hash) != nil {
		return false
	}
	return named ||
		!slices.ContainsFunc(rivals, func(e *entry) bool { return e.header.Hash != rivals[0].header.Hash }) ||
		slices.ContainsFunc(h.versions(header.Seq+1), func(e *entry) bool { return e.header.Prev == header.Hash })
}

// rangeFrom returns the index of the first range that ends at seq or later.
func (h *history) rangeFrom(seq uint64) int {
	i, _ := slices.BinarySearchFunc(h.ranges, seq, func(r Range, seq uint64) int { return cmp.Compare(r.Last, seq) })
	return i
}

// firstLacking returns the lowest number from seq up of which no version is held.
func (h *history) firstLacking(seq uint64) uint64 {
	if i := h.rangeFrom(seq); i < len(h.ranges) && h.ranges[i].First <= seq {
		return h.ranges[i].Last + 1
	}
	return seq
}

func (h *history) insert(e *entry) {
	seq := e.header.Seq
	h.entries = slices.Insert(h.entries, h.search(seq+1), e)
	merged, first := Range{seq, seq}, h.rangeFrom(seq-1)
	end := first
	for ; end < len(h.ranges) && h.ranges[end].First <= seq+1; end++ {
		merged = Range{min(merged.First, h.ranges[end].First), max(merged.Last, h.ranges[end].Last)}
	}
	h.ranges = slices.Replace(h.ranges, first, end, merged)
	h.noteForks(seq)
}

func (h *history) delete(e *entry) {
	seq := e.header.Seq
	at := h.search(seq) + slices.Index(h.versions(seq), e)
	h.entries = slices.Delete(h.entries, at, at+1)
	if len(h.versions(seq)) == 0 {
		i := h.rangeFrom(seq)
		parts := []Range{{h.ranges[i].First, seq - 1}, {seq + 1, h.ranges[i].Last}}
		parts = slices.DeleteFunc(parts, func(r Range) bool { return r.First > r.Last })
		h.ranges = slices.Replace(h.ranges, i, i+1, parts...)
	}
	h.noteForks(seq)
}

// deleteThrough drops every block up to and including seq.
func (h *history) deleteThrough(seq uint64) {
	h.entries = slices.Delete(h.entries, 0, h.search(seq+1))
	h.ranges = slices.Delete(h.ranges, 0, h.rangeFrom(seq+1))
	if len(h.ranges) > 0 {
		h.ranges[0].First = max(h.ranges[0].First, seq+1)
	}
	for fork := range h.forks {
		if fork <= seq {
			delete(h.forks, fork)
		}
	}
}

// noteForks brings forks up to date after the versions of seq have changed.
func (h *history) noteForks(seq uint64) {
	for _, at := range [...]uint64{seq - 1, seq} {
		delete(h.forks, at)
		if len(h.missingNamed(at)) > 0 {
			if h.forks == nil {
				h.forks = map[uint64]struct{}{}
			}
			h.forks[at] = struct{}{}
		}
	}
}

// missingNamed returns the versions of seq that its successors name, where only others are held.
func (h *history) missingNamed(seq uint64) (missing []Position) {
	if len(h.versions(seq)) == 0 {
		return nil
	}
	for _, next := range h.versions(seq + 1) {
		named := Position{next.header.Producer, seq, next.header.Prev}
		if h.withHash(seq, named.Hash) == nil && !slices.Contains(missing, named) {
			missing = append(missing, named)
		}
	}
	return missing
}

// noteLatest offers a durable header as the latest. Of two with one number the first stays.
func (h *history) noteLatest(header *block.Header, in *segment) {
	if h.latest == nil || header.Seq > h.latest.Seq {
		h.latest, h.latestIn = header, in
	}
}

func headersOf(entries []*entry) []*block.Header {
	var headers []*block.Header
	for _, e := range entries {
		headers = append(headers, e.header)
	}
	return headers
}
