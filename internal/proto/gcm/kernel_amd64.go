//go:build !purego

package gcm

import "github.com/klauspost/cpuid/v2"

var supported = cpuid.CPU.Supports(cpuid.AESNI, cpuid.CLMUL, cpuid.AVX2, cpuid.VAES, cpuid.VPCLMULQDQ)

// blockNumbers has the counter blocks of a zero nonce, from the mask of the tag on.
//
//nolint:unused // the assembly reads it
var blockNumbers = func() (blocks [1 + maxBlocks][blockSize]byte) {
	for i := range blocks {
		blocks[i][blockSize-1] = byte(i + 1)
	}
	return blocks
}()

// seal is Key.Seal for the lengths that suit it. It reads the first and the last edge bytes of the text from the packet, and the rest
// from a source, of which it is given the last byte.
//
//go:noescape
func seal(t *tables, packet, sourceLast *byte, head, text int, counter uint32)

// open is Key.Open for the lengths that suit it, but decrypts a false packet too.
//
//go:noescape
func open(t *tables, packet *byte, head, text int, counter uint32) bool

// multiply takes a power that is in its place in the tables.
//
//go:noescape
func multiply(product, factor, power *element)

// subWord puts each byte through the S-box.
func subWord(w uint32) uint32
