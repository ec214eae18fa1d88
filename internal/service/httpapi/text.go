package httpapi

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/segmentio/asm/base64"
)

// The standard library's encoders take a byte or three at a time, which made them half of what the stream of votes cost.

// vectorBytes is from where on the library's vector instructions pay. It takes 0.25 µs to begin, as it mixes two kinds of them.
const vectorBytes = 512

// base64Pairs has the two digits for each twelve bits.
var base64Pairs = func() (pairs [1 << 12]uint16) {
	var digits [4]byte
	for i := range pairs {
		base64.StdEncoding.Encode(digits[:], []byte{byte(i >> 4), byte(i << 4), 0})
		pairs[i] = binary.LittleEndian.Uint16(digits[:])
	}
	return pairs
}()

// appendBase64 is base64.StdEncoding.AppendEncode, and about three times as fast.
func appendBase64(text, data []byte) []byte {
	start, size := len(text), base64.StdEncoding.EncodedLen(len(data))
	text = slices.Grow(text, size)[:start+size]
	out := text[start:]
	for short := len(data) < vectorBytes; short && len(data) >= 8; data, out = data[6:], out[8:] {
		n, pairs := binary.BigEndian.Uint64(data), &base64Pairs
		binary.LittleEndian.PutUint64(out, uint64(pairs[n>>52])|uint64(pairs[n>>40&0xfff])<<16|uint64(pairs[n>>28&0xfff])<<32|uint64(pairs[n>>16&0xfff])<<48)
	}
	base64.StdEncoding.Encode(out, data)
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

// timeWriter writes whole microseconds in UTC as time.RFC3339Nano does. It works out the date only when the second changes.
type timeWriter struct {
	second int64
	text   []byte
}

func (w *timeWriter) append(text []byte, t time.Time) []byte {
	if second := t.Unix(); second != w.second || w.text == nil {
		w.second, w.text = second, t.AppendFormat(w.text[:0], "2006-01-02T15:04:05")
	}
	text = append(text, w.text...)
	if micros := t.Nanosecond() / 1000; micros > 0 {
		point := len(text)
		text = bytes.TrimRight(strconv.AppendInt(text, int64(1_000_000+micros), 10), "0")
		text[point] = '.'
	}
	return append(text, 'Z')
}
