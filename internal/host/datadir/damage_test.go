package datadir

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readers has, for each small file, the call by which a node reads it.
var readers = map[string]func(dir string) (any, error){
	KeyFile:     func(dir string) (any, error) { return NodeKey(dir) },
	TokenFile:   func(dir string) (any, error) { return Token(dir, slog.New(slog.DiscardHandler)) },
	PeersFile:   func(dir string) (any, error) { return Peers(dir) },
	BansFile:    func(dir string) (any, error) { return Bans(dir, 10) },
	MembersFile: func(dir string) (any, error) { return Members(dir, "test") },
	NetworkFile: func(dir string) (any, error) { return Bind(dir, "test", true, nil) },
}

// The seed is as random as one that a node draws, since its checksum has one bit for each letter in its hex.
var (
	sampleSeed = sha256.Sum256([]byte("sample"))
	sampleKey  = ed25519.NewKeyFromSeed(sampleSeed[:])
)

func sampleFolder(t *testing.T) string {
	dir, keys := t.TempDir(), []ident.Key{ident.KeyOf(sampleKey)}
	must(t, WriteKey(dir, sampleKey))
	must(t, SavePeers(dir, []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400"), netip.MustParseAddrPort("[2001:db8::1]:17")}))
	must(t, SaveMembers(dir, "test", network.Members{Producers: keys, Voters: keys}))
	must(t, SaveBans(dir, map[ident.Key]time.Time{keys[0]: time.Unix(2e9, 0), {1}: time.Unix(3e9, 0)}))
	for _, read := range readers {
		_, err := read(dir)
		must(t, err)
	}
	return dir
}

func TestAFileThatIsFlippedOrCutIsReadRightOrRefusedAndKept(t *testing.T) {
	for name, read := range readers {
		dir := sampleFolder(t)
		path := filepath.Join(dir, name)
		want, err := read(dir)
		must(t, err)
		whole, err := os.ReadFile(path)
		must(t, err)
		var variants [][]byte
		for i := range whole {
			variants = append(variants, whole[:i])
			for bit := range 8 {
				flipped := slices.Clone(whole)
				flipped[i] ^= 1 << bit
				variants = append(variants, flipped)
			}
		}
		for _, text := range variants {
			must(t, os.WriteFile(path, text, 0o600))
			got, err := read(dir)
			after, _ := os.ReadFile(path)
			if err == nil && fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%s with %q is read as %v", name, text, got)
			}
			if err != nil && (!strings.Contains(err.Error(), path) || !bytes.Equal(after, text)) {
				t.Errorf("%s with %q is not named, or not kept: %v", name, text, err)
			}
		}
	}
}

func TestALostKeyOrLostMembersAreRefusedUntilTheRemedyIsApplied(t *testing.T) {
	dir := sampleFolder(t)
	for _, name := range []string{KeyFile, MembersFile} {
		must(t, os.Remove(filepath.Join(dir, name)))
		if _, err := readers[name](dir); err == nil || !strings.Contains(err.Error(), name+" is missing") {
			t.Errorf("without %s: %v", name, err)
		}
	}
	_, err := Key(dir)
	must(t, err)
	_, err = NodeKey(dir)
	must(t, err)
	must(t, os.Remove(filepath.Join(dir, membersMarker)))
	if members, err := Members(dir, "test"); members != nil || err != nil {
		t.Fatal(members, err)
	}
}

func TestFilesWithoutAChecksumKeepTheirValueAndGetOne(t *testing.T) {
	for _, name := range []string{KeyFile, PeersFile, MembersFile} {
		dir := sampleFolder(t)
		path := filepath.Join(dir, name)
		checked, err := os.ReadFile(path)
		must(t, err)
		_, plain, _ := bytes.Cut(checked, []byte("\n"))
		if name == KeyFile {
			plain = bytes.ToLower(checked)
		}
		must(t, os.WriteFile(path, plain, 0o600))
		_, err = readers[name](dir)
		must(t, err)
		if after, _ := os.ReadFile(path); !bytes.Equal(after, checked) || bytes.Equal(plain, checked) {
			t.Errorf("%s went from %q to %q", name, plain, after)
		}
	}
}

func TestALinkedKeyStaysALink(t *testing.T) {
	dir, target := t.TempDir(), filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(target, fmt.Appendf(nil, "0x%X\r\n", sampleKey.Seed()), 0o600))
	must(t, os.Symlink(target, filepath.Join(dir, KeyFile)))
	if key, err := NodeKey(dir); !key.Equal(sampleKey) {
		t.Fatal("another key was read:", err)
	}
	_, err := os.Readlink(filepath.Join(dir, KeyFile))
	must(t, err)
}
