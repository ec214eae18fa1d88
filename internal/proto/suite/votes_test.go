package suite

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/edbatch"
	"github.com/larkcast/larkcast/internal/proto/votetest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// withForgeries returns a copy of votes with n of them forged, and the right verdicts.
func withForgeries(votes []*wire.Vote, n int) ([]*wire.Vote, []bool) {
	votes = slices.Clone(votes)
	valid := slices.Repeat([]bool{true}, len(votes))
	for _, i := range rand.Perm(len(votes))[:n] {
		votes[i], valid[i] = votetest.Forged(votes[i]), false
	}
	return votes, valid
}

func TestEachVoteGetsItsOwnVerdict(t *testing.T) {
	t.Log("votes are verified by:", VoteVerifier())
	s, good := Real(), votetest.Good(300)
	for _, size := range []int{0, 1, 2, 4, 5, 9, 33, 64, 300} {
		for _, forged := range []int{0, min(1, size), size / 3, size} {
			votes, want := withForgeries(good[:size], forged)
			got := s.VerifyVotes(votetest.Domain, votes)
			if !slices.Equal(got, want) {
				t.Errorf("%d forged of %d gave %v", forged, size, got)
			}
		}
	}
	many := slices.Repeat(good[:1], len(allValid)+1)
	got := s.VerifyVotes(votetest.Domain, many)
	if len(got) != len(many) || slices.Contains(got, false) {
		t.Error("a very large batch was not accepted")
	}
}

func TestVotesAtTheEdgesOfZIP215GetTheLibrarysVerdict(t *testing.T) {
	s := Real()
	for votes := range slices.Chunk(votetest.Edges(), 50) {
		for i, got := range s.VerifyVotes(votetest.Domain, votes) {
			if got != votetest.Valid(votes[i]) {
				t.Errorf("key %x and signature %x gave %v", votes[i].Voter[:], votes[i].Sig, got)
			}
		}
	}
}

func TestGoodVotesNeedNoAllocation(t *testing.T) {
	choice, err := edbatch.Chosen()
	if err != nil {
		t.Skip(err)
	}
	s, good := Real(), votetest.Good(300)
	for _, size := range []int{choice.SmallestBatch, 40, 300} {
		allocations := testing.AllocsPerRun(10, func() { s.VerifyVotes(votetest.Domain, good[:size]) })
		if allocations > 0 {
			t.Errorf("%v allocations for %d votes", allocations, size)
		}
	}
}

// BenchmarkFewVoters shows the gain from votes that share a key.
func BenchmarkFewVoters(b *testing.B) {
	for _, voters := range []int{10, 100, 500} {
		s, votes := Real(), make([]*wire.Vote, 256)
		for i := range votes {
			votes[i] = votetest.Signed(rand.IntN(voters), make([]byte, 128))
		}
		b.Run(fmt.Sprint(voters), func(b *testing.B) {
			for b.Loop() {
				s.VerifyVotes(votetest.Domain, votes)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(votes)), "ns/vote")
		})
	}
}

// BenchmarkVerifyVotes has 5,000 voters take turns. GODEBUG=cpu.avx512f=off measures AVX2, and
// GODEBUG=cpu.avx512ifma=off the library.
func BenchmarkVerifyVotes(b *testing.B) {
	s, good := Real(), votetest.Good(5000)
	for _, size := range []int{1, 2, 4, 10, 30, 64, 128, 256, 600} {
		for _, forged := range slices.Compact([]int{0, 1, max(1, size/10), size}) {
			b.Run(fmt.Sprintf("size=%d/forged=%d", size, forged), func(b *testing.B) {
				var batches [][]*wire.Vote
				for batch := range slices.Chunk(good[:len(good)/size*size], size) {
					batch, _ = withForgeries(batch, forged)
					batches = append(batches, batch)
				}
				s.VerifyVotes(votetest.Domain, good)
				for i := 0; b.Loop(); i++ {
					s.VerifyVotes(votetest.Domain, batches[i%len(batches)])
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/vote")
			})
		}
	}
}
