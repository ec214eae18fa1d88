package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// MaxExpiredEnds is how many of a producer's are kept one by one. Each takes 700 to 1,400 bytes of the heads file.
const MaxExpiredEnds = position.MaxSettled - 1 // and one range

// ExpiredEnd is the last block of a branch of a fork, once it has expired. No later header names it, so only this record
// can tell a reader that was away of it. Nodes keep these for good, and exchange them.
type ExpiredEnd struct {
	// Rival proves the fork: see Contests.
	Header, Rival *block.Header `json:"-"`
	// Last, unless it is zero, makes the record stand for any ends from the number of Header up to this one.
	Last uint64 `json:"last,omitempty"`
	// Top is the highest number that any node saved before it. A stream hands a sibling over before any later number.
	Top uint64 `json:"top"`
	// Until is the highest number that was known when it expired. A reader may have passed Top on a node that never had it.
	Until uint64 `json:"until"`

	// The rest is this node's own. Learned says that it has the record from a peer, and had not saved the block, or that it was a loose end.
	Learned bool `json:"learned,omitempty"`
	// Rejected says so instead if its application had refused the block.
	Rejected bool `json:"rejected,omitempty"`
	// Passed says that it had saved only the header. The block may then never have left its producer.
	Passed bool `json:"passed,omitempty"`
	// Attested says of a Learned record that most peers know its block to have been saved.
	Attested bool `json:"attested,omitempty"`
	// Beside is a block of the number Top, as that was here, that does not descend from the end. It is zero if the node could not tell.
	Beside position.Link `json:"beside,omitzero"`
	// Apart has the ends of later branches that do not either, the lowest first. A reader's side branch may end below Beside.
	Apart []position.Link `json:"apart,omitempty"`
}

// Contests reports whether a header shows that the number of another has several versions. They may be one header.
func Contests(rival, h *block.Header) bool {
	beside := rival.Seq == h.Seq && (rival.Replaces || rival.Hash != h.Hash || !rival.ParentLineage().Agrees(h.ParentLineage()) && rival.Parent != 0 && h.Parent != 0)
	above := rival.Seq == h.Seq+1 && !rival.Follows(h) && rival.Prev != ident.Hash{}
	return rival.Producer == h.Producer && (beside || above)
}

// RivalOf returns the first of some headers that Contests an end, or nil. A replacement contests itself, but names no other version, so it comes last.
func RivalOf(end *block.Header, headers []*block.Header) *block.Header {
	for _, h := range headers {
		if !h.SameBlock(end) && Contests(h, end) {
			return h
		}
	}
	if Contests(end, end) {
		return end
	}
	return nil
}

// Position names the record's block.
func (e ExpiredEnd) Position() Position {
	return Position{Producer: e.Header.Producer, Seq: e.Header.Seq, Hash: e.Header.Hash}
}

// WasSaved reports whether this node or most peers have saved the record's block, and this one has not refused it.
// A range has no Until, nor has a header that only stands for an end.
func (e ExpiredEnd) WasSaved() bool { return e.Attested || e.Until != 0 && !e.Learned && !e.Rejected }

// Unattested reports whether only peers can tell that, and have yet to.
func (e ExpiredEnd) Unattested() bool { return e.Last == 0 && e.Learned && !e.Attested }

// Fingerprint covers what nodes come to agree on.
func (e ExpiredEnd) Fingerprint() uint32 {
	return crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(e.Position().Append(nil), e.Last), e.Top))
}

// ID names the record in a reader's position. It changes only if the record comes to stand for further blocks.
func (e ExpiredEnd) ID() uint32 {
	if e.Last == 0 {
		e.Top = 0
	}
	return e.Fingerprint()
}

// ExpiredEnds is a producer's: perhaps one range, and then the latest ends, by Top. It is never changed in place.
//
// Invariants: a record leaves only by widening the range. Nodes that have exchanged their records have the same, in whatever order.
type ExpiredEnds []ExpiredEnd

// Sum is the XOR of the fingerprints.
func (all ExpiredEnds) Sum() (sum uint32) {
	for _, e := range all {
		sum ^= e.Fingerprint()
	}
	return sum
}

func byAge(a, b ExpiredEnd) int {
	return cmp.Or(cmp.Compare(min(b.Last, 1), min(a.Last, 1)), cmp.Compare(a.Top, b.Top), byBlock(b, a))
}

func byBlock(a, b ExpiredEnd) int {
	return cmp.Or(cmp.Compare(a.Header.Seq, b.Header.Seq), bytes.Compare(a.Header.Hash[:], b.Header.Hash[:]))
}

// With returns the records after one more is taken in.
func (all ExpiredEnds) With(e ExpiredEnd) ExpiredEnds {
	ends := slices.Clone(all)
	if i := slices.IndexFunc(ends, func(known ExpiredEnd) bool { return known.Last == 0 && byBlock(known, e) == 0 }); i >= 0 && e.Last == 0 {
		ends[i].Top, ends[i].Until = max(ends[i].Top, e.Top), max(ends[i].Until, e.Until)
		ends[i].Beside, ends[i].Attested = cmp.Or(ends[i].Beside, e.Beside), ends[i].Attested || e.Attested
		if ends[i].Apart == nil {
			ends[i].Apart = e.Apart
		}
	} else {
		ends = append(ends, e)
	}
	slices.SortFunc(ends, byAge)
	ranges := slices.IndexFunc(append(ends, ExpiredEnd{}), func(e ExpiredEnd) bool { return e.Last == 0 })
	merged, latest := ends[:max(ranges, len(ends)-MaxExpiredEnds)], ends[max(ranges, len(ends)-MaxExpiredEnds):]
	if len(merged) == 0 {
		return latest
	}
	lowest := slices.MinFunc(merged, byBlock)
	rest := ExpiredEnd{Header: lowest.Header, Rival: lowest.Rival}
	for _, e := range merged {
		rest.Last, rest.Top = max(rest.Last, e.Last, e.Header.Seq), max(rest.Top, e.Top)
		rest.Rejected = rest.Rejected || e.Rejected
	}
	// No record tells if this node saved all of a range. If it missed one of those, it has missed one of the latest too.
	rest.Learned = slices.ContainsFunc(latest, func(e ExpiredEnd) bool { return e.Learned })
	return slices.Concat(ExpiredEnds{rest}, latest)
}

// ExpiredEnds returns a producer's, and their Sum.
func (s *Store) ExpiredEnds(producer ident.Key) (_ ExpiredEnds, sum uint32) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	ends := &s.index.of(producer).ends
	return ends.all, ends.sum
}

// EndsToTell is ExpiredEnds with the ends that came after their numbers had been pruned. No header proves those forks, so only trusted nodes pass them on.
// The sum also changes when a record is attested.
func (s *Store) EndsToTell(producer ident.Key) (_ ExpiredEnds, sum uint32) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	all := h.ends.all
	for _, e := range h.reused.all {
		all = all.With(e)
	}
	return all, h.ends.sum + h.reused.sum + h.attestations
}

// ReusedEnds returns all producers' records of the ends that came after their numbers had been pruned.
func (s *Store) ReusedEnds() (all []ExpiredEnd) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, h := range s.index.inOrder {
		all = append(all, h.reused.all...)
	}
	return all
}

// HasReusedEnd reports whether LearnExpiredEnd would add nothing with such a record.
func (s *Store) HasReusedEnd(e ExpiredEnd) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	reused := &s.index.of(e.Header.Producer).reused
	return reused.all.With(e).Sum() == reused.sum
}

// KnowsBlock reports whether a header's body is held, or has a record of its own.
func (s *Store) KnowsBlock(header *block.Header) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(header.Producer)
	names := func(e ExpiredEnd) bool { return byBlock(e, ExpiredEnd{Header: header}) == 0 }
	return h.withHash(header.Seq, header.Hash) != nil || slices.ContainsFunc(h.ends.all, names)
}

// LearnExpiredEnd takes in a peer's record, which the caller has verified. The next Prune writes it.
func (s *Store) LearnExpiredEnd(e ExpiredEnd, rejected bool) {
	s.update(func() {
		h := s.index.edit(e.Header.Producer)
		pruned := h.prunings.has(e.Header)
		held := h.withHash(e.Header.Seq, e.Header.Hash)
		unsaved := !pruned && held == nil
		e.Learned, e.Rejected, e.Passed = unsaved && !rejected, unsaved && rejected, held != nil && held.Passed
		if s.index.touch(h); !Contests(e.Rival, e.Header) {
			h.reused.add(e)
			return
		}
		h.ends.add(e)
		s.index.noteUnattested(e)
	})
}

// AttestExpiredEnd says that the block of a Learned record was saved elsewhere. The block beside it may be zero. The next Prune writes that.
func (s *Store) AttestExpiredEnd(end Position, beside position.Link) {
	s.update(func() {
		h := s.index.edit(end.Producer)
		for _, e := range h.ends.all {
			if e.Last == 0 && e.Learned && e.Position() == end && (!e.Attested || cmp.Or(e.Beside, beside) != e.Beside) {
				e.Attested, e.Beside = true, beside
				h.ends.add(e)
				h.attestations++
				s.index.touch(h)
			}
		}
	})
}

// TakeUnattested returns the producers that have got an Unattested record since the last call. The caller polls its peers.
func (s *Store) TakeUnattested() (producers []ident.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	producers, s.index.unattested = s.index.unattested, nil
	return producers
}

func (x *index) noteUnattested(ends ...ExpiredEnd) {
	if slices.ContainsFunc(ends, ExpiredEnd.Unattested) && !slices.Contains(x.unattested, ends[0].Header.Producer) {
		x.unattested = append(x.unattested, ends[0].Header.Producer)
	}
}

// expiredEnds is what a history has of them.
type expiredEnds struct {
	all     ExpiredEnds
	sum     uint32
	changed bool // since the last Prune
	// stored is all as of the last Prune. It changes only under both of the store's locks.
	stored    ExpiredEnds
	unwritten bool
}

func (x *expiredEnds) add(e ExpiredEnd) {
	x.all, x.changed = x.all.With(e), true
	x.sum = x.all.Sum()
}

// recordEnds notes the ends among blocks whose numbers are about to expire. One that came old is left out: it was
// fetched for a stream, and its successors may not have been. Below the base a peer's downtime counts too, since forked
// numbers are fetched alone there. Above it this node may have confirmed the block.
func (r *retention) recordEnds(h *history, passed []*entry) {
	for _, e := range passed {
		seq := e.Header.Seq
		// Branches with equal bodies meet again, and a reader that takes that body for one has not heard of the other.
		names := func(next *entry) bool {
			meets := func(twin *entry) bool {
				return twin.Header.Hash == next.Header.Hash && twin.Header.Prev != next.Header.Prev
			}
			return next.Header.Prev == e.Header.Hash && !slices.ContainsFunc(h.versions(seq+1), meets)
		}
		cameOld := e.Age > r.window || seq <= h.beforeBase.Seq && e.Age+e.Downtime > r.window
		// Once it has left the window, its successors have had their time to come.
		reused := h.pruned && r.index.outlived(h, e) && e.AgeAt(r.index.clock) > r.window && (seq != h.beforeBase.Seq || e.Header.Hash != h.beforeBase.Hash)
		if cameOld || !reused && !h.contested(seq) || slices.ContainsFunc(h.versions(seq+1), names) {
			continue
		}
		// The best rival is one from which the key went on: a reader of this branch is told of it.
		near := headersOf(append(slices.DeleteFunc(slices.Clone(h.versions(seq)), h.deadEnd), h.entries.in(seq, seq+2)...))
		rival := RivalOf(e.Header, near)
		if rival == nil && !reused {
			continue
		}
		top := max(min(h.beforeBase.Seq, h.latest.Seq), h.entries.highestSavedBy(e.Saved))
		if rival == nil {
			h.reused.add(ExpiredEnd{Header: e.Header, Rival: e.Header, Top: top, Until: h.latest.Seq})
		} else {
			h.ends.add(ExpiredEnd{
				Header: e.Header, Rival: rival, Top: top, Until: h.latest.Seq, Passed: e.Passed, Beside: h.beside(e.Header, top), Apart: h.apart(e.Header),
			})
		}
	}
}

// clearThrough returns the number up to which the held headers show that no block descends from an end.
func (h *history) clearThrough(end *block.Header) uint64 {
	if slices.ContainsFunc(h.versions(end.Seq+1), func(next *entry) bool { return next.Header.Prev == end.Hash }) {
		return end.Seq
	}
	last := h.firstLacking(end.Seq) - 1
	if i, _ := slices.BinarySearch(h.forks, end.Seq); i < len(h.forks) {
		return min(last, h.forks[i])
	}
	return last
}

// beside returns such a block, of a number up to the given one, or zero.
func (h *history) beside(end *block.Header, seq uint64) position.Link {
	for seq > end.Seq && seq&(seq-1) > end.Seq { // the roundest number is the likeliest anchor
		seq &= seq - 1
	}
	if seq <= end.Seq || seq > h.clearThrough(end) {
		return position.Link{}
	}
	return position.LinkTo(h.versions(seq)[0].Header)
}

// apart returns the lowest such blocks that end a branch.
func (h *history) apart(end *block.Header) (links []position.Link) {
	from, _ := slices.BinarySearch(h.knots, end.Seq+1)
	to, _ := slices.BinarySearch(h.knots, h.clearThrough(end)+1)
	for _, seq := range h.knots[from:to] {
		for _, e := range h.versions(seq) {
			if len(links) == MaxExpiredEnds {
				return links
			} else if h.deadEnd(e) {
				links = append(links, position.LinkTo(e.Header))
			}
		}
	}
	return links
}

func (h *history) deadEnd(e *entry) bool {
	return !slices.ContainsFunc(h.versions(e.Header.Seq+1), func(next *entry) bool { return next.Header.Follows(e.Header) })
}

// storeEnds has the journal's next change include the records, if they have changed.
func (x *index) storeEnds(h *history) {
	for _, ends := range [...]*expiredEnds{&h.ends, &h.reused} {
		if ends.changed {
			ends.stored, ends.changed, ends.unwritten = ends.all, false, true
			x.markUnwritten(h)
		}
	}
}

func (h *history) endsUnwritten() bool { return h.ends.unwritten || h.reused.unwritten }

// storedEnd is an ExpiredEnd in the journal.
type storedEnd struct {
	ExpiredEnd
	Headers [2][]byte `json:"headers"`
}

func (all ExpiredEnds) encode() (stored []storedEnd) {
	for _, e := range all {
		stored = append(stored, storedEnd{e, [2][]byte{blocklog.AppendHeader(nil, e.Header), blocklog.AppendHeader(nil, e.Rival)}})
	}
	return stored
}

// loadEnds takes a producer's records from the journal, in place of earlier ones.
func (x *index) loadEnds(stored []storedEnd, of func(*history) *expiredEnds) {
	var all ExpiredEnds
	for _, e := range stored {
		header, whole := blocklog.ParseHeader(e.Headers[0])
		if rival, ok := blocklog.ParseHeader(e.Headers[1]); ok && whole {
			e.Header, e.Rival = header, rival
			all = append(all, e.ExpiredEnd)
		}
	}
	if len(all) == 0 {
		return
	}
	x.noteUnattested(all...)
	if ends := of(x.edit(all[0].Header.Producer)); !ends.changed { // a peer's record may have come during the write
		*ends = expiredEnds{all: all, sum: all.Sum(), stored: all}
	}
}
