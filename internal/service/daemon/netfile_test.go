package daemon

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// watched returns a watcher, a way to write files of one size and time beside its own, and its count of reloads.
func watched(t *testing.T, failures ...error) (w *networkWatcher, write func(name string) string, reloads *int) {
	dir, reloads := t.TempDir(), new(0)
	write = func(name string) string {
		path := filepath.Join(dir, name)
		nodetest.Must(t, os.WriteFile(path, []byte("text"), 0o600))
		nodetest.Must(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		return path
	}
	w = watchNetworkFile(write("network.toml"), slog.New(slog.DiscardHandler))
	w.load = func() error {
		*reloads++
		if *reloads <= len(failures) {
			return failures[*reloads-1]
		}
		return nil
	}
	return w, write, reloads
}

func TestAFileWithTheSameSizeAndTimeIsReadOnceItStandsStill(t *testing.T) {
	w, write, reloads := watched(t)
	nodetest.Must(t, os.Rename(write("next.toml"), w.path))
	for tick, want := range []int{0, 1, 1} {
		if w.poll(); *reloads != want {
			t.Fatalf("%d reloads after look %d", *reloads, tick+1)
		}
	}
}

func TestAFileThatCouldNotBeReadIsTriedAgainAndAWrongOneIsNot(t *testing.T) {
	unreadable := &fs.PathError{Op: "read", Err: syscall.EIO}
	w, write, reloads := watched(t, unreadable, unreadable, fs.ErrInvalid)
	nodetest.Must(t, os.Rename(write("next.toml"), w.path))
	for range 10 {
		w.poll()
	}
	if *reloads != 3 {
		t.Fatalf("%d reloads", *reloads)
	}
}
