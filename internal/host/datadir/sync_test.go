package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestAFolderIsSyncedBeforeItIsUsed(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	in := func(name string) string { return filepath.Join(root, name) }
	folders, files := []string{"data", "volume", "secrets"}, []string{"data/network", "volume/1.seg", "secrets/key"}
	for _, name := range folders {
		err = errors.Join(err, os.Mkdir(in(name), 0o700))
	}
	for _, name := range files {
		err = errors.Join(err, os.WriteFile(in(name), []byte("restored"), 0o600))
	}
	for link, target := range map[string]string{StoreDir: "volume", KeyFile: "secrets/key", "dangling": "nothing"} {
		err = errors.Join(err, os.Symlink(in(target), in("data/"+link)))
	}
	if err := errors.Join(err, syscall.Mkfifo(in("data/pipe"), 0o600)); err != nil {
		t.Fatal(err)
	}

	if _, err := lock(in("data"), func(*os.File) error { return syscall.EIO }); !errors.Is(err, syscall.EIO) {
		t.Fatalf("a folder that cannot be synced gives %v", err)
	}
	synced := map[string]bool{}
	held, err := lock(in("data"), func(f *os.File) error {
		synced[f.Name()] = true
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	for _, name := range append(folders, files...) {
		if !synced[in(name)] {
			t.Errorf("%s was not synced", name)
		}
	}
}

// Linux gives a write-back error that nobody has seen to the next sync of that file, and takes its pages for written.
func TestAnOldWriteBackErrorHasItsFileWrittenAgain(t *testing.T) {
	dir, old := t.TempDir(), time.Unix(1e9, 0)
	path, content := filepath.Join(dir, "1.seg"), append(make([]byte, 1<<17), "staged"...)
	must(t, errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, old, old)))
	syncs := 0
	held, err := lock(dir, func(f *os.File) error {
		if filepath.Base(f.Name()) == "1.seg" {
			if syncs++; syncs == 1 {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	must(t, err)
	defer held.Close()
	after, err := os.ReadFile(path)
	must(t, err)
	if info, _ := os.Stat(path); syncs != 2 || info.ModTime().Equal(old) || !bytes.Equal(after, content) {
		t.Errorf("after %d syncs the file was not written again, or has changed", syncs)
	}
}
