package suite

import (
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/edbatch"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A batch that the vector verifier does not vouch for is cut into parts, and so are those, down to
// smallestPart or its smallest batch. There the library judges each vote. More parts make a lone forgery
// dearer, and fewer make more rounds when all votes are forged. journal/vector-verifier.md has the costs.
const (
	parts        = 8
	smallestPart = 4
)

// VoteVerifier names what verifies votes in this process, with the reason if that is the slower library.
func VoteVerifier() string {
	choice, err := edbatch.Chosen()
	if err != nil {
		return fmt.Sprintf("library (%v)", err)
	}
	return choice.Name
}

// allValid is the answer for a good batch, which so needs no allocation.
var allValid = slices.Repeat([]bool{true}, 4096)

func (a actual) VerifyVotes(domain []byte, votes []*wire.Vote) []bool {
	n := len(votes)
	choice, err := edbatch.Chosen()
	if err != nil || n < choice.SmallestBatch {
		return a.Verify(claimsOf(domain, votes))
	}
	if !a.vector.AllValid(domain, votes) {
		return a.sift(make([]bool, 0, n), domain, votes, max(smallestPart, choice.SmallestBatch))
	}
	if n > len(allValid) {
		return slices.Repeat([]bool{true}, n)
	}
	return allValid[:n:n]
}

// sift appends the verdicts on votes that the vector verifier did not vouch for.
func (a actual) sift(verdicts []bool, domain []byte, votes []*wire.Vote, smallest int) []bool {
	if len(votes) <= smallest {
		for claim := range slices.Chunk(claimsOf(domain, votes), 1) {
			verdicts = append(verdicts, a.Verify(claim)...)
		}
		return verdicts
	}
	for part := range slices.Chunk(votes, max(smallest, (len(votes)+parts-1)/parts)) {
		if !a.vector.AllValid(domain, part) {
			verdicts = a.sift(verdicts, domain, part, smallest)
			continue
		}
		for range part {
			verdicts = append(verdicts, true)
		}
	}
	return verdicts
}

func claimsOf(domain []byte, votes []*wire.Vote) []Signed {
	size := 0
	for _, v := range votes {
		size += v.SignedSize(domain)
	}
	claims, signed := make([]Signed, len(votes)), make([]byte, 0, size)
	for i, v := range votes {
		start := len(signed)
		signed = v.AppendSigned(signed, domain)
		claims[i] = Signed{Key: v.Voter, Message: signed[start:], Sig: v.Sig}
	}
	return claims
}
