package standin

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func onBothSuites(t *testing.T, test func(*testing.T, suite.Suite)) {
	t.Run("real", func(t *testing.T) { test(t, suite.Real()) })
	t.Run("stand-in", func(t *testing.T) { test(t, NewSuite()) })
}

func spoiled(b []byte) []byte {
	b = slices.Clone(b)
	b[0] ^= 1
	return b
}

func TestRebuildNeedsEnoughRightShreds(t *testing.T) {
	onBothSuites(t, func(t *testing.T, s suite.Suite) {
		for _, size := range []int{1, 100, block.MaxShred, 50_000} {
			body := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(body)
			coded := s.Encode(body, 3)
			h := &block.Header{Seq: 1, Hash: s.Sum(body), Root: coded.Root(), Size: uint32(size), Beta: 3}
			data, total := coded.Layout.Data, coded.Layout.Total
			only := func(first, end int) [][]byte { return append(make([][]byte, first), coded.Shreds[first:end]...) }
			with := func(shreds [][]byte, i int, b []byte) [][]byte {
				shreds[i] = b
				return shreds
			}
			for _, c := range []struct {
				name   string
				shreds [][]byte
				ok     bool
			}{
				{"the data", only(0, data), true},
				{"parity alone", only(total-data, total), true},
				{"a copy of a shred", with(only(0, data), 0, slices.Clone(coded.Shreds[0])), true},
				{"the data and bad parity", with(only(0, total), data, spoiled(coded.Shreds[data])), true},
				{"one too few", only(1, data), false},
				{"an altered data shred", with(only(0, data), 0, spoiled(coded.Shreds[0])), false},
				{"altered parity", with(only(1, data+1), data, spoiled(coded.Shreds[data])), false},
			} {
				buffer := s.Buffer(h)
				for i, data := range c.shreds {
					if data != nil {
						buffer.Put(i, data, coded.Digest(i), block.Digest{})
						buffer.Check()
					}
				}
				var got *shred.Body
				if prove, hash := buffer.Rebuild(nil, nil); prove() {
					got = hash()
				}
				if ok := got != nil; ok != c.ok || ok && !bytes.Equal(got.Bytes, body) {
					t.Errorf("%d bytes from %s: rebuilt is %v, want %v", size, c.name, ok, c.ok)
				}
			}
			if !shred.Check(coded.Prove(h, coded.Layout.Stripes()-1)) {
				t.Errorf("%d bytes: the last stripe's proof fails", size)
			}
			if s.Sum(spoiled(body)) == h.Hash {
				t.Errorf("%d bytes: an altered body has the same hash", size)
			}
		}
	})
}

func TestAlteredSignaturesFail(t *testing.T) {
	onBothSuites(t, func(t *testing.T, s suite.Suite) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		good := suite.Signed{Key: ident.KeyOf(key), Message: []byte("aye"), Sig: s.Sign(key, []byte("aye"))}
		batch := []suite.Signed{good, good, good, good}
		batch[1].Message = []byte("nay")
		batch[2].Key[3]++
		batch[3].Sig[40]++
		if got := s.Verify(batch); !slices.Equal(got, []bool{true, false, false, false}) {
			t.Errorf("verdicts are %v", got)
		}
	})
}

func TestACopyOfAVotePassesUnlessItIsAltered(t *testing.T) {
	onBothSuites(t, func(t *testing.T, s suite.Suite) {
		key, domain := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.VoteDomain("test")
		votes := []*wire.Vote{{Voter: ident.KeyOf(key), Time: 1, Data: []byte("aye")}}
		votes[0].Sig = s.Sign(key, votes[0].AppendSigned(nil, domain))
		for range 6 {
			votes = append(votes, new(*votes[0]))
		}
		votes[2].Data = []byte("nay")
		votes[3].Time++
		votes[4].Rank++
		votes[5].Voter[20]++
		votes[6].Sig[40]++
		if got := s.VerifyVotes(domain, votes); !slices.Equal(got, []bool{true, true, false, false, false, false, false}) {
			t.Errorf("verdicts are %v", got)
		}
	})
}
