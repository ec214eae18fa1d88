package datadir

import (
	"crypto/ed25519"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/larkcast/larkcast/internal/ident"
)

func TestRacingCallersAllGetTheOneKey(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "folder")
	var (
		keys [8]ed25519.PrivateKey
		all  sync.WaitGroup
	)
	for i := range keys {
		all.Go(func() {
			var err error
			if keys[i], err = Key(dir); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	for _, key := range keys {
		if !key.Equal(keys[0]) {
			t.Fatal("two keys were made")
		}
	}
	for path, want := range map[string]os.FileMode{dir: 0o700, filepath.Join(dir, KeyFile): 0o600} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != want {
			t.Errorf("%s: %v, %v", path, info.Mode(), err)
		}
	}
}

func TestADamagedOrExposedKeyIsRefusedUnquotedAndKept(t *testing.T) {
	for want, file := range map[string]struct {
		text string
		mode os.FileMode
	}{
		"is damaged":    {strings.Repeat("5e", 31), 0o600},
		"run chmod 600": {strings.Repeat("5e", 32), 0o644},
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, KeyFile)
		if err := errors.Join(os.WriteFile(path, []byte(file.text), 0o600), os.Chmod(path, file.mode)); err != nil {
			t.Fatal(err)
		}
		if _, err := Key(dir); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "5e5e") {
			t.Errorf("got %v, want %q", err, want)
		}
		if text, _ := os.ReadFile(path); string(text) != file.text {
			t.Error("the key file was replaced")
		}
	}
}

func TestAnEmptyTokenFileLetsNobodyIn(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, TokenFile), []byte("\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Token(dir); err == nil {
		t.Fatal("an empty token was accepted")
	}
}

func TestOneNodeAtATimeHasAFolder(t *testing.T) {
	dir := t.TempDir()
	first, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
		t.Fatal(err)
	}
	first.Close()
	second, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	second.Close()
}

func TestPeersAreRemembered(t *testing.T) {
	dir := t.TempDir()
	want := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400"), netip.MustParseAddrPort("[2001:db8::1]:1")}
	if err := SavePeers(dir, want); err != nil {
		t.Fatal(err)
	}
	if got := Peers(dir); !slices.Equal(got, want) {
		t.Fatal(got)
	}
}

func TestTheBirthMarkMovesIntoAStoreOnAnotherDisk(t *testing.T) {
	dir := t.TempDir()
	elsewhere, err := os.MkdirTemp("/dev/shm", "store") //nolint:usetesting // it must be on another file system
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(elsewhere)
	private, err := Key(dir)
	if err := errors.Join(err, os.Symlink(elsewhere, filepath.Join(dir, StoreDir))); err != nil {
		t.Fatal(err)
	}
	for _, first := range []bool{true, false} {
		if marked, fresh, err := Newborn(dir, ident.KeyOf(private)); !marked || fresh != first || err != nil {
			t.Errorf("marked: %v, fresh: %v, %v", marked, fresh, err)
		}
	}
}

func TestTheBirthMarkGoesWithTheFirstStoreAndItsOwnKey(t *testing.T) {
	dir := t.TempDir()
	store := filepath.Join(dir, StoreDir)
	private, err := Key(dir)
	if err != nil {
		t.Fatal(err)
	}
	key := ident.KeyOf(private)
	check := func(when string, key ident.Key, want bool) {
		t.Helper()
		_, keyErr := Key(dir) // as each start does
		if err := errors.Join(keyErr, os.MkdirAll(store, 0o700)); err != nil {
			t.Fatal(err)
		}
		if got, _, err := Newborn(dir, key); got != want || err != nil {
			t.Errorf("%s: %v, %v", when, got, err)
		}
	}
	check("at the first start", key, true)
	check("at the second", key, true)
	check("with a key from a backup", ident.Key{1}, false)
	if err := os.RemoveAll(store); err != nil {
		t.Fatal(err)
	}
	check("after the store was lost", key, false)
	if err := os.WriteFile(filepath.Join(dir, birthFile), []byte("\ufeff"+key.String()+"\r\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	check("with an operator's mark", key, true)
}
