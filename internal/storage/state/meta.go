package state

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// formatFile holds one line of JSON twice. In format 1 so did the files that are journals now.
const formatFile = "format"

// encodeMeta returns two copies of a payload, each followed by its checksum.
func encodeMeta(payload []byte) []byte {
	return bytes.Repeat(vfs.AppendSum(bytes.Clone(payload), 0), 2)
}

// decodeMeta returns the payload of an intact copy, or nil, and whether both copies are intact.
func decodeMeta(data []byte) (payload []byte, whole bool) {
	// A copy's length is half the file's, or where the file was cut short, that of its first line.
	half := len(data) / 2
	line := min(len(data), bytes.IndexByte(data, '\n')+1+vfs.SumSize)
	for _, candidate := range [][]byte{data[half:], data[:half], data[:line]} {
		if len(candidate) > vfs.SumSize && vfs.SumMatches(candidate) {
			return candidate[:len(candidate)-vfs.SumSize], bytes.Equal(data[:half], data[half:])
		}
	}
	return nil, false
}

func (s *Files) writeMeta(name string, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return vfs.Replace(s.fs, name, encodeMeta(append(payload, '\n')))
}

// readMeta leaves value as it is if the file is not among files.
func (s *Files) readMeta(files map[string]int64, name string, value any) error {
	if _, exists := files[name]; !exists {
		return nil
	}
	data, err := vfs.ReadFile(s.fs, files, name)
	if err != nil {
		return err
	}
	payload, whole := decodeMeta(data)
	if payload == nil || json.Unmarshal(payload, value) != nil {
		return fmt.Errorf("%w: both copies in the file %q", vfs.ErrDamaged, name)
	}
	if !whole {
		s.Damaged = append(s.Damaged, name)
		_ = s.writeMeta(name, json.RawMessage(payload)) // if this fails, the intact copy serves again at the next start
	}
	return nil
}
