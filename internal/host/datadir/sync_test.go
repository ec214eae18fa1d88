package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
