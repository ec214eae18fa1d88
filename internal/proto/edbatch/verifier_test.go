//go:build amd64 && !purego

package edbatch

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/votetest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The tests run on the processor's best kernel. GODEBUG=cpu.avx512f=off gives them the one for AVX2.

// needKernel skips only for the processor: a failed self-test must not switch the tests off.
func needKernel(t testing.TB) {
	if errNoKernel != nil {
		t.Skip(errNoKernel)
	}
}

// rig runs checks whatever the self-test says.
type rig struct {
	testing.TB
	workspace *workspace
	cache     keyCache
}

func newRig(t testing.TB) *rig {
	needKernel(t)
	return &rig{TB: t, workspace: new(workspace)}
}

func (r *rig) check(p plan, votes []*wire.Vote) bool {
	return r.workspace.check(&r.cache, p, votetest.Domain, votes)
}

func (r *rig) expect(want bool, p plan, votes []*wire.Vote, what ...any) {
	r.Helper()
	got := r.check(p, votes)
	if got && !want {
		r.Fatalf("false yes for %d votes by plan %v: %v", len(votes), p, what)
	}
	if want && !got {
		r.Fatalf("false no for %d votes by plan %v: %v", len(votes), p, what)
	}
}

func replaced(votes []*wire.Vote, at int, v *wire.Vote) []*wire.Vote {
	votes = slices.Clone(votes)
	votes[at] = v
	return votes
}

func TestTheSelfTestPasses(t *testing.T) {
	needKernel(t)
	_, err := Chosen()
	if err != nil {
		t.Fatal(err)
	}
}

func TestGoodBatchesOfEverySizePass(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(3000)
	for n := range 2*chunkSize + 10 {
		for _, p := range plans {
			r.expect(true, p, good[n:2*n])
		}
	}
	r.expect(true, largePlan, good)
	r.expect(true, largePlan, slices.Repeat(good[:1], 300))
}

func TestAForgeryIsNoticedInEveryPosition(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(2*chunkSize + lanes + 1)
	for _, n := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, chunkSize - 1, chunkSize, chunkSize + 1, len(good)} {
		for at, v := range good[:n] {
			otherKey, otherNonce := *v, *v
			otherKey.Voter = votetest.Mixed(rand.Uint64(), 0)
			*(*[32]byte)(otherNonce.Sig[:]) = votetest.Mixed(rand.Uint64(), 0)
			otherS := votetest.WithS(v, big.NewInt(rand.Int64()))
			for kind, forged := range []*wire.Vote{votetest.Forged(v), &otherKey, &otherNonce, otherS} {
				// The good batch comes first, so that whatever is wrongly left over from it would pass.
				p := plans[(at+kind)%len(plans)]
				r.expect(true, p, good[:n])
				r.expect(false, p, replaced(good[:n], at, forged), "kind", kind, "at", at)
			}
		}
	}
}

func TestEveryBitOfAVoteCounts(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(lanes)
	for lane := range lanes {
		v := votetest.Signed(lane, make([]byte, 140))
		batch := replaced(good, lane, v)
		r.expect(true, smallPlan, batch)
		for part, bytes := range [][]byte{v.Voter[:], v.Sig[:], v.Data} {
			for bit := range 8 * len(bytes) {
				if part == 2 && bit%8 != lane {
					continue
				}
				bytes[bit/8] ^= 1 << (bit % 8)
				r.expect(false, smallPlan, batch, "lane", lane, "part", part, "bit", bit)
				bytes[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

// These forgeries are signed for one point and name another, so that the hash does not give them away.
// They would pass if decoding or the cache overlooked a bit, or used an earlier vote's point.
func TestEveryBitOfAPointCounts(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(lanes)
	aLog, rLog := rand.Uint64(), rand.Uint64()
	a, nonce := votetest.Mixed(aLog, 0), votetest.Mixed(rLog, 0)
	for bit := range 256 {
		otherA, otherNonce := a, nonce
		otherA[bit/8] ^= 1 << (bit % 8)
		otherNonce[bit/8] ^= 1 << (bit % 8)
		genuine := votetest.Crafted(a, nonce, aLog, rLog)
		wrongA, wrongNonce := votetest.Crafted(otherA, nonce, aLog, rLog), votetest.Crafted(a, otherNonce, aLog, rLog)
		for turn := range lanes {
			lane := (bit + turn) % lanes // a key is new to the cache only on the first turn
			r.expect(true, smallPlan, replaced(good, lane, genuine))
			r.expect(false, smallPlan, replaced(good, lane, wrongA), "bit of A", bit)
			r.expect(false, smallPlan, replaced(good, lane, wrongNonce), "bit of R", bit)
		}
		r.expect(false, smallPlan, []*wire.Vote{genuine, wrongA}, "bit of A in one batch", bit)
	}
}

func TestAForgeryIsNoticedAmongTheVotesOfItsKey(t *testing.T) {
	r := newRig(t)
	for _, voters := range []int{1, 3, 50} {
		var good []*wire.Vote
		for i := range 2*chunkSize + 1 {
			good = append(good, votetest.Signed(i%voters, []byte{byte(i)}))
		}
		r.expect(true, mediumPlan, good)
		for at, v := range good {
			r.expect(false, mediumPlan, replaced(good, at, votetest.Forged(v)), "voters", voters, "at", at)
		}
	}
	// -B is on the list of keys anyway.
	byMinusBase := votetest.Crafted(minusBase, votetest.Mixed(0, 0), 1, 0)
	r.expect(false, smallPlan, []*wire.Vote{byMinusBase})
	s := votetest.Number(byMinusBase.Sig[32:])
	r.expect(true, smallPlan, []*wire.Vote{votetest.WithS(byMinusBase, s.Sub(votetest.Order, s))})
}

func TestAForgeryIsNoticedAmongMoreKeysThanAreCollected(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(2 * maxSigners)
	for first := 0; first < len(good); first += chunkSize {
		for _, at := range []int{first, first + chunkSize - 1} {
			r.expect(false, largePlan, replaced(good, at, votetest.Forged(good[at])), "at", at)
		}
	}
}

// Two errors that cancel would pass if two votes had one coefficient.
func TestForgeriesDoNotCancel(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(chunkSize + lanes)
	shifted := func(v *wire.Vote, by int64) *wire.Vote {
		s := votetest.Number(v.Sig[32:])
		return votetest.WithS(v, s.Add(s, big.NewInt(by)))
	}
	for i := range lanes {
		for j := i + 1; j < len(good); j++ {
			batch := replaced(replaced(good, i, shifted(good[i], 1)), j, shifted(good[j], -1))
			r.expect(false, mediumPlan, batch, i, j)
		}
	}
}

func TestCoefficientsAreFreshAndHave127Bits(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(chunkSize)
	seen := map[uint128]bool{}
	var timesSet [128]int
	const checks = 16
	for range checks {
		r.workspace = new(workspace)
		r.check(smallPlan, good)
		for i := range chunkSize {
			biased := r.workspace.nonces[i].scalar
			seen[biased] = true
			z := new(big.Int).Sub(numberOf(biased[:]), numberOf(r.workspace.sum.bias[:]))
			for bit := range timesSet {
				timesSet[bit] += int(z.Bit(bit))
			}
		}
	}
	const drawn = checks * chunkSize
	if len(seen) != drawn {
		t.Errorf("only %d of %d coefficients differ", len(seen), drawn)
	}
	for bit, times := range timesSet[:halfBits] {
		if times < drawn/3 || times > 2*drawn/3 { // ten standard deviations
			t.Errorf("bit %d was set in %d of %d coefficients", bit, times, drawn)
		}
	}
	if timesSet[halfBits] > 0 {
		t.Error("a coefficient is too long")
	}
}

func TestTheEdgesOfZIP215(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(lanes + 1)
	var valid []*wire.Vote
	for i, v := range votetest.Edges() {
		want := votetest.Valid(v)
		if want {
			valid = append(valid, v)
		}
		for at := range good {
			if at == 0 {
				clear(r.cache.keys)
			}
			if want || at == i%len(good) || len(valid) > 14*14 {
				r.expect(want, plans[at%2], replaced(good, at, v), "case", i, "at", at)
			}
		}
	}
	// Fourteen encodings are of small order.
	if len(valid) != 14*14+2*14+64+1 {
		t.Errorf("the library accepts %d of the cases", len(valid))
	}
	for _, p := range plans {
		r.expect(true, p, valid)
	}
}

func TestLargeVotesAreVerifiedBesideSmallOnes(t *testing.T) {
	r := newRig(t)
	r.expect(true, smallPlan, []*wire.Vote{votetest.Signed(0, make([]byte, wire.MaxVoteSize))})
	for _, size := range []int{wire.MaxVoteSize + 1, textSize, wire.MaxLargeVote} {
		long := votetest.Signed(0, make([]byte, size))
		r.expect(true, smallPlan, append(votetest.Good(11), long))
		r.expect(false, smallPlan, append(votetest.Good(11), votetest.Forged(long)))
	}
}

func TestAVerdictDoesNotDependOnTheCache(t *testing.T) {
	r := newRig(t)
	good := votetest.Good(100)
	try := func(state string) {
		for range 2 {
			r.expect(true, mediumPlan, good, state)
			r.expect(false, mediumPlan, replaced(good, 70, votetest.Forged(good[70])), state)
		}
	}
	r.cache.mu.Lock()
	try("locked")
	r.cache.mu.Unlock()
	r.expect(true, smallPlan, []*wire.Vote{good[3], good[50], good[99]})
	try("partly filled")

	clear(r.cache.keys)
	for i := range cachedKeys {
		r.cache.keys[keyStart(i)] = new(expandedKey)
	}
	try("full")
	if len(r.cache.keys) != cachedKeys || r.cache.keys[startOf(&good[99].Voter)] == nil && r.cache.keys[startOf(&good[98].Voter)] == nil {
		t.Errorf("a full cache has %d keys, or took no new ones", len(r.cache.keys))
	}
}

func TestAVerifierIsSafeForConcurrentUse(t *testing.T) {
	needKernel(t)
	good := votetest.Good(400)
	var verifier Verifier
	var group sync.WaitGroup
	for range 12 {
		group.Go(func() {
			for batch := range slices.Chunk(good, 1+rand.IntN(90)) {
				forged := replaced(batch, 0, votetest.Forged(batch[0]))
				if !verifier.AllValid(votetest.Domain, batch) || verifier.AllValid(votetest.Domain, forged) {
					t.Error("a wrong verdict")
				}
			}
		})
	}
	group.Wait()
}

// FuzzAgainstTheLibrary puts one vote among good ones. It is made of the fuzzer's bytes, or else signed
// with points of mixed order and then changed by them, since random bytes are hardly ever valid.
func FuzzAgainstTheLibrary(f *testing.F) {
	r := newRig(f)
	good := votetest.Good(chunkSize + lanes)
	for i, v := range votetest.Edges() {
		if i%23 == 0 {
			f.Add(slices.Concat(v.Voter[:], v.Sig[:], v.Data), false, uint64(0), uint64(0), uint8(0), uint8(i), uint8(i/3))
		}
	}
	f.Add([]byte{}, true, uint64(7), uint64(9), uint8(13), uint8(70), uint8(65))
	f.Fuzz(func(t *testing.T, changes []byte, signed bool, aLog, rLog uint64, small, size, at uint8) {
		v := new(wire.Vote)
		if signed {
			v = votetest.Crafted(votetest.Mixed(aLog, int(small)), votetest.Mixed(rLog, int(small/8)), aLog, rLog)
		}
		for i, change := range changes[:min(len(changes), 96+1000)] {
			switch {
			case i < 32:
				v.Voter[i] ^= change
			case i < 96:
				v.Sig[i-32] ^= change
			default:
				v.Data = append(v.Data, change)
			}
		}
		batch := good[:1+int(size)%len(good)]
		batch = replaced(batch, int(at)%len(batch), v)
		r.TB = t
		want := votetest.Valid(v)
		for _, p := range plans {
			r.expect(want, p, batch)
		}
	})
}
