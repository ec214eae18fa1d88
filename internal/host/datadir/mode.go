package datadir

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// keepPrivate refuses a secret that other users can get at, unless only its group can and that can be undone.
// Kubernetes' fsGroup opens every file of a volume to the pod's group, at each mount.
func keepPrivate(path string, info fs.FileInfo) error {
	mode := info.Mode().Perm()
	if mode&0o077 == 0 || mode&0o007 == 0 && os.Chmod(path, mode&0o700) == nil || lentByRoot(info) {
		return nil
	}
	return fmt.Errorf("%s is open to other users: run chmod 600 on it, or for a mounted secret set its mode to 0400", path)
}

// lentByRoot reports whether root owns a file and lets just a group read it, as in a Secret's read-only volume.
func lentByRoot(info fs.FileInfo) bool {
	stat, known := info.Sys().(*syscall.Stat_t)
	return known && stat.Uid == 0 && info.Mode().Perm()&0o037 == 0
}
