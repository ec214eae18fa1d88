package shred_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func randomBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return body
}

// anyOf keeps count of the first among shreds, at random.
func anyOf(shreds [][]byte, among, count int) [][]byte {
	kept := make([][]byte, len(shreds))
	for _, i := range rand.New(rand.NewPCG(1, uint64(count))).Perm(among)[:count] {
		kept[i] = shreds[i]
	}
	return kept
}

func headerOf(body []byte, coded *shred.Coded) *block.Header {
	l := coded.Layout
	return &block.Header{Seq: 1 << 63, Hash: sha256.Sum256(body), Size: uint32(l.Size), Beta: uint8((l.Total + l.Data - 1) / l.Data), Root: coded.Root()}
}

func rebuild(h *block.Header, coded *shred.Coded, shreds [][]byte) *shred.Body {
	b := shred.NewBuffer(h)
	for i, data := range shreds {
		if data != nil {
			b.Put(i, data, coded.Digest(i), block.Digest{})
			b.Check()
		}
	}
	return finish(b, nil)
}

// finish runs both jobs of a rebuild.
func finish(b shred.Buffer, known *shred.Known) *shred.Body {
	if prove, hash := b.Rebuild(known, nil); prove() {
		return hash()
	}
	return nil
}

func TestAnyDataShredsWorthRebuildsTheBodyAndOneFewerDoesNot(t *testing.T) {
	cases := [][2]int{{block.MaxSize, block.MaxBeta}}
	for _, size := range []int{1, 63, 64, 65, 1152, 1153, 5000, 100_001, 1_500_000} {
		for _, beta := range []int{1, 2, 3, block.MaxBeta} {
			cases = append(cases, [2]int{size, beta})
		}
	}
	for _, c := range cases {
		body := randomBody(c[0])
		coded := shred.Encode(body, c[1])
		l := coded.Layout
		h := headerOf(body, coded)
		if got := rebuild(h, coded, anyOf(coded.Shreds, l.Total, l.Data)); got == nil || !bytes.Equal(got.Bytes, body) {
			t.Errorf("%d bytes at beta %d were not rebuilt", c[0], c[1])
		}
		if rebuild(h, coded, anyOf(coded.Shreds, l.Total, l.Data-1)) != nil {
			t.Errorf("%d bytes at beta %d were rebuilt from too few shreds", c[0], c[1])
		}
		for _, stripe := range []int{0, l.Stripes() - 1} {
			if p := coded.Prove(h, stripe); !shred.Check(p) || wire.Size(&wire.Manifest{Proof: p}) > wire.MaxMessage {
				t.Errorf("%d bytes at beta %d: stripe %d has no proof that fits", c[0], c[1], stripe)
			}
		}
	}
}

func TestAnAlteredProofFails(t *testing.T) {
	coded := shred.Encode(randomBody(200_000), 3)
	h := &block.Header{Seq: 1, Size: 200_000, Beta: 3, Root: coded.Root()}
	for name, alter := range map[string]func(*wire.Proof){
		"digest":       func(p *wire.Proof) { p.Digests[1][0]++ },
		"path":         func(p *wire.Proof) { p.Path[2][0]++ },
		"other stripe": func(p *wire.Proof) { p.Stripe++ },
		"no stripe":    func(p *wire.Proof) { p.Stripe += 1 << len(p.Path) },
		"inner node":   func(p *wire.Proof) { p.Digests, p.Path = p.Path[:2], p.Path[1:] },
	} {
		p := coded.Prove(h, 5)
		p.Digests = slices.Clone(p.Digests)
		if alter(p); shred.Check(p) {
			t.Errorf("a proof passed with an altered %s", name)
		}
	}
}

func BenchmarkCode(b *testing.B) {
	for _, size := range []int{1000, 1_500_000, block.MaxSize} {
		body := randomBody(size)
		coded := shred.Encode(body, 3)
		h := headerOf(body, coded)
		some := anyOf(coded.Shreds, coded.Layout.Data*5/4, coded.Layout.Data)
		b.Run(fmt.Sprint("encode/", size), func(b *testing.B) {
			for b.Loop() {
				shred.Encode(body, 3)
			}
		})
		b.Run(fmt.Sprint("rebuild/", size), func(b *testing.B) {
			for b.Loop() {
				if rebuild(h, coded, some) == nil {
					b.Fatal("it was not rebuilt")
				}
			}
		})
	}
}

// The example in docs/protocol/blocks.md.
func TestTheDocumentedBlock(t *testing.T) {
	body := make([]byte, 2000)
	for i := range body {
		body[i] = byte(i % 251)
	}
	coded := shred.Encode(body, 3)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	h := &block.Header{Producer: ident.KeyOf(key), Seq: 1, Hash: sha256.Sum256(body), Root: coded.Root(), Size: 2000, Beta: 3}
	page, err := os.ReadFile("../../../docs/protocol/blocks.md")
	if err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]any{
		"shred 2 starts": coded.Shreds[2][:16], "shred 5 starts": coded.Shreds[5][:16],
		"data root": h.Root.Data[:], "parity root": h.Root.Parity[:], "ref": uint64(h.Ref()), "signature": ed25519.Sign(key, h.Signed("example")),
	} {
		if row := fmt.Sprintf("| %s | `%016x` |", name, value); !bytes.Contains(page, []byte(row)) {
			t.Errorf("the page lacks %s", row)
		}
	}
}
