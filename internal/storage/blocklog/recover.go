package blocklog

import (
	"errors"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// searchBytes is how much is read at a time in the search for a record.
const searchBytes = 64 << 10

// recovery is one walk through a segment whose table is unfinished.
type recovery struct {
	log     *Log
	segment *Segment
	size    int64 // of its file

	failed  bool            // a read did, so there may be more than was found
	damaged []*Record       // saved, but their bodies do not read back
	torn    []*block.Header // see Found
	dropped int64           // bytes that belong to no record that counts
}

// recover adds to the records of the table, which has tableSize bytes, those that follow in the segment
// and whose save has ended.
func (v *recovery) recover(listed []*Record, tableSize int) ([]*Record, error) {
	from := endOf(listed)
	tableSize -= tableBytes(listed)
	found := v.scan(from)
	v.dropped = max(0, v.size-from)
	disk, name, unsynced := v.log.fs, v.segment.file(segmentSuffix), false
	for _, r := range found {
		// The table grows only after a sync, so its length shows which have returned, whatever has become of its bytes.
		inTable := tableSize > 0
		tableSize -= r.Size()
		// Only the last records can be torn or unsynced: a later one shows that their sync returned.
		if r.Offset >= int64(found[len(found)-1].synced) {
			body, err := v.readBody(r)
			// A block that was made here has not left yet. Behind a hole in its run it would use a number above a lost one.
			behindHole := r.Age == 0 && !inTable && r.Offset > max(int64(r.synced), endOf(listed))
			switch {
			case body == nil && inTable:
				v.damaged = append(v.damaged, r)
			case err != nil || behindHole && v.failed:
				v.failed = true
				continue
			case body == nil || behindHole:
				v.torn = append(v.torn, r.Header)
				continue
			default:
				// After a failed sync the kernel may show bytes that no later sync writes, unless they are written again.
				if err := errors.Join(disk.Overwrite(name, r.Offset, r.copies()), disk.Overwrite(name, r.bodyOffset(), body)); err != nil {
					return nil, err
				}
				unsynced = true
			}
		}
		listed = append(listed, r)
		v.dropped -= r.end() - r.Offset
	}
	if unsynced {
		return listed, vfs.SyncFile(disk, name)
	}
	return listed, nil
}

// checkStaged reads the body of a table's first record, unless that record stands in the segment too. A Stage gets it last,
// so a copy that was made meanwhile has its full length, and holes.
func (v *recovery) checkStaged(first *Record) {
	if first.Offset != 0 || first.Passed || first.end() > v.size {
		return
	}
	if _, ok := parseRecord(v.read(0, MaxRecord)); ok {
		return
	}
	if body, err := v.readBody(first); body == nil && err == nil {
		v.damaged = append(v.damaged, first)
	}
}

// readBody returns nil and no error if the file ends before the body does, or has other bytes there.
func (v *recovery) readBody(r *Record) ([]byte, error) {
	if r.end() > v.size {
		return nil, nil
	}
	r.Segment = v.segment
	return v.log.ReadBody(r)
}

// scan walks from record to record, and returns those that are intact.
func (v *recovery) scan(offset int64) (records []*Record) {
	for offset < v.size {
		if r, ok := parseRecord(v.read(offset, MaxRecord)); ok && r.standsAt(offset) {
			records, offset = append(records, &r), r.end()
		} else {
			offset = v.search(offset + 1)
		}
	}
	return records
}

// search returns the offset of the first record from an offset on, or the segment's size. It reads
// through bodies, which producers choose, so it believes only a record with the store's secret.
func (v *recovery) search(from int64) int64 {
	secret := v.log.secret
	for ; from < v.size && secret != 0; from += searchBytes {
		data := v.read(from, searchBytes+MaxRecord)
		for i := range data {
			if data[i] != tagV1[0] { // with which every tag begins
				continue
			}
			if r, ok := parseRecord(data[i:]); ok && r.secret == secret && r.standsAt(from+int64(i)) {
				return from + int64(i)
			}
		}
	}
	return v.size
}

// read returns up to n bytes of the segment, or none if they cannot be read.
func (v *recovery) read(offset, n int64) []byte {
	data, err := v.log.fs.Read(v.segment.file(segmentSuffix), offset, int(min(n, v.size-offset)))
	if err != nil {
		v.failed = true
		return nil
	}
	return data
}
