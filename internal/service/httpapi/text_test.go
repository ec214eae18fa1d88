package httpapi

import (
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/larkcast/larkcast"
)

func TestTextIsAsTheStandardLibraryWritesIt(t *testing.T) {
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, 2*larkcast.MaxVoteSize)
	for size := range len(data) {
		_, _ = random.Read(data)
		got, want := string(appendBase64([]byte("x"), data[:size])), "x"+base64.StdEncoding.EncodeToString(data[:size])
		if got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
		got, want = string(appendHex([]byte("x"), (*[32]byte)(data))), "x"+hex.EncodeToString(data[:32])
		if got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

func TestAVoteEventCostsNoAllocation(t *testing.T) {
	signed := make([]byte, 185)
	vote, text := larkcast.Vote{Data: signed[57:], Signed: signed, Signature: make([]byte, 64)}, make([]byte, 0, 1024)
	allocations := testing.AllocsPerRun(10, func() { appendVote(text, &vote, true) })
	if allocations > 0 {
		t.Fatal(allocations)
	}
}
