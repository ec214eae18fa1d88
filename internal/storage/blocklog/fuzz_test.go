package blocklog

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

var sampleRecord = Record{nil, &block.Header{Seq: 7, Size: 100, Beta: 3}, time.Hour, time.Minute, 500, 1<<40 + 9, time.Second, 200, true, false}

func FuzzRecord(f *testing.F) {
	f.Add(sampleRecord.append(nil)[:recordSize-vfs.SumSize])
	f.Add([]byte(tagV1))
	f.Fuzz(func(t *testing.T, fields []byte) {
		// With a true checksum, mutations reach the fields.
		for _, data := range [][]byte{fields, vfs.AppendSum(bytes.Clone(fields), 0)} {
			r, ok := parseRecord(data)
			if ok && (!bytes.Equal(r.append(nil), data[:r.Size()]) || r.end() <= r.Offset) {
				t.Fatalf("%x parses as %+v", data, r)
			}
		}
	})
}

func FuzzTable(f *testing.F) {
	f.Add(encodeTable(nil))
	f.Add(encodeTable([]*Record{&sampleRecord, &sampleRecord}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, ok := parseTable(data)
		if ok && !bytes.Equal(encodeTable(records), data) {
			t.Fatalf("%x parses as %+v", data, records)
		}
	})
}
