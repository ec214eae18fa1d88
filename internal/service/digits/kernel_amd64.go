//go:build !purego

package digits

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX2

//go:noescape
func encodeHex(text *[64]byte, data *[32]byte)

//go:noescape
func decodeHex(data *[32]byte, text *[64]byte) bool

// The base64 kernels take whole groups of three bytes and four digits, at least blockGroups of them, and no padding.

//go:noescape
func encodeBase64(text, data []byte)

//go:noescape
func decodeBase64(data, text []byte) bool
