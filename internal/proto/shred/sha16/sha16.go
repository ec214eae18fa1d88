// Package sha16 computes the SHA-256 of many messages, sixteen at a time on processors with AVX-512, and else two.
// One message cannot keep a processor busy, since each round needs the result of the last.
package sha16

import (
	"crypto/sha256"
	"encoding/binary"
)

//go:generate go run -C ../gen ./sha16 -out ../sha16/compress_amd64.s -stubs ../sha16/compress_amd64.go -pkg sha16

const (
	// Lanes is how many messages are hashed for the price of one.
	Lanes = 16
	// fewest is the number of messages below which the SHA instructions are faster.
	fewest = 5
)

var initial = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// Sum hashes each message into the same place of sums. It is fastest for neighbours of one length that is
// a multiple of 64.
func Sum(sums [][sha256.Size]byte, messages [][]byte) {
	for len(messages) > 0 {
		n := alike(messages)
		if size := len(messages[0]); together(n) && size > 0 && size%sha256.BlockSize == 0 {
			sumTogether(sums[:n], messages[:n])
		} else {
			for i, message := range messages[:n] {
				sums[i] = sha256.Sum256(message)
			}
		}
		sums, messages = sums[n:], messages[n:]
	}
}

// together reports whether so many messages are faster in this package's assembly than one by one.
func together(count int) bool { return hasVectors && count >= fewest || hasPairs && count >= 2 }

// compressFirst is compress for at least the first count lanes, which go together.
func compressFirst(count int, state *[8][Lanes]uint32, messages *[Lanes]*byte, bytes int) {
	if hasVectors && count >= fewest {
		compress(state, messages, bytes)
		return
	}
	order := [8]int{5, 4, 1, 0, 7, 6, 3, 2}
	for lane := 0; lane < count; lane += 2 {
		var pair [2][8]uint32
		for i, word := range &order {
			pair[0][i], pair[1][i] = state[word][lane], state[word][lane+1]
		}
		compressPair(&pair, messages[lane], messages[lane+1], bytes)
		for i, word := range &order {
			state[word][lane], state[word][lane+1] = pair[0][i], pair[1][i]
		}
	}
}

// alike counts the leading messages of one length, up to Lanes.
func alike(messages [][]byte) int {
	n := 1
	for n < min(len(messages), Lanes) && len(messages[n]) == len(messages[0]) {
		n++
	}
	return n
}

func sumTogether(sums [][sha256.Size]byte, messages [][]byte) {
	size := len(messages[0])
	padding := [sha256.BlockSize]byte{0x80}
	binary.BigEndian.PutUint64(padding[sha256.BlockSize-8:], 8*uint64(size))
	var (
		state            [8][Lanes]uint32
		starts, paddings [Lanes]*byte
	)
	for lane := range Lanes {
		starts[lane] = &messages[min(lane, len(messages)-1)][0] // spare lanes repeat the last message
		paddings[lane] = &padding[0]
		for word := range state {
			state[word][lane] = initial[word]
		}
	}
	compressFirst(len(messages), &state, &starts, size)
	compressFirst(len(messages), &state, &paddings, len(padding))
	for lane := range sums {
		for word := range state {
			binary.BigEndian.PutUint32(sums[lane][4*word:], state[word][lane])
		}
	}
}
