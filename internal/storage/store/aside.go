package store

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// A block that does not read back is set aside: it leaves the index, so that it is fetched again, but it keeps
// its segment. The fault may pass, and this may be the only copy.
//
// Invariant: a block stops being aside only when it reads back, is saved again, or is released by retention.

// retryBytes bounds the bodies that one Prune reads again, for which saves wait.
const retryBytes = blocklog.SegmentBytes

// fault is why a block is set aside.
type fault uint8

const (
	absent  fault = iota // the file was too short for it, or not there
	unread               // a read has failed, or may have
	garbled              // a read has worked, and brought other bytes
)

// faultOf returns why a read has brought no body.
func faultOf(err error) fault {
	if err != nil {
		return unread
	}
	return garbled
}

// aside is a block that is set aside.
type aside struct {
	*entry
	why   fault
	tries int // reads since then
	// retained says that it had not expired then, so peers that have it list it unasked.
	retained bool
}

// setAside takes an entry out of the index, and reports whether it was still there.
func (s *Store) setAside(e *entry, why fault) (done bool) {
	s.moving.RLock()
	defer s.moving.RUnlock()
	s.update(func() {
		h := s.index.of(e.Header.Producer)
		s.index.loosen(h, e.Header.Seq, e.Header.Seq+1)
		held := h.find(e.Header)
		if done = e.sameRecord(held); !done {
			return
		}
		h.delete(held)
		s.index.release(h, held)
		s.index.touch(h)
		s.index.reportAside(h, held, why)
		s.stats.DamagedBlocks++
	})
	return done
}

// keepAside remembers an entry that is not in the index.
func (h *history) keepAside(e *entry, why fault, retained bool) {
	if h.aside == nil {
		h.aside = map[uint64][]*aside{}
	}
	e.lineage = e.Header.LongLineage() // one that a start finds missing has never been in the index
	h.aside[e.Header.Seq] = append(h.aside[e.Header.Seq], &aside{entry: e, why: why, retained: retained})
	e.Segment.Aside++
	e.Segment.Damaged.Store(true)
}

// reportAside is keepAside for a block that is to be fetched again.
func (x *index) reportAside(h *history, e *entry, why fault) {
	h.keepAside(e, why, !x.expiredBy(e, env.Never))
	if len(x.damaged) < maxDamaged {
		x.damaged = append(x.damaged, e.Header)
	}
	if why != absent && len(x.unhealed) < maxDamaged {
		x.unhealed[e.Header.Ref()] = true
	}
}

// MayReturn reports whether a block of the hole that begins at first, up to last, may lie intact on the disk,
// in a file that is absent or fails to read.
func (s *Store) MayReturn(producer ident.Key, first, last uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	if h.firstLacking(first) != first {
		return false
	}
	last = h.lackingThrough(first, last)
	for seq, versions := range h.aside {
		if first <= seq && seq <= last && slices.ContainsFunc(versions, func(a *aside) bool { return a.why != garbled }) {
			return true
		}
	}
	return len(s.stats.Unread) > 0
}

// hiddenAside returns the blocks from first to last that are set aside while other versions hold their numbers. They leave
// no hole, so positions go on seeing them: a stream waits for one that its reader lacks, and a consumer keeps it.
// A retained block that has been replaced is left out: a replacement is how streams get past a block that is lost everywhere.
func (h *history) hiddenAside(first, last uint64) (hidden []*entry) {
	add := func(seq uint64) {
		for _, a := range h.aside[seq] {
			known := func(e *entry) bool { return e.Header.SameBlock(a.Header) }
			replaced := a.retained && slices.ContainsFunc(h.versions(seq), func(e *entry) bool { return e.Header.Replaces && e.Header.Rank() >= a.Header.Rank() })
			if len(h.versions(seq)) > 0 && !replaced && h.withHash(seq, a.Header.Hash) == nil && !slices.ContainsFunc(hidden, known) {
				hidden = append(hidden, a.entry)
			}
		}
	}
	if last-first < uint64(len(h.aside)) { // a lost segment sets many aside
		for i := range last - first + 1 {
			add(first + i)
		}
		return hidden
	}
	for seq := range h.aside {
		if first <= seq && seq <= last {
			add(seq)
		}
	}
	return hidden
}

// forgetAside lets go of those blocks with one number that are set aside and match.
func (x *index) forgetAside(h *history, seq uint64, match func(*aside) bool) {
	if len(h.aside[seq]) == 0 {
		return
	}
	h.aside[seq] = slices.DeleteFunc(h.aside[seq], func(a *aside) bool {
		if !match(a) {
			return false
		}
		a.Segment.Aside--
		delete(x.unhealed, a.Header.Ref())
		return true
	})
	if len(h.aside[seq]) == 0 {
		delete(h.aside, seq)
	}
}

// releaseAside lets go of the blocks up to a number that are set aside and match.
func (x *index) releaseAside(h *history, through uint64, match func(*aside) bool) {
	for seq := range h.aside {
		if seq <= through {
			x.forgetAside(h, seq, match)
		}
	}
}

// retryAside lists again the blocks whose files are back, and those that now read back. The caller holds writing.
func (s *Store) retryAside() {
	var all []*aside
	for _, h := range s.all() {
		s.mu.RLock()
		for _, versions := range h.aside {
			all = append(all, versions...)
		}
		s.mu.RUnlock()
	}
	slices.SortFunc(all, func(a, b *aside) int {
		return cmp.Or(cmp.Compare(a.tries, b.tries), cmp.Compare(a.Segment.ID, b.Segment.ID), cmp.Compare(a.Offset, b.Offset))
	})
	var read int64
	for _, a := range all {
		if a.Absent() || a.why != absent && read >= retryBytes || s.Has(a.Header) {
			continue
		}
		if a.why != absent {
			read += a.Footprint()
			a.tries++
			if body, _ := s.log.ReadBody(&a.Record); body == nil {
				continue
			}
		}
		back := &entry{Record: a.Record, checksum: a.checksum, old: a.old, unasked: a.unasked}
		s.update(func() { s.index.add(back) })
	}
}

// TakeDamaged returns the blocks that were set aside since the last call, and are not held again.
func (s *Store) TakeDamaged() (damaged []*block.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.index.damaged {
		if s.index.of(h.Producer).find(h) == nil {
			damaged = append(damaged, h)
		}
	}
	s.index.damaged = nil
	return damaged
}

// TakeTorn returns the headers at the ends of segments whose bodies Open did not find whole. Either the save never
// ended, or the body was damaged before the table was durable. The store cannot tell which, and has kept nothing of them.
// An Own block whose save has ended is never among them.
func (s *Store) TakeTorn() (torn []*block.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	torn, s.torn = s.torn, nil
	return torn
}
