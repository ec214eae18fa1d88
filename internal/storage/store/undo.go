package store

import (
	"errors"
	"fmt"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// UnknownError is a failed save that could not be taken back. The block is not listed in this run,
// but the next Open may find it, unless a later save, Prune or Close has succeeded.
type UnknownError struct {
	Header *block.Header
	cause  error
}

func (e *UnknownError) Error() string { return fmt.Sprintf("%v; %v", e.cause, durable.ErrUnknown) }

func (e *UnknownError) Unwrap() []error { return []error{e.cause, durable.ErrUnknown} }

// failedAppend is a segment that may still hold blocks whose save has failed. While there is one no
// save succeeds, since a producer may be about to save other bytes under the same number.
type failedAppend struct {
	*segment
	tail, table File // table is nil if it cannot list those blocks
}

// abandonTail ends the last segment after a failed append, and takes that back. After a failed sync
// the kernel may show bytes that will never reach the disk, so the file takes no more.
func (s *Store) abandonTail(inTable bool) {
	if s.tail == nil {
		return
	}
	g := s.lastSegment()
	s.tainted = &failedAppend{segment: g, tail: s.tail}
	s.tail = nil
	if inTable {
		s.tainted.table, s.table = s.table, nil
	}
	s.closeTable()
	if s.undoAppend() == nil && g.size == 0 {
		_ = s.removeSegment(g) // Prune tries again
	}
}

// undoAppend returns nil once no later Open can find a block whose save has failed. The caller holds writing.
func (s *Store) undoAppend() error {
	f := s.tainted
	if f == nil {
		return nil
	}
	if f.cut() != nil {
		if err := s.markEnd(f.segment); err != nil {
			return err
		}
	}
	f.close()
	_ = s.replace(f.file(tableSuffix), encodeTable(f.entries)) // else the next Open finishes the table
	f.entries, s.tainted = nil, nil
	return nil
}

// markEnd makes an empty file whose name says where a segment's saved blocks end. It needs no help from the files that have failed.
func (s *Store) markEnd(g *segment) error {
	g.endsAt = new(g.size)
	f, err := s.fs.Append(g.endFile())
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), s.fs.Sync())
}

// cut shortens the table first: a record there without its body would count as a damaged block, and keep its number.
func (f *failedAppend) cut() error {
	if f.table != nil {
		if err := cutFile(f.table, int64(len(encodeTable(f.entries))-sumSize)); err != nil {
			return err
		}
	}
	return cutFile(f.tail, f.size)
}

func (f *failedAppend) close() {
	_ = f.tail.Close() // all that counts was synced
	if f.table != nil {
		_ = f.table.Close()
	}
}

// cutFile shortens a file durably, wherever it has been moved to.
func cutFile(f File, size int64) error {
	if err := f.Truncate(size); err != nil {
		return err
	}
	if err := f.Sync(); !errors.Is(err, ErrRemoved) {
		return err
	}
	return nil
}

// undoConsumers returns nil once the journal holds no change of the consumers that has failed. The caller holds journaling.
func (s *Store) undoConsumers() error {
	if !s.consumerLog.ahead {
		return nil
	}
	if err := s.record(&s.consumerLog, nil, func() any { return s.consumers.Records() }); err != nil {
		return fmt.Errorf("%w; %w", err, durable.ErrUnknown)
	}
	return nil
}
