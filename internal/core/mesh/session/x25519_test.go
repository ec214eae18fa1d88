package session

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/flynn/noise"
)

func FuzzTheKeyExchangeAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add([]byte("a"), []byte{})                       // the point 0
	f.Add([]byte("b"), []byte{1})                      // another of low order
	f.Add([]byte("c"), bytes.Repeat([]byte{0xff}, 32)) // not reduced, and with the top bit set
	f.Add([]byte("d"), []byte("any thirty-two bytes are a point"))
	f.Fuzz(func(t *testing.T, seed, point []byte) {
		entropy, public := sha256.Sum256(seed), make([]byte, 32)
		copy(public, point)
		ours := must(dh25519{}.GenerateKeypair(bytes.NewReader(entropy[:])))
		theirs := must(noise.DH25519.GenerateKeypair(bytes.NewReader(entropy[:])))
		got, err := dh25519{}.DH(ours.Private, public)
		want, wantErr := noise.DH25519.DH(theirs.Private, public)
		if !bytes.Equal(ours.Public, theirs.Public) || !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("got %x and %x, %v; want %x and %x, %v", ours.Public, got, err, theirs.Public, want, wantErr)
		}
	})
}
