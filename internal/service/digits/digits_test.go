package digits

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(b) // it never fails
	return b
}

// roomy returns a short slice, and a check that nothing is written beyond so many more bytes of it.
func roomy(t *testing.T, more int) (b []byte, check func()) {
	all := bytes.Repeat([]byte{'x'}, 1+more+64)
	return all[:1], func() {
		if bytes.Count(all[1+more:], []byte{'x'}) != 64 {
			t.Fatalf("it wrote beyond its %d bytes", more)
		}
	}
}

func TestBase64OfEveryLength(t *testing.T) {
	for size := range 600 {
		data := randomBytes(size)
		want := base64.StdEncoding.EncodeToString(data)
		room, check := roomy(t, len(want))
		if got := AppendBase64(room, data); string(got) != "x"+want || string(appendBase64InWords(nil, data)) != want {
			t.Fatalf("%x gave %s", data, got)
		}
		check()
		room, check = roomy(t, size)
		if got, err := AppendParsedBase64(room, []byte(want)); err != nil || string(got) != "x"+string(data) {
			t.Fatalf("%s gave %x, %v", want, got, err)
		}
		check()
	}
}

func TestBase64WithAnyByteAnywhere(t *testing.T) {
	whole := AppendBase64(nil, randomBytes(62))
	for i := range len(whole) * 256 {
		text := slices.Clone(whole)
		text[i/256] = byte(i)
		got, err := AppendParsedBase64(nil, text)
		want, wantErr := base64.StdEncoding.AppendDecode(nil, text)
		if (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(got, want) {
			t.Fatalf("%q gave %x, %v", text, got, err)
		}
	}
}

func TestHexWithAnyByteAnywhere(t *testing.T) {
	whole := [64]byte(hex.AppendEncode(nil, randomBytes(32)))
	for i := range len(whole) * 256 {
		var data [32]byte
		text := whole
		text[i/256] = byte(i)
		ok := ParseHex(&data, &text)
		if ok != strings.ContainsRune("0123456789abcdef", rune(byte(i))) {
			t.Fatalf("%q gave %v", text, ok)
		}
		for _, again := range [][]byte{hex.AppendEncode(nil, data[:]), AppendHex([]byte("x"), &data)[1:], appendHexInWords(nil, &data)} {
			if ok && !bytes.Equal(again, text[:]) {
				t.Fatalf("%s gave %x, and that %s", text, data, again)
			}
		}
	}
}

// BenchmarkVote writes and reads the digits of a vote of 128 bytes.
func BenchmarkVote(b *testing.B) {
	data, text := randomBytes(128), []byte(nil)
	for b.Loop() {
		key := (*[32]byte)(data)
		text = AppendBase64(AppendHex(AppendHex(text[:0], key), key), data)
		_, err := AppendParsedBase64(data[:0], text[128:])
		if err != nil || !ParseHex(key, (*[64]byte)(text)) || !ParseHex(key, (*[64]byte)(text[64:])) {
			b.Fatal("it cannot read what it wrote")
		}
	}
}
