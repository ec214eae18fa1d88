package httpapi

import (
	"encoding/binary"
	"slices"

	"github.com/segmentio/asm/base64"
)

// The standard library's encoders take a byte or three at a time, which made them half of what the stream of votes cost.

// appendBase64 is base64.StdEncoding.AppendEncode, with vector instructions.
func appendBase64(text, data []byte) []byte {
	start, size := len(text), base64.StdEncoding.EncodedLen(len(data))
	text = slices.Grow(text, size)[:start+size]
	base64.StdEncoding.Encode(text[start:], data)
	return text
}

// appendHex is hex.AppendEncode for a key or a hash. It makes eight digits at a time.
func appendHex(text []byte, data *[32]byte) []byte {
	const each = 0x0101010101010101 // multiplies a number into all eight bytes
	for i := 0; i < len(data); i += 4 {
		// Spread the four bytes' nibbles over eight bytes.
		n := uint64(binary.BigEndian.Uint32(data[i:]))
		n = (n | n<<16) & 0x0000ffff0000ffff
		n = (n | n<<8) & 0x00ff00ff00ff00ff
		n = (n | n<<4) & (0x0f * each)
		letters := (n + 6*each) >> 4 & each // 1 where a nibble is 10 or more
		text = binary.BigEndian.AppendUint64(text, n+'0'*each+letters*('a'-'0'-10))
	}
	return text
}
