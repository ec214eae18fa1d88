package datadir_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast/internal/host/datadir"
)

func TestTwoFoldersCannotShareOneStore(t *testing.T) {
	store, folders := t.TempDir(), []string{t.TempDir(), t.TempDir()}
	for _, folder := range folders {
		if err := os.Symlink(store, filepath.Join(folder, datadir.StoreDir)); err != nil {
			t.Fatal(err)
		}
	}
	first, err := datadir.Lock(folders[0])
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if _, err := datadir.Lock(folders[1]); !errors.Is(err, datadir.ErrLocked) {
		t.Errorf("the second folder gave %v", err)
	}
}
