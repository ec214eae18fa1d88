//go:build amd64 && !purego

package edbatch

import (
	"crypto/sha512"
	"encoding/binary"
	"math/bits"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// textSize has room for R, A, the largest vote and SHA-512's padding. It is also in gen/sha512.go.
	textSize = 10 * sha512.BlockSize
	// minPadding is the byte 0x80 and a length of 128 bits.
	minPadding = 17
)

// initialState is from FIPS 180-4, section 5.3.5.
var initialState = func() (state [8][lanes]uint64) {
	for i, word := range [8]uint64{
		0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
		0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
	} {
		for lane := range lanes {
			state[i][lane] = word
		}
	}
	return state
}()

// hasher computes SHA-512(R, A, message) for up to eight votes.
type hasher struct {
	state [8][lanes]uint64
	texts [lanes][textSize]byte
	left  [lanes]int64 // minus the blocks that each lane has yet to hash
	long  []byte       // the text of a large vote
}

// hash leaves the result in state.
func (h *hasher) hash(domain []byte, votes []*wire.Vote) {
	var long uint // the lanes whose texts have no room
	most := 0
	h.state, h.left = initialState, [lanes]int64{}
	for lane, v := range votes {
		size := 64 + v.SignedSize(domain)
		blocks := (size + minPadding + sha512.BlockSize - 1) / sha512.BlockSize
		if blocks*sha512.BlockSize > textSize {
			long |= 1 << lane
			continue
		}
		text := h.texts[lane][:blocks*sha512.BlockSize]
		copy(text[:32], v.Sig[:32])
		copy(text[32:64], v.Voter[:])
		v.AppendSigned(text[:64], domain)
		text[size] = 0x80
		clear(text[size+1:])
		binary.BigEndian.PutUint64(text[len(text)-8:], uint64(8*size))
		h.left[lane], most = -int64(blocks), max(most, blocks)
	}
	for block := range most {
		asm.hashBlock(&h.state, &h.texts[0][block*sha512.BlockSize], &h.left)
		for lane := range h.left {
			h.left[lane]++
		}
	}
	for ; long != 0; long &= long - 1 {
		lane := bits.TrailingZeros(long)
		v := votes[lane]
		h.long = v.AppendSigned(append(append(h.long[:0], v.Sig[:32]...), v.Voter[:]...), domain)
		h.setLane(lane, sha512.Sum512(h.long))
	}
}

func (h *hasher) setLane(lane int, sum [sha512.Size]byte) {
	for i := range h.state {
		h.state[i][lane] = binary.BigEndian.Uint64(sum[8*i:])
	}
}

// digest gives a lane's hash as Ed25519 reads it: least significant byte first.
func (h *hasher) digest(lane int, out *uint512) {
	for i := range out {
		out[i] = bits.ReverseBytes64(h.state[i][lane])
	}
}
