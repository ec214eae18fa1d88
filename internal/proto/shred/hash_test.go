package shred

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestABodyHasItsOwnHashWhateverMidstatesAreClaimed(t *testing.T) {
	random := make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	rapid.Check(t, func(t *rapid.T) {
		body := random[:rapid.OneOf(rapid.IntRange(1<<20, 1<<20+5000), rapid.IntRange(1<<20, len(random))).Draw(t, "size")]
		hasher, want := NewHasher(len(body)), sha256.Sum256(body)
		for _, upTo := range rapid.SliceOfN(rapid.IntRange(0, len(body)), 0, 5).Draw(t, "steps") {
			hasher.Advance(body[:upTo])
		}
		sum, midstates := hasher.Sum(body)
		if count, _ := block.Segments(len(body)); sum != want || len(midstates) != count {
			t.Fatalf("the chain gives %x and %d midstates", sum, len(midstates))
		}
		claimed := slices.Clone(midstates)
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(claimed)-1), 0, 20).Draw(t, "false") {
			claimed[i] = rapid.SampledFrom(append(midstates[:len(midstates):len(midstates)], block.Midstate{})).Draw(t, "claim")
		}
		if sumWith(body, claimed) != want {
			t.Fatal("the hash is wrong")
		}
		// True midstates do not make other bytes pass.
		other := slices.Clone(body)
		other[rapid.IntRange(0, len(body)-1).Draw(t, "changed")]++
		if sumWith(other, midstates) != sha256.Sum256(other) {
			t.Fatal("a changed body does not get its own hash")
		}
	})
}
