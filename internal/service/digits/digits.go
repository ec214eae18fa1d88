// Package digits writes and reads hex and base64 for the stream of votes, with AVX2 where there is that.
//
// The standard library takes a byte or three at a time, which was half of what the stream cost at either end.
// Other libraries' vectors pay only from about 512 bytes on, and a vote is shorter.
package digits

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"slices"
)

// blockGroups is how many groups of three bytes and four digits fill a vector.
const blockGroups = 8

// AppendHex is hex.AppendEncode for a key or a hash.
func AppendHex(text []byte, data *[32]byte) []byte {
	if !hasVectors {
		return appendHexInWords(text, data)
	}
	start := len(text)
	text = slices.Grow(text, 64)[:start+64]
	encodeHex((*[64]byte)(text[start:]), data)
	return text
}

// ParseHex reads what AppendHex writes, and reports whether text is that. Capitals are not.
func ParseHex(data *[32]byte, text *[64]byte) bool {
	if hasVectors {
		return decodeHex(data, text)
	}
	_, err := hex.Decode(data[:], text[:])
	return err == nil && !bytes.ContainsAny(text[:], "ABCDEF")
}

// AppendBase64 is base64.StdEncoding.AppendEncode.
func AppendBase64(text, data []byte) []byte {
	if groups := len(data) / 3; hasVectors && groups >= blockGroups {
		start := len(text)
		text = slices.Grow(text, 4*groups+4)[:start+4*groups]
		encodeBase64(text[start:], data[:3*groups])
		data = data[3*groups:]
	}
	return appendBase64InWords(text, data)
}

// AppendParsedBase64 is base64.StdEncoding.AppendDecode.
func AppendParsedBase64(data, text []byte) ([]byte, error) {
	if groups := (len(text) - 1) / 4; hasVectors && groups >= blockGroups { // the last group may be padded
		start := len(data)
		data = slices.Grow(data, 3*groups+3)
		if decodeBase64(data[start:start+3*groups], text[:4*groups]) {
			data, text = data[:start+3*groups], text[4*groups:]
		}
	}
	return base64.StdEncoding.AppendDecode(data, text)
}
