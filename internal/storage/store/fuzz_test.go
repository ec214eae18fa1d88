package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// EncodeMeta lets the tests outside the package write small files.
var EncodeMeta = encodeMeta

var sampleRecord = record{&block.Header{Seq: 7, Size: 100, Beta: 3}, time.Hour, time.Minute, 500, 200, 1<<40 + 9, time.Second, true}

func FuzzRecord(f *testing.F) {
	f.Add(sampleRecord.append(nil)[:recordSize-sumSize])
	f.Add([]byte(tagV1))
	f.Fuzz(func(t *testing.T, fields []byte) {
		// With a true checksum, mutations reach the fields.
		for _, data := range [][]byte{fields, appendSum(bytes.Clone(fields), 0)} {
			r, ok := parseRecord(data)
			if ok && (!bytes.Equal(r.append(nil), data[:r.size()]) || r.end() <= r.offset) {
				t.Fatalf("%x parses as %+v", data, r)
			}
		}
	})
}

func FuzzTable(f *testing.F) {
	f.Add(encodeTable(nil))
	f.Add(encodeTable([]*entry{{record: sampleRecord}, {record: sampleRecord}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, ok := parseTable(data)
		var entries []*entry
		for _, r := range records {
			entries = append(entries, &entry{record: r})
		}
		if ok && !bytes.Equal(encodeTable(entries), data) {
			t.Fatalf("%x parses as %+v", data, records)
		}
	})
}

func FuzzMeta(f *testing.F) {
	f.Add([]byte(`{"larkcast_store":1}`), uint(3), byte(1))
	f.Add(encodeMeta([]byte("[]\n")), uint(0), byte(0))
	f.Fuzz(func(t *testing.T, data []byte, at uint, mask byte) {
		if payload, _ := decodeMeta(data); !bytes.Contains(data, payload) {
			t.Fatalf("%x holds %x", data, payload)
		}
		line := append(bytes.ReplaceAll(data, []byte("\n"), nil), '\n')
		file := encodeMeta(line)
		file[at%uint(len(file))] ^= mask
		if payload, whole := decodeMeta(file); !bytes.Equal(payload, line) || whole != (mask == 0) {
			t.Fatalf("%q with one damaged byte reads as %q, whole: %v", line, payload, whole)
		}
	})
}
