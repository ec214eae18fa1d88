package gcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func newKey(t testing.TB, secret [32]byte) *Key {
	k, err := New(secret)
	if err != nil {
		t.Fatal(err)
	}
	return k
}

// reference seals with nothing but the standard library.
func reference(secret [32]byte, head, text []byte, counter uint32) []byte {
	block, _ := aes.NewCipher(secret[:]) // the length is right
	aead, _ := cipher.NewGCM(block)      // and so is the block's
	return aead.Seal(slices.Clone(head), binary.BigEndian.AppendUint32(make([]byte, 8), counter), text, head)
}

// compare seals and opens a packet that lies between two others, which must stay as they are. The counter also picks its tail.
func compare(t *testing.T, k *Key, secret [32]byte, head, text []byte, counter uint32) {
	t.Helper()
	beside, at := bytes.Repeat([]byte{0xa5}, 300), min(int(counter%(2*edge)), len(text))
	if at == 2*edge-1 {
		at = len(text)
	}
	all := slices.Concat(beside, head, text[:at], make([]byte, len(text)-at+TagSize), beside)
	packet := all[len(beside) : len(all)-len(beside)]
	k.Seal(packet, len(head), text[at:], counter)
	if !bytes.Equal(all, slices.Concat(beside, reference(secret, head, text, counter), beside)) {
		t.Fatalf("%d bytes behind %d are sealed wrongly", len(text), len(head))
	}
	got, authentic := k.Open(packet, len(head), counter)
	if !authentic || !bytes.Equal(got, text) || !bytes.HasPrefix(all, slices.Concat(beside, head)) || !bytes.HasSuffix(all, beside) {
		t.Fatalf("%d bytes behind %d are opened wrongly", len(text), len(head))
	}
}

func TestEveryLengthIsSealedAsTheStandardLibraryDoes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := func(n int) []byte {
		b := make([]byte, n)
		_, _ = source.Read(b) // never fails
		return b
	}
	for size := range maxText + 2*blockSize {
		secret := [32]byte(random(32))
		k := newKey(t, secret)
		for head := range blockSize + 2 {
			compare(t, k, secret, random(head), random(size), uint32(source.Uint64()))
		}
	}
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	for _, fill := range []byte{0, 0x80, 0xff} {
		for _, counter := range []uint32{0, 0xff, math.MaxUint32} {
			f.Add(bytes.Repeat([]byte{fill}, 32), make([]byte, 10), bytes.Repeat([]byte{fill}, 1165), counter, uint16(counter))
		}
	}
	f.Fuzz(func(t *testing.T, seed, head, text []byte, counter uint32, bit uint16) {
		var secret [32]byte
		copy(secret[:], seed)
		k := newKey(t, secret)
		compare(t, k, secret, head, text, counter)
		packet := reference(secret, head, text, counter)
		packet[int(bit/8)%len(packet)] ^= 1 << (bit % 8)
		if _, authentic := k.Open(packet, len(head), counter); authentic {
			t.Fatalf("bit %d may change", bit)
		}
	})
}

func TestNoChangeIsAcceptedAndNothingOfItIsLeft(t *testing.T) {
	const head, counter = 10, 7
	secret := [32]byte{1}
	k := newKey(t, secret)
	for _, size := range []int{0, 40, minText, 512, 1165, maxText} {
		sealed := reference(secret, make([]byte, head), bytes.Repeat([]byte{1}, size), counter)
		refused := func(packet []byte, counter uint32) bool {
			text, authentic := k.Open(packet, head, counter)
			return text == nil && !authentic
		}
		for bit := range 8 * len(sealed) {
			packet := slices.Clone(sealed)
			packet[bit/8] ^= 1 << (bit % 8)
			if !refused(packet, counter) || !bytes.Equal(packet[head:][:size], make([]byte, size)) {
				t.Fatalf("bit %d of %d bytes may change, or leaves text behind", bit, len(sealed))
			}
		}
		for bit := range 32 {
			if !refused(slices.Clone(sealed), counter^1<<bit) {
				t.Fatalf("bit %d of the counter may change", bit)
			}
		}
		for length := range sealed {
			if !refused(slices.Clone(sealed[:length]), counter) {
				t.Fatalf("%d bytes may be cut to %d", len(sealed), length)
			}
		}
	}
}

func BenchmarkShred(b *testing.B) {
	for _, name := range []string{"vector", "standard"} {
		k, packet, data := newKey(b, [32]byte{1}), make([]byte, 10+1165+TagSize), make([]byte, 1152)
		if name == "standard" {
			k.tables = nil
		}
		b.Run("seal/"+name, func(b *testing.B) {
			for b.Loop() {
				k.Seal(packet, 10, data, 1)
			}
		})
		b.Run("seal and open/"+name, func(b *testing.B) {
			for b.Loop() {
				k.Seal(packet, 10, data, 1)
				k.Open(packet, 10, 1)
			}
		})
	}
}
