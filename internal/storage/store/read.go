package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// maxDamaged bounds the lists of damaged blocks. The holes in Ranges tell of the rest.
const maxDamaged = 4096

// Read returns a held block's body, which has the header's hash. A block that does not read back
// is set aside and reported by TakeDamaged. It returns when it is saved again, or a Prune can read it.
func (s *Store) Read(h *block.Header) ([]byte, error) {
	for {
		e := s.lookup(h)
		if e == nil {
			return nil, ErrNotFound
		}
		body, err := s.readBody(e)
		if body != nil || err != nil && !unreadable(err) {
			return body, err
		}
		if s.setAside(e, false) {
			if err == nil {
				s.noteGarbled(e)
			}
			_ = s.write(func() error { return s.writeHeads(s.heads()) }) // else the next change of the heads records it
			// If its file is gone, so are its neighbours, and they are fetched together. Prune tries again.
			_ = s.write(s.checkFiles)
			return nil, fmt.Errorf("block %d of %s is %w", h.Seq, h.Producer, ErrDamaged)
		}
		// The record was pruned or replaced while it was being read.
	}
}

// readBody returns nil and no error if it has read other bytes than the body.
func (s *Store) readBody(e *entry) ([]byte, error) {
	body, err := s.fs.Read(e.segment.file(segmentSuffix), e.bodyOffset(), int(e.header.Size))
	if err != nil || s.opts.Suite.Sum(body) != e.header.Hash {
		return nil, err
	}
	return body, nil
}

// checkFiles finds the files that were removed or cut short under the store, or are back. Blocks that are
// absent are set aside, and what the small files said is written again. The caller holds writing.
func (s *Store) checkFiles() error {
	files, err := s.fs.List()
	if err != nil && !errors.Is(err, ErrRemoved) {
		return err
	}
	if err == nil {
		err = s.retryUnread(files)
	}
	s.mu.Lock()
	for _, g := range s.segments {
		s.resize(g, g.size, files[g.file(segmentSuffix)])
	}
	s.mu.Unlock()
	blocksLost := s.setAbsentAside()
	if files == nil {
		return err
	}

	lost := func(j *journal) bool {
		size := files[j.name+journalSuffix]
		return size != UnknownSize && size < int64(j.size)
	}
	s.journaling.Lock()
	if size := files[ReserveFile]; size != UnknownSize {
		s.reserved.Store(size)
	}
	if _, exists := files[formatFile]; !exists {
		s.upgraded.Store(false)
	}
	if len(s.consumers) > 0 && (lost(&s.consumerLog) || files[consumersFile] == 0 && files[consumersFile+journalSuffix] == 0) {
		err = errors.Join(err, s.replaceConsumers(s.consumers))
	}
	if _, marked := files[consumersMarker]; !marked && len(s.consumers) > 0 && err == nil {
		err = s.markConsumers()
	}
	err = errors.Join(err, s.undoConsumers())
	headsLost := lost(&s.headLog)
	s.journaling.Unlock()
	if blocksLost || headsLost {
		err = errors.Join(err, s.writeHeads(s.heads()))
	}
	return err
}

// setAbsentAside sets aside the blocks that lie beyond what is left of their segments, and reports whether
// there were any. The caller holds writing.
func (s *Store) setAbsentAside() bool {
	if !slices.ContainsFunc(s.segments, func(g *segment) bool { return g.absent > 0 }) {
		return false
	}
	var absent []*entry
	for _, h := range s.all() {
		s.mu.RLock()
		for _, e := range h.entries {
			if e.end() > e.segment.present() {
				absent = append(absent, e)
			}
		}
		s.mu.RUnlock()
	}
	for _, e := range absent {
		s.setAside(e, true)
	}
	return len(absent) > 0
}
