package network_test

import (
	"crypto/ed25519"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

func nodeKey(i int) ident.Key {
	return ident.KeyOf(ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(i))))
}

func withLines(lines string) []byte {
	return fmt.Appendf(nil, "name = \"n\"\nproducers = [%q]\n%s\n", nodeKey(0), lines)
}

func TestTrustedNodesSurviveWritingTheFile(t *testing.T) {
	n, err := network.Parse(withLines(fmt.Sprintf(
		`trusted = ["%s@seed.example.org:7400", "0x%s@[2001:db8::1]:1"]`+"\ntrusted_confirmations = false", nodeKey(1), strings.ToUpper(nodeKey(2).String()))))
	if err != nil || !n.IsTrusted(nodeKey(1)) || !n.IsTrusted(nodeKey(2)) || n.IsTrusted(nodeKey(0)) || n.TrustedConfirmations {
		t.Fatalf("%+v, %v", n, err)
	}
	text, _ := n.Text()
	if again, err := network.Parse(text); err != nil || !reflect.DeepEqual(again.Trusted, n.Trusted) || again.TrustedConfirmations {
		t.Errorf("%s reads as %+v, %v", text, again, err)
	}
}

func TestAFileWithoutTrustedNodesIsWrittenAsEarlierReleasesReadIt(t *testing.T) {
	n, err := network.Parse(withLines(""))
	if err != nil || !n.TrustedConfirmations {
		t.Fatalf("%+v, %v", n, err)
	}
	if text, _ := n.Text(); strings.Contains(string(text), "trusted") {
		t.Errorf("it is written as %s", text)
	}
}

func TestAWrongTrustedEntryIsNamed(t *testing.T) {
	key := nodeKey(1).String()
	for entries, want := range map[string]string{
		`"192.0.2.1:7400"`:                           `entry 1: "192.0.2.1:7400" is not KEY@HOST:PORT`,
		`"12@192.0.2.1:7400"`:                        "entry 1: a key is 64 hex digits",
		`"` + key + `@192.0.2.1"`:                    `entry 1: "192.0.2.1" is not HOST:PORT`,
		`"` + strings.Repeat("0", 64) + `@a:1"`:      "entry 1: it is of small order",
		`"` + key + `@a:1", "` + key + `@b:1"`:       "entry 2: it has the key of entry 1",
		strings.Repeat(`"x",`, network.MaxTrusted+1): "lists 17 nodes: give 16 at most",
	} {
		if _, err := network.Parse(withLines("trusted = [" + entries + "]")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", entries, err, want)
		}
	}
}
