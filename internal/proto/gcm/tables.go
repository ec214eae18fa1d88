package gcm

import (
	"crypto/aes"
	"encoding/binary"
	"math/bits"
)

// maxBlocks is the most that are hashed: the clear part, the text and the lengths. It is a whole number of the vector code's steps.
const maxBlocks = 80

// element is one of POLYVAL's field, low half first. Appendix A of RFC 8452 says how GHASH is computed in that.
type element struct{ low, high uint64 }

// tables is what the vector code needs of a key. A packet is so short that they hold every power of the hash key that it needs,
// and one reduction is enough.
type tables struct {
	roundKeys [60]uint32
	// powers descends from the hash key to the power of maxBlocks to the key itself. The last is there to be read, and is zero.
	powers [maxBlocks + 1]element
	// folded has the sum of the halves of each power as its low half.
	folded [maxBlocks + 1]element
}

func newTables(secret [32]byte) *tables {
	t := new(tables)
	for i := range t.roundKeys { // FIPS 197, section 5.2, on little-endian words
		switch w := &t.roundKeys; {
		case i < 8:
			w[i] = binary.LittleEndian.Uint32(secret[4*i:])
		case i%8 == 0:
			w[i] = w[i-8] ^ bits.RotateLeft32(subWord(w[i-1]), -8) ^ 1<<(i/8-1)
		case i%8 == 4:
			w[i] = w[i-8] ^ subWord(w[i-1])
		default:
			w[i] = w[i-8] ^ w[i-1]
		}
	}
	power := hashKey(secret)
	for i := maxBlocks - 1; i >= 0; i-- {
		t.powers[i], t.folded[i].low = power, power.low^power.high
		multiply(&power, &power, &t.powers[maxBlocks-1])
	}
	return t
}

// hashKey returns POLYVAL's key, which is GHASH's times x.
func hashKey(secret [32]byte) element {
	var h [blockSize]byte
	block, _ := aes.NewCipher(secret[:]) // the length is right
	block.Encrypt(h[:], h[:])
	high, low := binary.BigEndian.Uint64(h[:]), binary.BigEndian.Uint64(h[8:])
	carry := -(high >> 63)
	return element{low: low<<1 ^ carry&1, high: (high<<1 | low>>63) ^ carry&(0xc2<<56)}
}
