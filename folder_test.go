package larkcast_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
)

// Each file is lost or spoilt in a folder that a release wrote and that this one has then run in.
func TestALostOrDamagedFileStopsTheStartOrIsNoted(t *testing.T) {
	t.Parallel()
	remove := os.Remove
	empty := func(path string) error { return os.Truncate(path, 0) }
	misspell := func(path string) error {
		text, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(text), "voters", "voterr", 1)), 0o600))
	}
	emptyWithoutStore := func(path string) error {
		return errors.Join(empty(path), os.RemoveAll(filepath.Join(filepath.Dir(path), datadir.StoreDir)))
	}
	for _, c := range []struct {
		file    string
		damage  func(path string) error
		refused bool
	}{
		{"node.key", remove, true},
		{"members", misspell, true},
		{"members", remove, true},
		{"network", empty, true},
		{"network", remove, false},
		{"peers", empty, false},
		{"peers", emptyWithoutStore, true},
		{"store/consumers.log", remove, true},
		{"store/heads.log", remove, false},
		{"store/format", remove, false},
	} {
		m := secondRelease(t)
		must(t, m.Start().Close())
		must(t, c.damage(filepath.Join(m.Config.DataDir, c.file)))
		node, err := m.TryStart()
		if err != nil {
			if !c.refused || !strings.Contains(err.Error(), filepath.Base(c.file)) || !strings.Contains(err.Error(), ", or ") {
				t.Errorf("%s: %v", c.file, err)
			}
			continue
		}
		status, err := node.Status()
		must(t, errors.Join(err, node.Close()))
		names := func(n larkcast.Note) bool { return n.Code == "damaged_file" && strings.Contains(n.Text, c.file) }
		if c.refused || !slices.ContainsFunc(status.Notes, names) {
			t.Errorf("%s: the node started, with the notes %v", c.file, status.Notes)
		}
	}
}
