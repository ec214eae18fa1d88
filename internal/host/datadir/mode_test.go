package datadir

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"
)

func TestSecretsThatAMountOpenedToTheGroupAreClosedAgain(t *testing.T) {
	dir := t.TempDir()
	for name, read := range map[string]func() (string, error){
		KeyFile:   func() (string, error) { key, err := NodeKey(dir); return string(key), err },
		TokenFile: func() (string, error) { return Token(dir, slog.New(slog.DiscardHandler)) },
	} {
		path := filepath.Join(dir, name)
		first, _ := read()
		if err := os.Chmod(path, 0o660); err != nil {
			t.Fatal(err)
		}
		second, err := read()
		if info, _ := os.Stat(path); err != nil || second != first || info.Mode().Perm() != 0o600 {
			t.Errorf("%s gives %v, and has the mode %v", name, err, info.Mode())
		}
	}
}

func TestASecretWhoseModeCannotBeChangedIsTakenOnlyFromRoot(t *testing.T) {
	for _, c := range []struct {
		owner uint32
		mode  fs.FileMode
		taken bool
	}{{0, 0o440, true}, {0, 0o640, true}, {0, 0o660, false}, {0, 0o444, false}, {1000, 0o440, false}} {
		info, _ := fstest.MapFS{"key": {Mode: c.mode, Sys: &syscall.Stat_t{Uid: c.owner}}}.Stat("key")
		if err := keepPrivate(filepath.Join(t.TempDir(), "elsewhere"), info); (err == nil) != c.taken {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
