package store

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A block that does not read back is set aside: it leaves the index, so that it is fetched again, but it keeps
// its segment. The fault may pass, and this may be the only copy.
//
// Invariant: a block stops being aside only when it reads back, is saved again, or is released by retention or eviction.

// retryBytes bounds the bodies that one Prune reads again, for which saves wait.
const retryBytes = segmentBytes

// aside is a block that is set aside.
type aside struct {
	*entry
	// absent says that no read has failed: the file was too short for the block, or not there.
	absent bool
	// garbled says that a read has worked, and brought other bytes.
	garbled bool
	tries   int // reads since then
}

// setAside takes an entry out of the index, and reports whether it was still there.
func (s *Store) setAside(e *entry, absent bool) (done bool) {
	s.update(func() {
		h := s.of(e.header.Producer)
		if done = h.find(e.header) == e; !done {
			return
		}
		h.delete(e)
		s.release(h, e)
		s.touch(h)
		s.reportAside(h, e, absent)
		s.stats.DamagedBlocks++
	})
	return done
}

// keepAside remembers an entry that is not in the index. The caller holds mu.
func (h *history) keepAside(e *entry, absent bool) {
	if h.aside == nil {
		h.aside = map[uint64][]*aside{}
	}
	h.aside[e.header.Seq] = append(h.aside[e.header.Seq], &aside{entry: e, absent: absent})
	e.segment.aside++
	e.segment.damaged.Store(true)
}

// reportAside is keepAside for a block that is to be fetched again. The caller holds mu.
func (s *Store) reportAside(h *history, e *entry, absent bool) {
	h.keepAside(e, absent)
	if len(s.damaged) < maxDamaged {
		s.damaged = append(s.damaged, e.header)
	}
	if !absent && len(s.unhealed) < maxDamaged {
		s.unhealed[e.header.Ref()] = true
	}
}

// noteGarbled notes that an entry which is set aside has been read, with other bytes.
func (s *Store) noteGarbled(e *entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.of(e.header.Producer).aside[e.header.Seq] {
		a.garbled = a.garbled || a.entry == e
	}
}

// MayReturn reports whether a block of the hole that begins at first, up to last, may lie intact on the disk,
// in a file that is absent or fails to read.
func (s *Store) MayReturn(producer ident.Key, first, last uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.of(producer)
	if h.firstLacking(first) != first {
		return false
	}
	last = h.lackingThrough(first, last)
	for seq, versions := range h.aside {
		if first <= seq && seq <= last && slices.ContainsFunc(versions, func(a *aside) bool { return !a.garbled }) {
			return true
		}
	}
	return len(s.stats.Unread) > 0
}

// forgetAside lets go of those blocks with one number that are set aside and match. The caller holds mu.
func (s *Store) forgetAside(h *history, seq uint64, match func(*aside) bool) {
	if len(h.aside[seq]) == 0 {
		return
	}
	h.aside[seq] = slices.DeleteFunc(h.aside[seq], func(a *aside) bool {
		if !match(a) {
			return false
		}
		a.segment.aside--
		delete(s.unhealed, a.header.Ref())
		return true
	})
	if len(h.aside[seq]) == 0 {
		delete(h.aside, seq)
	}
}

// releaseAside lets go of the blocks up to a number that are set aside and match. The caller holds mu.
func (s *Store) releaseAside(h *history, through uint64, match func(*aside) bool) {
	for seq := range h.aside {
		if seq <= through {
			s.forgetAside(h, seq, match)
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
		return cmp.Or(cmp.Compare(a.tries, b.tries), cmp.Compare(a.segment.id, b.segment.id), cmp.Compare(a.offset, b.offset))
	})
	var read int64
	for _, a := range all {
		if a.end() > a.segment.present() || !a.absent && read >= retryBytes || s.Has(a.header) {
			continue
		}
		if !a.absent {
			read += footprint(a.header)
			a.tries++
			if body, _ := s.readBody(a.entry); body == nil {
				continue
			}
		}
		back := &entry{record: a.record, segment: a.segment, checksum: a.checksum, old: a.old}
		s.update(func() { s.add(back) })
	}
}

// TakeDamaged returns the blocks that were set aside since the last call, and are not held again.
func (s *Store) TakeDamaged() (damaged []*block.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.damaged {
		if s.of(h.Producer).find(h) == nil {
			damaged = append(damaged, h)
		}
	}
	s.damaged = nil
	return damaged
}
