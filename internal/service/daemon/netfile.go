package daemon

import (
	"errors"
	"io/fs"
	"log/slog"

	"golang.org/x/sys/unix"
)

// networkWatcher has the node read its network file again when that has changed.
type networkWatcher struct {
	path string
	log  *slog.Logger
	load func() error

	last stamp // at the latest look
	read stamp // at the latest reload
	// unreadable says that the latest reload could not read the file, which may pass with no change to it.
	unreadable bool
}

// watchNetworkFile must be called before the node first reads the file, so that no change falls between the two.
func watchNetworkFile(path string, log *slog.Logger) *networkWatcher {
	now := stampOf(path)
	return &networkWatcher{path: path, log: log, last: now, read: now}
}

// poll looks at the file. One that is being written may parse and yet lack keys, so it must first stand still.
func (w *networkWatcher) poll() {
	before := w.last
	w.last = stampOf(w.path)
	switch {
	case w.last != before:
	case w.last != w.read:
		w.reload()
	case w.unreadable:
		_ = w.try() // the failure has been logged, and the status shows it
	}
}

func (w *networkWatcher) reload() {
	w.last = stampOf(w.path)
	w.read = w.last
	if err := w.try(); err != nil {
		w.log.Error("the network file was not reloaded, and the node keeps the last good one", "error", err)
	}
}

func (w *networkWatcher) try() error {
	err := w.load()
	_, w.unreadable = errors.AsType[*fs.PathError](err)
	return err
}

// stamp changes when a file does, or its path leads to another. Tools can set the time of modification, but not that of the inode's change.
type stamp struct {
	device, inode     uint64
	size              int64
	modified, changed unix.Timespec
}

func stampOf(path string) stamp {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return stamp{}
	}
	return stamp{uint64(info.Dev), info.Ino, info.Size, info.Mtim, info.Ctim} //nolint:unconvert // Dev is an int32 on macOS
}
