package digits

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
)

// These encoders are for processors without AVX2. They make eight digits at a time in a word.

// base64Pairs has the two digits for each twelve bits.
var base64Pairs = func() (pairs [1 << 12]uint16) {
	var digits [4]byte
	for i := range pairs {
		base64.StdEncoding.Encode(digits[:], []byte{byte(i >> 4), byte(i << 4), 0})
		pairs[i] = binary.LittleEndian.Uint16(digits[:])
	}
	return pairs
}()

func appendBase64InWords(text, data []byte) []byte {
	text = slices.Grow(text, base64.StdEncoding.EncodedLen(len(data)))
	for ; len(data) >= 8; data = data[6:] {
		n, pairs := binary.BigEndian.Uint64(data), &base64Pairs
		text = binary.LittleEndian.AppendUint64(text, uint64(pairs[n>>52])|uint64(pairs[n>>40&0xfff])<<16|uint64(pairs[n>>28&0xfff])<<32|uint64(pairs[n>>16&0xfff])<<48)
	}
	return base64.StdEncoding.AppendEncode(text, data)
}

func appendHexInWords(text []byte, data *[32]byte) []byte {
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
