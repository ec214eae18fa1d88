package store

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// The small files. The format file holds one line of JSON twice, so that damage to one copy loses
// nothing. In format 1 so did the heads and the consumers, which are journals now.
const (
	formatFile    = "format"
	headsFile     = "heads"
	consumersFile = "consumers"
	tempSuffix    = ".tmp"
)

// encodeMeta returns two copies of a payload, each followed by its checksum.
func encodeMeta(payload []byte) []byte {
	return bytes.Repeat(appendSum(bytes.Clone(payload), 0), 2)
}

// decodeMeta returns the payload of an intact copy, or nil, and whether both copies are intact.
func decodeMeta(data []byte) (payload []byte, whole bool) {
	// A copy's length is half the file's, or where the file was cut short, that of its first line.
	half := len(data) / 2
	line := min(len(data), bytes.IndexByte(data, '\n')+1+sumSize)
	for _, candidate := range [][]byte{data[half:], data[:half], data[:line]} {
		if len(candidate) > sumSize && sumMatches(candidate) {
			return candidate[:len(candidate)-sumSize], bytes.Equal(data[:half], data[half:])
		}
	}
	return nil, false
}

func (s *Store) writeMeta(name string, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.replace(name, encodeMeta(append(payload, '\n')))
}

// replace gives a file new content durably. After an error it has the old content or the new.
func (s *Store) replace(name string, content []byte) error {
	if err := s.place(name, content); err != nil {
		return err
	}
	return writeError(s.fs.Sync())
}

// place is replace without the sync of the directory. After an error the file has the old content.
func (s *Store) place(name string, content []byte) error {
	err := writeFile(s.fs, name+tempSuffix, content, true)
	if err == nil {
		err = s.fs.Rename(name+tempSuffix, name)
	}
	if err != nil {
		_ = s.fs.Remove(name + tempSuffix) // it only takes room
	}
	return writeError(err)
}

// noteDamagedFile reports a small file that Open does without, in whole or in part.
func (s *Store) noteDamagedFile(name string) {
	s.stats.DamagedFiles++
	s.stats.DamagedNames = append(s.stats.DamagedNames, name)
}

// readMeta leaves value as it is if the file is not among files.
func (s *Store) readMeta(files map[string]int64, name string, value any) error {
	if _, exists := files[name]; !exists {
		return nil
	}
	data, err := s.readFile(files, name)
	if err != nil {
		return err
	}
	payload, whole := decodeMeta(data)
	if payload == nil || json.Unmarshal(payload, value) != nil {
		return fmt.Errorf("%w: both copies in the file %q", ErrDamaged, name)
	}
	if !whole {
		s.noteDamagedFile(name)
		_ = s.writeMeta(name, json.RawMessage(payload)) // if this fails, the intact copy serves again at the next start
	}
	return nil
}
