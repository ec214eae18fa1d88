package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
)

const (
	fallbackUnit = 4 << 10
	// The most that a consumer's name and one of its positions take in a fallback file, with both copies.
	maxNameBytes, maxMarkBytes = 300, 600
)

var fallbackFiles = [2]string{consumersFile + ".a", consumersFile + ".b"}

// fallback takes the consumers while the disk has no room for their journal. Another program can take the room that the
// reserve frees, so these files are filled ahead and written in place. They take turns, so a torn write spares the last state.
//
// Invariant: it adds no consumer to the journal's, so losing it keeps more blocks and never fewer.
type fallback struct {
	sizes   [2]atomic.Int64
	turn    int    // the file that is written next
	writes  uint64 // over all runs, failed ones included
	inForce bool   // the journal is out of date
}

// fallbackState is the content of a fallback file. It is in force beside the snapshot whose checksum it
// has, unless that snapshot was made later.
type fallbackState struct {
	Snapshot  string           `json:"snapshot"`
	Write     uint64           `json:"write"`
	Consumers []consumerRecord `json:"consumers"`
}

// fallbackNeeded is room for every consumer to acknowledge blocks of every producer.
func (s *Store) fallbackNeeded() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	size := 0
	for _, marks := range s.consumers {
		foreign := max(0, len(marks)-len(s.producers))
		size += maxNameBytes + (len(s.producers)+1)*maxMarkBytes + foreign*markBytes
	}
	return int64((size + fallbackUnit - 1) / fallbackUnit * fallbackUnit)
}

func (f *fallback) room() int64 { return min(f.sizes[0].Load(), f.sizes[1].Load()) }

// measure takes the files' sizes from a listing.
func (f *fallback) measure(files map[string]int64) {
	for i, name := range fallbackFiles {
		if size := files[name]; size != UnknownSize {
			f.sizes[i].Store(size)
		}
	}
}

// writeFallback makes the consumers durable after their journal has failed with the error full. After an
// error the disk has the old state, or else the journal is marked as ahead. The caller holds journaling.
func (s *Store) writeFallback(records []consumerRecord, full error) error {
	f, j := &s.fallback, &s.consumerLog
	name := fallbackFiles[f.turn]
	content := appendLines(nil, snapshotLine, fallbackState{j.sum, f.writes + 1, records})
	if j.sum == "" || int64(len(content)) > f.sizes[f.turn].Load() {
		return full
	}
	if err := s.fs.Sync(); err != nil { // for the file's name
		return writeError(err)
	}
	f.writes++
	if err := s.fs.Overwrite(name, 0, content); err != nil {
		// A file system that copies on write refuses this too, and changes nothing.
		found, unread := s.fs.Read(name, 0, len(content))
		j.ahead = j.ahead || unread != nil || parseFallback(found).Write == f.writes
		return writeError(err)
	}
	if err := syncFile(s.fs, name); err != nil {
		j.ahead = true
		return writeError(err)
	}
	j.ahead = false
	f.inForce = true
	f.turn = 1 - f.turn
	return nil
}

// parseFallback returns the state that a file has, or the zero one.
func parseFallback(data []byte) (state fallbackState) {
	if values, _ := parseLines(data); values == nil || json.Unmarshal(values[0], &state) != nil {
		return fallbackState{}
	}
	return state
}

// readFallback returns what has been written to a file. One that has only ever been filled is not read through.
func (s *Store) readFallback(files map[string]int64, name string) ([]byte, error) {
	const peek = 8
	if start, err := s.fs.Read(name, 0, peek); err == nil && bytes.Equal(start, zeros[:peek]) {
		return nil, nil
	}
	data, err := s.readFile(files, name)
	return bytes.TrimRight(data, "\x00"), err
}

// loadFallback runs after the journal has been read, and replaces its consumers if they are out of date.
func (s *Store) loadFallback(files map[string]int64) error {
	f := &s.fallback
	f.measure(files)
	for i, name := range fallbackFiles {
		if _, exists := files[name]; !exists {
			continue
		}
		data, err := s.readFallback(files, name)
		if err != nil {
			return fmt.Errorf("%w; if that lasts, remove the file, and consumers may get some blocks again", err)
		}
		state := parseFallback(data)
		if state.Write <= f.writes {
			continue
		}
		f.writes = state.Write
		if state.Snapshot != s.consumerLog.sum {
			continue
		}
		// A killed process may have left it unsynced.
		if err := errors.Join(s.fs.Overwrite(name, 0, data), syncFile(s.fs, name)); err != nil {
			return err
		}
		clear(s.consumers)
		s.applyConsumers(state.Consumers)
		f.inForce = true
		f.turn = 1 - i
	}
	return nil
}

// leaveFallback brings the journal up to date, if there is room by now. The caller holds journaling.
func (s *Store) leaveFallback() {
	if s.fallback.inForce {
		_ = s.journalConsumers(s.consumers, nil) // else the fallback stays in force
	}
}
