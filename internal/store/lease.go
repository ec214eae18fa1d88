package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
)

const (
	// MaxVoteSpans is how many spans a Lease holds.
	MaxVoteSpans = 15
	// leaseSize is one copy of a lease without its checksum. Two copies with theirs fill a sector.
	leaseSize = 8 + 4 + MaxVoteSpans*16
)

// leaseFiles are written in turn, so that a torn write leaves the other.
var leaseFiles = [2]string{"lease.0", "lease.1"}

// VoteSpan is the vote times from From up to, but without, Until.
type VoteSpan struct{ From, Until uint64 }

// Lease keeps the spans of time whose votes the node may have delivered. Its files never change
// size, so that saving takes one sync and no free space. It shares no lock with the blocks, and is
// for one goroutine at a time.
type Lease struct {
	fs FS
	// The latest record that is whole, and the file that holds it.
	leaseRecord
	newest int
	// intact says which files had a record at Open or have been given one.
	intact [2]bool
	// prepared says that both have, durably.
	prepared bool
}

type leaseRecord struct {
	serial uint64
	spans  []VoteSpan // sorted, and apart from each other
}

func (r leaseRecord) encode() []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, leaseSize), r.serial)
	b = binary.BigEndian.AppendUint32(b, uint32(len(r.spans)))
	for _, s := range r.spans {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.From), s.Until)
	}
	return encodeMeta(b[:leaseSize])
}

func parseLease(b []byte) (r leaseRecord, ok bool) {
	if len(b) != leaseSize || binary.BigEndian.Uint32(b[8:]) > MaxVoteSpans {
		return r, false
	}
	r.serial = binary.BigEndian.Uint64(b)
	for i := range int(binary.BigEndian.Uint32(b[8:])) {
		s := VoteSpan{binary.BigEndian.Uint64(b[12+16*i:]), binary.BigEndian.Uint64(b[20+16*i:])}
		if s.From >= s.Until || i > 0 && s.From <= r.spans[i-1].Until {
			return leaseRecord{}, false
		}
		r.spans = append(r.spans, s)
	}
	return r, true
}

// Lease returns the store's lease. Its user stops before the store is closed.
func (s *Store) Lease() *Lease { return &s.lease }

// loadLease takes the later of the two records. With neither, the node is as one with a new disk.
func (s *Store) loadLease(files map[string]int64) error {
	l := &s.lease
	l.fs = s.fs
	for i, name := range leaseFiles {
		if files[name] == 0 {
			continue
		}
		data, err := s.fs.Read(name, 0, int(files[name]))
		if err != nil && !unreadable(err) {
			return err
		}
		payload, whole := decodeMeta(data)
		r, ok := parseLease(payload)
		if l.intact[i] = ok && len(data) == 2*(leaseSize+sumSize); !l.intact[i] || !whole {
			s.stats.DamagedFiles++
		}
		if l.intact[i] && r.serial >= l.serial {
			l.leaseRecord, l.newest = r, i
		}
	}
	_ = l.prepare() // a full disk must not stop the start, and Save tries again
	return nil
}

// prepare takes the files' space while there is some.
func (l *Lease) prepare() error {
	if l.prepared {
		return nil
	}
	// A killed process may have left the newest record unsynced, and the next write spoils the other.
	if l.intact[l.newest] {
		if err := syncFile(l.fs, leaseFiles[l.newest]); err != nil {
			return err
		}
	}
	for i, name := range leaseFiles {
		if !l.intact[i] {
			if err := writeFile(l.fs, name, l.encode(), true); err != nil {
				return err
			}
			l.intact[i] = true
		}
	}
	err := l.fs.Sync()
	l.prepared = err == nil
	return err
}

// Spans returns the spans that were saved last.
func (l *Lease) Spans() []VoteSpan { return l.spans }

// Save durably replaces the spans, which are sorted, apart, and at most MaxVoteSpans. After an error
// a restart finds the old ones or the new.
func (l *Lease) Save(spans []VoteSpan) error {
	if len(spans) > MaxVoteSpans {
		return errors.New("too many spans for a lease")
	}
	r := leaseRecord{l.serial + 1, slices.Clone(spans)}
	err := l.prepare()
	if err == nil {
		err = l.fs.Overwrite(leaseFiles[1-l.newest], r.encode())
	}
	if errors.Is(err, fs.ErrNotExist) {
		l.intact[1-l.newest], l.prepared = false, false
	} else if err == nil {
		l.leaseRecord, l.newest = r, 1-l.newest
	}
	return writeError(err)
}
