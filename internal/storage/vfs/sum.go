package vfs

import (
	"encoding/binary"
	"hash/crc32"
)

// SumSize is the length of a checksum.
const SumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum is the checksum of all the store's files.
func Sum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// AppendSum appends the checksum of b[start:].
func AppendSum(b []byte, start int) []byte {
	return binary.BigEndian.AppendUint32(b, Sum(b[start:]))
}

// SumMatches reports whether b ends with the checksum of the rest of it.
func SumMatches(b []byte) bool {
	n := len(b) - SumSize
	return n >= 0 && Sum(b[:n]) == binary.BigEndian.Uint32(b[n:])
}
