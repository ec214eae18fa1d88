package shred

import (
	"crypto/sha256"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/parallel"
	"github.com/larkcast/larkcast/internal/proto/shred/sha16"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Batch is how many shreds are hashed together.
const Batch = sha16.Lanes

// DigestOf hashes a shred.
func DigestOf(data []byte) block.Digest {
	sum := sha256.Sum256(data)
	return block.Digest(sum[:])
}

// digestsOf hashes up to Batch shreds.
func digestsOf(shreds [][]byte) (digests [Batch]block.Digest) {
	var sums [Batch][sha256.Size]byte
	sha16.Sum(sums[:], shreds)
	for i := range shreds {
		digests[i] = block.Digest(sums[i][:])
	}
	return digests
}

// fillDigests hashes the shreds whose digests are still zero.
func fillDigests(digests []block.Digest, shred func(index int) []byte) {
	parallel.Ranges(len(digests), len(shred(0)), func(first, end int) { fillDigestsFrom(first, digests[:end], shred) })
}

func fillDigestsFrom(next int, digests []block.Digest, shred func(index int) []byte) {
	for next < len(digests) {
		var (
			indexes [Batch]int
			shreds  [Batch][]byte
			count   int
		)
		for ; next < len(digests) && count < Batch; next++ {
			if digests[next] == (block.Digest{}) {
				indexes[count], shreds[count] = next, shred(next)
				count++
			}
		}
		found := digestsOf(shreds[:count])
		for i, index := range indexes[:count] {
			digests[index] = found[i]
		}
	}
}

// HashAhead works out the digests of the full shreds among datagrams that have been opened, so that no Check need.
func HashAhead(batch []wire.Datagram) {
	var (
		shreds [Batch]*wire.Shred
		data   [Batch][]byte
	)
	for len(batch) > 0 {
		n := 0
		for ; len(batch) > 0 && n < Batch; batch = batch[1:] {
			if o := batch[0].Opened; o != nil && o.Shred.Data != nil {
				shreds[n], data[n] = &o.Shred, o.Shred.Data
				n++
			}
		}
		digests := digestsOf(data[:n])
		for i, s := range shreds[:n] {
			s.Digest = digests[i]
		}
	}
}
