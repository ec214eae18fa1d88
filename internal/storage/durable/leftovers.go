package durable

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"
)

// sharePatience is how long Share waits for another process to finish its clearing. The lock may also be a node's, which stays.
const sharePatience = 2 * time.Second

// Share marks a folder as being written by this process, until the result is closed. First, unless another
// process has marked it, it removes the half-written files that killed ones have left there.
// On a file system that has no locks it does neither.
func Share(dir string) io.Closer {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if alone, _ := lock.TryLock(); alone {
		removeLeftovers(dir)
		_ = lock.Unlock()
	}
	ctx, cancel := context.WithTimeout(context.Background(), sharePatience)
	defer cancel()
	_, _ = lock.TryRLockContext(ctx, sharePatience/100)
	return lock
}

// removeLeftovers leaves what it cannot remove, which only takes room.
func removeLeftovers(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), tempPrefix) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}
