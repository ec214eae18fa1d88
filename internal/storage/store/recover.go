package store

import (
	"errors"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// searchBytes is how much is read at a time in the search for a record.
const searchBytes = 64 << 10

// recoverSegment adds to the records of an unfinished table, of tableBytes, those that follow in the segment
// and whose save has ended. It also returns those of them whose bodies it has found damaged.
func (s *Store) recoverSegment(g *segment, listed []record, tableBytes int) (all, damaged []record, err error) {
	var from int64
	for _, r := range listed {
		from, tableBytes = r.end(), tableBytes-r.size()
	}
	found, err := s.scan(g, from)
	if err != nil {
		return nil, nil, err
	}
	s.stats.DroppedBytes += max(0, g.size-from)
	name, unsynced := g.file(segmentSuffix), false
	for _, r := range found {
		// The table grows only after a sync, so its length shows which have returned, whatever has become of its bytes.
		inTable := tableBytes > 0
		tableBytes -= r.size()
		// Only the last records can be torn or unsynced: a later one shows that their sync returned.
		if r.offset >= found[len(found)-1].synced {
			body, err := s.readBody(&entry{record: r, segment: g})
			switch {
			case err != nil:
				return nil, nil, err
			case body == nil && inTable:
				damaged = append(damaged, r)
			case body == nil:
				s.torn = append(s.torn, r.header)
				continue
			default:
				// After a failed sync the kernel may show bytes that no later sync writes, unless they are written again.
				if err := errors.Join(s.fs.Overwrite(name, r.offset, r.copies()), s.fs.Overwrite(name, r.bodyOffset(), body)); err != nil {
					return nil, nil, err
				}
				unsynced = true
			}
		}
		listed = append(listed, r)
		s.stats.DroppedBytes -= r.end() - r.offset
	}
	if unsynced {
		err = syncFile(s.fs, name)
	}
	return listed, damaged, err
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

// scan walks from record to record, and returns those that are intact.
func (s *Store) scan(g *segment, offset int64) (records []record, err error) {
	for offset < g.size {
		data, err := s.readPart(g, offset, maxRecord)
		if err != nil {
			return nil, err
		}
		if r, ok := parseRecord(data); ok && r.standsAt(offset) {
			records, offset = append(records, r), r.end()
		} else if offset, err = s.search(g, offset+1); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// search returns the offset of the first record from an offset on, or the segment's size. It reads
// through bodies, which producers choose, so it believes only a record with the store's secret.
func (s *Store) search(g *segment, from int64) (int64, error) {
	for ; from < g.size && s.opts.Secret != 0; from += searchBytes {
		data, err := s.readPart(g, from, searchBytes+maxRecord)
		if err != nil {
			return 0, err
		}
		for i := range data {
			if r, ok := parseRecord(data[i:]); ok && r.secret == s.opts.Secret && r.standsAt(from+int64(i)) {
				return from + int64(i), nil
			}
		}
	}
	return g.size, nil
}

// readPart returns up to n bytes of a segment, or none if they are lost.
func (s *Store) readPart(g *segment, offset, n int64) ([]byte, error) {
	data, err := s.fs.Read(g.file(segmentSuffix), offset, int(min(n, g.size-offset)))
	if unreadable(err) {
		return nil, nil
	}
	return data, err
}
