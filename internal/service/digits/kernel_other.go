//go:build !amd64 || purego

package digits

const hasVectors = false

func encodeHex(*[64]byte, *[32]byte)      { panic("unreachable") }
func decodeHex(*[32]byte, *[64]byte) bool { panic("unreachable") }
func encodeBase64(_, _ []byte)            { panic("unreachable") }
func decodeBase64(_, _ []byte) bool       { panic("unreachable") }
