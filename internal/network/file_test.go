package network

import (
	"reflect"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/ident"
)

var keyA, keyB, keyC = strings.Repeat("ab", 32), strings.Repeat("0c", 32), strings.Repeat("ef", 32)

var full = `name = "larkspur"
beta = 2
producers = ["` + keyA + `", "` + keyB + `"]
voters = ["` + keyB + `"]
bootstrap = ["seed.example.org:7400", "[2001:db8::1]:7400"]

[limits]
votes_per_second = 50

[[retired]]
key = "` + keyC + `"
seq = 41
hash = "` + keyA + `"
`

func repeated(b byte) (key ident.Key) {
	for i := range key {
		key[i] = b
	}
	return key
}

func TestAFileMeansTheSameHoweverItWasSaved(t *testing.T) {
	want := New("larkspur", 2, []ident.Key{repeated(0x0c), repeated(0xab)}, []ident.Key{repeated(0x0c)})
	want.Bootstrap = []string{"seed.example.org:7400", "[2001:db8::1]:7400"}
	want.Limits.VotesPerSecond = 50
	want.Retired = []Retired{{Key: repeated(0xef), Seq: 41, Hash: ident.Hash(repeated(0xab))}}
	written, err := want.Text()
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain":             full,
		"on Windows":        "\ufeff" + strings.ReplaceAll(full, "\n", "\r\n"),
		"0x and upper case": strings.ReplaceAll(full, keyA, "0x"+strings.ToUpper(keyA)),
		"by Text":           string(written),
	} {
		if got, err := Parse([]byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestAMistakeNamesTheKeyAndTheFix(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{`name = "larkspur"`, "", "name is missing: add"},
		{`"larkspur"`, `"larkspur "`, "outer space"},
		{`"larkspur"`, "\"lark\u00a0spur\"", `"lark\u00a0spur" has an invisible character`},
		{"voters", "voter", `unknown key "voter": remove it, or use one of name, beta, producers, voters`},
		{"votes_per_second", "votes", `"limits.votes": remove it, or use one of blocks_per_second`},
		{"beta = 2", "beta = 0", "beta is 0: use 1 to 8"},
		{"beta = 2", `beta = "2"`, `line 2 (last key "beta"): incompatible types`},
		{keyA + `", "`, keyA[1:] + `", "`, "producers, entry 1: a key is 64 hex digits, not 63"},
		{keyA + `", "`, keyB + `", "`, "producers, entry 2: it repeats entry 1"},
		{"org:7400", "org", `bootstrap, entry 1: "seed.example.org" is not HOST:PORT`},
		{"= 50", "= nan", "limits.votes_per_second is NaN: use a number above 0"},
		{"seq = 41", "seq = -1", "retired, entry 1: seq is -1"},
		{keyC, keyB, "retired, entry 1: its key is in producers too"},
		{"name", "\xff\xfen\x00", "not UTF-8"},
	} {
		if _, err := Parse([]byte(strings.Replace(full, c.from, c.to, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q for %q: got %v, want %q", c.to, c.from, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(full))
	f.Add([]byte(`name = "x"` + "\nvoters = ['0x" + keyA + "']"))
	f.Fuzz(func(t *testing.T, text []byte) {
		first, err := Parse(text)
		if err != nil {
			return
		}
		written, err := first.Text()
		if err != nil {
			t.Fatal(err)
		}
		if second, err := Parse(written); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
