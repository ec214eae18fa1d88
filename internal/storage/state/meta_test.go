package state

import (
	"bytes"
	"testing"
)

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
