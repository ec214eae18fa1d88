package datadir

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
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
	if _, err := Token(dir, slog.New(slog.DiscardHandler)); err == nil {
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
	if got, err := Peers(dir); !slices.Equal(got, want) {
		t.Fatal(got, err)
	}
}

func TestAFolderStaysLockedWhenItsLockFileIsRemoved(t *testing.T) {
	dir := t.TempDir()
	first, err := Lock(dir)
	if err := errors.Join(err, os.Remove(filepath.Join(dir, lockFile))); err != nil {
		t.Fatal(err)
	}
	if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
		t.Fatalf("a second lock gives %v", err)
	}
	first.Close()
	second, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	second.Close()
}
