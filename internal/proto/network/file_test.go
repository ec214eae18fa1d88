package network

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

var keyA, keyB, keyC = seeded(0xab).String(), seeded(0x0c).String(), seeded(0xef).String()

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

func seeded(b byte) ident.Key {
	seed := [ed25519.SeedSize]byte{b}
	return ident.KeyOf(ed25519.NewKeyFromSeed(seed[:]))
}

func TestConfirmationsAreBetaUnlessGiven(t *testing.T) {
	for line, want := range map[string]int{"": 2, "confirmations = 0\n": 0, "confirmations = 5\n": 5} {
		if n, err := Parse([]byte(line + full)); err != nil || n.Confirmations != want {
			t.Errorf("with %q: got %+v, %v", line, n, err)
		}
	}
}

// Earlier releases refuse the key, so the default is never written.
func TestTheVoteCapacityIsWrittenOnlyIfItIsNotTheDefault(t *testing.T) {
	for line, want := range map[string]int{"": DefaultVoteCapacity, "vote_capacity = 3000\n": 3000} {
		n, err := Parse([]byte(line + full))
		if err != nil || n.VoteCapacity != want {
			t.Fatalf("with %q: got %+v, %v", line, n, err)
		}
		text, err := n.Text()
		if err != nil || strings.Contains(string(text), "vote_capacity") != (line != "") || !strings.Contains(string(text), line) {
			t.Errorf("with %q: wrote %s, %v", line, text, err)
		}
	}
}

func TestAFileMeansTheSameHoweverItWasSaved(t *testing.T) {
	want := New("larkspur", 2, []ident.Key{seeded(0x0c), seeded(0xab)}, []ident.Key{seeded(0x0c)})
	want.Bootstrap = []string{"seed.example.org:7400", "[2001:db8::1]:7400"}
	want.Limits.VotesPerSecond = 50
	want.Retired = []Retired{{Key: seeded(0xef), Seq: 41, Hash: ident.Hash(seeded(0xab))}}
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
		{"voters", "voter", `unknown key "voter": remove it, or use one of name, beta, confirmations, producers, voters`},
		{"votes_per_second", "votes", `"limits.votes": remove it, or use one of blocks_per_second`},
		{"beta = 2", "beta = 0", "beta is 0: use 1 to 8"},
		{"beta = 2", `retention = "59m"`, "promised to catch up after an hour"},
		{"beta = 2", `retention = "25h"`, `retention is "25h": use "1h" to "24h"`},
		{"beta = 2", `retention = "2d"`, `retention is "2d": use`},
		{"beta = 2", `retention = 3600`, `(last key "retention"): incompatible types`},
		{"beta = 2", "vote_capacity = 0", "vote_capacity is 0: use 1000 to 24000 votes a second"},
		{"beta = 2", "vote_capacity = 24001", "vote_capacity is 24001: use"},
		{"beta = 2", "vote_capacity = 5000.5", `(last key "vote_capacity"): incompatible types`},
		{"beta = 2", `beta = "2"`, `line 2 (last key "beta"): incompatible types`},
		{keyA + `", "`, keyA[1:] + `", "`, "producers, entry 1: a key is 64 hex digits, not 63"},
		{keyA + `", "`, keyB + `", "`, "producers, entry 2: it repeats entry 1"},
		{"beta = 2", "confirmations = -1", "confirmations is -1: use 0 to 16"},
		{keyB, strings.Repeat("0", 64), "producers, entry 2: it is of small order"},
		{keyC, "01" + strings.Repeat("0", 62), "retired, entry 1: key: it is of small order"},
		{keyB, "02" + strings.Repeat("0", 62), "producers, entry 2: it is not an Ed25519 public key"},
		{"org:7400", "org", `bootstrap, entry 1: "seed.example.org" is not HOST:PORT`},
		{"= 50", "= nan", "limits.votes_per_second is NaN: use a number above 0"},
		{"seq = 41", "seq = -1", "retired, entry 1: seq is -1"},
		{"[[retired]]", "[[retired]]\nkey = '" + keyC + "'\nseq = 1\nhash = '" + keyA + "'\n[[retired]]", "retired, entry 2: its key is retired twice"},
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
	f.Add([]byte("retention = '2h30m'\n" + full))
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

func TestARetiredKeyTakesNoLongerForThoseBeforeIt(t *testing.T) {
	entry := fileRetired{Key: keyC, Seq: 1, Hash: keyA}
	fastest := func(earlier int) time.Duration {
		n, best := New("larkspur", 1, nil, nil), time.Hour
		all := make([]Retired, earlier, earlier+1)
		for range 50 {
			n.Retired = all
			began := time.Now()
			if err := n.retire(entry, retirements{}); err != nil {
				t.Fatal(err)
			}
			best = min(best, time.Since(began))
		}
		return best
	}
	if first, late := fastest(0), fastest(1_000_000); late > 10*first {
		t.Errorf("the first entry takes %v, and one after a million others %v", first, late)
	}
}

func TestFile_HeaderVersionIs3UnlessPinned(t *testing.T) {
	plain := New("test", DefaultBeta, []ident.Key{ident.KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}, nil)
	text, err := plain.Text()
	if err != nil || bytes.Contains(text, []byte("header_version")) || bytes.Contains(text, []byte("max_block_bytes")) {
		t.Fatalf("the default file is %s, %v", text, err)
	}
	for line, want := range map[string]block.Version{"": block.V3, "header_version = 3": block.V3, "header_version = 2": block.V2} {
		n, err := Parse(append([]byte(line+"\nmax_block_bytes = 33554432\n"), text...))
		if err != nil || n.HeaderVersion != want || n.MaxBlockBytes != block.MaxSize {
			t.Fatalf("%q reads as %+v, %v", line, n, err)
		}
		if written, err := n.Text(); err != nil || bytes.Contains(written, []byte("header_version = 2")) != (want == block.V2) {
			t.Errorf("%q is written as %s, %v", line, written, err)
		}
	}
	for _, line := range []string{"header_version = 1", "header_version = 4", "max_vote_bytes = 0", "max_vote_bytes = 32769", "max_block_bytes = 0", "max_block_bytes = 33554433"} {
		key, _, _ := strings.Cut(line, " ")
		if _, err := Parse(append([]byte(line+"\n"), text...)); err == nil || !strings.HasPrefix(err.Error(), key+" is") {
			t.Errorf("%s gives %v", line, err)
		}
	}
}
